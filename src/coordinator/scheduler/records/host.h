#pragma once

#include <functional>

#include "base/time.h"
#include "coordinator/scheduler/records/compiled.h"
#include "coordinator/scheduler/records/stored.h"
#include "protocol/file_errands.h"
#include "protocol/to_worker.h"

namespace loomsplit::coordinator {

/// Names one connection of one worker. Never 0, and never used twice.
using ChannelId = uint64_t;

/// What has become of the bytes that were sent on a channel.
struct Outflow {
  uint32_t delivered = 0;  ///< These two are as in `net::Traffic`.
  bool is_stalled = false;
  bool is_reached = false;  ///< Though it is stalled, the worker's machine answers a new connection.
};

/// The scheduler's view of the world. No call may block, or call back before it returns. Each `done` is called once,
/// on the scheduler's thread, unless the scheduler is destroyed first.
///
/// Every run depends on that thread's heartbeats. So whatever grows with a user's graph or data is only passed around
/// there, by pointer or as `Shared`, and is encoded, searched and freed elsewhere.
class Host {
 public:
  virtual ~Host() = default;

  virtual Instant now() = 0;
  /// Seconds since 1970.
  virtual double date() = 0;

  virtual void send(ChannelId channel, protocol::ToWorker message) = 0;
  /// In its turn among the channel's messages, but another thread may make it.
  virtual void send_later(ChannelId channel, const std::function<protocol::ToWorker()>& make) { send(channel, make()); }
  /// After the channel's earlier messages.
  virtual void disconnect(ChannelId channel) = 0;
  /// `port` is one on which that worker listens.
  virtual Outflow outflow(ChannelId /*channel*/, uint16_t /*port*/) { return {}; }

  /// `done` says that the changes are durable, and that no other scheduler had been elected at some time after this
  /// call, even if there are no changes. There is one commit at a time. It can't fail, but it may never finish.
  virtual void commit(Changes changes, std::function<void()> done) = 0;

  /// Another thread may call `encode`.
  virtual void save(std::function<Bytes()> encode, Done<store::Blob> done) = 0;
  /// Frees the chunks of a checkpoint that no durable record names. If that fails, collection does it.
  virtual void release(store::Claim /*claim*/) {}
  /// Reads a byte of it through the storage nodes.
  virtual void try_chunk(const store::ChunkRef& /*chunk*/, const Done<std::monostate>& /*done*/) {
    fail(ErrorKind::internal, "this world's workers name no chunks");
  }
  /// By `read_whole_detail`. The document is not inline.
  virtual void load_detail(Document document, Done<RunDetail> done) = 0;
  /// By `decode_plan`.
  virtual void load_plan(const store::Blob& /*blob*/, const Done<PlanPtr>& /*done*/) {
    fail(ErrorKind::internal, "this world's plans are never stored");
  }
  /// These two call `survey_graph` and `compile_graph`, where no graph can harm the scheduler. They needn't call `done`
  /// once the request is stopped.
  virtual void survey(store::Blob graph, Requester requester, Done<SurveyPtr> done) = 0;
  virtual void compile(Source source, partition::Target target, Requester requester, Done<PlanPtr> done) = 0;

  /// Has one of those workers do it, unless it is stopped first.
  virtual void tend_outputs(const std::vector<protocol::FileDesk>& /*desks*/, const files::Access& /*access*/,
                            const protocol::errand::TendOutputs& /*task*/, const std::stop_token& /*stop*/,
                            const Done<std::monostate>& /*done*/) {
    fail(ErrorKind::internal, "this world has no files");
  }

  /// The scheduler's thread now works on that run, or with 0 on none. See `Snapshot::fatal_runs`.
  virtual void hold(RunId /*run*/) {}

  /// Lets another thread free something that may be large.
  virtual void discard(std::shared_ptr<const void> /*garbage*/) {}

  /// Something that an operator would want in the log.
  virtual void note(const std::string& /*event*/) {}
};

}  // namespace loomsplit::coordinator
