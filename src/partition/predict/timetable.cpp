#include "partition/predict/timetable.h"

#include <algorithm>
#include <queue>
#include <tuple>
#include <utility>

namespace loomsplit::partition {
namespace {

template <class T>
using LeastFirst = std::priority_queue<T, std::vector<T>, std::greater<>>;

}  // namespace

class Timetable::Player {
 public:
  Player(const Timetable& table, uint32_t iterations)
      : jobs_(table.jobs_), turns_(iterations * jobs_.size()), lines_(table.resources_), ends_(iterations) {
    for (size_t turn = 0; turn < turns_.size(); ++turn) {
      for_each_next(turn, [&](size_t next, double /*delay*/) { ++turns_[next].awaited; });
    }
    for (size_t turn = 0; turn < turns_.size(); ++turn) {
      if (turns_[turn].awaited == 0) events_.emplace(0, Happening::ready, turn);
    }
  }

  std::vector<double> play() && {
    while (!events_.empty()) {
      const auto [now, happening, subject] = events_.top();
      events_.pop();
      happening == Happening::ready ? join_line(subject, now) : serve(subject, now);
    }
    return std::move(ends_);
  }

 private:
  /// One job in one iteration. Turns are numbered by iteration, and then by job.
  struct Turn {
    uint32_t awaited = 0;
    double earliest = 0;
  };
  struct Line {
    LeastFirst<std::pair<Priority, size_t>> waiting;
    bool served = false;  ///< The resource is busy, or is about to choose.
  };
  /// A resource chooses only once all that is ready at that moment has joined its line.
  enum class Happening : uint8_t { ready, free };

  const Job& job_of(size_t turn) const { return jobs_[turn % jobs_.size()]; }

  void for_each_next(size_t turn, const auto& visit) const {
    for (const Edge& edge : job_of(turn).next) {
      const size_t next = (turn / jobs_.size() + edge.lag) * jobs_.size() + edge.to;
      if (next < turns_.size()) visit(next, edge.delay);
    }
  }

  void join_line(size_t turn, double now) {
    const Job& job = job_of(turn);
    if (!job.resource) return finish(turn, now + job.duration);
    Line& line = lines_[*job.resource];
    line.waiting.emplace(job.priority, turn);
    if (!std::exchange(line.served, true)) events_.emplace(now, Happening::free, *job.resource);
  }

  void serve(size_t resource, double now) {
    Line& line = lines_[resource];
    line.served = !line.waiting.empty();
    if (!line.served) return;
    const size_t turn = line.waiting.top().second;
    line.waiting.pop();
    const double end = now + job_of(turn).duration;
    finish(turn, end);
    events_.emplace(end, Happening::free, resource);
  }

  void finish(size_t turn, double end) {
    double& last = ends_[turn / jobs_.size()];
    last = std::max(last, end);
    for_each_next(turn, [&](size_t next, double delay) {
      auto& [awaited, earliest] = turns_[next];
      earliest = std::max(earliest, end + delay);
      if (--awaited == 0) events_.emplace(earliest, Happening::ready, next);
    });
  }

  const std::vector<Job>& jobs_;
  std::vector<Turn> turns_;
  std::vector<Line> lines_;
  std::vector<double> ends_;
  LeastFirst<std::tuple<double, Happening, size_t>> events_;
};

Timetable::JobId Timetable::add(std::optional<Resource> resource, double duration, Priority priority) {
  if (resource) resources_ = std::max<size_t>(resources_, *resource + 1);
  jobs_.push_back({resource, duration, priority});
  return jobs_.size() - 1;
}

void Timetable::order(JobId before, JobId after, double delay, uint32_t lag) {
  std::vector<Edge>& next = jobs_[before].next;
  const bool repeats = !next.empty() && next.back().to == after && next.back().lag == lag && next.back().delay == delay;
  if (!repeats) next.push_back({after, lag, delay});
}

std::vector<double> Timetable::play(uint32_t iterations) const { return Player(*this, iterations).play(); }

}  // namespace loomsplit::partition
