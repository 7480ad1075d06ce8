#include "launch/registrar.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "base/sleep.h"
#include "launch/store_probe.h"
#include "state/revision_floor.h"
#include "store/site/site.h"

namespace loomsplit::launch {
namespace {

using namespace std::chrono_literals;

/// A node that has started serves nothing until it is noticed.
constexpr Duration kLookEvery = 100ms, kCalmLookEvery = 250ms;
constexpr Duration kNextStepAfter = 5ms;
/// For a node that serves, and hasn't changed. The records may have.
constexpr Duration kCheckEvery = 1s;
constexpr Duration kCallTimeout = 2s;

std::string random_id() { return absl::BytesToHexString(net::random_bytes(16)); }

uint64_t date_in_milliseconds() {
  return std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now()).time_since_epoch().count();
}

bool has_any(state::Etcd& etcd, const char* prefix) { return etcd.count(state::KeyRange::with_prefix(prefix)) > 0; }

/// The roster as it was read, and what has been made of it since.
struct Draft {
  explicit Draft(state::Etcd& records) : etcd(records), entry(etcd.get(kRosterKey)) {
    if (entry) {
      roster = roster_from_json(entry->value);
    } else {
      roster = {.cluster = random_id(),
                .key = random_id(),
                .inherited = has_any(etcd, "scheduler/runs/") || has_any(etcd, "api/arrays/")};
    }
  }

  bool is_changed() const { return !entry || roster != roster_from_json(entry->value); }

  /// Returns false if another coordinator has changed it first.
  bool save() {
    return etcd
        .commit({.when = {state::Compare::modified_at(kRosterKey, entry ? entry->modified : 0)},
                 .then = {state::TransactionOp::put(kRosterKey, to_json(roster))}})
        .succeeded;
  }

  state::Etcd& etcd;
  const std::optional<state::Entry> entry;
  Roster roster;
};

state::EtcdOptions stoppable(state::EtcdOptions options, std::stop_token stop) {
  options.stop = std::move(stop);
  options.timeout = kCallTimeout;
  return options;
}

}  // namespace

Registrar::Registrar(const Config& config, state::EtcdOptions etcd, AskHealth coordinators_health)
    : config_(config),
      coordinators_health_(std::move(coordinators_health)),
      etcd_(stoppable(std::move(etcd), stop_.get_token())),
      nodes_(config.storage_nodes()),
      credentials_(config.member_credentials()),
      watches_(nodes_.size()),
      site_(config.open_site([this] {
        const std::lock_guard lock(mutex_);
        return cluster_;
      })) {
  for (size_t node = 0; node < watches_.size(); ++node) connect_afresh(node);
  for (size_t node = 0; node < watches_.size(); ++node) threads_.emplace_back(&Registrar::watch, this, node);
  if (site_) threads_.emplace_back(&Registrar::label_site, this);
}

Registrar::~Registrar() { stop_.request_stop(); }

void Registrar::report(coordinator::CoordinatorsHealth& health) const {
  const std::lock_guard lock(mutex_);
  health.awaits_stores = awaits_stores_;
  for (size_t node = 0; node < watches_.size(); ++node) {
    if (watches_[node].waits) health.waiting_stores.push_back(nodes_[node].name);
    if (watches_[node].refusal.empty()) continue;
    health.troubles.push_back(fmt::format("the storage node {} waits: {}", nodes_[node].name, watches_[node].refusal));
  }
  std::set<std::string> of_site;
  for (size_t node = 0; node < watches_.size(); ++node) {
    const auto [failure, complaint] = watches_[node].site.value_or(store::SiteReport());
    of_site.insert(failure.empty() ? complaint : fmt::format("storage node {}: {}", nodes_[node].name, failure));
  }
  if (site_trouble_) of_site = {*site_trouble_};
  std::ranges::remove_copy(of_site, std::back_inserter(health.troubles), "");
}

store::Site* Registrar::site() const {
  const std::lock_guard lock(mutex_);
  return is_site_unused_ ? nullptr : site_.get();
}

void Registrar::note_site(size_t node, std::optional<store::SiteReport> report) {
  const std::lock_guard lock(mutex_);
  watches_[node].site = std::move(report);
}

std::optional<std::string> Registrar::node_without_site() const {
  const std::lock_guard lock(mutex_);
  for (size_t node = 0; node < watches_.size(); ++node) {
    if (!watches_[node].site || watches_[node].site->lacks_section()) return nodes_[node].name;
  }
  return std::nullopt;
}

void Registrar::label_site() {
  for (bool is_done = false; !is_done && sleep_for(kLookEvery, stop_.get_token());) {
    std::optional<std::string> trouble;
    try {
      Draft draft(etcd_);
      if (!draft.entry || !coordinators_health_().against_changes.empty()) continue;
      note_roster(draft.roster);
      if (draft.roster.is_provisional) continue;
      // Nothing is put there without the label, so nodes can be restarted in turn with all data in their reach.
      if (const auto node = node_without_site(); node && !draft.roster.has_site) {
        const std::lock_guard lock(mutex_);
        site_trouble_ = fmt::format("the site's store isn't used until {} runs with [site_store]", *node);
        continue;
      }
      if (!draft.roster.has_site && site_->lacks_word_on_workers()) {
        trouble = fmt::format("the site's store isn't used, since {}", store::kAskAboutWorkers);
      } else if (!std::exchange(draft.roster.has_site, true)) {
        trouble = site_->write_label();
      }
      is_done = !trouble && (!draft.is_changed() || draft.save());
    } catch (const std::exception& error) {
      spdlog::debug("can't tell whether the site's store is new: {}", error.what());
    }
    std::unique_lock lock(mutex_);
    site_trouble_ = trouble;
    lock.unlock();
    if (trouble) sleep_for(kCheckEvery, stop_.get_token());
  }
}

store::Sealing Registrar::sealing() const {
  const std::lock_guard lock(mutex_);
  return sealing_;
}

void Registrar::note_roster(const Roster& roster) {
  const bool is_complete = std::ranges::all_of(nodes_, [&](const store::NodeRef& node) {
    return roster.places.contains(node.name) && roster.places.at(node.name).seals;
  });
  const std::lock_guard lock(mutex_);
  if (config_.encrypt) sealing_ = {roster.key, is_complete};  // Otherwise nothing tells a worker from a coordinator.
  cluster_ = roster.cluster;
  is_site_unused_ = !roster.has_site;
  if (roster.has_site && !site_)
    site_trouble_ = fmt::format("data may be in the site's store, but {} has no [site_store]", config_.name);
  awaits_stores_ = std::ranges::any_of(roster.places, [](const auto& place) { return place.second.recovered; });
}

void Registrar::note_waiting(size_t node, bool waits) {
  const std::lock_guard lock(mutex_);
  watches_[node].waits = waits;
}

void Registrar::await_first_checks() {
  std::unique_lock lock(mutex_);
  checked_.wait_for(lock, 2 * kCallTimeout, [this] { return std::ranges::all_of(watches_, &Watch::was_checked); });
}

void Registrar::note(size_t node, const std::string& refusal) {
  const std::lock_guard lock(mutex_);
  if (watches_[node].refusal != refusal && !refusal.empty()) {
    spdlog::warn("the storage node {} waits: {}", nodes_[node].name, refusal);
  }
  watches_[node].was_checked = true;
  watches_[node].refusal = refusal;
  checked_.notify_all();
}

/// TCP's own retries could hide a node's return for seconds.
void Registrar::connect_afresh(size_t node) {
  auto line = std::make_shared<store::NodeSet>(std::vector{nodes_[node]}, credentials_,
                                               store::ClientOptions{.timeout = kCallTimeout});
  const std::lock_guard lock(mutex_);
  std::swap(watches_[node].line, line);
}

Bytes Registrar::ask(size_t node, const store::Request& request) {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<store::NodeSet> line = watches_[node].line;
  lock.unlock();
  return store::call(*line, 0, store::encode_request(request), stop_.get_token());
}

template <class Reply>
std::optional<Reply> Registrar::ask_if_known(size_t node, const store::Request& request) {
  try {
    return codec::decode<Reply>(ask(node, request));
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::invalid) throw;
    return std::nullopt;
  }
}

store::Standing Registrar::standing_of(size_t node) {
  return codec::decode<store::Standing>(ask(node, store::StandingRequest{}));
}

std::optional<store::Tenancy> Registrar::tell_tenants(size_t node, const store::Tenants& tenants) {
  return ask_if_known<store::Tenancy>(node, store::TenancyRequest{tenants});
}

bool Registrar::seat(size_t node, Roster& roster, const store::Disk& judged) {
  const std::string& name = nodes_[node].name;
  std::optional<store::Tenancy> tenancy = tell_tenants(node, roster.tenants);
  if (tenancy && (!roster.tenants.contains(name) || roster.tenants.at(name).process != tenancy->own.process)) {
    // A replaced machine may resolve its name to itself, and an old connection still leads there.
    if (name == config_.name && config_.coordinators.size() > 1 && has_lost_its_place(roster, name, *tenancy))
      return false;
    connect_afresh(node);
    tenancy = tell_tenants(node, roster.tenants);
    if (!standing_of(node).disk.is(judged)) return false;
  }
  if (tenancy) grant_tenure(roster, name, *tenancy, date_in_milliseconds());
  return true;
}

void Registrar::check(size_t node) {
  const std::string& name = nodes_[node].name;
  const store::Standing standing = standing_of(node);
  Draft draft(etcd_);
  const Judgement judgement = judge_store(draft.roster, name, standing, watches_.size(), "");
  if (!judgement.refusal.empty()) fail(ErrorKind::unavailable, "storage node {}: {}", name, judgement.refusal);
  const std::optional<store::Tenancy> tenancy = tell_tenants(node, draft.roster.tenants);
  if (tenancy && has_lost_its_place(draft.roster, name, *tenancy))
    fail(ErrorKind::unavailable, "storage node {}: the one that answers has been replaced", name);
}

void Registrar::watch(size_t node) {
  Instant next_check;
  Bytes last_seen;
  for (Duration rest{}; sleep_for(rest, stop_.get_token());) {
    rest = kLookEvery;
    bool has_answered = false;
    try {
      const store::Standing standing = standing_of(node);
      has_answered = true;
      note_waiting(node, !standing.serves);
      store::Standing unmarked = standing;
      unmarked.disk.label.mark = 0;
      if (codec::encode(unmarked) == last_seen && Clock::now() < next_check) {
        if (standing.serves) rest = std::clamp(next_check - Clock::now(), kLookEvery, kCalmLookEvery);
        continue;
      }
      last_seen = codec::encode(unmarked);
      if (site_) note_site(node, ask_if_known<store::SiteReport>(node, store::SiteTroubleRequest{}));
      const Duration until_next = tend(node, standing);
      next_check = Clock::now() + until_next;
      rest = std::min(rest, until_next);
    } catch (const std::exception& error) {
      spdlog::debug("can't check the store of {}: {}", nodes_[node].name, error.what());
      next_check = {};
      if (has_answered) continue;
      note_waiting(node, false);
      note(node, "");
      note_site(node, std::nullopt);
      connect_afresh(node);
    }
  }
}

Duration Registrar::tend(size_t node, const store::Standing& standing) {
  const std::string& name = nodes_[node].name;
  Draft draft(etcd_);
  if (draft.entry) note_roster(draft.roster);
  const store::Tenants told = draft.roster.tenants;
  if (!seat(node, draft.roster, standing.disk)) return kLookEvery;
  const std::string cluster = draft.roster.cluster;
  Judgement judgement = judge_store(draft.roster, name, standing, watches_.size(), random_id());
  if (draft.roster.cluster != cluster) draft.roster.has_site = site_ != nullptr;
  const bool is_alone = config_.coordinators.size() == 1;
  const bool is_welcome = judgement.refusal.empty();
  if (!is_welcome) draft.roster.tenants = told;
  if (judgement.knows_later_records && is_alone) etcd_.options().floor->condemn();
  // Several coordinators witness each other. A lone one has only the nodes on other machines.
  if (is_alone && is_welcome && name != config_.name) {
    Place& place = draft.roster.places.at(name);
    if (!judgement.label) judgement.label = standing.disk.label;
    judgement.label->mark = ++place.mark;
  }

  // A recovery that may yet be given up must leave the stores as they are.
  if (!coordinators_health_().against_changes.empty()) return kLookEvery;
  if (draft.is_changed() && !draft.save()) return kNextStepAfter;
  note_roster(draft.roster);
  if (draft.roster.tenants != told) tell_tenants(node, draft.roster.tenants);

  const Bytes key = config_.encrypt && is_welcome ? draft.roster.key : "";
  note(node, judgement.label ? "" : judgement.refusal);
  try {
    if (standing.serves != is_welcome || standing.key != key || (!is_welcome && !judgement.label))
      ask(node, store::AdmitRequest{standing.disk, judgement.refusal, key});
    if (judgement.label) ask(node, store::LabelRequest{standing.disk, *judgement.label});
  } catch (const Error& error) {
    // A node on a full disk serves without its label.
    if (!standing.serves || !is_welcome) throw;
  }
  if (is_welcome && standing.serves && draft.roster.places.at(name).on_trial) end_trial(node);
  return standing.serves == is_welcome && (is_welcome || !judgement.label) ? kCheckEvery : kNextStepAfter;
}

void Registrar::end_trial(size_t node) {
  Draft draft(etcd_);
  try {
    for (size_t other = 0; other < nodes_.size(); ++other) {
      if (!standing_of(other).serves) return;
    }
  } catch (const Error&) {
    return;
  }
  draft.roster.places.at(nodes_[node].name).on_trial = false;
  draft.save();
}

void open_roster_after_recovery(const Config& config, state::Etcd& etcd) {
  Draft draft(etcd);
  if (!draft.entry) draft.roster.inherited = draft.roster.is_provisional = true;
  for (const store::NodeRef& node : config.storage_nodes()) {
    const bool is_unseen = draft.roster.inherited && !draft.roster.places.contains(node.name);
    Place& place = draft.roster.places[node.name];
    place.unseen |= is_unseen;
    place.recovered = true;
    place.given_up =
        node.name != config.name && std::ranges::count(config.coordinators, node.name, &CoordinatorRef::name) > 0;
    // Marks grow by one a second, so the date passes those that any store has seen.
    if (config.coordinators.size() == 1) place.mark = std::max(place.mark, date_in_milliseconds());
  }
  ensure(draft.save(), "the list of stores changed during the recovery");
}

}  // namespace loomsplit::launch
