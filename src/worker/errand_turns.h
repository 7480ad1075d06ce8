#pragma once

#include <condition_variable>
#include <list>
#include <mutex>

#include "protocol/file_errands.h"

namespace loomsplit::worker {

/// Decides which errands a worker does at once. Each user has a queue for each storage, and every queue gets on,
/// however slow or hung the others are. Thread-safe.
class ErrandTurns {
 public:
  /// Of all queues together, though each may have the least.
  static constexpr size_t kUsualAtOnce = 4, kLeastAQueue = 2;
  static constexpr size_t kMostAUser = 12, kMostAtOnce = 64;
  static constexpr size_t kLongestQueue = 128;

 private:
  struct Entry {
    Bytes user;
    std::string storage;
    std::stop_token caller;
    bool has_turn = false;
    Instant moved, waited;
  };

 public:
  /// An errand's place in its queue.
  class Place {
   public:
    /// Throws `unavailable` if the queue is full.
    Place(ErrandTurns& turns, Bytes user, std::string storage, std::stop_token caller);
    Place(const Place&) = delete;
    ~Place();

    void await_turn(const files::Check& check);
    void note_progress();
    /// For something else of the worker's, such as memory.
    void note_waiting();

   private:
    ErrandTurns& turns_;
    std::list<Entry>::iterator entry_;
  };

  protocol::ErrandPulse pulse_of(const std::stop_token& caller);

 private:
  bool is_due(const Entry& entry) const;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::list<Entry> entries_;  ///< In the order of their coming.
};

}  // namespace loomsplit::worker
