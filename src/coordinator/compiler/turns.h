// Which jobs get a compiler's process, and which must give theirs up. No I/O, clock or thread.
#pragma once

#include <list>
#include <map>
#include <optional>
#include <string>

#include "base/lru_cache.h"
#include "base/time.h"
#include "store/blob.h"

namespace loomsplit::coordinator::compiler {

enum class Pool : uint8_t {
  // Each has its own slots, so that neither a submission nor a restart waits for new runs' plans.
  reading,
  compiling,
  restarting,
  // Only trying tells whether a job is quick. So those that find their pool full get a trial in these, which take the
  // latest job of a graph that has proved quick, the latest of any, and the one that has least to read.
  proven,
  newest,
  smallest,
};

/// A job that takes longer gives up its trial slot if another wants that, and its graph gets no more trials.
constexpr Duration kTrialTime = std::chrono::milliseconds(250);

class Turns {
 public:
  using Id = uint64_t;

  /// `memory_bytes` is for all jobs together.
  Turns(size_t slots_a_pool, uint64_t memory_bytes) : slots_(slots_a_pool), memory_bytes_(memory_bytes) {}

  /// So that the others always have a quarter.
  uint64_t most_bytes_a_job() const { return memory_bytes_ / 4 * 3; }

  /// `bytes` is what the job has to read.
  void add(Id id, const std::string& user, Pool pool, const store::Digest& graph, uint64_t bytes);
  void remove(Id id);
  /// It waits for another turn.
  void put_back(Id id);
  void measure(Id id, Duration spent, uint64_t resident_bytes);

  /// Marks a job as running, if one may start.
  std::optional<Id> start_one();
  /// Puts back a job that is in the way, if there is one.
  std::optional<Id> stop_one();

 private:
  struct Job {
    std::string user;
    Pool pool = Pool::compiling;
    store::Digest graph{};
    uint64_t bytes = 0;
    std::optional<Pool> running_in;
    bool is_heavy = false;  ///< It has met a shortage of memory. Such jobs run one at a time.
    Duration spent{};       ///< In this turn.
    Duration served{};      ///< In all its turns.
    uint64_t resident_bytes = 0;
  };

  enum class Verdict : uint8_t { none, quick, slow };

  Verdict verdict_on(const Job& job) const;
  std::optional<Id> next_trial(Pool pool) const;
  size_t running(Pool pool, const std::string* user = nullptr) const;
  bool has_slot(const Job& job) const;
  /// What each has had. Heavy jobs of two users count by user, so that a stream of them can't keep another from ending.
  std::pair<Duration, Duration> compare(const Job& left, const Job& right) const;
  /// Of the heavy jobs that wait, the one that has had least.
  std::optional<Id> next_heavy() const;
  std::optional<Id> relieve_memory();
  std::optional<Id> rotate_heavy_jobs();
  std::optional<Id> unblock(Pool pool);
  void mark_heavy(Job& job);

  const size_t slots_;
  const uint64_t memory_bytes_;
  std::map<Id, Job> jobs_;
  std::map<Id, Job*> running_;
  std::map<std::string, Duration> heavy_time_;                 ///< By user, since there was last no heavy job.
  mutable LruCache<store::Digest, Verdict> verdicts_{10'000};  ///< By graph.
  std::list<std::string> users_;  ///< Those who have jobs. The last to be served is at the back.
};

}  // namespace loomsplit::coordinator::compiler
