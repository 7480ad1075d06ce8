// What is known against each machine, and who sits out for it.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/time.h"
#include "coordinator/records.h"
#include "protocol/to_scheduler.h"

namespace loomsplit::coordinator {

/// After the end of an attempt that has filled the links.
constexpr Duration kQueuesDrainIn = std::chrono::seconds(5);

using WorkerIds = std::set<protocol::WorkerId>;

/// If more machines than this have the same trouble, it is the cluster's.
constexpr size_t few_of(size_t machines) { return std::max<size_t>(machines / 4, 1); }

/// The seconds that a machine must have cost a run before it is left. The more machines there are, the longer some
/// sound one stands out by chance, and the sooner another takes its place. See journal/grey-machines.md.
constexpr double price_of_leaving(size_t machines) { return std::min(0.25 * static_cast<double>(machines), 30.0); }

/// Among so many, a run loses little by doing without one, and some are slow nearly all the time. See
/// journal/spares.md.
constexpr size_t kManyMachines = 16;

/// A machine that has stood out in an attempt's latest laps.
struct Straggling {
  bool loses_packets = false;  ///< Such machines are compared only with each other.
  uint32_t laps = 0;
  double slowdown = 1;  ///< Until it has cost enough, this is 1, and it only shows how noisy the cluster is.
};

/// An attempt has failed on a worker, for what may be that machine's fault.
struct Mishap {
  std::string fault;     ///< What the machine would be blamed for. Empty if the run may as well be the cause.
  uint32_t excused = 0;  ///< How often that may happen by chance.
  Duration attempt_age{};
};

/// One table of findings. Each holds for 30 s, twice as long each time that it soon comes back, and for as long as roll
/// calls confirm it. `update` derives from them who sits out.
class Evidence {
 public:
  /// By an attempt, or a roll call, that `began` then. Between two machines' workers, it parts those machines. A
  /// connection may have been reset or full just once, so one that `may_be_chance` counts only when it is repeated.
  void note_cut(const protocol::Hello& reporter, const protocol::Hello& accused, bool may_be_chance, Instant began,
                Instant now);
  void note_storeless(const std::string& machine) { edit({Fault::storeless, {true, machine}}).is_confirmed = true; }
  /// `still_fails` gets the machines of each cut that holds, of which the second is empty for the store.
  void recheck(const std::function<bool(const std::string&, const std::string&)>& still_fails, bool was_crowded,
               Instant now);

  // Among so many `machines`, one is grey once it has held runs up three times as often as the others lately have.

  /// Returns whether that makes it grey.
  bool note_slow(const std::string& machine, WorkerIds workers, Straggling straggling, size_t machines, Instant now);
  /// It is back after it was out of reach for that long.
  void note_lapse(const std::string& machine, Duration lasted, bool was_lost, size_t machines, Instant now);
  bool was_slow(const std::string& machine) const { return verdict_.on_probation_until.contains(machine); }
  /// Whether there are many `machines`, and a slow spell of one has proved to last. The next then needs less proof.
  bool spells_last(size_t machines, Instant now) const;
  /// Only a run shows whether a machine is still slow. So new runs try it again well before any moves back to it.
  bool is_on_probation(const std::string& machine, Instant now) const {
    return was_slow(machine) && now < verdict_.on_probation_until.at(machine);
  }

  /// Only that run avoids the machine. Returns whether it will now avoid a worker that it didn't before.
  bool note_mishap(RunId run, const protocol::Hello& worker, Mishap mishap, Instant now);
  /// Once a run has got further than its mishaps, all runs avoid the machines that it did without.
  void note_progress(RunId run, Duration attempt_age, const std::function<bool(const protocol::WorkerId&)>& uses,
                     Instant now);
  /// Those that can't reach its user's storage.
  void set_cut_off(RunId run, WorkerIds workers) { cut_off_[run] = std::move(workers); }
  /// The run fits nowhere else.
  void overlook_mishaps(RunId run);
  /// The workers of its mishaps that held until after that time, and those that are cut off.
  WorkerIds avoided_by(RunId run, Instant when) const;

  void forget(RunId run) {
    findings_.erase(run);
    cut_off_.erase(run);
  }
  /// A worker that has left explains its cuts, and one that is restarted all else. But a cut between machines holds for
  /// as long as roll calls confirm it.
  void forget(const protocol::WorkerId& worker, bool was_restarted);
  /// These take the blame for a cut first, since they get no runs anyway.
  void set_drained(std::set<std::string> names);
  /// And then these: the machines that are on the smaller sides of a partition.
  void set_outsiders(const std::set<std::string>& machines) { outsiders_ = machines; }
  /// Those of the cuts that hold.
  std::set<std::pair<std::string, std::string>> parted_machines(Instant now) const;
  /// Reports and departures come by the hundred, and take effect together here. Returns whether anything has.
  bool update(Instant now);

  bool is_drained(const protocol::WorkerId& id, const std::string& machine) const {
    return drained_.contains(id) || drained_.contains(machine);
  }
  /// Whether it sits out for a cut between workers.
  bool shuns(const protocol::Hello& worker) const;
  bool lacks_store(const protocol::Hello& worker) const { return verdict_.storeless.contains(worker.machine); }
  bool keeps_out(const protocol::Hello& worker) const { return shuns(worker) || lacks_store(worker); }
  bool keeps_anyone_out() const { return !verdict_.shunned.empty() || !verdict_.storeless.empty(); }
  /// Their machines are used only for want of any other.
  const WorkerIds& culprits() const { return verdict_.culprits; }
  /// Runs avoid a grey machine if they do better without it.
  double slowdown(const std::string& machine) const {
    return verdict_.slow.contains(machine) ? verdict_.slow.at(machine) : 1;
  }
  const std::vector<std::string>& warnings() const { return verdict_.warnings; }

 private:
  enum class Fault : uint8_t { cut, storeless, slow, lossy, lapses, mishap };
  struct Party {
    bool is_machine = false;
    std::string name;

    auto operator<=>(const Party&) const = default;
  };
  struct Charge {
    Fault fault = Fault::cut;
    Party accused;
    Party reporter;  ///< Of a cut.

    auto operator<=>(const Charge&) const = default;
  };
  struct Finding {
    WorkerIds workers;
    Duration span{};
    Instant until;
    bool is_confirmed = false;  ///< By the latest roll call or, of a run's mishap, by its progress.
    uint32_t count = 0;
    Mishap mishap;
    double slowdown = 1;
    Instant noted;  ///< When a grey machine's count last grew.
    Instant on_probation_until;

    void hold(bool is_repeat, Instant now);
    bool holds(Instant now) const { return is_confirmed || now < until; }
    Instant remembered_until() const;
    uint32_t faded_count(Instant now) const;
    bool is_serious() const { return count > mishap.excused; }
  };
  using Findings = std::map<Charge, Finding>;
  struct Verdict {
    std::set<Party> shunned;
    std::set<std::string> storeless;
    WorkerIds culprits;
    std::map<std::string, double> slow;
    std::map<std::string, Instant> on_probation_until;
    std::vector<std::string> warnings;
  };
  static constexpr RunId kAllRuns = 0;

  Finding& edit(const Charge& charge);
  bool weigh_grey(const Charge& charge, uint32_t count, uint32_t least, double slowdown, size_t machines, Instant now);

  std::map<RunId, Findings> findings_;  ///< By the run for which they hold.
  std::map<RunId, WorkerIds> cut_off_;
  std::set<std::string> drained_, outsiders_;
  Verdict verdict_;
  Instant next_update_;
};

}  // namespace loomsplit::coordinator
