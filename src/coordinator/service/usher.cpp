#include "coordinator/service/usher.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/sleep.h"
#include "protocol/build.h"

namespace loomsplit::coordinator {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPeriod = 100ms;
constexpr Duration kShortestCall = 500ms;
/// The supervisor kills a process that has said nothing for 5 s.
constexpr Duration kLongestCall = 3s;

}  // namespace

/// Silence is no leave to go: etcd may be slow, the link full of checkpoints, or an election under way.
bool Usher::may_leave(const std::function<bool(bool has_had_scheduler)>& is_deserted) {
  const Instant now = Clock::now();
  if (!answered_at_) answered_at_ = now;
  if (follows_another_build()) return true;
  if (router_.leader()) {
    has_had_scheduler_ = true;
    try {
      const Duration timeout = std::clamp(2 * (now - *answered_at_), kShortestCall, kLongestCall);
      if (!router_.call({}, call::Count{leaver_}, timeout).is_storing) return true;
      answered_at_ = Clock::now();
      return false;
    } catch (const Error& error) {
      spdlog::debug("can't ask whether to leave: {}", error.what());
    }
  }
  const Instant since = has_had_scheduler_ ? *answered_at_ : began_;
  return Clock::now() - since > protocol::kLeaversPatience || is_deserted(has_had_scheduler_);
}

bool Usher::follows_another_build() const {
  const std::optional<state::ElectedMember> leader = router_.leader();
  return leader && leader->build != protocol::this_build();
}

void Usher::watch(const std::stop_token& stop) {
  while (sleep_for(kPeriod, stop)) {
    if (router_.leader()) has_had_scheduler_ = true;
    ask_for_stores();
  }
}

void Usher::ask_for_stores() {
  std::map<uint64_t, std::future<Reply>> earlier = std::exchange(asked_, {});
  if (!driver_.elected()) return;
  for (const uint64_t leaver : store_.leavers()) {
    std::future<Reply>& reply = asked_[leaver] = std::move(earlier[leaver]);
    if (!reply.valid()) reply = driver_.call({{}, call::Count{leaver}});
    if (reply.wait_for(kPeriod / 10) != std::future_status::ready) continue;
    try {
      store_.tell_leaver(leaver, std::get<Census>(reply.get()).is_storing);
    } catch (const std::exception& error) {
      spdlog::debug("can't ask whether a storage node may leave: {}", error.what());
    }
  }
}

}  // namespace loomsplit::coordinator
