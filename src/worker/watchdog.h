// Tells a compute thread that is in a long kernel from one that is stuck.
#pragma once

#include <atomic>
#include <cstdint>
#include <ctime>
#include <mutex>
#include <string>

#include "base/time.h"

namespace loomsplit::worker {

/// The compute thread's signs of life. It writes them, and any thread may read them.
class Vitals {
 public:
  /// It beats at least this often, even when idle, unless it is computing.
  static constexpr Duration kMaxSleep = std::chrono::seconds(1);

  struct Sample {
    uint64_t beats = 0;
    bool computing = false;
    Duration processor_time{};
    Duration time_without_core{};  ///< While it was ready to run.
    bool works_for_ended_attempt = false;
  };

  /// Call it on the compute thread.
  Vitals();

  void beat() { beats_.store(beats_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed); }
  void set_computing(bool computing) { computing_.store(computing, std::memory_order_relaxed); }
  /// The flag of the attempt that it works for, or null.
  void work_for(const std::atomic<bool>* has_ended);
  Sample sample() const;

 private:
  std::atomic<uint64_t> beats_ = 0;
  std::atomic<bool> computing_ = false;
  mutable std::mutex mutex_;
  const std::atomic<bool>* has_ended_ = nullptr;
  clockid_t clock_{};
  std::string statistics_;  ///< The kernel's file for the thread.
};

/// Counts heartbeats rather than time, so that a pause of the whole process isn't taken for a stuck thread.
class Watchdog {
 public:
  enum class Verdict : uint8_t {
    well,
    in_long_kernel,  ///< Of an attempt that hasn't ended.
    stuck,           ///< For `kSilenceTimeout`.
    hopeless,        ///< For several times that.
  };

  /// Call once each `kHeartbeatPeriod`.
  Verdict judge(const Vitals::Sample& sample);
  /// It is on its way to being stuck.
  bool falters() const { return lifeless_periods_ >= 2; }
  /// The share of the last second or so for which it waited for a core.
  float starved() const { return starved_; }

 private:
  Vitals::Sample last_;
  int64_t lifeless_periods_ = 0;
  float starved_ = 0;
};

}  // namespace loomsplit::worker
