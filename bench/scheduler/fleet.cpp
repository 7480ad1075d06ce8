#include "fleet.h"

#include "graph/builder.h"
#include "protocol/encoding.h"
#include "store/digest.h"

namespace loomsplit::coordinator {
namespace {

using namespace std::chrono_literals;
using protocol::AttemptId;
using protocol::CopyHeld;

constexpr double kIterationSeconds = 0.05;
constexpr int kStoredCopies = 3, kWritersANode = 4;
/// As `SlowdownMeter` reports.
constexpr double kLeastShare = 0.2;

store::Blob blob_of(ByteView bytes) { return {{{store::digest_of(bytes), bytes.size()}}}; }
store::Blob any_number() { return blob_of(Bytes(sizeof(double), '\0')); }
Box box_of(plan::Rank rank) { return {{rank}, {1}}; }

/// One loop, on one worker.
CompiledPlan model_plan() {
  GraphBuilder builder;
  auto state = builder.begin_loop({builder.scalar(1.0)});
  builder.begin_body(builder.op(Op::less, {state[0], builder.scalar(9.0)}));
  builder.output("x", builder.end_loop({builder.op(Op::add, {state[0], state[0]})})[0]);
  return compile_graph(builder.finish(), blob_of("graph"), {}, {}, blob_of);
}

}  // namespace

Fleet::Fleet(uint32_t machines, uint32_t each, uint32_t team, Costs costs)
    : each_(each), team_(team), costs_(std::move(costs)), model_(model_plan()), workers_(size_t{machines} * each) {
  for (size_t index = 0; index < workers_.size(); ++index) workers_[index].incarnation = index + 1;
  start_scheduler();
}

/// The teams of a machine share it.
double Fleet::link_of(size_t worker) const {
  if (costs_.links.empty()) return HUGE_VAL;
  return costs_.links[machine_of(worker) % costs_.links.size()] / std::max(1U, each_ / team_);
}

Duration Fleet::time_to_store(uint64_t bytes, size_t worker) const {
  if (costs_.node_link == 0) return {};
  return from_seconds(kStoredCopies * static_cast<double>(bytes) /
                      std::min(link_of(worker), costs_.node_link / kWritersANode));
}

Duration Fleet::pause_of(const CompiledPlan& plan) const {
  return from_seconds(1e-9 * costs_.pause_ns * static_cast<double>(bytes_of_a_rank(plan)) * each_ / team_);
}

void Fleet::start_scheduler() {
  Snapshot snapshot{.cluster = cluster_};
  for (const auto& [id, record] : records_) snapshot.runs.push_back(record);
  Policy policy{.expected_workers = static_cast<uint32_t>(workers_.size()), .max_bytes_per_user = UINT64_MAX / 2};
  if (costs_.node_link > 0) policy.store_writers = kWritersANode * costs_.storage_nodes;
  scheduler_.emplace(static_cast<Host&>(*this), policy, ++epoch_, std::move(snapshot));
}

void Fleet::join() {
  for (size_t machine = 0; machine * each_ < workers_.size(); ++machine) join_machine(machine);
}

void Fleet::join_machine(size_t machine) {
  const std::string name = fmt::format("machine-{:04}", machine);
  for (uint32_t place = 0; place < each_; ++place) {
    const size_t index = machine * each_ + place;
    Scripted& worker = workers_[index];
    if (!worker.is_up || !scheduler_) return;
    worker.channel = by_channel_.size();
    by_channel_.push_back(index);
    protocol::Hello hello{.id = fmt::format("{}/{}", name, place),
                          .incarnation = worker.incarnation,
                          .machine = name,
                          .memory_bytes = uint64_t{1} << 32,
                          .place = place,
                          .holder = std::to_string(index),
                          .shelf_secret = store::digest_of(std::to_string(worker.incarnation))};
    for (const auto* claims : {&worker.loans, &worker.parts}) {
      for (const auto& [id, claim] : *claims) hello.claims.push_back(claim);
    }
    say(index, hello);
  }
  settle();
}

void Fleet::submit(uint32_t workers, std::optional<double> checkpoint_every) {
  const Submission submission{.graph = model_.source.graph,
                              .options = {.workers = workers, .checkpoint_every = checkpoint_every}};
  Request request{{fmt::format("user{}", ++submitted_ % 300)}, call::Submit{{make_new_run(submission)}}};
  events_.emplace_back([this, request] { scheduler_->call(request, [](const Reply& /*receipts*/) {}); });
}

void Fleet::await_starts() {
  while (started_ < submitted_) step();
}

void Fleet::pass(Duration time, const std::function<void()>& each_step) {
  for (const Instant end = now_ + time; now_ < end; step()) {
    if (each_step) each_step();
  }
}

void Fleet::measure(std::string_view what, const std::function<void()>& scene) {
  const Instant began = now_;
  spent_ = messages_ = 0;
  scene();
  const double busy = static_cast<double>(spent_) / CLOCKS_PER_SEC, seconds = to_seconds(now_ - began);
  if (seconds < 1) return fmt::print("{}: {:.3f} s, {} messages\n", what, busy, messages_);
  fmt::print("{}: {:.2f} cores, {:.0f} messages a second\n", what, busy / seconds,
             static_cast<double>(messages_) / seconds);
}

void Fleet::lose_machine(double place, Duration away) {
  require(!attempts_.empty(), "the run has no attempt to lose a machine from");
  const auto& heads = attempts_.begin()->second.heads;
  const size_t machine = machine_of(heads.at(static_cast<plan::Rank>(place * static_cast<double>(heads.size()))));
  const std::span<Scripted> victims = std::span(workers_).subspan(machine * each_, each_);
  for (Scripted& worker : victims) {
    for (const auto& [id, part] : worker.parts) attempts_.at(id).is_broken = true;
    worker = {.incarnation = worker.incarnation + workers_.size(), .is_up = false};
  }
  after(away, [=, this] {
    for (Scripted& worker : victims) worker.is_up = true;
    join_machine(machine);
  });
}

void Fleet::elect(Duration gap) {
  scheduler_.reset();
  events_.clear();
  for (Scripted& worker : workers_) worker.channel = 0;
  for (auto& [id, progress] : attempts_) progress.is_paused = false;
  after(gap, [this] {
    start_scheduler();
    join();
  });
}

void Fleet::step() {
  now_ += costs_.step;
  ++steps_;
  while (!timers_.empty() && timers_.begin()->first <= now_) timers_.extract(timers_.begin()).mapped()();
  const double busy = account_.all;
  for (auto& [id, progress] : attempts_) compute(id, progress);
  const auto has_begun = [](const auto& entry) { return entry.second.best > 0; };
  const double stalled =
      to_seconds(costs_.step) * static_cast<double>(std::ranges::count_if(stories_, has_begun)) - (account_.all - busy);
  account_.stalled += stalled;
  account_.all += stalled;
  for (size_t index = steps_ % steps_a_beat_; index < workers_.size(); index += steps_a_beat_) beat(index);
  settle();
}

void Fleet::settle() {
  if (!scheduler_) return;
  do {
    const std::clock_t start = std::clock();
    for (const auto& event : std::exchange(events_, {})) event();
    scheduler_->advance();
    spent_ += std::clock() - start;
    for (const auto& [channel, bytes] : std::exchange(orders_, {})) {
      const size_t index = by_channel_[channel];
      if (workers_[index].channel == channel)
        std::visit([&](const auto& order) { obey(index, order); }, protocol::decode_to_worker(bytes));
    }
  } while (!events_.empty());
}

void Fleet::say(size_t index, const protocol::ToScheduler& message) {
  if (workers_[index].channel == 0) return;
  ++messages_;
  events_.emplace_back([this, channel = workers_[index].channel, bytes = protocol::encode(message)] {
    scheduler_->receive(channel, protocol::decode_to_scheduler(bytes));
  });
}

void Fleet::beat(size_t index) {
  const Scripted& worker = workers_[index];
  const int64_t beats = steps_ / steps_a_beat_;
  protocol::WorkerHeartbeat heartbeat{.round_trip_us = costs_.links.empty() ? 0.0 : 100.0};
  for (const auto& [id, part] : worker.parts) {
    const Progress* progress = find(id);
    if (progress == nullptr) continue;
    const uint64_t iterations = now_ < progress->loaded ? 0 : (now_ - progress->loaded) / 100ms;
    const double elapsed = to_seconds(now_ - progress->began);
    heartbeat.attempts.push_back({.attempt = id,
                                  .working = true,
                                  .stats = {.loops = {{.iterations = iterations}}},
                                  .effort = {elapsed, elapsed},
                                  .age = now_ - progress->began});
    heartbeat.attempts.back().stats.tasks = iterations;
    if (!progress->interval)
      say(index, protocol::AttemptFinished{id, std::vector(part.charter.rank == 0 ? 1 : 0, any_number())});
  }
  if (worker.may_rest && index % each_ == 0) {
    for (size_t other = index; other < index + each_; ++other)
      heartbeat.resting.push_back(static_cast<char>(other > index && workers_[other].parts.empty()));
  } else if (worker.may_rest && heartbeat.attempts.empty() && (beats + index) % protocol::kMostRests != 0) {
    return;
  }
  say(index, heartbeat);
}

void Fleet::compute(const AttemptId& id, Progress& progress) {
  if (!progress.interval || progress.is_broken || progress.is_paused || now_ <= progress.loaded) return;
  Story& story = stories_[id.run];
  story.workers = std::max(story.workers, progress.plan->width());
  const Duration pause = std::min(progress.owed_pause, costs_.step);
  progress.owed_pause -= pause;
  const double left = to_seconds(costs_.step - pause);
  const double quick = now_ <= story.spreads_until ? costs_.quick_share * left : 0;
  const double durable = now_ <= story.stores_until ? costs_.store_share * (left - quick) : 0;
  progress.work += (left - quick - durable) * progress.plan->width() / story.workers;
  account_.all += to_seconds(costs_.step);
  account_.quick += to_seconds(pause) + quick;
  account_.durable += durable;
  account_.useful += std::max(0.0, progress.work - story.best);
  story.best = std::max(story.best, progress.work);

  if (progress.open || (!progress.is_wanted && now_ - progress.saved_at < *progress.interval)) return;
  ++account_.checkpoints;
  progress.open = {0, {}, static_cast<int64_t>(progress.work / kIterationSeconds)};
  progress.saved_at = now_;
  progress.is_wanted = false;
  progress.owed_pause = pause_of(*progress.plan);
  for (const auto& [rank, index] : progress.heads) {
    const protocol::CopyId copy{id, *progress.open, rank};
    const uint64_t bytes = workers_[index].copies[copy] = bytes_of_a_rank(*progress.plan);
    say(index, CopyHeld{copy, bytes, CopyHeld::State::taken, team_});
    tell_part(id, progress, rank);
  }
}

void Fleet::tell_part(const AttemptId& id, const Progress& progress, plan::Rank rank) {
  const protocol::Span span{progress.loaded - progress.began, progress.saved_at - progress.began};
  say(progress.heads.at(rank),
      protocol::CheckpointPart{id, progress.open.value(), {{.box = box_of(rank)}}, pause_of(*progress.plan), span});
}

Fleet::Progress* Fleet::find(const AttemptId& id) {
  const auto found = attempts_.find(id);
  return found != attempts_.end() ? &found->second : nullptr;
}

void Fleet::obey(size_t index, const protocol::Welcome& order) {
  Scripted& worker = workers_[index];
  const auto is_over = [&](const auto& entry) { return std::ranges::count(order.kept, entry.first) == 0; };
  for (const auto& entry : worker.parts) {
    if (is_over(entry)) attempts_.erase(entry.first);
  }
  std::erase_if(worker.parts, is_over);
  std::erase_if(worker.loans, is_over);
  for (const auto& [copy, bytes] : worker.copies) say(index, CopyHeld{.copy = copy, .bytes = bytes, .team = team_});
}

void Fleet::obey(size_t index, const protocol::SchedulerHeartbeat& order) {
  workers_[index].may_rest = order.hears_machines;
}

void Fleet::obey(size_t index, const protocol::StartAttempt& order) {
  workers_[index].parts[order.attempt] = {order.attempt, order.plan_key, order.charter};
  Progress& progress = attempts_[order.attempt];
  progress.plan = plans_.at(order.plan_key);
  progress.heads[order.charter.rank] = index;
  progress.began = now_;
  Duration reading{};
  for (const protocol::ResumePoint& point : order.resumes) {
    progress.work = static_cast<double>(point.name.iteration) * kIterationSeconds;
    if (!point.parts.empty()) {
      const double share = costs_.node_link * costs_.storage_nodes / static_cast<double>(progress.plan->ranks.size());
      reading = from_seconds(static_cast<double>(bytes_of_a_rank(*progress.plan)) / std::min(link_of(index), share));
    }
    for (const protocol::HeldPieces& held : point.held) {
      const double link = std::min(link_of(index), link_of(std::stoul(held.shelves.at(0).holder)));
      if (!workers_[index].copies.contains(held.copy)) reading += from_seconds(static_cast<double>(held.bytes) / link);
    }
  }
  progress.saved_at = progress.loaded = std::max(progress.loaded, now_ + costs_.start + reading);
  if (order.charter.rank != 0) return;
  progress.interval = order.intervals.contains(0) ? order.intervals.at(0) : order.checkpoint_every;
  started_ += order.attempt.number == 1 ? 1 : 0;
  ++account_.attempts;
}

void Fleet::obey(size_t index, const protocol::Lend& order) {
  workers_[index].loans[order.attempt] = {order.attempt, order.plan_key, order.charter};
}

void Fleet::obey(size_t index, const protocol::Adopt& order) {
  if (const Progress* progress = find(order.attempt); progress != nullptr && progress->open)
    tell_part(order.attempt, *progress, workers_[index].parts.at(order.attempt).charter.rank);
  say(index, protocol::ReplayDone{order.attempt});
}

void Fleet::obey(size_t index, const protocol::EndAttempt& order) {
  workers_[index].parts.erase(order.attempt);
  workers_[index].loans.erase(order.attempt);
  attempts_.erase(order.attempt);
  say(index, protocol::AttemptGone{order.attempt});
}

void Fleet::obey(size_t /*index*/, const protocol::PauseAttempt& order) {
  if (Progress* progress = find(order.attempt)) progress->is_paused = order.is_paused;
}

void Fleet::obey(size_t /*index*/, const protocol::CheckpointSettled& order) {
  Progress* progress = find(order.attempt);
  if (progress == nullptr) return;
  progress->open.reset();
  if (order.interval) progress->interval = order.interval;
}

void Fleet::obey(size_t /*index*/, const protocol::CheckpointsSpaced& order) {
  if (Progress* progress = find(order.attempt)) progress->interval = order.interval;
}

void Fleet::obey(size_t /*index*/, const protocol::CheckpointsWanted& order) {
  if (Progress* progress = find(order.attempt)) progress->is_wanted = true;
}

void Fleet::obey(size_t index, const protocol::SpreadCopy& order) {
  using enum protocol::CopySpread::Outcome;
  const uint64_t bytes = workers_[index].copies.at(order.copy);
  const size_t keeper = order.partner ? std::stoul(order.partner->holder) : index;
  if (order.partner && workers_[keeper].copies.contains(order.copy))
    return say(index, protocol::CopySpread{order.copy, order.claim, failed});
  const Duration time =
      order.partner
          ? from_seconds(costs_.stretch * static_cast<double>(bytes) / std::min(link_of(index), link_of(keeper)))
          : time_to_store(bytes, index);
  Story& story = stories_[order.copy.attempt.run];
  Instant& busy_until = order.partner ? story.spreads_until : story.stores_until;
  busy_until = std::max(busy_until, now_ + time);
  const double share = std::max(kLeastShare, order.partner ? costs_.quick_share : costs_.store_share);
  const Duration cost = order.partner || costs_.node_link > 0 ? from_seconds(share * to_seconds(time)) : 5s;
  after(time, [=, this, channel = workers_[index].channel, incarnation = workers_[keeper].incarnation] {
    const bool is_whole = workers_[index].copies.contains(order.copy) && workers_[keeper].incarnation == incarnation &&
                          workers_[keeper].is_up;
    if (is_whole && order.partner) {
      workers_[keeper].copies[order.copy] = bytes;
      say(keeper, CopyHeld{.copy = order.copy, .bytes = bytes, .team = team_});
    }
    if (workers_[index].channel == channel)
      say(index, protocol::CopySpread{order.copy, order.claim, is_whole ? done : failed, any_number(), cost});
  });
}

void Fleet::obey(size_t index, const protocol::DropCopy& order) { workers_[index].copies.erase(order.copy); }

/// The clock moves in steps, so it is set back to the moment of the answer.
void Fleet::obey(size_t index, const protocol::LinkProbe& order) {
  const double link = link_of(index) * std::max(1U, each_ / team_);
  const Instant due = now_ + from_seconds(100e-6 + static_cast<double>(order.padding.size()) / link);
  after(due - now_, [=, this, channel = workers_[index].channel] {
    if (workers_[index].channel != channel) return;
    const Instant stepped = std::exchange(now_, due);
    scheduler_->receive(channel, protocol::ProbeHeard{});
    now_ = stepped;
  });
}

void Fleet::obey(size_t index, const protocol::CallRoll& order) { say(index, protocol::RollCalled{order.number}); }

void Fleet::send(ChannelId channel, protocol::ToWorker message) {
  ++messages_;
  orders_.emplace_back(channel, protocol::encode(message));
}

void Fleet::disconnect(ChannelId channel) {
  const size_t index = by_channel_[channel];
  ensure(workers_[index].channel != channel, "worker {} was dropped with no fault", index);
}

void Fleet::commit(Changes changes, std::function<void()> done) {
  if (changes.cluster) cluster_ = *changes.cluster;
  for (RunRecord& record : changes.runs) records_[record.id] = std::move(record);
  events_.push_back(std::move(done));
}

void Fleet::save(std::function<Bytes()> encode, Done<store::Blob> done) {
  events_.emplace_back([=, this] {
    Bytes bytes = encode();
    const store::Blob blob = blob_of(bytes);
    blobs_[blob.chunks[0].digest] = std::move(bytes);
    done(blob);
  });
}

void Fleet::load_detail(Document document, Done<RunDetail> done) {
  events_.emplace_back([=, this] { done(from_stored<RunDetail>(blobs_.at(document.blob.chunks.at(0).digest))); });
}

void Fleet::survey(store::Blob /*graph*/, Requester /*requester*/, Done<SurveyPtr> done) {
  events_.emplace_back([=] { done(std::make_shared<GraphSurvey>(GraphSurvey{partition::kMaxWorkers})); });
}

void Fleet::compile(Source /*source*/, partition::Target target, Requester /*requester*/, Done<PlanPtr> done) {
  const auto plan = std::make_shared<CompiledPlan>(model_);
  const partition::Target teams = partition::in_teams(target, team_);
  plan->target = target;
  plan->placement.chosen.workers = plan->placement.chosen.prediction.workers = target.machines.size();
  plan->ranks.resize(teams.machines.size(), model_.ranks[0]);
  const store::Digest key = store::digest_of(std::to_string(target.machines.size()));
  for (plan::Rank rank = 0; rank < plan->ranks.size(); ++rank) {
    RankPlan& part = plan->ranks[rank];
    part.key = key;
    part.team = teams.team_of(rank);
    part.state = {{0, {{.box = box_of(rank)}}}};
    part.state_bytes = {{0, std::max(sizeof(double), costs_.state_bytes / plan->ranks.size())}};
    part.memory_bytes += 3 * part.state_bytes[0];
    if (rank == 0) continue;
    part.outputs.clear();
    plan->loops[0].participants.push_back(rank);
  }
  plans_[key] = plan;
  const auto answer = [=, this, epoch = epoch_] {
    if (scheduler_ && epoch == epoch_) events_.emplace_back([=] { done(plan); });
  };
  costs_.compile > Duration{} ? after(costs_.compile, answer) : answer();
}

}  // namespace loomsplit::coordinator
