// An errand that moves is left alone, however long it takes. One that doesn't is also given to another machine, since
// its own may be paused, or have lost a mount.
#include "coordinator/service/errand_round.h"

#include <random>
#include <set>

#include "base/codec.h"
#include "coordinator/service/mailbox.h"
#include "net/rpc.h"

namespace loomsplit::coordinator {
namespace {

using protocol::ErrandPulse;

constexpr Duration kLookEvery = std::chrono::milliseconds(100), kPulseEvery = std::chrono::milliseconds(500);
constexpr Duration kRepeatAfter = std::chrono::seconds(2);
/// Of one task, on workers that answer. Storage that hangs would otherwise be tried by them all.
constexpr size_t kMostCopies = 3;
/// Storage that is down would otherwise be tried by every worker in turn.
constexpr Duration kLongestFailing = std::chrono::seconds(15);
constexpr Duration kNoTimeout = std::chrono::days(30);

class Round {
 public:
  Round(const FileErrands& errands, std::vector<Bytes> requests)
      : errands_(errands), requests_(std::move(requests)), answers_(requests_.size()) {
    for (size_t task = 0; task < requests_.size(); ++task) unassigned_.insert(task);
    for (const protocol::FileDesk& worker : errands.desks) desks_.push_back({&worker});
    std::ranges::shuffle(desks_, std::minstd_rand(std::random_device()()));
  }

  std::vector<Bytes> finish(const std::function<void(size_t, ByteView)>& on_done) && {
    for (size_t done = 0; done < requests_.size();) {
      if (errands_.stop.stop_requested()) fail(ErrorKind::unavailable, "the work on the run's files was stopped");
      if (has_moved_) seen_moving_ = Clock::now();
      errands_.watch(std::exchange(has_moved_, false));
      take_pulses();
      hand_out();
      if (std::ranges::none_of(desks_, &Desk::is_busy)) fail(ErrorKind::unavailable, "{}", last_failure_);
      for (Reply& reply : replies_->take(kLookEvery, errands_.stop)) {
        if (!accept(reply)) continue;
        ++done;
        on_done(reply.desk->task, answers_[reply.desk->task]);
      }
    }
    return std::move(answers_);
  }

 private:
  struct Desk {
    const protocol::FileDesk* worker;
    std::unique_ptr<net::RpcClient> client;
    bool is_busy = false, has_failed = false, owes_pulse = false;
    size_t task = 0;
    uint64_t call = 0;
    Instant heard, moved;
  };
  struct Reply {
    Desk* desk;
    uint64_t call;
    bool is_pulse;
    net::RpcResult result;
  };

  void send(Desk& desk, ByteView request) {
    desk.client->start_call(
        request, kNoTimeout,
        [replies = replies_, desk = &desk, call = desk.call, is_pulse = request.empty()](net::RpcResult result) {
          replies->post({desk, call, is_pulse, std::move(result)});
        });
  }

  /// The worker ends the errand once its connection closes.
  static void recall(Desk& desk) {
    desk.is_busy = false;
    desk.client.reset();
  }

  void take_pulses() {
    const Instant now = Clock::now();
    // Nobody was heard while this very process stood still.
    const bool was_paused = now - std::exchange(looked_, now) > kRepeatAfter;
    for (Desk& desk : desks_) {
      if (!desk.is_busy) continue;
      // A pulse waits behind a large request or answer.
      const Instant transferred = was_paused ? now : desk.client->last_transfer();
      if (transferred > desk.heard) {
        desk.heard = desk.moved = transferred;
        has_moved_ = true;
      }
      if (now - desk.heard > errands_.patience) {
        note_failure(desk, Error(ErrorKind::unavailable, "a worker doesn't answer"));
      } else if (now - desk.heard > kPulseEvery && !std::exchange(desk.owes_pulse, true)) {
        send(desk, "");
      }
    }
  }

  void hand_out() {
    const Instant lately = Clock::now() - kRepeatAfter;
    struct Copies {
      bool moves = false;
      size_t answering = 0;
    };
    std::map<size_t, Copies> under_way;
    std::set<std::string_view> doubtful;
    for (const Desk& desk : desks_) {
      if (desk.has_failed || (desk.is_busy && desk.moved < lately)) doubtful.insert(desk.worker->machine);
      if (!desk.is_busy) continue;
      Copies& copies = under_way[desk.task];
      copies.moves = copies.moves || desk.moved >= lately;
      if (desk.heard >= lately) ++copies.answering;
    }
    while (!unassigned_.empty() && assign(*unassigned_.begin(), doubtful)) unassigned_.erase(unassigned_.begin());
    for (const auto& [task, copies] : under_way) {
      if (!copies.moves && copies.answering < kMostCopies) assign(task, doubtful);
    }
  }

  /// False if no worker is free.
  bool assign(size_t task, const std::set<std::string_view>& doubtful_machines) {
    const auto is_free = [](const Desk& desk) { return !desk.is_busy && !desk.has_failed; };
    auto desk = std::ranges::find_if(
        desks_, [&](const Desk& each) { return is_free(each) && !doubtful_machines.contains(each.worker->machine); });
    if (desk == desks_.end()) desk = std::ranges::find_if(desks_, is_free);
    if (desk == desks_.end()) return false;
    if (!desk->client)
      desk->client =
          std::make_unique<net::RpcClient>(desk->worker->address, errands_.credentials.towards(desk->worker->holder));
    desk->is_busy = true;
    desk->owes_pulse = false;
    desk->task = task;
    ++desk->call;
    desk->heard = desk->moved = Clock::now();
    send(*desk, requests_[task]);
    return true;
  }

  /// Whether it is the answer to its desk's task.
  bool accept(Reply& reply) {
    Desk& desk = *reply.desk;
    if (!desk.is_busy || desk.call != reply.call) return false;
    Bytes* const answer = std::get_if<Bytes>(&reply.result);
    if (reply.is_pulse) {
      const ErrandPulse pulse = answer != nullptr ? codec::decode<ErrandPulse>(*answer) : ErrandPulse::still;
      desk.owes_pulse = false;
      desk.heard = Clock::now();
      if (pulse == ErrandPulse::moving) desk.moved = desk.heard;
      has_moved_ = has_moved_ || pulse != ErrandPulse::still;
      return false;
    }
    if (answer == nullptr) {
      note_failure(desk, std::get<Error>(reply.result));
      return false;
    }
    answers_[desk.task] = std::move(*answer);
    seen_moving_ = Clock::now();
    desk.is_busy = false;
    for (Desk& other : desks_) {
      if (!other.is_busy || other.task != desk.task) continue;
      other.has_failed = other.moved < Clock::now() - kRepeatAfter;
      recall(other);
    }
    return true;
  }

  void note_failure(Desk& desk, const Error& error) {
    recall(desk);
    desk.has_failed = true;
    last_failure_ = fmt::format("{} (on the machine {})", error.what(), desk.worker->machine);
    if (error.kind() != ErrorKind::unavailable) throw Error(error.kind(), last_failure_);
    const auto is_a_copy = [&](const Desk& other) { return other.is_busy && other.task == desk.task; };
    if (std::ranges::none_of(desks_, is_a_copy)) unassigned_.insert(desk.task);
    if (Clock::now() - seen_moving_ > kLongestFailing) throw Error(error.kind(), last_failure_);
  }

  const FileErrands& errands_;
  const std::vector<Bytes> requests_;
  std::vector<Bytes> answers_;
  std::set<size_t> unassigned_;
  bool has_moved_ = false;
  Instant looked_ = Clock::now(), seen_moving_ = looked_;
  std::string last_failure_ = "no worker is connected, and only workers use files";
  const std::shared_ptr<Mailbox<Reply>> replies_ = std::make_shared<Mailbox<Reply>>();
  std::vector<Desk> desks_;
};

}  // namespace

std::vector<Bytes> run_round(const FileErrands& errands, std::vector<Bytes> requests,
                             const std::function<void(size_t, ByteView)>& on_done) {
  return Round(errands, std::move(requests)).finish(on_done);
}

}  // namespace loomsplit::coordinator
