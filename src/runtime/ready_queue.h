#pragma once

#include <cstdint>
#include <deque>
#include <queue>
#include <tuple>
#include <vector>

#include "plan/plan.h"
#include "runtime/step.h"

namespace loomsplit::runtime {

class FrameRunner;

struct ReadyTask {
  FrameRunner* frame = nullptr;
  Step* step = nullptr;
  const plan::Task* task = nullptr;
};

/// Quick tasks go first, so that what they send shares a packet. Of the rest, the oldest step's go first, and of
/// those, the ones that another worker waits for.
class ReadyQueue {
 public:
  static bool is_quick(const plan::Task& task) { return task.nanoseconds < plan::kQuickNanoseconds; }

  bool empty() const { return quick_.empty() && slow_.empty(); }

  void push(const ReadyTask& ready) {
    if (is_quick(*ready.task)) {
      quick_.push_back(ready);
    } else {
      slow_.push(ready);
    }
  }

  bool has_slow() const { return !slow_.empty(); }

  /// `slow_first` needs `has_slow`.
  ReadyTask pop(bool slow_first) {
    const bool slow = slow_first || quick_.empty();
    const ReadyTask ready = slow ? slow_.top() : quick_.front();
    if (slow) {
      slow_.pop();
    } else {
      quick_.pop_front();
    }
    return ready;
  }

 private:
  struct Later {
    bool operator()(const ReadyTask& a, const ReadyTask& b) const {
      return std::tuple(a.step->age, !a.task->urgent, a.task) > std::tuple(b.step->age, !b.task->urgent, b.task);
    }
  };

  std::deque<ReadyTask> quick_;
  std::priority_queue<ReadyTask, std::vector<ReadyTask>, Later> slow_;
};

}  // namespace loomsplit::runtime
