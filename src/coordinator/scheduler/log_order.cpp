#include "coordinator/scheduler/log_order.h"

#include <algorithm>

#include "kernels/kernel.h"

namespace loomsplit::coordinator {

uint64_t footprint_of(const LogEntry& entry) {
  constexpr uint64_t kFixedBytes = 64;
  constexpr uint64_t kBytesPerLoop = 32;
  return kFixedBytes + entry.name.size() + kBytesPerLoop * entry.path.size() + entry.data.size();
}

void LogOrder::add(protocol::LoggedValue value) {
  const Graph& graph = plan_->graph;
  require(value.node < graph.nodes.size() && graph[value.node].op == Op::emit, "a worker logged for the wrong node");
  const LogStream stream{graph[value.node].attrs[0],
                         value.path.empty() ? std::nullopt : std::optional(value.path.back().loop)};
  const auto known = plan_->logged.find(stream);
  require(known != plan_->logged.end() && known->second.types.contains(value.node),
          "a worker logged a value that the graph doesn't have");
  const Type& type = known->second.types.at(value.node);
  require(type.bytes() == std::ssize(value.data), "a logged value has the wrong size");
  const auto latest = log_.latest.find(stream);
  if (log_.truncated || (latest != log_.latest.end() && value.path <= latest->second)) return;

  LogEntry entry{graph.strings[stream.first], plan_->named(value.path), type, std::move(value.data)};
  if (log_.bytes + held_bytes_ + footprint_of(entry) > max_bytes_) {
    release_all();
    log_.truncated = true;
    return;
  }
  kernels::canonicalize_nans(type.dtype, entry.data.data(), type.elements());
  held_bytes_ += footprint_of(entry);
  Held& held = held_[stream];
  held[std::move(value.path)].emplace(value.node, std::move(entry));
  while (!held.empty() && first_is_ready(stream, held)) release_first(stream, held);
}

bool LogOrder::first_is_ready(const LogStream& stream, const Held& held) const {
  const LoggedStream& known = plan_->logged.at(stream);
  const auto& [path, entries] = *held.begin();
  const bool whole = entries.size() == known.types.size();
  if (whole && is_next(stream, path)) return true;
  // A worker that has logged for so many later iterations has finished those before. Several workers don't keep step.
  return known.on_one_worker && held.size() >= known.max_steps + (whole ? 0 : 1);
}

void LogOrder::release_before(const runtime::CheckpointName& checkpoint) {
  Path bound = checkpoint.path;
  bound.push_back({checkpoint.loop, checkpoint.iteration});
  const auto is_before = [&](const Path& path) {
    return path.size() >= bound.size() && path[bound.size() - 1].loop == checkpoint.loop && path < bound;
  };
  for (auto& [stream, held] : held_) {
    while (!held.empty() && is_before(held.begin()->first)) release_first(stream, held);
  }
}

void LogOrder::release_all() {
  for (auto& [stream, held] : held_) {
    while (!held.empty()) release_first(stream, held);
  }
}

bool LogOrder::is_next(const LogStream& stream, const Path& path) const {
  const auto latest = log_.latest.find(stream);
  if (latest == log_.latest.end()) return std::ranges::all_of(path, [](auto step) { return step.iteration == 0; });
  Path next = latest->second;
  ++next.back().iteration;
  return path == next;
}

void LogOrder::release_first(const LogStream& stream, Held& held) {
  auto first = held.extract(held.begin());
  log_.latest[stream] = std::move(first.key());
  for (auto& [node, entry] : first.mapped()) {
    held_bytes_ -= footprint_of(entry);
    log_.bytes += footprint_of(entry);
    ++log_.entries;
    log_.tail.push_back(std::move(entry));
  }
}

}  // namespace loomsplit::coordinator
