#include "coordinator/scheduler/log_order.h"

#include <algorithm>

namespace loomsplit::coordinator {

uint64_t footprint_of(const LogEntry& entry) {
  constexpr uint64_t kFixedBytes = 64;
  constexpr uint64_t kBytesPerLoop = 32;
  return kFixedBytes + entry.name.size() + kBytesPerLoop * entry.path.size() + entry.data.size();
}

void LogOrder::add(protocol::LoggedValue value) {
  const LogStream stream{value.name, value.path.empty() ? std::nullopt : std::optional(value.path.back().loop)};
  const auto known = plan_->logged.find(stream);
  require(known != plan_->logged.end(), "a worker logged a value that the graph doesn't have");
  const std::vector<Type>& types = known->second.types;
  const auto type = std::ranges::find(types, std::ssize(value.data), &Type::bytes);
  require(type != types.end(), "a logged value has the wrong size");
  const auto latest = log_.latest.find(stream);
  if (log_.truncated || (latest != log_.latest.end() && value.path <= latest->second)) return;

  LogEntry entry{plan_->graph.strings[value.name], plan_->named(value.path), *type, std::move(value.data)};
  if (log_.bytes + held_bytes_ + footprint_of(entry) > max_bytes_) {
    release_all();
    log_.truncated = true;
    return;
  }
  held_bytes_ += footprint_of(entry);
  Held& held = held_[stream];
  held[std::move(value.path)].push_back(std::move(entry));

  // Several operations may be on several workers, whose messages don't keep step.
  if (types.size() > 1) return;
  while (!held.empty() && (held.size() >= known->second.max_steps || is_next(stream, held.begin()->first))) {
    release_first(stream, held);
  }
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
  for (LogEntry& entry : first.mapped()) {
    held_bytes_ -= footprint_of(entry);
    log_.bytes += footprint_of(entry);
    ++log_.entries;
    log_.tail.push_back(std::move(entry));
  }
}

}  // namespace loomsplit::coordinator
