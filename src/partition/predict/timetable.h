// Plays a few iterations of jobs that wait for each other and for resources, to find how long one takes.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

namespace loomsplit::partition {

/// All times are in nanoseconds.
class Timetable {
 public:
  using JobId = uint32_t;
  using Resource = uint32_t;
  /// Of the jobs that are ready, a resource takes the first by this, and then the oldest.
  enum class Priority : uint8_t { message, urgent, normal };

  /// A job runs once in each iteration. A resource does one job at a time.
  JobId add(std::optional<Resource> resource = {}, double duration = 0, Priority priority = Priority::message);
  /// `after` starts no sooner than `delay` from the end of `before`, in the iteration that was `lag` earlier.
  void order(JobId before, JobId after, double delay = 0, uint32_t lag = 0);

  size_t size() const { return jobs_.size(); }
  /// When each iteration's last job ends.
  std::vector<double> play(uint32_t iterations) const;

 private:
  struct Edge {
    JobId to = 0;
    uint32_t lag = 0;
    double delay = 0;
  };
  struct Job {
    std::optional<Resource> resource;
    double duration = 0;
    Priority priority = Priority::normal;
    std::vector<Edge> next;
  };
  class Player;

  std::vector<Job> jobs_;
  size_t resources_ = 0;
};

}  // namespace loomsplit::partition
