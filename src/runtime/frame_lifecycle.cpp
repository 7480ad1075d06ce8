// From step to step: instances are entered in order, each step waits at the gate for its decision, and steps retire
// in order.
#include <xxhash.h>

#include <algorithm>

#include "plan/loads.h"
#include "runtime/frame_runner.h"
#include "runtime/tracks.h"

namespace loomsplit::runtime {

FrameRunner::FrameRunner(Context& context, const LinkedFrame& linked, uint32_t track, Marking& marking)
    : context_(context), linked_(linked), frame_(*linked.plan), control_(frame_, track), turns_(frame_.strands) {
  if (frame_.id != plan::kRootFrame && frame_.control.leads()) {
    leader_.emplace(frame_, marking, most_ahead(context.plan, frame_));
  }
}

// A frame that contains a loop has one track.
FrameRunner& FrameRunner::parent() const { return context_.frames[linked_.parent]->track_of(0); }

Step& FrameRunner::start_root() {
  Step& step = reach({}, instances_.emplace_back());
  const plan::WorkerPlan& plan = context_.plan.plan;
  const auto lend = [&](plan::SlotId slot, ByteView data) {
    require(data.size() == frame_.slots[slot].bytes, "an input has the wrong size");
    fill(step, slot, context_.pool.borrow(data, linked_.slots[slot].size_class));
  };
  require(context_.start.inputs.size() == plan.inputs.size(), "an input is missing");
  for (size_t index = 0; index < plan.inputs.size(); ++index)
    lend(plan.inputs[index].slot, context_.start.inputs[index]);
  for (const plan::ConstantSlot& constant : plan.constants) lend(constant.slot, constant.data);
  context_.pool.count_borrowed(plan::loaded_bytes(plan));
  return step;
}

void FrameRunner::receive(plan::Rank from, const wire::Decision& decision) {
  require(frame_.control.decisions_from == from, "a decision came from worker {}, which doesn't relay them here", from);
  control_.hear(decision);
  wake();
}

void FrameRunner::receive(plan::Rank from, const wire::Progress& progress) {
  control_.hear(from, progress);
  wake();
}

void FrameRunner::wake() {
  if (frame_.id != plan::kRootFrame && !std::exchange(awake_, true)) context_.awake.push_back(this);
}

void FrameRunner::advance() {
  awake_ = false;
  do {
    retire_steps();
    if (at_gate_ == nullptr && !enter_instance()) break;
    if (verdict_) lead();
  } while (pass_gate());
  if (leader_ && frame_.control.trips && at_gate_ == nullptr && !linked_.resident && frame_.leaps.choices.empty())
    foresee();
  if (!std::exchange(talking_, true)) context_.talking.push_back(this);
}

void FrameRunner::admit(Step& parent) {
  admitted_.push_back(&parent);
  wake();
}

bool FrameRunner::enter_instance() {
  if (admitted_.empty()) return false;
  Step* parent_step = admitted_.front();
  Path path = parent().path_of(*parent_step);
  auto& resumes = context_.start.resumes;
  const auto resume = std::ranges::find_if(resumes, [&](const Resume& candidate) {
    return candidate.name.loop == plan::loop_of(frame_.id) && candidate.name.path == path;
  });
  const bool resumed = resume != resumes.end();
  if (resumed && !resume->loaded) {
    if (context_.awaiting_resumes.empty()) context_.host.want_resume(resume->name);
    if (std::ranges::count(context_.awaiting_resumes, this) == 0) context_.awaiting_resumes.push_back(this);
    return false;
  }

  admitted_.pop_front();
  Instance& instance = instances_.emplace_back(Instance{.parent = parent_step, .path = std::move(path)});
  if (context_.start.checkpoint_every) instance.entered = context_.host.now();
  const std::span<const plan::Operand> inputs = entry_task().inputs;
  for (const plan::Operand capture : inputs.subspan(frame_.carried.size())) {
    instance.captures.push_back(buffer_of(*parent_step, capture));
  }

  const Tag first{control_.instance(), resumed ? resume->name.iteration : 0};
  if (leader_) leader_->enter(first, resumed, context_.host.now());
  Step& step = reach(first, instance);
  for (size_t index = 0; index < frame_.carried.size(); ++index) {
    const plan::Carried& carried = frame_.carried[index];
    Buffer* initial = resumed ? nullptr : BufferPool::share(buffer_of(*parent_step, inputs[index]));
    parent().release_inputs(*parent_step, inputs.subspan(index, 1));  // So the body can overwrite it.
    fill(step, carried.param, resumed ? restore(*resume, index) : initial);
  }
  if (resumed) resumes.erase(resume);
  return true;
}

Buffer* FrameRunner::restore(const Resume& resume, size_t index) {
  const plan::SlotId param = frame_.carried[index].param;
  require(index < resume.carried.size() && resume.carried[index].bytes == frame_.slots[param].bytes,
          "a checkpoint lacks carried value {}", index);
  Buffer* buffer = context_.pool.acquire(linked_.slots[param].size_class);
  tape::copy_in_team(context_.plan.team.get(), {resume.carried[index].data.get(), resume.carried[index].bytes},
                     buffer->data);
  return buffer;
}

Step& FrameRunner::find_or_add(Tag tag) {
  const auto place = std::ranges::lower_bound(steps_, tag, {}, [](const auto& step) { return step->tag; });
  if (place != steps_.end() && (*place)->tag == tag) return **place;
  require(steps_.size() < frame_.max_steps, "frame {} holds more steps than its window allows", frame_.id);
  if (spare_steps_.empty()) spare_steps_.push_back(std::make_unique<Step>());
  Step& step = **steps_.insert(place, std::move(spare_steps_.back()));
  spare_steps_.pop_back();
  step.reset(linked_.countdowns, tag);
  return step;
}

Step& FrameRunner::reach(Tag tag, Instance& instance) {
  Step& step = find_or_add(tag);
  step.instance = &instance;
  step.gate = Gate::waiting;
  step.ordinal = steps_reached_++;
  step.age = context_.steps_reached++;
  at_gate_ = &step;
  open_scope(step, plan::kOpeningScope);
  advance_strands();
  return step;
}

void FrameRunner::lead() {
  if ((*verdict_ || leader_->exit_awaits_progress()) && !leader_->may_release(control_.progress())) return;
  if (!*verdict_ && leader_->holds_exit(context_.host.now())) {
    if (std::ranges::count(context_.holding_exits, this) == 0) context_.holding_exits.push_back(this);
    return;
  }
  if (*verdict_ && !frame_.leaps.choices.empty() && choose_leap()) {
    context_.ready.push({this, at_gate_, &leap_->task});
  } else if (*verdict_ && linked_.resident && may_stay()) {
    context_.ready.push({this, at_gate_, &linked_.stay});
  } else {
    control_.hear(leader_->decide(*verdict_, control_.progress(), context_.host.now()));
  }
  verdict_.reset();
}

// The parent's body holds one instance each time. The decisions then travel while the loop's initial values are made.
void FrameRunner::foresee() {
  const auto is_resumed = [&](const Resume& resume) { return resume.name.loop == plan::loop_of(frame_.id); };
  if (parent().bodies_opened_ <= control_.instance() || std::ranges::any_of(context_.start.resumes, is_resumed)) return;
  while (const auto* decision = leader_->foresee(control_.instance(), *frame_.control.trips, control_.progress()))
    control_.hear(*decision);
}

bool FrameRunner::pass_gate() {
  Step& step = *at_gate_;
  const wire::Decision* decision = control_.decision();
  if (decision == nullptr) return false;
  const bool goes = step.tag.iteration < decision->released;
  if (!goes && decision->closed == 0) return false;

  step.gate = goes ? Gate::go : Gate::exit;
  step.marked = step.tag.iteration == decision->mark;
  if (step.marked || !goes) {
    for (const plan::Carried& carried : frame_.carried) {
      if (step.slots[carried.param].buffer != nullptr) hand_over(step, carried);
    }
  }
  for (const plan::SlotId param : linked_.kept_for_gate) drop_use(step, param);
  if (goes) {
    step.next = &reach({step.tag.instance, step.tag.iteration + 1}, *step.instance);
    open_scope(step, plan::kBodyScope);
    ++bodies_opened_;
    for (const uint32_t loop : linked_.scopes[plan::kBodyScope].loops) context_.frames[loop]->track_of(0).wake();
  } else {
    kill_scope(step, plan::kBodyScope);
    digest_ += XXH3_64bits_withSeed(&step.tag.iteration, sizeof step.tag.iteration, step.tag.instance);
    control_.leave_instance();
    at_gate_ = nullptr;
  }
  return true;
}

// Called once for a param that is to be saved or is final: at the gate, or when it is filled, whichever is later.
void FrameRunner::hand_over(Step& step, const plan::Carried& carried) {
  if (step.marked && !carried.part.mirror) {
    const CheckpointName name = checkpoint_name(step);
    const ByteView rows = view(step, carried.param);
    const size_t bytes = rows.size() / carried.part.rows;
    for (uint32_t row = 0; row < carried.part.rows; ++row)
      context_.host.save_piece(name, carried.part.row(row), rows.substr(row * bytes, bytes));
  }
  if (step.gate == Gate::exit && carried.result) {
    parent().fill(*step.instance->parent, *carried.result, BufferPool::share(step.slots[carried.param].buffer));
  }
}

// On local knowledge alone: nothing here waits for another worker's progress.
void FrameRunner::retire_steps() {
  while (!steps_.empty()) {
    Step& step = *steps_.front();
    if (std::exchange(step.marked, false)) context_.host.checkpoint_reached(checkpoint_name(step));
    if (step.gate < Gate::go || step.todo > 0) return;
    retire(step);
    spare_steps_.push_back(std::move(steps_.front()));
    steps_.erase(steps_.begin());
  }
}

void FrameRunner::retire(Step& step) {
  retired_ = step.tag;
  if (!step.inner.empty()) add_to(step.instance->inner, step.inner);
  step.inner.clear();
  if (step.gate == Gate::go) {
    control_.finish_iterations(1);
    latest_iteration_ = step.tag.iteration + 1;
    return;
  }
  latest_iteration_ = step.tag.iteration;
  if (context_.start.checkpoint_every && frame_.parent != plan::kRootFrame) {
    Tally& outer = step.instance->parent->inner;
    add_to(outer, step.instance->inner);
    if (leader_)
      add_to(outer, {plan::loop_of(frame_.id), 1, static_cast<uint64_t>(step.tag.iteration), step.tag.iteration});
  }
  parent().release_inputs(*step.instance->parent, std::span(entry_task().inputs).subspan(frame_.carried.size()));
  parent().control_.task_ran(linked_.entry);
  parent().finish_task(*step.instance->parent, entry_task());
  instances_.pop_front();
}

CheckpointName FrameRunner::checkpoint_name(const Step& step) const {
  return {plan::loop_of(frame_.id), step.instance->path, step.tag.iteration};
}

LoopStats FrameRunner::stats() const {
  const auto working = std::ranges::find_if(steps_, [](const auto& step) { return step->gate == Gate::go; });
  return {.loop = plan::loop_of(frame_.id),
          .instances = (working == steps_.end() ? control_.instance() : (*working)->tag.instance) / frame_.tracks,
          .iterations = control_.finished(),
          .digest = digest_,
          .iteration = latest_iteration_,
          .max_in_flight = leader_ ? leader_->max_in_flight() : 0};
}

}  // namespace loomsplit::runtime
