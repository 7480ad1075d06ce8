// Ends etcd's alarm for its quota, by defragmenting this coordinator's member.
//
// Before 3.4.38 and 3.5.23, a member that gets its leader's snapshot while it defragments can corrupt its data. So it
// must be *shielded*: alone, or started so that no snapshot can reach it. See journal/defragmenting.md.
#pragma once

#include <atomic>
#include <thread>

#include "launch/config.h"

namespace loomsplit::launch {

/// Works on its own thread from construction to destruction.
class QuotaWatch {
 public:
  enum class Member : uint8_t { alone, exposed, shielded };

  /// It first waits for `rest`. `is_due` is the last watch's.
  QuotaWatch(const Config& config, Member member, Duration rest, bool is_due = false);

  /// The member should be started again, with a shield if it has none, and otherwise without.
  bool has_ended() const { return has_ended_; }
  /// The member has seen an alarm, and has yet to defragment. The alarm won't say so: any member clears it for all.
  bool is_due() const { return looks_due_ > 0; }

 private:
  void run(const std::stop_token& stop, Duration rest);

  const Config& config_;
  const Member member_;
  state::EtcdOptions own_;
  std::atomic<bool> has_ended_ = false;
  std::atomic<int> looks_due_;
  std::jthread thread_;
};

constexpr Duration kQuotaLookPeriod = std::chrono::seconds(1);

/// Until the next look, since the member may still be full.
inline Duration rest_after(Duration defragmenting) {
  return std::max<Duration>(std::chrono::seconds(10), 10 * defragmenting);
}

}  // namespace loomsplit::launch
