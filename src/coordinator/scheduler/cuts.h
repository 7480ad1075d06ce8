// Pairs that recently couldn't talk, and who sits out so that no run needs such a pair.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/time.h"
#include "protocol/to_scheduler.h"

namespace loomsplit::coordinator {

/// A cut between workers of two machines is taken to part those machines: finding its pairs one by one would cost an
/// attempt for each.
class NetworkCuts {
 public:
  /// A connection that closed may have been reset just once, so only the second such report counts.
  void report(const protocol::Hello& reporter, const protocol::Hello& accused, bool closed, Instant now);
  /// A worker that has left explains the cuts that it was reported in.
  void forget(const protocol::WorkerId& worker);
  /// Reports and departures come by the hundred, and take effect together here. Returns whether the answers of `shuns`
  /// changed.
  bool update(Instant now);

  bool shuns(const protocol::Hello& worker) const;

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
    Instant reported;
  };

  std::map<Pair, Cut> cuts_;
  std::vector<Pair> open_;  ///< Those that `shunned_` covers.
  std::set<Party> shunned_;
};

}  // namespace loomsplit::coordinator
