#include "launch/quota_watch.h"

#include <spdlog/spdlog.h>

#include "base/sleep.h"
#include "launch/etcd_command.h"
#include "state/quota.h"

namespace loomsplit::launch {
namespace {

/// The pages that a compaction frees count only after a later write, so one look doesn't show what there is to gain.
constexpr int kLooksAfterAnAlarm = 5;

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

QuotaWatch::QuotaWatch(const Config& config, Member member, Duration rest, bool is_due)
    : config_(config),
      member_(member),
      own_(config.etcd_options({*config.own_voter()})),
      looks_due_(is_due ? kLooksAfterAnAlarm : 0),
      thread_([this, rest](const std::stop_token& stop) {
        run(stop, rest);
        has_ended_ = true;
      }) {}

void QuotaWatch::run(const std::stop_token& stop, Duration rest) {
  own_.stop = stop;
  state::Quota quota(own_);
  while (sleep_for(rest, stop)) {
    rest = kQuotaLookPeriod;
    try {
      const bool had_alarm = quota.has_alarm();
      if (had_alarm) looks_due_ = kLooksAfterAnAlarm;
      // All files are about as full, so every member should see the alarm before it is cleared.
      if (had_alarm && member_ == Member::exposed && !sleep_for(3 * kQuotaLookPeriod, stop)) return;
      if (is_due() && is_worth_defragmenting(config_, quota.compact())) {
        if (member_ == Member::exposed) return;
        const Instant start = Clock::now();
        quota.defragment();
        rest = rest_after(Clock::now() - start);
        spdlog::warn("{}: etcd had reached its quota, and has been defragmented", config_.name);
      }
      if (had_alarm) quota.clear_alarm();
      looks_due_ = member_ == Member::shielded ? 0 : std::max(looks_due_ - 1, 0);
    } catch (const std::exception& error) {
      if (is_due() && !stop.stop_requested()) spdlog::warn("{}: etcd is at its quota: {}", config_.name, error.what());
    }
    if (member_ == Member::shielded) return;
    if (is_due()) rest = std::max(rest, rest_after({}));
  }
}

}  // namespace loomsplit::launch
