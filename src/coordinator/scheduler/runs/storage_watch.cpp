#include "coordinator/scheduler/runs/storage_watch.h"

namespace loomsplit::coordinator {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAskEvery = 2s, kAskAgainAfter = 60s;
/// Machines see an outage's end at slightly different times, and a narrow start would cost a move.
constexpr Duration kForTheOthers = 5s;
/// Between attempts that fail though the storage seems to work.
constexpr Duration kPauseAFailure = 5s, kLongestPause = 60s;
/// The first may have met an outage that was over before anyone asked.
constexpr uint32_t kFailuresToBeAvoided = 2;
constexpr Duration kUnrelatedAfter = 10min;
/// A long run without checkpoints may meet a few brief outages, hours apart.
constexpr uint32_t kFailuresOfOneOutage = 6;

}  // namespace

void StorageWatch::note_failure(const std::string& machine, const protocol::AttemptFailed& failed,
                                std::set<runtime::CheckpointName> checkpoints) {
  const Instant now = context_.now();
  if (!std::ranges::includes(checkpoints_, checkpoints)) failures_ = 0;
  checkpoints_ = std::move(checkpoints);
  if (failures_ == 0 && now - last_failure_ > kUnrelatedAfter) witnesses_.clear();
  if (failures_++ == 0) first_failure_ = now;
  last_failure_ = next_tick_ = now;
  not_before_ = now + std::min(kPauseAFailure * (failures_ - std::min(failures_, kFailuresToBeAvoided)), kLongestPause);
  storage_ = failed.storage;
  storage_.name = fmt::format("{:.300}", storage_.name);
  message_ = fmt::format("{:.1000}", failed.message);
  is_waiting_ = true;
  for (auto& [name, witness] : witnesses_) witness = {.failed_attempts = witness.failed_attempts};
  if (storage_.chunk) return;
  ++witnesses_[machine].failed_attempts;
  if (avoided_.contains(machine)) needed_.insert(machine);
}

void StorageWatch::hear(const std::string& machine, const protocol::StorageTried& answer) {
  const auto found = witnesses_.find(machine);
  if (found == witnesses_.end() || found->second.awaited != answer.number) return;
  Witness& witness = found->second;
  const Instant now = next_tick_ = context_.now();
  if (!answer.is_reached) witness = {};
  if (answer.is_reached && !witness.reaches_since) witness.reaches_since = now;
  witness.next_question = now + kAskEvery;
}

StorageWatch::Witnesses StorageWatch::present() {
  if (storage_.chunk) return {{"", {}}};
  Witnesses machines;
  for (const Worker* worker : context_.pool.usable(context_.now())) machines[worker->hello.machine].push_back(worker);
  return machines;
}

void StorageWatch::tick() {
  const Instant now = context_.now();
  if (now < next_tick_ || (!is_waiting_ && avoided_.empty())) return;
  next_tick_ = now + protocol::kHeartbeatPeriod;
  const Witnesses machines = present();
  for (const auto& [name, workers] : machines) {
    Witness& witness = witnesses_[name];
    if (now >= witness.next_question && (is_waiting_ || !witness.reaches_since)) ask(witness, workers);
  }
  judge(machines);
}

void StorageWatch::ask(Witness& witness, std::span<const Worker* const> workers) {
  const uint64_t number = witness.awaited = ++context_.storage_questions;
  witness.next_question = storage_.chunk ? Instant::max() : context_.now() + kAskAgainAfter;
  if (!storage_.chunk)
    return context_.host.send(workers.front()->channel, protocol::TryStorage{run_, number, access_, storage_});
  context_.host.try_chunk(*storage_.chunk, [this, number, stop = cancel_scope_.token()](const auto& result) {
    // It is for an attempt to find a chunk lost.
    const auto* problem = std::get_if<Problem>(&result);
    if (!stop.stop_requested()) hear("", {run_, number, problem == nullptr || problem->kind != ErrorKind::unavailable});
  });
}

void StorageWatch::judge(const Witnesses& present) {
  const Instant now = context_.now();
  std::set<std::string> cut_off, belied;
  size_t with_failures = 0;
  Instant first_reached = Instant::max();
  for (const auto& [name, workers] : present) {
    const Witness& witness = witnesses_.at(name);
    if (!witness.reaches_since) cut_off.insert(name);
    if (witness.reaches_since && witness.failed_attempts >= kFailuresToBeAvoided) belied.insert(name);
    with_failures += witness.failed_attempts > 0 ? 1 : 0;
    first_reached = std::min(first_reached, witness.reaches_since.value_or(Instant::max()));
  }
  if (is_waiting_) {
    const bool lacks_one = std::ranges::any_of(cut_off, [this](const auto& name) { return needed_.contains(name); });
    if (lacks_one || now < not_before_ || now - (cut_off.empty() ? Duration{} : kForTheOthers) < first_reached) return;
    is_waiting_ = false;
  }
  if (with_failures <= few_of(present.size()) && cut_off.size() + belied.size() < present.size()) cut_off.merge(belied);
  avoided_ = std::move(cut_off);
  WorkerIds workers;
  for (const std::string& name : avoided_) {
    for (const Worker* worker : present.at(name)) workers.insert(worker->hello.id);
  }
  // The planner drops them if the run fits nowhere else, and that must last until it has started.
  if (workers == std::exchange(avoided_workers_, workers)) return;
  context_.pool.evidence().set_cut_off(run_, std::move(workers));
  context_.admission_due = true;
}

bool StorageWatch::has_lasted(Duration time) const {
  return context_.now() - (failures_ >= kFailuresOfOneOutage ? first_failure_ : last_failure_) >= time;
}

void StorageWatch::add_warnings(std::set<std::string>& warnings) const {
  if (is_waiting_) {
    warnings.insert("runs wait for " + storage_.name);
    return;
  }
  for (const std::string& machine : avoided_)
    warnings.insert(fmt::format("machine {} can't reach {}, so runs that use it go elsewhere", machine, storage_.name));
}

}  // namespace loomsplit::coordinator
