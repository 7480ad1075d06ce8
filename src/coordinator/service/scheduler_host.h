#pragma once

#include <deque>
#include <future>
#include <memory>
#include <unordered_map>

#include "coordinator/compiler/compilers.h"
#include "coordinator/scheduler/scheduler.h"
#include "coordinator/service/black_box.h"
#include "coordinator/service/hearing_clock.h"
#include "coordinator/service/knocker.h"
#include "coordinator/service/mailbox.h"
#include "coordinator/service/record_table.h"
#include "files/notary.h"
#include "net/channel.h"
#include "net/thread_pool.h"
#include "state/election.h"
#include "store/client.h"
#include "store/seals.h"

namespace loomsplit::coordinator {

/// Threads that outlive any one scheduler, so that ending a term waits for no slow job.
struct HostResources {
  HearingClock clock;
  state::Etcd& etcd;
  store::Client& store;
  Compilers& compilers;
  std::function<store::Sealing()> sealing;
  BlackBox black_box;
  net::ThreadPool for_etcd;
  net::ThreadPool for_store;
  net::ThreadPool for_sending;  ///< One thread, which keeps the order.
  net::ThreadPool for_freeing;
  net::ThreadPool for_files;
  net::Credentials credentials;
  files::Notary notary;
  net::ThreadPool for_trying_chunks{4};  ///< Those may be slow to fail, and other runs' saves mustn't wait.
  /// Of the scheduler's thread. Reading the records may take any time, so it is never while that lasts.
  std::atomic<Instant> turn_began = Instant::max();
  std::atomic<Duration> least_retention{};
};

/// One scheduler's host: real channels, etcd, the store and threads.
class SchedulerHost : public Host, public std::enable_shared_from_this<SchedulerHost> {
 public:
  SchedulerHost(HostResources& resources, const state::Term& term);

  /// Makes the calling thread the scheduler's, until `stop`. Throws if the scheduler can't go on.
  void run(const Policy& policy);

  // These three are thread-safe.
  void stop() { stop_.request_stop(); }
  net::ChannelHandlers accept(const std::shared_ptr<net::Channel>& channel);
  void call(Request request, std::promise<Reply> promise);

 private:
  using Event = std::function<void(Scheduler&)>;

  /// Storage that hangs or is down takes only its own queue's threads.
  struct FileQueue {
    using Key = std::pair<Bytes, /*publishes*/ bool>;

    std::deque<std::pair<std::function<std::monostate()>, Done<std::monostate>>> waiting;
    size_t under_way = 0;
  };

  Instant now() override { return resources_.clock.now(); }
  double date() override;
  void send(ChannelId channel, protocol::ToWorker message) override;
  void send_later(ChannelId channel, const std::function<protocol::ToWorker()>& make) override;
  void disconnect(ChannelId channel) override;
  Outflow outflow(ChannelId channel, uint16_t port) override;
  void commit(Changes changes, std::function<void()> done) override;
  void save(std::function<Bytes()> encode, Done<store::Blob> done) override;
  void release(store::Claim claim) override;
  void try_chunk(const store::ChunkRef& chunk, const Done<std::monostate>& done) override;
  void load_detail(Document document, Done<RunDetail> done) override;
  void load_plan(const store::Blob& blob, const Done<PlanPtr>& done) override;
  void survey(store::Blob graph, Requester requester, Done<SurveyPtr> done) override;
  void compile(Source source, partition::Target target, Requester requester, Done<PlanPtr> done) override;
  void tend_outputs(const std::vector<protocol::FileDesk>& desks, const files::Access& access,
                    const protocol::errand::TendOutputs& task, const std::stop_token& stop,
                    const Done<std::monostate>& done) override;
  void hold(RunId run) override { resources_.black_box.hold(run); }
  void discard(std::shared_ptr<const void> garbage) override;
  void note(const std::string& event) override;

  template <class T>
  void offload(net::ThreadPool& pool, std::function<T()> work, Done<T> done);
  template <class T>
  Done<T> by_mail(Done<std::shared_ptr<const T>> done);
  void receive(Scheduler& scheduler, ChannelId channel, protocol::ToScheduler message);
  void greet_some(Scheduler& scheduler);
  void serve_file_queue(const FileQueue::Key& key);
  void transmit(ChannelId channel, const protocol::ToWorker& message);
  void close(ChannelId channel);
  void hang_up();

  HostResources& resources_;
  const uint64_t epoch_;
  std::stop_source stop_;
  RecordTable records_;
  Mailbox<Event> mailbox_;
  Instant greets_until_;
  std::deque<std::pair<ChannelId, protocol::ToScheduler>> hellos_;  ///< Those that came after that.
  std::function<void()> after_commit_;
  std::map<FileQueue::Key, FileQueue> file_queues_;

  Knocker knocker_;
  std::mutex channels_mutex_;
  std::unordered_map<ChannelId, std::shared_ptr<net::Channel>> channels_;
  ChannelId last_channel_ = 0;
};

}  // namespace loomsplit::coordinator
