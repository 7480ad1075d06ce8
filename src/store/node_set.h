#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <set>
#include <stop_token>

#include "net/rpc.h"
#include "store/client.h"
#include "store/tenure.h"

namespace loomsplit::store {

struct Answer {
  size_t node = 0;
  Bytes reply;
  std::optional<Error> error;  ///< It names the node.
  std::optional<uint64_t> tenure;
  uint64_t moves = 0;  ///< Of a lone node's name, before the request was sent.
};

/// A client's connections, and what it has learnt about each node. Thread-safe.
class NodeSet {
 public:
  NodeSet(std::vector<NodeRef> nodes, const net::Credentials& credentials, const ClientOptions& options);
  ~NodeSet();

  const std::vector<NodeRef>& refs() const { return refs_; }
  const ClientOptions& options() const { return options_; }
  size_t copies() const;
  size_t majority() const { return copies() / 2 + 1; }

  std::vector<size_t> homes(const Digest& digest) const;
  /// All nodes, homes first and the near one first of those, except that those being avoided come last.
  std::vector<size_t> read_order(const Digest& digest);
  /// The homes, from the one that is likely to answer soonest.
  std::vector<size_t> write_order(const Digest& digest);
  /// For a few seconds, or until it answers.
  void avoid(size_t node);
  bool avoids(size_t node);
  /// Of any node, as far as stamps have told.
  uint64_t latest_tenure();

  /// When to stop counting on a large request that was made at `asked`: once its node has been quiet for `patience`, or
  /// it has taken several times as long as such requests do, those under way included. A full link makes all slow, and
  /// asking twice is no cure.
  Instant overdue_at(size_t node, Instant asked, Duration patience);

 private:
  friend class Inquiry;

  struct Load {
    uint64_t unanswered_bytes = 0;
    uint64_t awaited_bytes = 0;  ///< The part of those that is large replies.
    std::multiset<Instant> asked;
  };

  /// Each node has two connections, so that renewals and records don't wait for minutes behind chunks on a full link.
  static size_t line_to(size_t node, bool bulk) { return 2 * node + (bulk ? 1 : 0); }

  /// No other's stamp can give a lone node away, so its connections go where its name goes. Gives the name's moves.
  uint64_t follow_name();
  /// Under the lock, as is the next.
  Answer read_answer(size_t node, size_t line, bool is_stamped, net::RpcResult result);
  void leave_replaced_nodes();

  const std::vector<NodeRef> refs_;
  const ClientOptions options_;
  std::mutex mutex_;
  std::atomic<uint64_t> moves_ = 0;
  std::set<std::condition_variable_any*> waiting_for_room_;
  std::vector<Instant> avoid_until_;              ///< By node.
  std::vector<Load> loads_;                       ///< By line, as are the clients.
  std::vector<std::optional<uint64_t>> reached_;  ///< By line: the tenure in its latest stamp.
  bool is_closing_ = false;                       ///< One client may still get answers when another is gone.
  KnownTenures tenures_{refs_};
  Duration typical_ = std::chrono::milliseconds(500);  ///< Of the latest large requests, from asking to the answer.
  Duration latest_{};
  std::deque<net::RpcClient> clients_;  ///< Last, since destroying them runs callbacks that use the rest.
};

/// One thread's requests to several nodes, whose answers it takes as they come.
///
/// A request waits here while its node has too much unanswered, which bounds the memory that a paused node can hold up.
/// When the inquiry ends, requests that were sent run on, and the others are dropped.
class Inquiry {
 public:
  explicit Inquiry(NodeSet& nodes, std::stop_token stop = {}) : nodes_(nodes), stop_(std::move(stop)) {}

  /// `request` must outlive the inquiry.
  void ask(size_t node, ByteView request, uint64_t reply_bytes = 0);
  /// The same for a put, whose payload follows its request.
  void ask(size_t node, ByteView request, ByteView payload);
  /// Sends now those that there is room for, which otherwise `next` does.
  void flush();
  size_t unanswered() const { return unanswered_; }

  /// The next answer, or nothing if all have been taken or `until` has passed. Every request is answered, if only
  /// with an error, once nothing has moved for the client's timeout. Throws `unavailable` once stopped.
  std::optional<Answer> next(Instant until = Instant::max());
  /// The same until a time that may move on meanwhile.
  std::optional<Answer> next(const std::function<Instant()>& until);

  /// Takes out the answers of nodes that have since turned out to be replaced, and gives them. Their
  /// successors are asked instead.
  std::vector<Answer> take_replaced(std::vector<Answer>& answers);

 private:
  struct Unsent {
    size_t node;
    ByteView request;
    ByteView payload;
    uint64_t cost;
    uint64_t awaited;
    Instant asked;

    size_t line() const;
  };

  /// Each inquiry has its own, since waking hundreds of threads for each answer would hold up the network thread.
  struct Inbox {
    std::deque<Answer> answers;
    std::condition_variable_any changed;
  };

  /// Only once, since its name may lead to the replaced one again.
  bool ask_again(size_t node);
  Instant deadline_of(const Unsent& unsent) const;
  bool has_room(const Unsent& unsent) const;
  void send_what_fits(std::unique_lock<std::mutex>& lock);
  void send(const Unsent& unsent);

  NodeSet& nodes_;
  const std::stop_token stop_;
  std::vector<Unsent> unsent_;  ///< Oldest first.
  std::vector<Unsent> sent_;
  size_t unanswered_ = 0;
  const std::shared_ptr<Inbox> inbox_ = std::make_shared<Inbox>();  ///< Under the set's lock.
};

/// One request to one node. Throws its error.
Bytes call(NodeSet& nodes, size_t node, ByteView request, const std::stop_token& stop);

}  // namespace loomsplit::store
