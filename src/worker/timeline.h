#pragma once

#include <vector>

#include "protocol/to_worker.h"
#include "runtime/executor.h"

namespace loomsplit::worker {

/// The first blocks, waits and messages of one worker's part of an attempt.
class Timeline final : public runtime::Observer {
 public:
  static constexpr size_t kMaxEvents = 20'000;

  /// The plan must outlive it.
  Timeline(const plan::WorkerPlan& plan, protocol::TimelineNames names);

  void block_started(plan::FrameId frame, plan::TaskId task, const Path& path) override;
  void block_ended() override;
  void wait_started();
  /// Does nothing unless a wait has started.
  void wait_ended();
  void sent(plan::Rank peer, size_t bytes);
  void received(plan::Rank peer, size_t bytes);

  /// Chrome trace events, each followed by a comma. The process is the rank, and times are microseconds since 1970,
  /// so that the timelines of all workers can be joined.
  Bytes render() const;

 private:
  enum class Kind : uint8_t { block, wait, send, receive };

  struct Event {
    Kind kind = Kind::block;
    plan::FrameId frame = 0;
    uint32_t subject = 0;  ///< A task or a peer.
    int64_t detail = 0;    ///< An iteration or a size.
    Instant start;
    Duration length{};
  };

  void record(Event event);
  void end_span();
  /// As a JSON string.
  std::string name_of(const Event& block) const;

  const plan::WorkerPlan& plan_;
  protocol::TimelineNames names_;
  Duration wall_offset_;
  std::vector<Event> events_;
  std::optional<Event> span_;        ///< The block or wait in progress.
  std::optional<Event> long_block_;  ///< While a short one runs beside it.
  uint64_t left_out_ = 0;
};

}  // namespace loomsplit::worker
