// What requests may take of one coordinator. docs/researchers/http-api.md states these limits.
#pragma once

#include "api/budget.h"
#include "api/users.h"
#include "net/http_server.h"

namespace loomsplit::api {

/// A request that needs no more memory than this never waits for it.
constexpr size_t kSmallBytes = size_t{256} << 10;

struct Budgets {
  /// Together these two leave some of the server's connections for callers who have yet to be known.
  Budget requests{"connections", 1792}, admins_requests{"connections", 128};
  Budget transfers{"memory for uploads and downloads", size_t{1} << 30, kSmallBytes};
  Budget memory{"memory for large requests and answers", size_t{3} << 29, kSmallBytes};
  /// The store serves its calls in order, so a long queue must form here, where users take turns.
  Budget turns{"calls to the store", 64};
};

/// What one request holds until its answer has left. Taking more throws `Busy`.
class Allowance {
 public:
  Allowance(Budgets& budgets, const Identity& identity, const net::HttpRequest& request);

  const Identity& identity() const { return identity_; }

  void take_memory(size_t bytes) { memory_.take(bytes, patience_); }
  /// For a body or chunks on their way, which go at the client's pace. The memory that it took to find them is free.
  void take_transfer(size_t bytes) {
    memory_.shrink_to(0);
    transfer_.take(bytes, patience_);
  }
  /// For `work` that moves so many chunks and bytes to or from the store.
  auto in_turn(size_t chunks, size_t bytes, const auto& work) {
    Budget::Part turn(budgets_.turns, identity_.account, request_.abandoned);
    if (chunks > kFewChunks || bytes > kSmallBytes) turn.take(1);
    return work();
  }
  /// Gives back all that the answer doesn't need. It never refuses that of a change, which has happened.
  void keep_for(const net::HttpResponse& response);

 private:
  static constexpr size_t kFewChunks = 8;

  Budgets& budgets_;
  const Identity identity_;
  const net::HttpRequest& request_;
  const Duration patience_;
  Budget::Part place_, admins_place_, transfer_, memory_;
};

}  // namespace loomsplit::api
