#include "launch/quota_watch.h"

#include <spdlog/spdlog.h>

#include "base/sleep.h"
#include "launch/etcd_command.h"
#include "state/quota.h"

namespace loomsplit::launch {
namespace {

/// Throws if the disk has no room for it. Before 3.4.35 and 3.5.17, etcd panics if its copy fails.
bool is_worth_defragmenting(const Config& config, const state::DatabaseSize& size) {
  constexpr uint64_t kLeastGain = 4 << 20, kForTheLog = 128 << 20;
  if (size.used_bytes + kLeastGain > size.file_bytes) return false;
  const uint64_t needed = size.used_bytes + kForTheLog, free = std::filesystem::space(etcd_data(config)).available;
  require(needed <= free, "defragmenting needs {} MiB in {}, which has {}", needed >> 20, etcd_data(config).string(),
          free >> 20);
  return true;
}

}  // namespace

QuotaWatch::QuotaWatch(const Config& config, Member member, Duration rest)
    : config_(config),
      member_(member),
      own_(config.etcd_options({*config.own_voter()})),
      thread_([this, rest](const std::stop_token& stop) {
        run(stop, rest);
        has_ended_ = true;
      }) {}

void QuotaWatch::run(const std::stop_token& stop, Duration rest) {
  own_.stop = stop;
  state::Quota quota(own_);
  // Pages count as free only after later writes, so a member that had nothing to gain is looked at again.
  constexpr int kLooksAfterAnAlarm = 5;
  for (int looks_due = member_ == Member::shielded ? 1 : 0; sleep_for(rest, stop);) {
    rest = kQuotaLookPeriod;
    try {
      const bool had_alarm = quota.has_alarm();
      if (had_alarm) looks_due = kLooksAfterAnAlarm;
      // All files are about as full, so every member should see the alarm before it is cleared.
      if (had_alarm && member_ == Member::exposed && !sleep_for(3 * kQuotaLookPeriod, stop)) return;
      if (looks_due > 0 && is_worth_defragmenting(config_, quota.compact())) {
        if (member_ == Member::exposed) return;
        const Instant start = Clock::now();
        quota.defragment();
        rest = rest_after(Clock::now() - start);
        spdlog::warn("{}: etcd had reached its quota, and has been defragmented", config_.name);
      }
      if (had_alarm) quota.clear_alarm();
      looks_due = std::max(looks_due - 1, 0);
    } catch (const std::exception& error) {
      if (looks_due > 0 && !stop.stop_requested())
        spdlog::warn("{}: etcd is at its quota: {}", config_.name, error.what());
    }
    if (member_ == Member::shielded) return;
    if (looks_due > 0) rest = std::max(rest, rest_after({}));
  }
}

}  // namespace loomsplit::launch
