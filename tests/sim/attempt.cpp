#include "sim/attempt.h"

#include <algorithm>

#include "graph/text.h"
#include "kernels/kernel.h"
#include "sim/loads.h"

namespace loomsplit::sim {

using namespace std::chrono_literals;
using plan::Rank;
using runtime::CheckpointName;

Attempt::Attempt(World& world, const Program& program, const Truth& truth, Orders orders, CheckpointStore& store,
                 Coverage& coverage)
    : world_(world),
      program_(program),
      orders_(std::move(orders)),
      plan_(*orders_.plan),
      order_(plan_.graph),
      truth_(after_resuming(truth, orders_.resumes)),
      store_(store),
      coverage_(coverage),
      monitor_(plan_, truth_),
      collector_(plan_),
      watched_(world.random().chance(0.9)),
      repeats_(world.random().among({0.0, 0.1, 0.1, 0.5})),
      save_time_(world.random().among<Duration>({5us, 200us, 200us, 20ms})),
      frontiers_(plan_.workers.size()) {
  Random& random = world.random();
  const double stalled = orders_.endless ? 0 : random.among({0.0, 0.0, 0.1});
  link_delays_.resize(plan_.workers.size() * plan_.workers.size());
  for (Duration& delay : link_delays_) {
    delay = random.chance(stalled) ? 100ms : random.among<Duration>({1us, 10us, 10us, 30us, 1ms});
  }
  for (const plan::WorkerPlan& part : plan_.workers) {
    runtime::Start start{.resumes = resumes_for(part, store, orders_.resumes),
                         .checkpoint_every = orders_.checkpoint_every};
    for (const plan::ArrayRange& range : part.inputs) {
      const Constant* constant = plan::constant_in(plan_.graph, range.array);
      const ByteView whole =
          constant ? constant->bytes() : program.inputs.at(plan_.graph.inputs[range.array].name).data;
      start.inputs.push_back(inputs_.emplace_back(load(range, whole.substr(range.offset))));
    }
    Surroundings& surroundings = *this;
    workers_.push_back(
        std::make_shared<Worker>(world, surroundings, part, std::move(start), watched_, orders_.endless));
    later(200us, [this, rank = part.rank] { workers_[rank]->wake(); });
  }
}

bool Attempt::over() const {
  return fault_ ? fault_->moment < frontier() : std::ranges::all_of(workers_, &Worker::finished);
}

void Attempt::later(Duration scale, std::function<void()> action) {
  world_.after(world_.delay(scale), [alive = std::weak_ptr(alive_), action = std::move(action)] {
    if (!alive.expired()) action();
  });
}

void Attempt::send(Rank from, Rank to, ByteView packet) {
  if (to == plan::kEveryone) {
    for (Rank reader = 0; reader < workers_.size(); ++reader) {
      if (reader != from) carry(from, reader, packet);
    }
    return;
  }
  expect(std::ranges::binary_search(orders_.plan->workers[from].peers, to), "peers: worker {} sends to {}", from, to);
  carry(from, to, packet);
}

void Attempt::carry(Rank from, Rank to, ByteView packet) {
  monitor_.sent(to, packet);
  struct Flight {
    Bytes packet;
    bool arrived = false;
  };
  const auto deliver = [this, from, to, flight = std::make_shared<Flight>(Flight{Bytes(packet)})] {
    if (std::exchange(flight->arrived, true)) {
      coverage_.note(Feature::repeated_packet);
    } else {
      monitor_.delivered(to, flight->packet);
    }
    workers_[to]->receive(from, flight->packet);
  };
  later(link_delays_[from * workers_.size() + to], deliver);
  if (world_.random().chance(repeats_)) later(world_.random().among<Duration>({30us, 3ms}), deliver);
}

void Attempt::save_piece(Rank rank, const CheckpointName& name, const StatePart& part, ByteView data) {
  collector_.add_piece(rank, name, part, data);
}

void Attempt::checkpoint_reached(Rank rank, const CheckpointName& name) {
  monitor_.checkpoint_reached(rank, name);
  const bool whole = collector_.reach(rank, name);
  if (world_.random().chance(0.03)) {
    coverage_.note(Feature::failed_save);
    later(save_time_, [this, name] { settle(name); });
  } else if (whole) {
    later(save_time_, [this, name] { commit(name); });
  }
}

void Attempt::commit(const CheckpointName& name) {
  Path path = name.path;
  path.push_back({name.loop, name.iteration});
  if (fault_ && fault_->moment < order_.start_of(path)) return;
  // The scheduler may record one that comes after a failure which it has yet to hear of. Its state is then arbitrary.
  const plan::ProgramOrder order(program_.graph);
  const bool tainted = truth_.fault && order.moment_of(truth_.fault->node, truth_.fault->path) < order.start_of(path);
  if (tainted) store_.erase(name);
  coverage_.note(tainted ? Feature::checkpoint_past_fault : Feature::checkpoint);
  collector_.commit(name, store_);
  settle(name);
}

void Attempt::settle(const CheckpointName& name) {
  if (collector_.settle(name)) workers_[plan_.loops[name.loop].leader]->checkpoint_settled(name.loop);
}

void Attempt::emit(NodeId node, const Path& path, ByteView data) {
  const uint32_t name = plan_.graph[node].attrs[0];
  const plan::Moment moment = order_.moment_of(node, path);
  const Type& type = plan_.graph[plan_.graph[node].operands[0]].type;
  Bytes value(data);
  kernels::canonicalize_nans(type.dtype, value.data(), type.elements());
  expect(frontiers_[plan_.graph[node].rank] <= moment &&
             held_logs_.emplace(moment, Logged{name, path, std::move(value)}).second,
         "logs: '{}' at '{}' is repeated, or behind its worker's frontier", plan_.graph.strings.at(name),
         describe(plan_.graph, path));
  coverage_.note(Feature::logged);
}

void Attempt::block_started(Rank rank, plan::FrameId frame, plan::TaskId task, const Path& path) {
  monitor_.block_started(rank, frame, task, path);
}

void Attempt::failed(const runtime::Fault& fault) {
  expect(frontier() <= fault.moment, "fault: an operation fails behind every frontier: {}",
         describe_failure(plan_.graph, fault.node, fault.path, fault.cause));
  if (fault_ && fault_->moment <= fault.moment) return;
  coverage_.note(Feature::earlier_fault, fault_.has_value());
  coverage_.note(Feature::fault_in_tracks, !fault.path.empty() && plan_.loops[fault.path.back().loop].tracks > 1);
  fault_ = fault;
  for (size_t rank = 0; rank < workers_.size(); ++rank) {
    later(300us, [this, rank, moment = fault.moment] { workers_[rank]->failure_found(moment); });
  }
}

void Attempt::passed(Rank rank, plan::Moment frontier) {
  expect(frontiers_[rank] <= frontier, "fault: the frontier of worker {} goes back", rank);
  frontiers_[rank] = std::move(frontier);
  if (held_logs_.empty()) return;
  const plan::Moment bound = std::min(this->frontier(), fault_ ? fault_->moment : plan::end_of_run());
  while (!held_logs_.empty() && held_logs_.begin()->first < bound) {
    check_next_log(held_logs_.extract(held_logs_.begin()).mapped());
  }
}

}  // namespace loomsplit::sim
