#include "coordinator/service/file_errands.h"

#include <spdlog/spdlog.h>

#include <deque>
#include <set>
#include <thread>

#include "base/codec.h"
#include "base/sleep.h"
#include "coordinator/service/errand_round.h"
#include "coordinator/service/mailbox.h"
#include "net/rpc.h"

namespace loomsplit::coordinator {
namespace {

constexpr Duration kLookEvery = std::chrono::milliseconds(100);
/// For the first answer to a question to all.
constexpr Duration kLongestFailing = std::chrono::seconds(30);
/// For the other machines, once one has answered a question to all.
constexpr Duration kLongestPoll = std::chrono::seconds(3);

/// By machine, the answers of those that give one in time. If a worker is slow, its neighbour is asked.
template <class Task>
std::map<std::string, typename Task::Answer> ask_each_machine(const FileErrands& errands, const Task& task) {
  using Reply = std::pair<std::string, net::RpcResult>;
  const Bytes request = codec::encode(protocol::FileErrand{errands.access, task, errands.is_for_a_submission});
  const auto replies = std::make_shared<Mailbox<Reply>>();
  std::map<std::string, std::vector<protocol::FileDesk>> unasked;
  for (const protocol::FileDesk& desk : errands.desks) unasked[desk.machine].push_back(desk);
  std::deque<net::RpcClient> clients;
  std::map<std::string, typename Task::Answer> answers;
  std::string last_failure = "no worker answers, and only workers use files";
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
      } else {
        last_failure = fmt::format("{} (on the machine {})", std::get<Error>(result).what(), machine);
      }
      if (answers.contains(machine) || unasked[machine].empty()) unasked.erase(machine);
    }
  }
  if (answers.empty()) fail(ErrorKind::unavailable, "{}", last_failure);
  std::erase_if(errands.desks, [&](const protocol::FileDesk& desk) { return unasked.contains(desk.machine); });
  return answers;
}

bool has_several_machines(const FileErrands& errands) {
  return std::ranges::any_of(errands.desks, [&](const auto& desk) { return desk.machine != errands.desks[0].machine; });
}

/// Throws if the attempt's draft is there for one machine, and not for another. Gives what each machine sees.
auto survey_folders(const FileErrands& errands, const protocol::errand::Look& task) {
  const auto by_machine = ask_each_machine(errands, task);
  std::map<std::string, std::map<bool, std::string>> witnesses;
  for (const auto& [machine, sights] : by_machine) {
    for (const auto& [name, destination] : task.outputs) {
      const auto sight = sights.find(name);
      if (sight == sights.end()) continue;
      witnesses[name][sight->second.has_draft] = machine;
      if (witnesses[name].size() == 1) continue;
      fail(ErrorKind::refused,
           "can't write {}: not all workers share its folder: the machines {} and {} have different ones at that path, "
           "so one may lack a mount",
           destination.path, witnesses[name][true], witnesses[name][false]);
    }
  }
  return by_machine;
}

void warn_of_a_left_probe(const Error& error) {
  spdlog::warn("a probe may be left in an output's folder: {}", error.what());
}

/// If the machines have different folders, only one of them can do it. It goes on for a moment after a stop.
void clean_up_everywhere(FileErrands errands, const protocol::errand::TendOutputs& task) {
  const auto later = std::make_unique<std::stop_source>();
  const std::jthread timer([&, stop = std::exchange(errands.stop, later->get_token())](const std::stop_token& done) {
    while (!stop.stop_requested() && sleep_for(kLookEvery, done)) continue;
    if (sleep_for(kLongestPoll, done)) later->request_stop();
  });
  try {
    ask_each_machine(errands, task);
  } catch (const Error& error) {
    warn_of_a_left_probe(error);
  }
}

}  // namespace

template <class Task>
std::vector<typename Task::Answer> FileErrands::run(const std::vector<Task>& tasks,
                                                    const std::function<void(size_t, ByteView)>& on_done) const {
  std::vector<Bytes> requests;
  requests.reserve(tasks.size());
  for (const Task& task : tasks) {
    protocol::FileErrand errand{access, task, is_for_a_submission};
    if constexpr (requires { task.reference; }) {
      notary.expect_readable(access, task.reference.path);
      notary.expect_checked_or_an_output(task.reference.path, stop);
      errand.access.pass = notary.pass_to_read(task.reference.path);
    } else if constexpr (requires { task.manifest; }) {
      errand.access.pass = notary.pass_to_read(task.manifest.reference.path);
    }
    requests.push_back(codec::encode(errand));
  }
  std::vector<typename Task::Answer> answers;
  for (const Bytes& answer : run_round(*this, std::move(requests), on_done))
    answers.push_back(codec::decode<typename Task::Answer>(answer));
  return answers;
}

namespace errand = protocol::errand;
using OnDone = const std::function<void(size_t, ByteView)>&;
template std::vector<files::Tiling> FileErrands::run(const std::vector<errand::Describe>&, OnDone) const;
template std::vector<errand::HashTiles::Answer> FileErrands::run(const std::vector<errand::HashTiles>&, OnDone) const;
template std::vector<protocol::SealedBlob> FileErrands::run(const std::vector<errand::Copy>&, OnDone) const;
template std::vector<std::monostate> FileErrands::run(const std::vector<errand::ExpectVersions>&, OnDone) const;
template std::vector<files::Stamp> FileErrands::run(const std::vector<errand::StampBox>&, OnDone) const;
template std::vector<errand::Look::Answer> FileErrands::run(const std::vector<errand::Look>&, OnDone) const;
template std::vector<Bytes> FileErrands::run(const std::vector<errand::ReadBox>&, OnDone) const;

std::vector<uint64_t> FileErrands::landmarks_for(const files::Destination& destination) const {
  using Step = errand::TendOutputs::Step;
  if (files::is_on_s3(destination.path)) return {};
  const errand::Look look{{{"", destination}}, files::kProbe};
  const bool probes = has_several_machines(*this);
  const errand::TendOutputs removal{Step::remove_probe, look.outputs};
  std::set<uint64_t> landmarks;
  try {
    if (probes) tend({Step::lay_probe, look.outputs});
    for (const auto& [machine, sights] : survey_folders(*this, look)) {
      for (const auto& [name, sight] : sights) {
        if (!sight.doubt.empty())
          fail(ErrorKind::refused, "can't write {}: {} (on the machine {})", destination.path, sight.doubt, machine);
        landmarks.insert(sight.landmarks.begin(), sight.landmarks.end());
      }
    }
  } catch (const Error&) {
    if (probes) clean_up_everywhere(*this, removal);
    throw;
  }
  try {
    if (probes) tend(removal);
  } catch (const Error& error) {
    // A folder that lets nothing be removed can still take outputs.
    stop.stop_requested() ? clean_up_everywhere(*this, removal) : warn_of_a_left_probe(error);
  }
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
  const bool publishes = task.step == Step::publish || task.step == Step::expect_publishable;
  for (const auto& [name, destination] : std::exchange(here.outputs, {})) {
    const s3::Client client = publishes ? notary.publisher(destination, stop) : notary.client().stopped_by(stop);
    here.outputs = {{name, destination}};
    here.carry_out({.s3 = [&](const files::Access&) -> const s3::Client& { return client; }}, access, [] {});
    if (task.step == Step::expect_room) notary.expect_safe_to_write(destination, stop);
  }
  if (!task.outputs.empty()) run(std::vector{task});
}

}  // namespace loomsplit::coordinator
