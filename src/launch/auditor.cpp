#include "launch/auditor.h"

#include <algorithm>

#include "base/sleep.h"

namespace loomsplit::launch {
namespace {

using namespace std::chrono_literals;
using state::Finding;

constexpr Duration kAuditPeriod = 10s;
/// Many records are audited less often, so that audits take a small part of the time.
constexpr Duration kRestPerRecord = 2ms;
constexpr Duration kSecondLookAfter = 500ms;
/// Each takes the timeout, so this is a minute or two. etcd may be reading a large database, or catching up.
constexpr int kSilentAudits = 20;

}  // namespace

Finding audit_copy(const Config& config, const CoordinatorRef& member, const std::stop_token& stop) {
  state::EtcdOptions options = config.etcd_options(config.voters());
  std::iter_swap(options.endpoints.begin(), std::ranges::find(options.endpoints, member.at(&Ports::etcd)));
  options.timeout = 3s;
  options.stop = stop;
  try {
    return state::audit(options);
  } catch (const std::exception& error) {
    return {Finding::unknown, error.what()};
  }
}

Finding Auditor::verdict() const {
  const std::lock_guard lock(mutex_);
  return verdict_;
}

void Auditor::run(const std::stop_token& stop) {
  Finding::Kind last = Finding::sound;
  Duration rest;
  int in_a_row = 0;
  do {
    const Finding finding = audit_copy(config_, *config_.own_voter(), stop);
    in_a_row = std::exchange(last, finding.kind) == finding.kind ? in_a_row + 1 : 1;
    const bool is_sound = finding.kind == Finding::sound;
    const bool settled = is_sound || in_a_row >= (finding.kind == Finding::silent ? kSilentAudits : 2);
    rest = settled ? std::max(kAuditPeriod, kRestPerRecord * static_cast<int64_t>(finding.sound_records))
                   : kSecondLookAfter;
    const std::lock_guard lock(mutex_);
    if (settled) verdict_ = finding;
  } while (sleep_for(rest, stop));
}

}  // namespace loomsplit::launch
