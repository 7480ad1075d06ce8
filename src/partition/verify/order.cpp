#include <numeric>
#include <utility>

#include "partition/verify/rules.h"
#include "tape/maps.h"

namespace loomsplit::partition::rules {
namespace {

using plan::TaskKind;

/// What waits for what within one step, over all workers. The events are: each loop as a whole, each loop's `go`,
/// each exchange, and each part's scopes opening, slots filling and tasks running.
class Waits {
 public:
  Waits(const plan::Plan& plan, const FrameIndex& index) : plan_(plan), index_(index), frames_(plan.loops.size() + 1) {
    events_ = 2 * frames_;
    for (const FramePart& part : index.parts()) {
      first_event_.push_back(events_);
      events_ += part->scopes + part->slots.size() + part->tasks.size();
    }
    for (const FramePart& part : index.parts()) add_part(part);
  }

  void check() const {
    const std::vector<uint32_t> unmet = settle();
    for (const FramePart& part : index_.parts()) {
      for (plan::SlotId id = 0; id < part->slots.size(); ++id) {
        expect(unmet[slot(part, id)] == 0, part, "slot {} waits for a cycle of tasks", id);
      }
      for (plan::TaskId id = 0; id < part->tasks.size(); ++id) {
        expect(unmet[task(part, id)] == 0, part, "task {} waits for a cycle of tasks", id);
      }
    }
  }

 private:
  using Event = uint32_t;

  Event go(plan::FrameId frame) const { return frames_ + frame; }
  Event scope(const FramePart& part, plan::ScopeId id) const { return first_event_[part.number] + id; }
  Event slot(const FramePart& part, plan::SlotId id) const { return scope(part, part->scopes) + id; }
  Event task(const FramePart& part, plan::TaskId id) const {
    return part->tasks[id].kind == TaskKind::enter ? part->tasks[id].target : slot(part, part->slots.size()) + id;
  }

  void add(Event before, Event after) { edges_.emplace_back(before, after); }

  void add_part(const FramePart& part) {
    if (part->id != plan::kRootFrame) add(go(part->id), scope(part, plan::kBodyScope));
    for (plan::SlotId id = 0; id < part->slots.size(); ++id) {
      for (const plan::Send& send : part->slots[id].sends) {
        add(slot(part, id), slot(*index_.find(part->id, send.peer), send.slot));
      }
      if (const std::optional<plan::Bundle>& bundle = part->slots[id].bundle) {
        const auto [exchange, is_new] = exchanges_.try_emplace({part->id, bundle->exchange}, events_);
        events_ += is_new ? 1 : 0;
        bundle->is_received ? add(exchange->second, slot(part, id)) : add(slot(part, id), exchange->second);
      }
    }
    for (plan::TaskId id = 0; id < part->tasks.size(); ++id) add_task(part, part->tasks[id], task(part, id));
    add_strands(part);
    add_turns_of_maps(part);
  }

  bool holds_endless_map(plan::Rank rank, const plan::Task& work) const {
    if (work.kind == TaskKind::compute)
      return tape::length_of(plan_.workers[rank].tapes[work.target]) == tape::Length::endless;
    return work.kind == TaskKind::enter &&
           std::ranges::any_of((*index_.find(work.target, rank))->tasks,
                               [&](const plan::Task& inner) { return holds_endless_map(rank, inner); });
  }

  /// See `FrameRunner::is_first_unfinished`.
  void add_turns_of_maps(const FramePart& part) {
    for (plan::TaskId id = 0, before = 0; id < part->tasks.size(); ++id) {
      if (!holds_endless_map(part.rank, part->tasks[id])) continue;
      for (; before < id; ++before) add(task(part, before), task(part, id));
    }
  }

  void add_strands(const FramePart& part) {
    std::vector<std::optional<Event>> latest(part->strands);
    for (plan::TaskId id = 0; id < part->tasks.size(); ++id) {
      const std::optional<uint32_t> strand = part->tasks[id].strand;
      if (!strand) continue;
      expect(*strand < part->strands, part, "task {} is in unknown strand {}", id, *strand);
      if (const auto before = std::exchange(latest[*strand], task(part, id))) add(*before, task(part, id));
    }
  }

  void add_task(const FramePart& part, const plan::Task& work, Event runs) {
    add(scope(part, work.scope), runs);
    for (const plan::Operand input : work.inputs) {
      if (!input.captured) add(slot(part, input.index), runs);
    }
    if (work.kind == TaskKind::compute || work.kind == TaskKind::merge) {
      for (const plan::SlotId output : work.outputs) add(runs, slot(part, output));
    } else if (work.kind == TaskKind::decide) {
      add(runs, go(part->id));
    } else if (work.kind == TaskKind::branch) {
      for (const plan::ScopeId arm : part->branches[work.target].arms) add(runs, scope(part, arm));
    } else if (work.kind == TaskKind::enter) {
      for (const plan::Carried& carried : (*index_.find(work.target, part.rank))->carried) {
        if (carried.result) add(runs, slot(part, *carried.result));
      }
    }
  }

  /// Lets every event happen that can. Returns, for each, how many of those it waits for never did.
  std::vector<uint32_t> settle() const {
    std::vector<uint32_t> unmet(events_), first(events_ + 1);
    for (const auto& [before, after] : edges_) {
      ++first[before];
      ++unmet[after];
    }
    std::partial_sum(first.begin(), first.end(), first.begin());
    std::vector<Event> followers(edges_.size()), ready;
    for (const auto& [before, after] : edges_) followers[--first[before]] = after;
    for (Event event = 0; event < events_; ++event) {
      if (unmet[event] == 0) ready.push_back(event);
    }
    while (!ready.empty()) {
      const Event event = ready.back();
      ready.pop_back();
      for (uint32_t edge = first[event]; edge < first[event + 1]; ++edge) {
        if (--unmet[followers[edge]] == 0) ready.push_back(followers[edge]);
      }
    }
    return unmet;
  }

  const plan::Plan& plan_;
  const FrameIndex& index_;
  Event frames_;
  Event events_ = 0;
  std::vector<Event> first_event_;
  absl::flat_hash_map<std::pair<plan::FrameId, uint32_t>, Event> exchanges_;
  std::vector<std::pair<Event, Event>> edges_;
};

}  // namespace

void check_order(const plan::Plan& plan, const FrameIndex& index) { Waits(plan, index).check(); }

}  // namespace loomsplit::partition::rules
