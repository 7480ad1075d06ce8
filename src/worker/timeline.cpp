#include "worker/timeline.h"

#include <fmt/format.h>

#include <iterator>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <utility>

namespace loomsplit::worker {
namespace {

/// From integers: a double has too few digits for nanoseconds since 1970.
std::string microseconds(Duration duration) {
  const auto nanoseconds = std::chrono::nanoseconds(duration).count();
  return fmt::format("{}.{:03}", nanoseconds / 1000, nanoseconds % 1000);
}

}  // namespace

Timeline::Timeline(const plan::WorkerPlan& plan, protocol::TimelineNames names)
    : plan_(plan),
      names_(std::move(names)),
      wall_offset_(std::chrono::system_clock::now().time_since_epoch() - Clock::now().time_since_epoch()) {
  events_.reserve(kMaxEvents);
}

void Timeline::block_started(plan::FrameId frame, plan::TaskId task, const Path& path) {
  if (span_ && span_->kind == Kind::block) long_block_ = span_;
  span_ = {Kind::block, frame, task, path.empty() ? 0 : path.back().iteration, Clock::now()};
}

void Timeline::block_ended() {
  end_span();
  span_ = std::exchange(long_block_, std::nullopt);
}

void Timeline::wait_started() { span_ = {.kind = Kind::wait, .start = Clock::now()}; }

void Timeline::wait_ended() { end_span(); }

void Timeline::sent(plan::Rank peer, size_t bytes) {
  record({Kind::send, 0, peer, static_cast<int64_t>(bytes), Clock::now()});
}

void Timeline::received(plan::Rank peer, size_t bytes) {
  record({Kind::receive, 0, peer, static_cast<int64_t>(bytes), Clock::now()});
}

void Timeline::end_span() {
  if (!span_) return;
  span_->length = Clock::now() - span_->start;
  record(*span_);
  span_.reset();
}

void Timeline::record(Event event) {
  if (events_.size() < kMaxEvents) {
    events_.push_back(event);
  } else {
    ++left_out_;
  }
}

std::string Timeline::name_of(const Event& block) const {
  constexpr size_t kMostNamed = 3;
  const plan::Task& task = std::ranges::find(plan_.frames, block.frame, &plan::Frame::id)->tasks[block.subject];
  std::set<uint32_t> sources;
  for (const tape::LineShare& line : plan_.tapes[task.target].lines) sources.insert(line.source);
  std::vector<std::string_view> lines;
  for (const uint32_t source : sources) {
    if (!names_.strings.at(source).empty())
      lines.emplace_back(lines.size() < kMostNamed ? names_.strings[source].c_str() : "...");
    if (lines.size() > kMostNamed) break;
  }
  const std::string loop =
      block.frame == plan::kRootFrame ? "outside loops" : names_.loops.at(plan::loop_of(block.frame));
  const std::string name = lines.empty() ? loop : fmt::format("{}: {}", loop, fmt::join(lines, ", "));
  return nlohmann::json(name).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

Bytes Timeline::render() const {
  Bytes text;
  const auto out = std::back_inserter(text);
  fmt::format_to(out, R"({{"ph":"M","name":"process_name","pid":{0},"args":{{"name":"worker {0}","left_out":{1}}}}},)",
                 plan_.rank, left_out_);
  std::map<std::pair<plan::FrameId, plan::TaskId>, std::string> names;
  for (const Event& event : events_) {
    fmt::format_to(out, "\n{{\"pid\":{},\"tid\":0,\"ts\":{},", plan_.rank,
                   microseconds(event.start.time_since_epoch() + wall_offset_));
    if (event.kind == Kind::block) {
      const auto [name, is_new] = names.try_emplace({event.frame, event.subject});
      if (is_new) name->second = name_of(event);
      fmt::format_to(out, R"("ph":"X","dur":{},"cat":"block","name":{},"args":{{"block":{},"iteration":{}}}}},)",
                     microseconds(event.length), name->second, event.subject, event.detail);
    } else if (event.kind == Kind::wait) {
      fmt::format_to(out, R"("ph":"X","dur":{},"cat":"wait","name":"wait"}},)", microseconds(event.length));
    } else {
      fmt::format_to(out, R"("ph":"i","s":"t","cat":"message","name":"{}","args":{{"peer":{},"bytes":{}}}}},)",
                     event.kind == Kind::send ? "send" : "receive", event.subject, event.detail);
    }
  }
  return text;
}

}  // namespace loomsplit::worker
