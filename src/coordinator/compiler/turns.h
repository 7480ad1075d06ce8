// Which jobs get a compiler's process, and which must give theirs up. No I/O, clock or thread.
#pragma once

#include <list>
#include <map>
#include <optional>
#include <string>

#include "base/time.h"

namespace loomsplit::coordinator::compiler {

/// Each has its own slots, so that neither a submission nor a restart waits for new runs' plans.
enum class Lane : uint8_t { reading, compiling, restarting, express };

/// A small job that finds its lane full may use an express slot. It keeps that for this long if another wants it.
constexpr Duration kExpressTime = std::chrono::milliseconds(250);
constexpr uint64_t kMostExpressBytes = 256 << 10;
constexpr size_t kExpressSlots = 2;

class Turns {
 public:
  using Id = uint64_t;

  /// `memory_bytes` is for all jobs together.
  Turns(size_t slots_a_lane, uint64_t memory_bytes) : slots_(slots_a_lane), memory_bytes_(memory_bytes) {}

  /// So that the others always have a quarter.
  uint64_t most_bytes_a_job() const { return memory_bytes_ / 4 * 3; }

  /// `bytes` is what the job has to read.
  void add(Id id, const std::string& user, Lane lane, uint64_t bytes);
  void remove(Id id);
  /// It waits for another turn.
  void put_back(Id id);
  void measure(Id id, Duration age, uint64_t resident_bytes);

  /// Marks a job as running, if one may start.
  std::optional<Id> start_one();
  /// Puts back a job that is in the way, if there is one.
  std::optional<Id> stop_one();

 private:
  struct Job {
    std::string user;
    Lane lane = Lane::compiling;
    uint64_t bytes = 0;
    std::optional<Lane> running_in;
    bool is_long = false;   ///< It has run for longer than `kExpressTime`.
    bool is_heavy = false;  ///< It has met a shortage of memory. Such jobs run one at a time.
    uint64_t resident_bytes = 0;

    bool wants_express() const { return !running_in && !is_long && !is_heavy && bytes <= kMostExpressBytes; }
  };

  size_t running(Lane lane, const std::string* user = nullptr) const;
  bool has_slot(const Job& job) const;
  std::optional<Id> relieve_memory();

  const size_t slots_;
  const uint64_t memory_bytes_;
  std::map<Id, Job> jobs_;
  std::map<Id, Job*> running_;
  std::list<std::string> users_;  ///< Those who have jobs. The last to be served is at the back.
};

}  // namespace loomsplit::coordinator::compiler
