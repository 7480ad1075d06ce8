#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>
#include <stop_token>
#include <string>
#include <vector>

#include "api/json.h"
#include "client/lease.h"
#include "client/roster.h"
#include "client/turns.h"
#include "net/http_client.h"

namespace loomsplit::client {

using api::Json;

/// Short, since only a late answer shows that a coordinator is paused.
constexpr std::chrono::seconds kPollPeriod{2};
constexpr std::chrono::seconds kGiveUpAfter{25};
/// For a request's turn at coordinators that say they are busy.
constexpr std::chrono::hours kLongestBusy{1};
/// How long after a user's timeout the answer to the last poll may come. It leaves time to tell the user within 3 s.
/// Even a timeout of 0 asks once.
constexpr std::chrono::milliseconds kLastAnswer{2500};

struct SessionOptions {
  std::string url = "http://127.0.0.1:7070";  ///< Several coordinators are separated by commas.
  std::string token;
  std::filesystem::path ca;     ///< With none, the system's authorities are trusted.
  std::string user;             ///< Counts only on a cluster without tokens.
  std::optional<size_t> first;  ///< The coordinator to ask first.
};

struct Request {
  std::string method = "GET";
  std::string target;
  ByteView body;
  std::span<char> into;  ///< As in `net::HttpCall`.
  std::string content_type = "application/json";
  Duration extra_time{};  ///< That a healthy server takes on purpose, as in a long poll.
  std::stop_token stop;
  Instant began = Clock::now();  ///< When the work for it did.
  bool can_resend = false;       ///< The client still has all the chunks that it names.
};

/// The request named chunks that this user has yet to upload, or files that the workers are still reading.
struct ChunksWanted : Error {
  explicit ChunksWanted(const std::string& message) : Error(ErrorKind::invalid, message) {}

  std::vector<store::Digest> digests;
  std::optional<std::pair<uint64_t, uint64_t>> read_of_files;  ///< The bytes so far, and in all.
};

/// Sends each request to whichever coordinator answers, under an id and a lease if it changes something.
/// Throws the server's `Error`, or `unavailable` once it gives up. Thread-safe.
class Session {
 public:
  explicit Session(const SessionOptions& options);

  const SessionOptions& options() const { return options_; }

  /// However short it is, a request gets one try.
  void give_up_after(Duration time) { give_up_after_ = time; }

  /// For reads and chunks, which do no harm if they are repeated or late. A read settles whether the changes that were
  /// given up have happened.
  Bytes exchange(const Request& request);
  /// Gives nothing once so many seconds have passed, which may be infinitely many.
  std::optional<Bytes> exchange_within(Request request, double seconds);
  Json get(const std::string& target) { return api::parse_object(exchange({.target = target})); }
  /// Each change takes effect at most once, and never after a later one has been answered.
  /// `send_chunks` is called whenever the cluster lacks some, and the same change is then tried again.
  Bytes change(const Request& request, const std::function<void(const ChunksWanted&)>& send_chunks = {});
  Json send(const std::string& method, const std::string& target, const Json& body = Json::object());

  Turns& turns() { return turns_; }

  /// Throws `refused` if the cluster's arithmetic isn't this client's. It checks submissions too, unless it is of
  /// 0.1.0.
  void check_release(const std::stop_token& stop);

 private:
  struct Server {
    std::string url;
    std::unique_ptr<net::HttpClient> http;
    std::unique_ptr<std::atomic<bool>> has_other_release = std::make_unique<std::atomic<bool>>();
  };

  Bytes repeat(const Request& request, PendingChange* change);
  /// A large body may take any time to send or store, so it is also given up on an outage.
  Bytes ask_watched(const Request& request, PendingChange* change, Instant busy_until);
  Bytes ask_in_turn(const Request& request, PendingChange* change, Instant busy_until);
  /// Gives each coordinator's problem once the cluster has served nothing for too long, or nothing on a stop.
  std::optional<std::vector<std::string>> await_outage(Duration slow_upload, const std::stop_token& stop);
  /// Gives nothing if it is worth trying again, and then may have put a better account in `problem`.
  std::optional<Bytes> ask(size_t server, const net::HttpCall& call, PendingChange* change, std::string& problem,
                           bool& was_busy);

  [[noreturn]] void give_up(const std::vector<std::string>& problems);

  SessionOptions options_;
  std::vector<Server> servers_;
  net::HttpHeaders headers_;
  LeaseKeeper leases_;
  Roster roster_;
  Turns turns_;
  Turns turned_away_{2};  ///< Each try of those costs a busy coordinator a connection, and part of a body.
  std::atomic<Duration> give_up_after_{kGiveUpAfter};
  std::atomic<bool> uploads_are_slow_ = false;
  std::atomic<Instant> last_served_{}, last_outage_{};
  std::atomic<Instant> last_unclogged_{};  ///< When an answer last showed that uploads hold no probe up.
  std::atomic<uint64_t> given_up_ = 0;     ///< Changes so far that may arrive late,
  std::atomic<uint64_t> voided_ = 0;       ///< and how many of them no longer can.
};

}  // namespace loomsplit::client
