// The elected coordinator's decisions: a state machine with no I/O, clock or thread of its own.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "coordinator/scheduler/fleet/flood.h"
#include "coordinator/scheduler/fleet/handover.h"
#include "coordinator/scheduler/fleet/route_timer.h"
#include "coordinator/scheduler/queue/admission.h"
#include "coordinator/scheduler/records/calls.h"
#include "coordinator/scheduler/records/leases.h"

namespace loomsplit::coordinator {

/// Lives for one term. Follow each event, or batch of events, with `advance`; the host's callbacks are events too.
class Scheduler {
 public:
  using Respond = std::function<void(Reply)>;

  Scheduler(Host& host, const Policy& policy, uint64_t epoch, Snapshot snapshot);

  void receive(ChannelId channel, protocol::ToScheduler message);
  /// A long message, or many, are on their way over the channel: from the worker, or else to it.
  void note_transfer(ChannelId channel, bool from_worker);
  void closed(ChannelId channel);

  /// Calls `respond` once what it says is durable and current, unless the scheduler is destroyed first.
  void call(Request request, Respond respond);

  void set_retention(Duration retention) { context_.policy.retention = retention; }

  /// Acts on all that has happened. Call it at least every `kTick`.
  void advance();

 private:
  struct Watcher {
    call::Watch watch;
    Instant deadline;
    Respond respond;
  };

  /// What a coordinator or storage node that is stopping waits for.
  struct Leaver {
    Instant since;
    std::set<protocol::CopyId> awaited;                 ///< Without their ranks.
    bool is_listed = false;                             ///< No more will be added.
    std::map<RunId, std::optional<Instant>> deadlines;  ///< For fresh checkpoints.
  };

  void join(ChannelId channel, protocol::Hello hello);
  void note_life(Worker& worker, Instant now);
  void note_change_of_roster();
  bool keeps_name_from(const protocol::Hello& hello);
  void hear(Worker& worker, const protocol::WorkerHeartbeat& heartbeat);
  void hear(Worker& worker, const protocol::CopyHeld& held);
  bool still_needs(Worker& worker);
  bool awaits_fresh_checkpoints(Leaver& leaver);
  std::string_view state_of(const Worker& worker) const;
  bool stores_before_leaving(uint64_t leaver);
  bool is_storing() const;
  /// Whether a coordinator, storage node or voter that is stopping must stay.
  bool holds_up(uint64_t leaver);
  bool awaits_holders();
  bool may_hear_of_other_runs() const;
  void tend_copies(Worker& worker);
  void tend_room(const Room& room);
  void ask_for_room();
  template <class Message>
  void deliver(Worker& worker, Message message);
  void lose(Worker& worker, const std::string& cause);
  void drop(Worker& worker, const Setback& setback);
  bool is_out_of_touch();
  void evict(Worker& worker, const Setback& setback);
  void tick();
  void tend_workers();
  bool is_drowned_out(const Worker& worker);
  bool has_fallen_silent(Worker& worker);
  void send_heartbeat(const Worker& worker);
  void tell_of_leaver();
  void note_uptime();
  void review_suspects();
  void admit();
  void answer_watchers(RunId id);
  bool put_away(RunId id);
  Run& run(RunId id);

  // These are in scheduler_requests.cpp.
  void settle(Request request, Respond respond);
  void settle_held();
  static std::monostate answer(const Caller& caller, const call::Recall& recall);
  Lease answer(const Caller& caller, const call::Renew& renew);
  std::monostate answer(const Caller& caller, const call::VoidLeases& call);
  JsonText answer(const Caller& caller, call::Apply& apply);

  // These are in scheduler_calls.cpp.
  Reply carry_out(Request& request);
  std::vector<Receipt> answer(const Caller& caller, call::Submit& submit);
  std::monostate answer(const Caller& caller, call::Foresee& foresee);
  RunView answer(const Caller& caller, const call::Watch& watch);
  RunView answer(const Caller& caller, const call::Cancel& cancel);
  RunView answer(const Caller& caller, const call::Resume& resume);
  std::monostate answer(const Caller& caller, const call::Erase& erase);
  RunPage answer(const Caller& caller, call::List& list);
  RunView answer(const Caller& caller, const call::Outline& outline);
  call::Profile::Answer answer(const Caller& caller, const call::Profile& profile);
  QueueView answer(const Caller& caller, const call::Queue& queue);
  call::FileDesks::Answer answer(const Caller& /*caller*/, const call::FileDesks& /*desks*/) const {
    return context_.pool.file_desks();
  }
  std::vector<WorkerView> answer(const Caller& caller, const call::Workers& workers);
  std::monostate answer(const Caller& caller, const call::Drain& drain);
  UserLimits answer(const Caller& caller, const call::Limits& limits);
  uint64_t answer(const Caller& caller, const call::Storage& storage);
  std::monostate answer(const Caller& caller, call::ReportStorage& report);
  Census answer(const Caller& caller, const call::Count& count);
  std::optional<Successor> answer(const Caller& caller, call::Reach& reach);
  Roots answer(const Caller& caller, const call::FindRoots& find);
  RunId accept(const std::string& user, NewRun submission, NewChunks& added);
  void check_room_in_queue(const std::string& user);
  uint64_t stored_bytes(const std::string& user) const;
  /// Throws unless there is room for `chunks` beside those that the request has `added`, which they then join.
  void check_quota(const std::string& user, std::span<const store::ChunkRef> chunks, NewChunks& added) const;
  void check_quota(const std::string& user, std::span<const store::ChunkRef> chunks) const;
  const RunRecord& visible_run(const Caller& caller, RunId id) const;
  bool is_at_rest(RunId id) const;
  bool is_satisfied(const call::Watch& watch) const;
  RunView view(RunId id);
  void reply(Respond respond, Reply reply);

  const uint64_t term_;  ///< Tells this scheduler from every other.
  Leases leases_;
  /// Those that had ended already, so that storing their checkpoints is what kills. Their copies are left alone.
  std::set<RunId> fatal_runs_;
  Context context_;
  const uint64_t epoch_;
  const Instant began_ = context_.now();
  Admission admission_;
  RouteTimer route_timer_{context_.pool, context_.host, term_};
  LogTurns log_turns_;
  FloodWatch flood_;
  Handover handover_{context_.pool};
  /// Those at the head of a queue, under way, or not yet at rest. The others are just records.
  std::map<RunId, std::shared_ptr<Run>> runs_;
  std::multimap<RunId, Watcher> watchers_;
  std::vector<std::pair<Request, Respond>> held_;  ///< Tries that wait for the next commit, or for an overtaken client.
  std::set<std::string> other_builds_;             ///< Those that the log has named.
  std::map<uint64_t, Leaver> leavers_;
  bool knows_counted_chunks_ = false;  ///< A new scheduler has only their bytes.
  std::string obstacle_to_collection_;
  Instant next_tick_;
  Instant others_stop_until_;
  bool is_new_ = true;  ///< Its workers are still joining for the first time.
};

}  // namespace loomsplit::coordinator
