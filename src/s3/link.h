#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <set>

#include "base/error.h"
#include "net/http_client.h"
#include "s3/signer.h"

namespace loomsplit::s3 {

/// Places in `Server::endpoints`.
using Nodes = std::set<size_t>;

struct Patience {
  Duration silence = std::chrono::seconds(20);   ///< A try ends once no byte has moved for so long.
  Duration retrying = std::chrono::seconds(30);  ///< After that, only nodes that may yet answer get a try.
  std::stop_token stop;                          ///< Ends all calls at once, as `unavailable`.
  /// In place of `silence`, for a node that has lately kept a call waiting that long, and yet answered a knock.
  Duration lateness = std::chrono::minutes(2);
  /// A call that has only one try goes on a new connection, to the node that last took a change.
  bool has_one_try = false;
  Nodes only_at;  ///< Empty for all.
};

struct Call {
  Request request;
  net::HttpHeaders headers;  ///< Besides the signed ones.
  ByteView body;
  std::span<char> into;           ///< See `net::HttpCall`.
  bool is_meant_to_fail = false;  ///< A wrong checksum or an expired signature is then no reason to try again.
};

struct Reply : net::HttpReply {
  std::string code, message;  ///< Of an error, such as "NoSuchKey".

  bool ok() const { return status / 100 == 2 && code.empty(); }
  /// It names no object, and repeats nothing of a signature.
  Error error() const;
};

/// For now. The server has said so itself, so it won't carry that try out later, as it may after a gateway's error.
struct TurnedAway : Error {
  explicit TurnedAway(const Error& error) : Error(error) {}
};

/// The connections to one server, which a process keeps for all its clients. Blocking and thread-safe: each call in
/// progress has its own.
class Link {
 public:
  /// Throws `invalid`. It connects to nothing yet.
  explicit Link(Server server);

  const Server& server() const { return server_; }
  /// By the last answer's `Date`, if there has been one. A balancer may have written that, by a clock of its own.
  WallTime now() const;
  /// By the clock that judges signatures, if that has lately dated an object, and has refused no signature's time
  /// since.
  std::optional<WallTime> judges_time() const;
  /// `modified` is of an object whose write had been answered at `answered`.
  void note_write(WallTime modified, Instant answered);

  /// When bytes of a large body last moved, in any call.
  Instant last_transfer() const;

  /// Repeats a call that was throttled or got no answer, after growing pauses and at other nodes. So the reply may be
  /// to a repeat of what has been done already. Throws `unavailable` when its patience ends.
  /// A `PUT` gets a checksum unless it has one, and is repeated if the server finds its body damaged.
  Reply send(Call call, const Sign& sign, const Patience& patience);

 private:
  struct Node {
    Node(const net::HttpClientOptions& options, net::TlsContext tls) : http(options, std::move(tls)) {}
    void note_answer();

    net::HttpClient http;
    std::atomic<Instant> shunned_until{}, late_until{}, answered_at{Instant::min()};
  };

  std::vector<Node*> nodes_for(const Patience& patience);
  Node& next_node(const std::vector<Node*>& nodes, const std::stop_token& stop);
  bool answers(Node& node, const std::stop_token& stop);
  bool knock(Node& node, const std::stop_token& stop);
  Reply try_once(Node& node, const Call& call, const Sign& sign, const Patience& patience);

  const Server server_;
  const std::string host_;
  std::deque<Node> nodes_;
  std::atomic<size_t> turn_;
  std::atomic<Node*> last_to_serve_ = nullptr;
  mutable std::mutex mutex_;
  std::optional<std::pair<WallTime, Instant>> last_date_, last_write_;
};

}  // namespace loomsplit::s3
