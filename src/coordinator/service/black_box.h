#pragma once

#include <set>

#include "base/file.h"
#include "coordinator/records.h"

namespace loomsplit::coordinator {

/// Records which run the scheduler has in hand, in memory that the supervisor keeps when the coordinator dies.
class BlackBox {
 public:
  static Descriptor make_memory();

  explicit BlackBox(const Descriptor& memory);
  BlackBox(const BlackBox&) = delete;
  ~BlackBox();

  void hold(RunId run) { record_->in_hand = run; }
  /// As a scheduler begins: counts the last one's death, and gives a run that has now had two of the recent ones.
  std::set<RunId> take_fatal_runs();

 private:
  struct Record {
    volatile RunId in_hand;
    std::array<RunId, 8> deaths;
  };

  Record* record_;
};

}  // namespace loomsplit::coordinator
