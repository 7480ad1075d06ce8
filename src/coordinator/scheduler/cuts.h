// Who recently couldn't reach whom, and who sits out so that no run needs such a pair.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/time.h"
#include "protocol/to_scheduler.h"

namespace loomsplit::coordinator {

/// How long a machine sits out after a fault, given how long it last did. Faults are remembered for a while afterwards.
Duration time_to_sit_out(Duration last);
constexpr Duration kFaultRememberedFor = std::chrono::minutes(2);

/// A cut between workers of two machines is taken to part those machines: finding its pairs one by one would cost an
/// attempt for each.
class NetworkCuts {
 public:
  /// By an attempt, or a roll call, that `began` then. A connection that closed may have been reset just once, so that
  /// counts only once it has happened again to an attempt that began afterwards.
  void report(const protocol::Hello& reporter, const protocol::Hello& accused, bool closed, Instant began, Instant now);
  /// The two are still seen to be parted, so an open cut between them stays open until then at least.
  void renew(const protocol::Hello& one, const protocol::Hello& other, Instant until);
  /// The machines that can't reach the store, while others can.
  const std::set<std::string>& storeless() const { return storeless_; }
  void set_storeless(std::set<std::string> machines);
  /// These take the blame for a cut first, since they get no runs anyway.
  void set_drained(std::set<std::string> names);
  /// A worker that has left explains the cuts that it was reported in.
  void forget(const protocol::WorkerId& worker);
  /// Reports and departures come by the hundred, and take effect together here. Returns whether others sit out now.
  bool update(Instant now);

  /// Whether it sits out for a cut between workers.
  bool shuns(const protocol::Hello& worker) const;
  bool lacks_store(const protocol::Hello& worker) const { return storeless_.contains(worker.machine); }
  bool keeps_out(const protocol::Hello& worker) const { return shuns(worker) || lacks_store(worker); }
  bool keeps_anyone_out() const { return !shunned_.empty() || !storeless_.empty(); }
  void describe(std::vector<std::string>& problems) const;

 private:
  struct Party {
    bool is_machine = false;
    std::string name;

    auto operator<=>(const Party&) const = default;
  };
  using Pair = std::pair<Party, Party>;  ///< The reporter, and the accused.
  struct Cut {
    std::set<protocol::WorkerId> workers;
    Duration span{};
    Instant until;
  };

  static Pair pair_of(const protocol::Hello& reporter, const protocol::Hello& accused);

  std::map<Pair, Cut> cuts_;
  std::set<std::string> storeless_;
  std::set<std::string> drained_;
  std::map<Party, std::set<Party>> shunned_;  ///< With those that each is parted from.
  bool storeless_changed_ = false;
  Instant next_update_;
};

}  // namespace loomsplit::coordinator
