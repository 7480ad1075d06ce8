#include "coordinator/scheduler/log_order.h"

#include <algorithm>
#include <ranges>

#include "kernels/kernel.h"

namespace loomsplit::coordinator {
namespace {

/// Kept values are written again with each save, on the scheduler's thread.
constexpr uint64_t kMaxKeptBytes = 4 << 20;

bool has_passed(const Log& log, const LogStream& stream, const Path& place) {
  const auto latest = log.latest.find(stream);
  if (latest == log.latest.end()) return false;
  return !std::ranges::lexicographical_compare(latest->second, place | std::views::take(latest->second.size()));
}

}  // namespace

uint64_t footprint_of(const LogEntry& entry) {
  constexpr uint64_t kFixedBytes = 64;
  constexpr uint64_t kBytesPerLoop = 32;
  return kFixedBytes + entry.name.size() + kBytesPerLoop * entry.path.size() + entry.data.size();
}

void LogOrder::add(protocol::LoggedValue value) {
  const auto known = plan_->logged.find(value.node);
  require(known != plan_->logged.end(), "a worker logged a value that the graph doesn't have");
  const auto& [stream, turn, type] = known->second;
  const bool is_saved = plan_->saved_pieces.contains(value.node);
  const uint64_t size = is_saved ? value.data.size() : type.bytes();
  require(value.offset + value.data.size() <= size && (is_saved || value.data.size() % size_of(type.dtype) == 0),
          "a logged value has the wrong size");
  plan::Moment moment = plan_->order.moment_of(value.node, value.path);
  Path place = value.path;
  place.push_back({turn});
  if (has_passed(log_, stream, place)) return mark(value.node, place);
  if (!is_saved) kernels::canonicalize_nans(type.dtype, value.data.data(), value.data.size() / size_of(type.dtype));
  const auto take_entry = [&] {
    return LogEntry{plan_->names.strings[stream.first], plan_->named(value.path), type, std::move(value.data)};
  };
  if (log_.truncated) mark(value.node, place);
  if (log_.truncated || moment >= overflow_) {
    if (can_sample(type, value.data))
      sampler_->add(std::move(moment), stream, std::move(place), take_entry(), value.skipped);
    return;
  }
  if (value.left_out) return overflow_at(std::move(moment));

  if (value.offset > 0) {
    const auto held = held_.find(moment);
    if (held == held_.end() || held->second.entry.data.size() != value.offset) return;
    held->second.entry.data.reserve(size);  // Its pages are touched as the pieces come.
    held->second.entry.data.append(value.data);
    missing_bytes_ -= value.data.size();
    return;
  }
  const uint64_t missing = size - value.data.size();
  LogEntry entry = take_entry();
  const uint64_t bytes = footprint_of(entry) + missing;
  if (held_.try_emplace(std::move(moment), Held{value.node, stream, std::move(place), std::move(entry), bytes})
          .second) {
    held_bytes_ += bytes;
    missing_bytes_ += missing;
  }
  // The latest go, so that where the log ends doesn't depend on the order of arrival.
  while (!held_.empty() && log_.bytes + held_bytes_ > max_bytes_) overflow_at(held_.rbegin()->first);
}

void LogOrder::overflow_at(plan::Moment moment) {
  overflow_ = std::move(moment);
  for (auto held = held_.lower_bound(overflow_); held != held_.end(); held = held_.erase(held)) {
    Held& dropped = held->second;
    held_bytes_ -= dropped.bytes;
    missing_bytes_ -= dropped.bytes - footprint_of(dropped.entry);
    if (dropped.kept) kept_beyond_.push_back({dropped.stream, dropped.place, dropped.entry.data});
    if (can_sample(dropped.entry.type, dropped.entry.data))
      sampler_->add(held->first, dropped.stream, std::move(dropped.place), std::move(dropped.entry));
  }
}

bool LogOrder::can_sample(const Type& type, ByteView data) const {
  return sampler_ && data.size() <= protocol::kMaxSampledBytes && std::cmp_equal(data.size(), type.bytes());
}

bool LogOrder::has(NodeId node, const Path& path) const {
  const LoggedNode& logged = plan_->logged.at(node);
  Path place = path;
  place.push_back({logged.turn});
  return has_passed(log_, logged.stream, place) || held_.contains(plan_->order.moment_of(node, path));
}

void LogOrder::release_before(const plan::Moment& moment) {
  while (!held_.empty() && held_.begin()->first < moment) {
    auto [node, stream, place, entry, bytes, kept] = std::move(held_.extract(held_.begin()).mapped());
    require(footprint_of(entry) == bytes, "a logged value lacks a piece");
    mark(node, place);
    log_.latest[stream] = std::move(place);
    held_bytes_ -= bytes;
    log_.bytes += bytes;
    ++log_.entries;
    log_.tail.push_back(std::move(entry));
  }
  log_.truncated = log_.truncated || overflow_ < moment;
  if (sampler_) sampler_->release_before(moment);
}

void LogOrder::mark(NodeId node, const Path& place) {
  Path& last = marks_[node];
  const auto path = place | std::views::take(place.size() - 1);
  if (std::ranges::lexicographical_compare(last, path)) last.assign(path.begin(), path.end());
}

bool LogOrder::can_keep(const runtime::CheckpointName& checkpoint) const {
  const auto [first, end] = plan_->skipped_by(checkpoint);
  if (overflow_ < end && !log_.truncated) return false;
  return held_bytes_ <= kMaxKeptBytes || held_.lower_bound(first) == held_.lower_bound(end);
}

std::vector<EarlyValue> LogOrder::keep(const runtime::CheckpointName& checkpoint) {
  const auto [first, end] = plan_->skipped_by(checkpoint);
  for (auto skipped = held_.lower_bound(first); skipped != held_.end() && skipped->first < end; ++skipped) {
    skipped->second.kept = true;
  }
  if (log_.truncated) kept_beyond_.clear();
  std::vector<EarlyValue> values = kept_beyond_;
  for (const auto& [moment, held] : held_) {
    if (held.kept) values.push_back({held.stream, held.place, held.entry.data});
  }
  return values;
}

void LogOrder::restore(const std::vector<EarlyValue>& values) {
  if (values.empty()) return;
  std::map<std::pair<LogStream, uint32_t>, NodeId> nodes;
  for (const auto& [node, logged] : plan_->logged) nodes[{logged.stream, logged.turn}] = node;
  for (const auto& [stream, place, data] : values) {
    add({nodes.at({stream, place.back().loop}), Path(place.begin(), place.end() - 1), data});
  }
  for (auto& [moment, held] : held_) held.kept = true;
  for (const EarlyValue& value : values) {
    const NodeId node = nodes.at({value.stream, value.place.back().loop});
    if (!has(node, Path(value.place.begin(), value.place.end() - 1))) kept_beyond_.push_back(value);
  }
}

}  // namespace loomsplit::coordinator
