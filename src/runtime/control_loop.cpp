#include "runtime/control_loop.h"

#include <algorithm>
#include <tuple>

namespace loomsplit::runtime {
namespace {

/// A record waits for data only while some iterations are released and have yet to send theirs: this share of those
/// that the leader keeps in reserve, and at least one.
constexpr uint64_t kReserveASlack = 4;
/// Every worker has to read a report that is posted, so one rides only as often as keeps the window from filling.
constexpr uint64_t kPostsAWindow = 4;

/// Decisions merge only within an instance. Returns whether this one is news.
bool merge(auto& decisions, const wire::Decision& decision) {
  const auto known = std::ranges::find(decisions, decision.instance, &wire::Decision::instance);
  if (known == decisions.end()) {
    decisions.push_back(decision);
    return true;
  }
  if (std::tie(decision.released, decision.closed) <= std::tie(known->released, known->closed)) return false;
  *known = decision;
  return true;
}

}  // namespace

ControlLoop::ControlLoop(const plan::Frame& frame, uint32_t track)
    : frame_(frame),
      below_(frame.control.progress_from.size()),
      runs_(frame.tasks.size()),
      instance_(track),
      finished_below_(below_.empty() ? UINT64_MAX : 0) {
  const plan::Control& control = frame.control;
  for (const plan::ControlLink& link : control.decisions_to) children_.emplace_back().link = link;
  if (control.posts_decisions && control.leads()) children_ = {{.link = {plan::kEveryone}}};
  if (control.progress_to) reports_to_ = control.posts_progress ? plan::kEveryone : control.progress_to->peer;
}

void ControlLoop::hear(const wire::Decision& decision) {
  if (decision.instance < instance_ || !merge(decisions_, decision)) return;
  gos_heard_ = std::max(gos_heard_, decision.gos);
  if (decision.wanted > wanted_) slack_ = std::max<uint64_t>((decision.gos - decision.wanted) / kReserveASlack, 1);
  wanted_ = std::max(wanted_, decision.wanted);
  window_ = decision.window;
  for (Child& child : children_) merge(child.unsent, decision);
}

void ControlLoop::hear(plan::Rank from, const wire::Progress& progress) {
  if (reports_to_ == plan::kEveryone) return;
  const auto& senders = frame_.control.progress_from;
  const auto sender = std::ranges::find(senders, from);
  require(sender != senders.end(), "progress came from worker {}, which doesn't report here", from);
  uint64_t& known = below_[sender - senders.begin()];
  known = std::max(known, progress.finished);
  finished_below_ = std::ranges::min(below_);
}

const wire::Decision* ControlLoop::decision() const {
  const auto known = std::ranges::find(decisions_, instance_, &wire::Decision::instance);
  return known == decisions_.end() ? nullptr : &*known;
}

void ControlLoop::leave_instance() {
  decisions_.erase(decision());
  instance_ += frame_.tracks;
}

uint64_t ControlLoop::progress() const { return std::min(finished_, finished_below_); }

// The carrier runs once for each `go`, so a packet is sure to leave that needs nothing which is held back here.
bool ControlLoop::can_wait(const plan::ControlLink& link, uint64_t gos_known) const {
  if (!link.carrier) return false;
  const bool is_loop = frame_.tasks[*link.carrier].kind == plan::TaskKind::enter;  // One instance sends many packets.
  return runs_[*link.carrier] + (is_loop ? 1 : slack_) <= gos_known;
}

uint64_t ControlLoop::steps_decided(const wire::Decision& decision) const {
  return decision.gos + decision.instance / frame_.tracks + decision.closed;
}

// The early carrier runs once in each step, and needs only the decisions before that step, which the child has had.
bool ControlLoop::can_ride_early(const Child& child) const {
  if (!child.link.early_carrier || child.unsent.size() > 1) return false;
  const uint64_t steps = steps_decided(child.unsent.front());
  return steps == child.steps_told + 1 && runs_[*child.link.early_carrier] < steps;
}

bool ControlLoop::owes_go(plan::Rank peer, uint64_t go) const {
  const auto owes = [&](const Child& child) { return child.link.peer == peer && child.gos_told <= go; };
  return std::ranges::any_of(children_, owes);
}

void ControlLoop::relay(Child& child, Outbox& outbox) {
  for (const wire::Decision& decision : child.unsent) {
    outbox.add_control(child.link.peer, decision);
    child.gos_told = std::max(child.gos_told, decision.gos);
    child.steps_told = std::max(child.steps_told, steps_decided(decision));
    child.instance_told = std::max(child.instance_told, decision.instance);
  }
  child.unsent.clear();
}

void ControlLoop::report(Outbox& outbox) {
  reported_ = progress();
  outbox.add_control(reports_to_, wire::Progress{.frame = frame_.id, .instance = instance_, .finished = reported_});
}

void ControlLoop::send_due(Outbox& outbox, const ControlLoop* outer) {
  for (Child& child : children_) {
    if (child.unsent.empty()) continue;
    const uint64_t first = std::ranges::min(child.unsent, {}, &wire::Decision::instance).instance;
    if (outer != nullptr && outer->owes_go(child.link.peer, first)) continue;  // It has no use for them till then.
    // If a later instance's decision overtook one of these, the child can't use the `go`s that it was told.
    const bool overtaken = first < child.instance_told;
    if (overtaken || !(can_wait(child.link, child.gos_told) || can_ride_early(child))) relay(child, outbox);
  }
  const auto& up = frame_.control.progress_to;
  if (up && reported_ < wanted_ && wanted_ <= progress() && !can_wait(*up, gos_heard_)) report(outbox);
}

bool ControlLoop::send_riders(Outbox& outbox) {
  bool unsent = false;
  for (Child& child : children_) {
    if (outbox.is_leaving(child.link.peer)) relay(child, outbox);
    unsent |= !child.unsent.empty();
  }
  const auto& up = frame_.control.progress_to;
  if (!up || reported_ == progress()) return unsent;
  if (reports_to_ == plan::kEveryone && kPostsAWindow * (progress() - reported_) < window_) return true;
  if (!outbox.is_leaving(reports_to_)) return true;
  report(outbox);
  return unsent;
}

}  // namespace loomsplit::runtime
