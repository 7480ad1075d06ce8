#include "launch/upkeep.h"

#include "launch/auditor.h"
#include "launch/etcd_keeper.h"
#include "store/maintenance.h"

namespace loomsplit::launch {
namespace {

using namespace std::chrono_literals;

store::Client coordinators_client(const Config& config, Duration timeout) {
  require(config.own_coordinator() != nullptr, "this needs a coordinator's configuration");
  return {config.storage_nodes(), config.member_credentials(), {.timeout = timeout}};
}

std::optional<std::string> obstacle(const Config& config, store::Client& store) {
  for (const CoordinatorRef& coordinator : config.coordinators) {
    if (!commits(config, {coordinator})) return fmt::format("the coordinator {} doesn't vote", coordinator.name);
    if (const state::Finding copy = audit_copy(config, coordinator); copy.kind != state::Finding::sound) {
      return fmt::format("the records on {} are in doubt: {}", coordinator.name, copy.detail);
    }
  }
  std::optional<std::string> unrepaired;
  try {
    // All are asked, since one that is down holds up the repair of the others.
    for (size_t node = 0; node < store.nodes().size(); ++node) {
      if (store::Maintenance(store).was_repaired(node)) continue;
      unrepaired = fmt::format("the store on {} hasn't been repaired since it started", store.nodes()[node].name);
    }
  } catch (const Error& error) {
    return error.what();
  }
  return unrepaired;
}

}  // namespace

void await_repair(const Config& config, Duration timeout, const std::function<void(const std::string&)>& on_wait) {
  store::Client store = coordinators_client(config, /*timeout=*/3s);
  const Instant deadline = Clock::now() + timeout;
  std::string last;
  while (const std::optional<std::string> cause = obstacle(config, store)) {
    if (Clock::now() >= deadline) fail(ErrorKind::unavailable, "after {:g} s, {}", to_seconds(timeout), *cause);
    if (std::exchange(last, *cause) != *cause) on_wait(*cause);
    std::this_thread::sleep_for(1s);
  }
}

void hold_store(const Config& config, uint32_t seconds) {
  store::Client store = coordinators_client(config, /*timeout=*/60s);
  store::Maintenance(store).hold(seconds);
}

}  // namespace loomsplit::launch
