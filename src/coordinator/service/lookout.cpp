#include "coordinator/service/lookout.h"

#include <spdlog/spdlog.h>

#include "base/sleep.h"
#include "protocol/encoding.h"

namespace loomsplit::coordinator {

net::ChannelHandlers Doorman::turn_away(const std::shared_ptr<net::Channel>& channel) {
  const auto on_message = [this, channel](const Bytes& bytes) {
    channel->close();
    const protocol::ToScheduler message = protocol::decode_to_scheduler(bytes);
    const std::lock_guard lock(mutex_);
    if (const auto* hello = std::get_if<protocol::Hello>(&message)) callers_.hear(*hello, Clock::now());
  };
  return {.on_message = on_message, .on_close = [](const Error&) {}};
}

void Doorman::hear(const std::string& machine, const std::vector<protocol::Seeker>& seekers) {
  const Instant now = Clock::now();
  const std::lock_guard lock(mutex_);
  for (const protocol::Seeker& seeker : seekers) callers_.hear(seeker.id, machine, seeker.incarnation, now);
}

std::vector<StrandedWorker> Doorman::stranded() {
  const std::lock_guard lock(mutex_);
  return callers_.stranded(Clock::now());
}

void Lookout::watch(const std::stop_token& stop) {
  while (sleep_for(kReachPeriod, stop)) {
    try {
      report();
    } catch (const std::exception& error) {
      spdlog::debug("can't tell the scheduler what this coordinator reaches: {}", error.what());
    }
  }
}

/// A node that has only just missed a call counts against a rival, and not yet against the scheduler.
void Lookout::report() {
  const std::optional<state::Term> term = election_.term();
  call::Reach reach{.name = election_.options().name,
                    .address = election_.options().address,
                    .elected = term.has_value(),
                    .stranded = doorman_.stranded(),
                    .silent_nodes = store_.silent()};
  reach.store_shortfall = store_.shortfall(term ? reach.silent_nodes.size() : store_.doubtful());
  const std::optional<Successor> successor = router_.call({.admin = true}, std::move(reach), 3 * kReachPeriod);
  if (term && successor && election_.hand_over(*term, successor->name, successor->address)) {
    spdlog::warn("handing over to {}: {}", successor->name, successor->reason);
  }
  if (term) driver_.set_least_retention(from_seconds(router_.coordinators_health().longest_retention));
}

}  // namespace loomsplit::coordinator
