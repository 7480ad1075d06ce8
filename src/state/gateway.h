// Carries JSON requests to whichever etcd member answers. Private to this library.
#pragma once

#include <mutex>
#include <nlohmann/json.hpp>
#include <optional>
#include <stop_token>
#include <variant>

#include "net/http_client.h"
#include "state/etcd.h"

namespace loomsplit::state {

using Json = nlohmann::json;

/// The gateway writes 64-bit integers as strings, and leaves out those that are 0.
uint64_t integer_at(const Json& object, const char* name);

class Gateway {
 public:
  struct Written {
    Json reply;
    size_t member = 0;
  };

  explicit Gateway(const EtcdOptions& options);

  /// For requests that are harmless to repeat. Asks further members while none has answered.
  Json read(const char* path, const Json& request, Instant deadline);

  /// The same, but a majority of the voters must give the same answer, so that no one damaged disk decides it. Nor does
  /// a deposed leader, which before etcd 3.4.42 and 3.5.28 can give old data to itself and those that still follow it.
  Json read_confirmed(const char* path, const Json& request, Instant deadline);

  /// Sends the request once, to a member that was in touch with a majority a moment ago.
  Written write(const char* path, const Json& request, Instant deadline);

  /// Asks as many others as make a majority with `member`, once and briefly. Gives nothing unless all of them answer.
  /// One that refuses the `quick` request gets the `patient` one.
  std::optional<std::vector<Json>> further_opinions(size_t member, const char* path, const Json& quick,
                                                    const Json& patient, Instant deadline);

 private:
  struct Member {
    std::function<std::shared_ptr<net::HttpClient>()> client;
    std::optional<Instant> answered_at;
    std::optional<Instant> failing_since;
    std::stop_source writes;  ///< Ends the wait of the writes that are in progress.
  };

  Json poll(size_t needed, const char* path, const Json& request, Instant deadline);
  /// Throws if the member doesn't answer.
  std::variant<Json, Error> answer_of(size_t member, const char* path, const Json& request, Instant deadline,
                                      const std::stop_token& stop);
  size_t voters_known_to(size_t member, Instant deadline, const std::stop_token& stop);
  Duration pause_for(size_t member);
  std::vector<size_t> order();
  void prefer(const std::vector<size_t>& members);
  Json call(size_t member, const char* path, const Json& request, Duration timeout, std::stop_token stop);
  std::pair<size_t, std::stop_token> member_for_write(Instant deadline);
  void note_answer(size_t member, uint64_t raft_term);
  void note_failure(size_t member);

  const std::stop_token stop_;
  const std::shared_ptr<RevisionFloor> floor_;
  const bool first_is_own_;
  std::mutex mutex_;
  std::vector<Member> members_;  ///< The last may have yet to be added, and is then not in `order_`.
  std::vector<size_t> order_;    ///< In which to ask. Those that gave the last result come first.
  uint64_t raft_term_ = 0;
};

}  // namespace loomsplit::state
