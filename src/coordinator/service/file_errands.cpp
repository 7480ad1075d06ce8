#include "coordinator/service/file_errands.h"

#include <deque>
#include <numeric>
#include <random>
#include <set>

#include "base/codec.h"
#include "coordinator/scheduler/async.h"
#include "coordinator/service/mailbox.h"
#include "net/rpc.h"

namespace loomsplit::coordinator {
namespace {

constexpr Duration kLongestErrand = std::chrono::minutes(20);
/// It doubles with each repeat, so that slow storage isn't read many times.
constexpr Duration kRepeatAfter = std::chrono::seconds(2);
constexpr Duration kLookEvery = std::chrono::milliseconds(100);
/// Storage that is down would otherwise be tried by every worker in turn.
constexpr Duration kLongestFailing = std::chrono::seconds(30);
/// For the other machines, once one has answered a question to all.
constexpr Duration kLongestPoll = std::chrono::seconds(3);

class Round {
 public:
  Round(const FileErrands& errands, std::vector<Bytes> requests)
      : errands_(errands),
        requests_(std::move(requests)),
        answers_(requests_.size()),
        patience_(requests_.size(), kRepeatAfter),
        idle_(errands.desks.size()),
        clients_(errands.desks.size()) {
    for (size_t task = 0; task < requests_.size(); ++task) due_.emplace(Instant(), task);
    std::iota(idle_.begin(), idle_.end(), 0);
    std::ranges::shuffle(idle_, std::minstd_rand(std::random_device()()));
  }

  std::vector<std::optional<Bytes>> finish(const std::function<void(size_t, ByteView)>& on_done) && {
    for (size_t done = 0; done < requests_.size();) {
      if (errands_.stop.stop_requested()) fail(ErrorKind::unavailable, "the work on the run's files was stopped");
      hand_out();
      if (under_way_ == 0) fail(ErrorKind::unavailable, "{}", last_failure_);
      for (Reply& reply : replies_->take(kLookEvery, errands_.stop)) {
        if (!accept(reply)) continue;
        ++done;
        on_done(reply.task, answers_[reply.task].value());
      }
    }
    return std::move(answers_);
  }

 private:
  struct Reply {
    size_t desk, task;
    net::RpcResult result;
  };

  void hand_out() {
    while (!idle_.empty() && !due_.empty() && due_.begin()->first <= Clock::now()) {
      const size_t task = due_.extract(due_.begin()).value().second, desk = idle_.back();
      if (answers_[task]) continue;
      idle_.pop_back();
      due_.emplace(Clock::now() + patience_[task], task);
      patience_[task] = std::min(2 * patience_[task], kLongestErrand);
      const protocol::FileDesk& worker = errands_.desks[desk];
      if (!clients_[desk])
        clients_[desk] = std::make_unique<net::RpcClient>(worker.address, errands_.credentials.towards(worker.holder));
      clients_[desk]->start_call(requests_[task], kLongestErrand, [=, replies = replies_](net::RpcResult result) {
        replies->post({desk, task, std::move(result)});
      });
      ++under_way_;
    }
  }

  /// Whether it is the task's first answer.
  bool accept(Reply& reply) {
    --under_way_;
    const auto* error = std::get_if<Error>(&reply.result);
    if (error == nullptr) idle_.push_back(reply.desk);
    if (answers_[reply.task]) return false;
    if (error == nullptr) {
      answers_[reply.task] = std::get<Bytes>(std::move(reply.result));
      failing_since_ = Instant::max();
      return true;
    }
    last_failure_ = fmt::format("{} (on the machine {})", error->what(), errands_.desks[reply.desk].machine);
    failing_since_ = std::min(failing_since_, Clock::now());
    if (error->kind() != ErrorKind::unavailable || Clock::now() - failing_since_ > kLongestFailing)
      throw Error(error->kind(), last_failure_);
    due_.emplace(Instant(), reply.task);
    return false;
  }

  const FileErrands& errands_;
  const std::vector<Bytes> requests_;
  std::vector<std::optional<Bytes>> answers_;
  std::vector<Duration> patience_;
  std::set<std::pair<Instant, size_t>> due_;
  std::vector<size_t> idle_;
  size_t under_way_ = 0;
  Instant failing_since_ = Instant::max();
  std::string last_failure_ = "no worker is connected, and only workers use files";
  const std::shared_ptr<Mailbox<Reply>> replies_ = std::make_shared<Mailbox<Reply>>();
  std::vector<std::unique_ptr<net::RpcClient>> clients_;
};

/// By machine, the answers of those that give one in time. If a worker is slow, its neighbour is asked.
template <class Task>
std::map<std::string, typename Task::Answer> ask_each_machine(const FileErrands& errands, const Task& task) {
  using Reply = std::pair<std::string, net::RpcResult>;
  const Bytes request = codec::encode(protocol::FileErrand{errands.access, task});
  const auto replies = std::make_shared<Mailbox<Reply>>();
  std::map<std::string, std::vector<protocol::FileDesk>> unasked;
  for (const protocol::FileDesk& desk : errands.desks) unasked[desk.machine].push_back(desk);
  std::deque<net::RpcClient> clients;
  std::map<std::string, typename Task::Answer> answers;
  Instant next_round, deadline = Clock::now() + kLongestFailing;
  while (!unasked.empty() && Clock::now() < deadline) {
    if (errands.stop.stop_requested()) fail(ErrorKind::unavailable, "the work on the run's files was stopped");
    if (Clock::now() >= next_round) {
      next_round = Clock::now() + kLongestPoll / 2;
      for (auto& [machine, desks] : unasked) {
        if (desks.empty()) continue;
        clients.emplace_back(desks.back().address, errands.credentials.towards(desks.back().holder))
            .start_call(request, kLongestFailing, [replies, name = machine](net::RpcResult result) {
              replies->post({name, std::move(result)});
            });
        desks.pop_back();
      }
    }
    for (const auto& [machine, result] : replies->take(kLookEvery, errands.stop)) {
      if (const auto* answer = std::get_if<Bytes>(&result)) {
        answers[machine] = codec::decode<typename Task::Answer>(*answer);
        deadline = std::min(deadline, Clock::now() + kLongestPoll);
      }
      if (answers.contains(machine) || unasked[machine].empty()) unasked.erase(machine);
    }
  }
  if (answers.empty()) fail(ErrorKind::unavailable, "no worker answers, and only workers use files");
  std::erase_if(errands.desks, [&](const protocol::FileDesk& desk) { return unasked.contains(desk.machine); });
  return answers;
}

bool has_several_machines(const FileErrands& errands) {
  return std::ranges::any_of(errands.desks, [&](const auto& desk) { return desk.machine != errands.desks[0].machine; });
}

/// Throws if the attempt's draft is there for one machine, and not for another. Gives all that they know the folders
/// by.
std::map<std::string, std::set<uint64_t>> survey_folders(const FileErrands& errands,
                                                         const protocol::errand::Look& task) {
  std::map<std::string, std::set<uint64_t>> landmarks;
  std::map<std::string, std::map<bool, std::string>> witnesses;
  for (const auto& [machine, sights] : ask_each_machine(errands, task)) {
    for (const auto& [name, destination] : task.outputs) {
      const auto sight = sights.find(name);
      if (sight == sights.end()) continue;
      landmarks[name].insert(sight->second.landmarks.begin(), sight->second.landmarks.end());
      witnesses[name][sight->second.has_draft] = machine;
      if (witnesses[name].size() == 1) continue;
      fail(ErrorKind::refused,
           "can't write {}: not all workers share its folder: the machines {} and {} have different ones at that path, "
           "so one may lack a mount",
           destination.path, witnesses[name][true], witnesses[name][false]);
    }
  }
  return landmarks;
}

}  // namespace

template <class Task>
std::vector<typename Task::Answer> FileErrands::run(const std::vector<Task>& tasks,
                                                    const std::function<void(size_t, ByteView)>& on_done) const {
  std::vector<Bytes> requests;
  requests.reserve(tasks.size());
  for (const Task& task : tasks) {
    protocol::FileErrand errand{access, task};
    if constexpr (requires { task.reference; }) {
      notary.expect_readable(access, task.reference.path);
      errand.access.pass = notary.pass_to_read(task.reference.path);
    } else if constexpr (requires { task.manifest; }) {
      errand.access.pass = notary.pass_to_read(task.manifest.reference.path);
    }
    requests.push_back(codec::encode(errand));
  }
  std::vector<typename Task::Answer> answers;
  for (const std::optional<Bytes>& answer : Round(*this, std::move(requests)).finish(on_done))
    answers.push_back(codec::decode<typename Task::Answer>(answer.value()));
  return answers;
}

namespace errand = protocol::errand;
using OnDone = const std::function<void(size_t, ByteView)>&;
template std::vector<files::Tiling> FileErrands::run(const std::vector<errand::Describe>&, OnDone) const;
template std::vector<errand::HashTiles::Answer> FileErrands::run(const std::vector<errand::HashTiles>&, OnDone) const;
template std::vector<protocol::SealedBlob> FileErrands::run(const std::vector<errand::Copy>&, OnDone) const;
template std::vector<std::monostate> FileErrands::run(const std::vector<errand::ExpectVersions>&, OnDone) const;
template std::vector<files::Stamp> FileErrands::run(const std::vector<errand::StampBox>&, OnDone) const;
template std::vector<Bytes> FileErrands::run(const std::vector<errand::ReadBox>&, OnDone) const;

std::vector<uint64_t> FileErrands::landmarks_for(const files::Destination& destination) const {
  using Step = errand::TendOutputs::Step;
  if (files::is_on_s3(destination.path)) return {};
  const errand::Look look{{{"", destination}}, files::kProbe};
  const bool probes = has_several_machines(*this);
  if (probes) tend({Step::lay_probe, look.outputs});
  const auto found = result_of([&] { return survey_folders(*this, look)[""]; });
  if (probes) {
    // If they differ, only one of them can remove it.
    const errand::TendOutputs removal{Step::remove_probe, look.outputs};
    std::holds_alternative<Problem>(found) ? void(ask_each_machine(*this, removal)) : tend(removal);
  }
  if (const auto* problem = std::get_if<Problem>(&found)) throw Error(problem->kind, problem->message);
  const auto& landmarks = std::get<std::set<uint64_t>>(found);
  if (landmarks.empty())
    fail(ErrorKind::unavailable, "can't write {}: no worker can open its folder", destination.path);
  return {landmarks.begin(), landmarks.end()};
}

void FileErrands::tend(errand::TendOutputs task) const {
  using Step = errand::TendOutputs::Step;
  const auto is_empty = [](const auto& output) { return output.second.type.bytes() == 0; };
  if (task.step == Step::publish && (task.outputs.size() > 1 || std::ranges::any_of(task.outputs, is_empty)))
    tend({Step::expect_publishable, task.outputs, task.attempt});
  errand::TendOutputs here = task;
  const auto is_on_s3 = [](const auto& output) { return files::is_on_s3(output.second.path); };
  std::erase_if(task.outputs, is_on_s3);
  std::erase_if(here.outputs, std::not_fn(is_on_s3));
  for (const auto& [name, destination] : here.outputs) notary.expect_writable(access, destination.path);
  if (task.step == Step::publish && !task.outputs.empty() && has_several_machines(*this))
    survey_folders(*this, {task.outputs, task.attempt});
  here.carry_out({.s3 = [&](const files::Access&) { return notary.client().stopped_by(stop); }}, access);
  if (task.step == Step::expect_room) {
    for (const auto& [name, destination] : here.outputs) notary.expect_safe_for_workers(destination);
  }
  if (!task.outputs.empty()) run(std::vector{task});
}

}  // namespace loomsplit::coordinator
