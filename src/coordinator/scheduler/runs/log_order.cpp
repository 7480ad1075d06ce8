#include "coordinator/scheduler/runs/log_order.h"

#include <algorithm>
#include <ranges>

#include "kernels/kernel.h"

namespace loomsplit::coordinator {
namespace {

constexpr uint64_t kMaxWaitingBytes = 64 << 20;
/// More than this isn't kept if the log is about to take it.
constexpr uint64_t kMaxBrieflyKeptBytes = 4 << 20;
/// Those that are in no segment are written again with each save.
constexpr uint64_t kMaxRecentBytes = 128 << 10;

bool has_passed(const Log& log, const LogStream& stream, const Path& place) {
  const auto latest = log.latest.find(stream);
  if (latest == log.latest.end()) return false;
  return !std::ranges::lexicographical_compare(latest->second, place | std::views::take(latest->second.size()));
}

}  // namespace

LogOrder::Room room_for_log(const CompiledPlan& plan, uint64_t max_logged_bytes) {
  if (max_logged_bytes != UINT64_MAX) return {max_logged_bytes};
  uint64_t largest = 0;
  for (const auto& [node, logged] : plan.logged) {
    if (!plan.saved_pieces.contains(node)) largest = std::max<uint64_t>(largest, logged.type.bytes());
  }
  return {kMaxWaitingBytes + 2 * largest, /*is_for_waiting=*/true};  // Once it is crowded, one more value fits.
}

LogOrder::LogOrder(PlanPtr plan, Log& log, EarlyValues& early, Room room, std::optional<LogSampler> sampler)
    : plan_(std::move(plan)), log_(log), early_(early), room_(room), sampler_(std::move(sampler)) {
  if (early_.overflow) room_.is_for_waiting = false;  // Under an earlier setting, a checkpoint skipped dropped values.
  restore();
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
  if (value.left_out) return overflow_at(std::move(moment), {stream, std::move(place)});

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
  while (is_overfull()) {
    const auto& [latest, held] = *held_.rbegin();
    overflow_at(latest, {held.stream, held.place});
  }
}

bool LogOrder::is_overfull() const {
  if (room_.is_for_waiting) return held_.size() > 1 && held_bytes_ > room_.bytes;
  return !held_.empty() && log_.bytes + held_bytes_ > room_.bytes;
}

void LogOrder::overflow_at(plan::Moment moment, EarlyValue value) {
  overflow_ = std::move(moment);
  overflowing_ = std::move(value);
  for (auto held = held_.lower_bound(overflow_); held != held_.end(); held = held_.erase(held)) {
    Held& dropped = held->second;
    held_bytes_ -= dropped.bytes;
    missing_bytes_ -= dropped.bytes - footprint_of(dropped.entry);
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
  released_ = moment;
  log_.truncated = log_.truncated || (!room_.is_for_waiting && overflow_ < moment);
  forget_logged();
  if (sampler_) sampler_->release_before(moment);
}

void LogOrder::forget_logged() {
  const auto are_logged = [&](const std::vector<EarlyValue>& values) {
    return log_.truncated || std::ranges::all_of(values | std::views::reverse, [&](const EarlyValue& value) {
             return has_passed(log_, value.stream, value.place);
           });
  };
  std::erase_if(early_.segments, [&](const EarlyValues::Segment& segment) { return are_logged(*segment.values); });
  if (!early_.recent->empty() && are_logged(*early_.recent)) early_.recent = {};
}

void LogOrder::mark(NodeId node, const Path& place) {
  Path& last = marks_[node];
  const auto path = place | std::views::take(place.size() - 1);
  if (std::ranges::lexicographical_compare(last, path)) last.assign(path.begin(), path.end());
}

bool LogOrder::can_keep(const runtime::CheckpointName& checkpoint) const {
  const auto [first, end] = plan_->skipped_by(checkpoint);
  const bool drops_some = overflow_ < end && !log_.truncated;
  if (released_ < first) return !(drops_some && room_.is_for_waiting);
  return !drops_some && (held_bytes_ <= kMaxBrieflyKeptBytes || held_.lower_bound(first) == held_.lower_bound(end));
}

void LogOrder::keep(const runtime::CheckpointName& checkpoint) {
  std::vector<EarlyValue> values = *early_.recent;
  std::erase_if(values, [&](const EarlyValue& value) { return has_passed(log_, value.stream, value.place); });
  const auto [first, end] = plan_->skipped_by(checkpoint);
  for (auto& [moment, held] : std::ranges::subrange(held_.lower_bound(first), held_.lower_bound(end))) {
    if (!std::exchange(held.kept, true)) values.push_back({held.stream, held.place, held.entry.data});
  }
  uint64_t bytes = 0;
  for (const EarlyValue& value : values) bytes += sizeof value + value.data.size();
  early_.recent = std::move(values);
  if (bytes > kMaxRecentBytes) early_.segments.push_back({std::exchange(early_.recent, {})});
  if (!room_.is_for_waiting) early_.overflow = overflowing_;
}

void LogOrder::restore() {
  if (early_.recent->empty() && early_.segments.empty() && !early_.overflow) return;
  std::map<std::pair<LogStream, uint32_t>, NodeId> nodes;
  for (const auto& [node, logged] : plan_->logged) nodes[{logged.stream, logged.turn}] = node;
  const auto add_again = [&](const EarlyValue& value, bool left_out) {
    const auto& [stream, place, data] = value;
    add({nodes.at({stream, place.back().loop}), Path(place.begin(), place.end() - 1), data, 0, left_out});
  };
  if (early_.overflow && !log_.truncated) add_again(*early_.overflow, /*left_out=*/true);
  early_.for_each([&](const EarlyValue& value) { add_again(value, /*left_out=*/false); });
  for (auto& [moment, held] : held_) held.kept = true;
}

}  // namespace loomsplit::coordinator
