#include "launch/upkeep.h"

#include "base/parallel.h"
#include "launch/auditor.h"
#include "launch/etcd_keeper.h"
#include "launch/extra_voter.h"
#include "launch/roster.h"
#include "launch/store_probe.h"
#include "store/maintenance.h"

namespace loomsplit::launch {
namespace {

using namespace std::chrono_literals;

store::Client coordinators_client(const Config& config, Duration timeout) {
  require(config.own_voter() != nullptr, "this needs a coordinator's configuration");
  return {config.storage_nodes(), config.member_credentials(), {.timeout = timeout}};
}

constexpr Duration kLongestScrub = 60s;
/// However short the timeout, a cluster in which nothing is wrong gets this long to show it.
constexpr Duration kLeastForAPass = 10s;

constexpr Duration kTimeToCatchUp = 15s;

/// Nothing if the coordinator has every change that was acknowledged before this call, and the same records as others.
std::optional<std::string> doubt_about(const Config& config, const CoordinatorRef& coordinator) {
  if (!commits(config, {coordinator})) {
    const bool is_extra = config.voter && config.voter->name == coordinator.name;
    return fmt::format("the {} {} doesn't vote", is_extra ? "voter" : "coordinator", coordinator.name);
  }
  const state::Finding copy = audit_copy(config, coordinator);
  if (copy.kind == state::Finding::sound) return std::nullopt;
  return fmt::format("the records on {} are in doubt: {}", coordinator.name, copy.detail);
}

bool has_had_site(const Config& config) {
  const std::optional<state::Entry> entry = state::Etcd(config.etcd_options(config.coordinators)).get(kRosterKey);
  return entry && roster_from_json(entry->value).has_site;
}

/// A node that has just started may have yet to be admitted.
void hold_all(store::Client& store, uint32_t seconds) {
  for (const Instant deadline = Clock::now() + 3s;; std::this_thread::sleep_for(100ms)) {
    try {
      return store::Maintenance(store).hold(seconds);
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::unavailable || Clock::now() > deadline) throw;
    }
  }
}

/// Takes the store through one scrub and one pass.
class RepairCheck {
 public:
  RepairCheck(const Config& config, Duration scrub_time)
      : config_(config), store_(coordinators_client(config, /*timeout=*/5s)), scrub_time_(scrub_time) {}

  /// Throws `not_found` if chunks are lost.
  std::optional<std::string> obstacle() {
    std::vector<std::optional<std::string>> losses;
    try {
      const Config whole = with_voter(config_, ask_for_voter(config_));
      for (const CoordinatorRef& voter : whole.voters()) {
        if (std::optional<std::string> doubt = doubt_about(whole, voter)) return doubt;
      }
      // All are asked, since one that is down holds up the repair of the others.
      for (size_t node = 0; node < store_.nodes().size(); ++node)
        losses.push_back(maintenance_.loss_after_repair(node));
      require_working_site(config_, has_had_site(config_));
      if (!asked_at_) {
        ask();
        losses.assign(losses.size(), std::nullopt);
      }
    } catch (const Error& error) {
      return error.what();
    }
    if (std::ranges::count(losses, std::optional<std::string>()) > 0) return "the store is being checked and repaired";
    for (const std::optional<std::string>& loss : losses) {
      if (!loss->empty()) fail(ErrorKind::not_found, "{}. All other chunks have their copies.", *loss);
    }
    return std::nullopt;
  }

  bool has_just_asked() const { return asked_at_ && Clock::now() < *asked_at_ + kLeastForAPass; }
  double scrubbed() const { return scrubbed_; }

 private:
  void ask() {
    maintenance_.compare_sites();
    const Instant deadline = Clock::now() + scrub_time_;
    std::vector<double> shares(store_.nodes().size());
    parallel_for(shares.size(), shares.size(), [&](size_t node) { shares[node] = maintenance_.scrub(node, deadline); });
    scrubbed_ = std::ranges::min(shares);
    for (size_t node = 0; node < shares.size(); ++node) maintenance_.want_repair(node);
    asked_at_ = Clock::now();
  }

  const Config& config_;
  store::Client store_;
  store::Maintenance maintenance_{store_};
  const Duration scrub_time_;
  std::optional<Instant> asked_at_;
  double scrubbed_ = 0;
};

}  // namespace

double await_repair(const Config& config, Duration timeout, const std::function<void(const std::string&)>& on_wait) {
  RepairCheck check(config, std::min(kLongestScrub, timeout / 2));
  const Instant deadline = Clock::now() + timeout;
  std::string last;
  while (const std::optional<std::string> cause = check.obstacle()) {
    if (Clock::now() >= deadline && !check.has_just_asked()) {
      fail(ErrorKind::unavailable, "after {:g} s, {}", to_seconds(timeout), *cause);
    }
    if (std::exchange(last, *cause) != *cause) on_wait(*cause);
    std::this_thread::sleep_for(500ms);
  }
  return check.scrubbed();
}

void hold_store(const Config& config, uint32_t seconds) {
  store::Client store = coordinators_client(config, /*timeout=*/60s);
  hold_all(store, seconds);
  const Instant deadline = Clock::now() + kTimeToCatchUp;
  const Config whole = with_voter(config, configured_voter(config));
  while (const std::optional<std::string> doubt = doubt_about(whole, *config.own_voter())) {
    if (Clock::now() >= deadline) {
      fail(ErrorKind::unavailable, "the store is held, but a backup of this coordinator could lack changes: {}",
           *doubt);
    }
    std::this_thread::sleep_for(500ms);
  }
}

}  // namespace loomsplit::launch
