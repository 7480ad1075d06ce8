#include "sim/cluster/audit.h"

#include <algorithm>

#include "coordinator/scheduler/checkpoints/checkpoints.h"
#include "graph/attributes.h"

namespace loomsplit::sim::cluster {

using coordinator::RunRecord;
using coordinator::RunState;

namespace {

void compare_emitted(const Job& job, bool saved, const std::vector<coordinator::LogEntry>& entries, bool complete) {
  const Graph& graph = job.program.graph;
  std::set<uint32_t> names;
  for (const loomsplit::Node& node : graph.nodes) {
    if (node.op == Op::emit && is_save(node) == saved) names.insert(string_of(node));
  }
  std::vector<Logged> truth = job.truth.logs;
  std::erase_if(truth, [&](const Logged& value) { return !names.contains(value.name); });
  const auto same_step = [&](const auto& named, LoopIteration step) {
    return named.first == graph.loops[step.loop].name && named.second == step.iteration;
  };
  const auto same = [&](const coordinator::LogEntry& entry, const Logged& value) {
    return graph.strings[value.name] == entry.name && value.data == entry.data &&
           std::ranges::equal(entry.path, value.path, same_step);
  };
  const auto wrong = std::ranges::mismatch(entries, truth, same).in1;
  expect(wrong == entries.end(), "logs: entry {} isn't the reference's", wrong - entries.begin());
  expect(!complete || entries.size() == truth.size(), "logs: {} values are logged, not {}", entries.size(),
         truth.size());
}

}  // namespace

void audit_write(Stage& stage, const RunRecord& record) {
  audit_chunks(stage, record);
  for (const auto& [id, old] : stage.etcd.runs) {
    expect((id == record.id) == (old.key == record.key), "once: runs {} and {} have the keys {} and {}", id, record.id,
           old.key, record.key);
    if (id != record.id) continue;
    if (record.attempts > old.attempts)
      stage.saved_before[{id, record.attempts}] = stage.store.read(old.detail).checkpoints;
    if (record.takes_turns() && !old.takes_turns())
      stage.saved_when_queued[id] = stage.store.read(record.detail).checkpoints;
    expect(record.attempts >= old.attempts && record.logged >= old.logged, "lost: the record of run {} goes back", id);
    expect(old.may_execute() || record.state == old.state, "once: run {} had ended for good, and is now {}", id,
           name_of(record.state));
    expect(old.state != RunState::succeeded ||
               stage.store.read(old.detail).outputs == stage.store.read(record.detail).outputs,
           "once: run {} has a second result", id);
  }
}

void audit_moves(const Stage& stage, const RunRecord& record) {
  // From a fault until the scheduler knows of it, and has its checkpoint.
  constexpr Duration kUnsettledFor = 6s;
  for (const coordinator::Move& move : record.moves) {
    const auto from = stage.crews.find({record.id, move.attempt}), to = stage.crews.find({record.id, move.attempt + 1});
    if (move.set_aside || from == stage.crews.end() || to == stage.crews.end()) continue;
    const auto upheaval = stage.upheavals.lower_bound(from->second.ended - kUnsettledFor);
    expect(
        from->second.parts != to->second.parts || (upheaval != stage.upheavals.end() && *upheaval <= to->second.began),
        "move: attempt {} of run {} moves to where it was, since {}", move.attempt, record.id, move.reason);
  }
}

void audit_chunks(const Stage& stage, const RunRecord& record) {
  const auto need = [&](const store::Blob& blob, std::string_view what) {
    expect(!stage.store.was_collected(blob), "chunks: {} of run {} has been collected", what, record.id);
  };
  need(record.detail.blob, "the detail");
  const coordinator::RunDetail detail = stage.store.read(record.detail);
  for (const auto& segment : detail.log.segments) need(segment.blob, "a part of the log");
  for (const auto& segment : detail.early_values.segments) need(segment.blob, "a part of the log");
  for (const auto& [name, array] : detail.outputs) need(array.blob, "an output");
  store::Blob saved;
  for (const auto& entry : stage.store.read(detail.saved)) coordinator::append_tile_chunks(entry.data, saved.chunks);
  need(saved, "a saved value");
  if (!record.may_execute() && !detail.keeps_state) return;
  need(detail.submission->graph, "the graph");
  for (const auto& [name, array] : detail.submission->inputs) need(array.blob, "an input");
  for (const auto& checkpoint : detail.checkpoints) {
    for (const auto& part : *checkpoint.parts) need(part.blob, "a checkpoint");
  }
}

void audit_start(Stage& stage, uint64_t epoch, const protocol::StartAttempt& order) {
  const auto [run, number, berth] = order.attempt;
  expect(stage.etcd.runs.contains(run) && stage.etcd.runs.at(run).attempts >= number,
         "fence: attempt {} of run {} starts before its number is durable", number, run);
  expect(stage.epochs.emplace(order.attempt.whole(), epoch).first->second == epoch,
         "fence: two schedulers start attempt {} of run {}", number, run);
  if (stage.coverage.has(Feature::pieces_damaged)) return;
  std::vector<coordinator::Checkpoint> resumes;
  for (const protocol::ResumePoint& point : order.resumes) resumes.push_back({point.name});
  for (const coordinator::Checkpoint& saved : stage.saved_before[order.attempt.whole()]) {
    expect(coordinator::covers(resumes, saved.name), "saved: attempt {} of run {} starts before a saved checkpoint",
           number, run);
  }
}

void audit_log(const Job& job, const std::vector<coordinator::LogEntry>& entries, bool complete) {
  compare_emitted(job, /*saved=*/false, entries, complete);
}

size_t audit_saved(const Stage& stage, const Job& job, const coordinator::Log& saved, bool complete) {
  std::vector<coordinator::LogEntry> entries = stage.store.read(saved);
  size_t most_tiles = 0;
  for (coordinator::LogEntry& entry : entries) {
    const coordinator::TiledArray array{entry.type, coordinator::tiles_in(entry.data)};
    most_tiles = std::max(most_tiles, array.tiles.size());
    entry.data = array.read(0, entry.type.bytes(), [&](const store::Blob& blob, uint64_t offset, std::span<char> out) {
      stage.store.read(blob).copy(out.data(), out.size(), offset);
    });
  }
  compare_emitted(job, /*saved=*/true, entries, complete);
  return most_tiles;
}

void audit_counts(const Job& job, const coordinator::Report& report) {
  const std::vector<Loop>& loops = job.program.graph.loops;
  expect(!report.loops->empty() || report.resumed_from.empty(), "counts: the report lacks its loops");
  for (const coordinator::LoopReport& loop : *report.loops) {
    const auto& instances = job.truth.instances.at(std::ranges::find(loops, loop.name, &Loop::name) - loops.begin());
    uint64_t iterations = 0;
    for (const Instance& instance : instances) iterations += instance.trips;
    expect(loop.leader.instances == instances.size() && loop.leader.iterations == iterations,
           "counts: loop {} is said to have made {} iterations in {} instances, not {} in {}", loop.name,
           loop.leader.iterations, loop.leader.instances, iterations, instances.size());
  }
}

void audit_outputs(const Stage& stage, const Job& job, const coordinator::Outputs& outputs) {
  if (job.truth.fault) expect(false, "fault: the run succeeds, but the reference says: {}", job.truth.fault->error);
  reference::Arrays arrays;
  for (const auto& [name, array] : outputs) arrays[name] = {array.type, stage.store.read(array.blob)};
  expect(arrays == job.truth.outputs, "output: the result differs from the reference's");
}

}  // namespace loomsplit::sim::cluster
