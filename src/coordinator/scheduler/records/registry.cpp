#include "coordinator/scheduler/records/registry.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <ranges>

namespace loomsplit::coordinator {
namespace {

constexpr uint32_t kMaxPage = 1000;
/// Keeps a backlog of old runs from delaying the commits that someone waits for.
constexpr size_t kMaxExpiredAtOnce = 256;

constexpr size_t kPausesKept = 8;
constexpr size_t kMaxPauseErrorBytes = 300;

/// A sweep's 0.8 may be a few roundings off, also in `float32`.
constexpr double kSameWithin = 3e-7;

/// However they are spelled, as `1` and `1.0` or `true` and `True`.
bool same_elements(const std::string& left, const std::string& right) {
  const auto elements = [](const std::string& text) -> std::vector<std::string> {
    return absl::StrSplit(text, absl::ByAnyChar("[,]"), absl::SkipEmpty());
  };
  return std::ranges::equal(elements(left), elements(right), [](const std::string& one, const std::string& other) {
    const auto is_whole = [](const std::string& text) {
      return text.find_first_not_of("-0123456789") == std::string::npos;
    };
    double first = 0, second = 0;
    // Large integers that differ may be the same `double`.
    return absl::EqualsIgnoreCase(one, other) ||
           (!(is_whole(one) && is_whole(other)) && absl::SimpleAtod(one, &first) && absl::SimpleAtod(other, &second) &&
            (first == second || std::abs(first / second - 1) < kSameWithin));
  });
}

/// By a part of its path, or as `input=file`. A long path has lost its start.
bool names_source(const std::string& word, const std::string& name, const std::string& shown) {
  constexpr std::string_view kCut = "…";
  if (word.find_first_not_of("0123456789") == std::string::npos) return false;  // That is a run's id.
  if (shown.starts_with(kCut) && word.ends_with(shown.substr(kCut.size()))) return true;
  return word.starts_with(name + "=") ? shown.ends_with("/" + word.substr(name.size() + 1))
                                      : absl::StrContains(shown, word);
}

bool mentions(const RunRecord& run, const std::string& word) {
  const auto is_input = [&](const auto& input) {
    const auto& [name, shown] = input;
    const bool is_source = shown.find_first_of("/:") != std::string::npos || shown.starts_with("…");
    if (is_source) return names_source(word, name, shown);
    return !name.empty() && word.starts_with(name + "=") && same_elements(shown, word.substr(name.size() + 1));
  };
  return run.key.find(word) != std::string::npos || run.error.find(word) != std::string::npos ||
         std::to_string(run.id) == word || std::ranges::any_of(run.small_inputs, is_input);
}

/// An input that is spelled as it is shown counts as one word, since a path may have spaces.
bool matches(const RunRecord& run, std::string_view search) {
  while (!search.empty()) {
    size_t length = 0;
    for (const auto& [name, shown] : run.small_inputs) {
      const size_t end = name.size() + 1 + shown.size();
      const bool ends_a_word = end == search.size() || (end < search.size() && search[end] == ' ');
      if (!name.empty() && ends_a_word && search.starts_with(absl::StrCat(name, "=", shown)))
        length = std::max(length, end);
    }
    if (length == 0) {
      length = std::min(search.find(' '), search.size());
      if (!mentions(run, std::string(search.substr(0, length)))) return false;
    }
    search.remove_prefix(length);
    search.remove_prefix(std::min(search.find_first_not_of(' '), search.size()));
  }
  return true;
}

}  // namespace

Registry::Registry(Host& host, Snapshot snapshot)
    : host_(host),
      cluster_(std::move(snapshot.cluster)),
      ledger_(std::move(snapshot.requests)),
      usage_(std::move(snapshot.usage)) {
  for (RunRecord& record : snapshot.runs) insert(std::move(record));
}

const RunRecord* Registry::find(RunId id) const {
  const auto found = runs_.find(id);
  return found == runs_.end() ? nullptr : &found->second;
}

const RunRecord* Registry::find(const std::string& user, const std::string& key) const {
  const auto owner = users_.find(user);
  if (owner == users_.end()) return nullptr;
  const auto found = owner->second.keys.find(key);
  return found == owner->second.keys.end() ? nullptr : find(found->second);
}

RunPage Registry::list(const RunQuery& query) const {
  RunPage page;
  const RunId before = query.before.value_or(std::numeric_limits<RunId>::max());
  const size_t limit = std::clamp(query.limit, 1U, kMaxPage);
  const std::vector<std::string> words = absl::StrSplit(query.search, ' ', absl::SkipEmpty());
  const bool names_a_run = words.size() == 2 && absl::EqualsIgnoreCase(words[0], "run");
  const auto take = [&](const RunRecord& record) {
    if ((query.state && record.state != *query.state) || (query.user && record.user != *query.user)) return;
    const bool is_named = names_a_run && words[1] == std::to_string(record.id);
    if (!is_named && !matches(record, query.search)) return;
    if (page.runs.size() == limit) {
      page.next = page.runs.back().id;
    } else {
      page.runs.push_back(record);
    }
  };
  const auto take_from = [&](const std::set<RunId>& ids) {
    for (auto it = ids.lower_bound(before); it != ids.begin() && !page.next;) take(at(*--it));
  };
  if (!query.key.empty()) {
    if (const RunRecord* record = find(query.user.value_or(""), query.key)) take(*record);
  } else if (query.state == RunState::running) {
    take_from(running_);
  } else if (!query.user) {
    for (auto it = runs_.lower_bound(before); it != runs_.begin() && !page.next;) take((--it)->second);
  } else if (const auto owner = users_.find(*query.user); owner != users_.end()) {
    take_from(owner->second.runs);
  }
  return page;
}

size_t Registry::unfinished(const std::string& user) const {
  const auto owner = users_.find(user);
  return owner == users_.end() ? 0 : owner->second.unfinished;
}

bool Registry::exceeds_share(const std::string& user, size_t max_ended) const {
  const auto owner = users_.find(user);
  if (ended_.size() < max_ended || owner == users_.end()) return false;
  return (owner->second.runs.size() - owner->second.unfinished) * users_.size() >= max_ended;
}

const RunRecord& Registry::add(RunRecord record) {
  record.id = cluster_.next_run;
  changed_.insert(record.id);
  return insert(std::move(record));
}

RunRecord& Registry::edit(RunId id) {
  changed_.insert(id);
  return runs_.at(id);
}

RunRecord& Registry::start(RunId id) {
  RunRecord& record = edit(id);
  record.state = RunState::running;
  running_.insert(id);
  return record;
}

RunRecord& Registry::end(RunId id, RunState state) {
  RunRecord& record = edit(id);
  ensure(!has_ended(record.state), "run {} ends twice", id);
  record.state = state;
  running_.erase(id);
  record.ended_at = std::max(host_.date(), record.submitted_at);
  record.ended_age = age();
  ended_.emplace(record.ended_age, id);
  --users_.at(record.user).unfinished;
  return record;
}

RunRecord& Registry::reopen(RunId id) {
  RunRecord& record = edit(id);
  ended_.erase({record.ended_age, id});
  if (record.pauses.size() == kPausesKept) record.pauses.erase(record.pauses.begin());
  record.pauses.push_back(
      {record.attempts, record.state, record.error.substr(0, kMaxPauseErrorBytes), record.ended_at, host_.date()});
  record.state = RunState::queued;
  record.ended_at = 0;
  ++users_.at(record.user).unfinished;
  return record;
}

void Registry::expire(const Policy& policy, const std::function<bool(RunId)>& in_use) {
  if (age() - cluster_.age >= to_seconds(kAgeSavedEvery)) edit_cluster().age = age();
  ledger_.forget(requests_kept_since());
  const double horizon = age() - to_seconds(policy.retention);
  for (auto next = ended_.begin(); next != ended_.end() && changed_.size() < kMaxExpiredAtOnce;) {
    const auto [ended_age, id] = *next++;
    if (ended_age > horizon) return;
    if (!in_use(id)) erase(id);
  }
}

bool Registry::note_uptime() {
  const Instant now = host_.now();
  const Duration uncounted = now - std::exchange(counts_until_, now + kLongestCountedPause);
  if (uncounted <= Duration{}) return false;
  began_ += uncounted;
  return true;
}

ClusterRecord& Registry::edit_cluster() {
  cluster_changed_ = true;
  return cluster_;
}

void Registry::set_usage(std::map<std::string, uint64_t> usage) {
  for (const auto& [user, bytes] : usage_) {
    if (!usage.contains(user)) changed_usage_[user] = 0;
  }
  for (const auto& [user, bytes] : usage) {
    if (!usage_.contains(user) || usage_.at(user) != bytes) changed_usage_[user] = bytes;
  }
  usage_ = std::move(usage);
}

void Registry::flush() {
  const bool has_changes = !changed_.empty() || cluster_changed_ || ledger_.has_changes() || !changed_usage_.empty();
  if (committing_ || (!has_changes && waiting_.empty())) return;
  Changes changes{.usage = std::exchange(changed_usage_, {})};
  if (std::exchange(cluster_changed_, false)) changes.cluster = cluster_;
  for (const RunId id : std::exchange(changed_, {})) {
    if (const RunRecord* record = find(id)) {
      changes.runs.push_back(*record);
    } else {
      changes.erased.push_back(id);
    }
  }
  ledger_.move_changes_to(changes);
  committing_ = true;
  host_.commit(std::move(changes), [this, actions = std::exchange(waiting_, {})] {
    committing_ = false;
    for (const auto& action : actions) action();
  });
}

const RunRecord& Registry::insert(RunRecord record) {
  const RunId id = record.id;
  cluster_.next_run = std::max(cluster_.next_run, id + 1);
  User& user = users_[record.user];
  user.runs.insert(id);
  if (!record.key.empty()) user.keys[record.key] = std::max(user.keys[record.key], id);
  if (record.state == RunState::running) running_.insert(id);
  if (has_ended(record.state)) {
    ended_.emplace(record.ended_age, id);
    first_age_ = std::max(first_age_, record.ended_age);
  } else {
    ++user.unfinished;
  }
  return runs_.emplace(id, std::move(record)).first->second;
}

void Registry::erase(RunId id) {
  const RunRecord& record = at(id);
  ended_.erase({record.ended_age, id});
  User& user = users_.at(record.user);
  user.runs.erase(id);
  if (find(record.user, record.key) == &record) user.keys.erase(record.key);
  if (user.runs.empty()) users_.erase(record.user);
  // The records imply the next id, until the newest of them goes.
  if (id == runs_.rbegin()->first) cluster_changed_ = true;
  runs_.erase(id);
  changed_.insert(id);
}

}  // namespace loomsplit::coordinator
