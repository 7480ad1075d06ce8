// Tells a try that would undo a later change to the same thing, whoever made that.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <span>

#include "coordinator/ticket.h"

namespace loomsplit::coordinator {

/// One thing that a request changes, such as a run.
struct Aim {
  Bytes subject;
  /// What it is to become. Changes with equal outcomes can't undo each other. With none, the request undoes whatever
  /// happened to the subject, and nothing undoes the request by way of it.
  std::optional<Bytes> outcome;
};

/// Times are those of leases. A client that gives up on a try drops its lease, so one holder's changes overtake nothing
/// of its own.
class LatestChanges {
 public:
  bool undoes_any(std::span<const Aim> aims, const Lease& lease) const;
  void add(std::span<const Aim> aims, const Lease& lease, uint64_t time);
  void forget(uint64_t before);

 private:
  struct Latest {
    Bytes outcome;
    uint64_t holder = 0;  ///< By its birth.
    uint64_t time = 0;
    uint64_t time_of_other_outcome = 0;
    uint64_t time_of_other_holder = 0;

    uint64_t last_unlike(const Aim& aim) const { return aim.outcome == outcome ? time_of_other_outcome : time; }
    uint64_t last_not_under(const Lease& lease) const { return lease.born == holder ? time_of_other_holder : time; }
  };

  std::map<Bytes, Latest> by_subject_;
  std::deque<std::pair<uint64_t, Bytes>> by_time_;
};

}  // namespace loomsplit::coordinator
