#include "worker/timeline.h"

#include <fmt/format.h>

#include <iterator>
#include <utility>

namespace loomsplit::worker {
namespace {

/// From integers: a double has too few digits for nanoseconds since 1970.
std::string microseconds(Duration duration) {
  const auto nanoseconds = std::chrono::nanoseconds(duration).count();
  return fmt::format("{}.{:03}", nanoseconds / 1000, nanoseconds % 1000);
}

}  // namespace

Timeline::Timeline(plan::Rank rank)
    : rank_(rank), wall_offset_(std::chrono::system_clock::now().time_since_epoch() - Clock::now().time_since_epoch()) {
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

Bytes Timeline::render() const {
  Bytes text;
  const auto out = std::back_inserter(text);
  fmt::format_to(out, R"({{"ph":"M","name":"process_name","pid":{0},"args":{{"name":"worker {0}","left_out":{1}}}}},)",
                 rank_, left_out_);
  for (const Event& event : events_) {
    fmt::format_to(out, "\n{{\"pid\":{},\"tid\":0,\"ts\":{},", rank_,
                   microseconds(event.start.time_since_epoch() + wall_offset_));
    if (event.kind == Kind::block) {
      const std::string frame =
          event.frame == plan::kRootFrame ? "root" : fmt::format("loop {}", plan::loop_of(event.frame));
      fmt::format_to(out, R"("ph":"X","dur":{},"cat":"block","name":"{} block {}","args":{{"iteration":{}}}}},)",
                     microseconds(event.length), frame, event.subject, event.detail);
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
