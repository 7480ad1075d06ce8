#include "api/file_runs.h"

#include <ranges>

#include "api/graph_checker.h"
#include "api/json.h"
#include "base/sleep.h"
#include "files/outputs.h"
#include "store/renewal.h"

namespace loomsplit::api {
namespace {

namespace errand = protocol::errand;
using coordinator::Submission;

/// Less than clients wait for a coordinator.
constexpr Duration kMoment = std::chrono::seconds(1);
/// Longer than a client pauses between two tries.
constexpr Duration kWantedFor = std::chrono::seconds(30);
/// For files that are out of reach. It is less than clients wait in all.
constexpr Duration kPatience = std::chrono::seconds(20);
constexpr size_t kJobsPerUser = 16;
/// Tiles and chunks, over all the runs of a request.
constexpr uint64_t kMaxHashes = 8'000'000;
constexpr uint64_t kQuicklyCopiedBytes = uint64_t{1} << 30, kLeastWeighedBytes = uint64_t{32} << 20;

/// The steps from drafts to submissions. All that is quick to check comes before the reading.
class Completion {
 public:
  Completion(coordinator::Coordinator& owner, Budget& memory, FileRuns::Order order, const std::stop_token& stop)
      : owner_(owner),
        order_(std::move(order)),
        errands_(owner.file_errands(order_.access, stop)),
        memory_(memory, order_.caller.user, [stop] { return stop.stop_requested(); }) {}

  FileRuns::Submissions finish(GraphChecker& graphs, coordinator::PinProgress& progress) && {
    describe_inputs();
    for (const Draft& draft : order_.drafts)
      graphs.check(draft.submission.graph, draft.submission.inputs, order_.caller.user);
    const auto [outputs, indices] = owner_.compilers().ask(
        coordinator::compiler::ListArrays{order_.drafts.front().submission.graph}, order_.caller.user);
    for (Draft& draft : order_.drafts) {
      place_outputs(draft, outputs);
      // The compiler needs these, and reads only the store.
      for (auto& [name, input] : draft.inputs) input.copies = input.copies || indices.contains(name);
    }
    if (order_.only_checks) return {};
    pin_inputs(progress);
    FileRuns::Submissions submissions;
    for (Draft& draft : order_.drafts) {
      if (!draft.submission.files.empty()) draft.submission.files.access = order_.access;
      submissions.push_back(std::move(draft.submission));
    }
    return submissions;
  }

 private:
  void for_each_input(const auto& visit) {
    for (Draft& draft : order_.drafts) {
      for (const auto& [name, input] : draft.inputs) visit(draft.submission, name, input);
    }
  }

  void describe_inputs() {
    std::vector<errand::Describe> tasks;
    for_each_input([&](Submission& /*submission*/, const std::string& /*name*/, const FileInput& input) {
      errands_.notary.expect_checked(input.reference.path);
      if (tilings_.try_emplace(input.reference).second) tasks.push_back({input.reference});
    });
    for (size_t index = 0; const files::Tiling& tiling : errands_.run(tasks))
      tilings_[tasks[index++].reference] = files::Tiling::of(tiling.type, tiling.tile);
    for_each_input([&](Submission& submission, const std::string& name, const FileInput& input) {
      submission.inputs[name] = {tilings_.at(input.reference).type};
    });
  }

  void place_outputs(Draft& draft, const std::map<std::string, Type>& types) {
    if (draft.outputs.empty()) return;
    Submission& submission = draft.submission;
    submission.files.outputs = files::destinations_for(draft.outputs, types);
    // The key's run may have written them, and then this only gives that run.
    const auto repeats = [&] {
      return submission.only_repeats = submission.only_repeats || has_run(owner_.runs(), order_.caller, submission.key);
    };
    if (repeats()) return;
    try {
      expect_room_for_outputs(submission);
    } catch (const Error&) {
      if (!repeats()) throw;  // Another client may have submitted it meanwhile.
    }
  }

  void expect_room_for_outputs(Submission& submission) {
    errands_.tend({.outputs = submission.files.outputs});
    for (auto& [name, output] : submission.files.outputs) {
      const auto [folder, is_new] = landmarks_.try_emplace(files::folder_of(output.path));
      if (is_new) folder->second = errands_.landmarks_for(output);
      output.landmarks = folder->second;
    }
  }

  /// Equal data counts once, so only copying shows what a file adds. A file like this one would take long to show it.
  void refuse_copies_beyond_the_quota(const std::vector<const Draft*>& drafts) const {
    const std::string& user = order_.caller.user;
    const uint64_t quota = owner_.runs().limits(order_.caller, user).max_bytes.value_or(UINT64_MAX);
    for (const Draft* draft : drafts) {
      for (const auto& [name, input] : draft->inputs) {
        const uint64_t bytes = tilings_.at(input.reference).type.bytes();
        if (!input.copies || bytes <= std::max(quota, kQuicklyCopiedBytes)) continue;
        fail(ErrorKind::refused, "user '{}' may keep {} MiB in the store, and a copy of {} has {} MiB", user,
             quota >> 20, to_string(input.reference), bytes >> 20);
      }
    }
    owner_.runs().check_quota(order_.caller, {});
  }

  void weigh_copies(const std::vector<const Draft*>& drafts) {
    std::set<files::Reference> seen;
    std::vector<store::ChunkRef> chunks;
    for (const Draft* draft : drafts) {
      for (const auto& [name, input] : draft->inputs) {
        if (input.copies && seen.insert(input.reference).second)
          std::ranges::copy(copied_[input.reference], std::back_inserter(chunks));
      }
    }
    owner_.runs().check_quota(order_.caller, std::move(chunks));
  }

  /// Copying ends soon after the quota is full.
  void note_copied(const files::Reference& file, const store::ChunkRef& chunk) {
    copied_[file].push_back(chunk);
    if ((copied_bytes_ += chunk.bytes) < next_weighing_) return;
    next_weighing_ = copied_bytes_ + std::max(copied_bytes_ / 8, kLeastWeighedBytes);
    check_new_runs(owner_.runs(), order_.caller, order_.drafts, std::bind_front(&Completion::weigh_copies, this));
  }

  void pin_inputs(coordinator::PinProgress& progress) {
    std::map<FileInput, size_t> numbers;
    std::vector<coordinator::FileToPin> files;
    uint64_t hashes = 0;
    for_each_input([&](Submission& /*submission*/, const std::string& /*name*/, const FileInput& input) {
      const files::Tiling& tiling = tilings_.at(input.reference);
      hashes += input.copies ? 3 * tiling.type.bytes() / store::kMaxChunkBytes : tiling.count();
      if (!numbers.emplace(input, files.size()).second) return;
      files.push_back({{input.reference, tiling, files::random_mark()}, input.copies, input.checksum.has_value()});
    });
    require(hashes <= kMaxHashes, "the runs of this request name too many bytes of files: submit fewer at a time");
    if (std::ranges::any_of(files, &coordinator::FileToPin::copies)) {
      check_new_runs(owner_.runs(), order_.caller, order_.drafts,
                     std::bind_front(&Completion::refuse_copies_beyond_the_quota, this));
    }
    memory_.take(coordinator::memory_to_pin(files) + hashes * sizeof(files::TileHash));
    store::Renewal renewal(owner_.store(), store::Grace::lasting, store::kNoClaim, {},
                           store::ClientOptions().renew_every);
    coordinator::pin(errands_, files, owner_.sealing(), progress,
                     [&](const files::Reference& file, const store::ChunkRef& chunk) {
                       renewal.add(chunk);
                       note_copied(file, chunk);
                     });
    for_each_input([&](Submission& submission, const std::string& name, const FileInput& input) {
      const coordinator::FileToPin& pinned = files[numbers.at(input)];
      require(input.checksum.value_or(pinned.checksum) == pinned.checksum,
              "can't read {}: it has changed since its run wrote it, or since it was given to this sweep",
              to_string(input.reference));
      if (input.copies) {
        submission.inputs.at(name).blob = pinned.copy;
      } else {
        submission.files.inputs[name] = pinned.manifest;
      }
    });
  }

  coordinator::Coordinator& owner_;
  FileRuns::Order order_;
  const coordinator::FileErrands errands_;
  Budget::Part memory_;
  std::map<files::Reference, std::vector<store::ChunkRef>> copied_;
  uint64_t copied_bytes_ = 0, next_weighing_ = kLeastWeighedBytes;
  std::map<files::Reference, files::Tiling> tilings_;
  std::map<std::string, std::vector<uint64_t>> landmarks_;  ///< By folder.
};

/// A client that hears of progress starts its wait afresh, and would repeat a slow failure for ever.
auto refusing_in_the_end(const std::stop_token& stop, const auto& work) {
  for (const Instant began = Clock::now();;) {
    try {
      return work();
    } catch (const Error& error) {
      const Duration took = Clock::now() - began;
      if (error.kind() != ErrorKind::unavailable || took < kMoment / 2 || !sleep_for(kMoment / 10, stop)) throw;
      if (took > kPatience) throw Error(ErrorKind::refused, error.what());
    }
  }
}

/// It lasts as long as the read moves and its client stays.
auto answer_in_time(coordinator::Coordinator& owner, const net::HttpRequest& request, const files::Access& access,
                    const auto& task) {
  coordinator::FileErrands errands = owner.file_errands(access, {});
  errands.is_for_a_submission = false;
  Instant moved = Clock::now();
  errands.watch = [&](bool has_moved) {
    if (request.abandoned()) fail(ErrorKind::unavailable, "the client has left");
    if (has_moved) {
      moved = Clock::now();
      request.report_progress();
    } else if (Clock::now() - moved > kPatience) {
      fail(ErrorKind::unavailable, "can't read {}: its storage doesn't serve the workers", to_string(task.reference));
    }
  };
  return std::move(errands.run(std::vector{task}).front());
}

}  // namespace

FileRuns::FileRuns(coordinator::Coordinator& owner, GraphChecker& graphs) : owner_(owner), graphs_(graphs) {}

Type FileRuns::describe(const net::HttpRequest& request, const files::Access& access,
                        const files::Reference& reference) {
  return answer_in_time(owner_, request, access, errand::Describe{reference}).type;
}

Bytes FileRuns::read(const net::HttpRequest& request, const files::Access& access, const errand::ReadBox& task) {
  Bytes bytes = answer_in_time(owner_, request, access, task);
  validate_size({task.type.dtype, task.box.size}, bytes.size());
  return bytes;
}

files::Stamp FileRuns::stamp(const net::HttpRequest& request, const files::Access& access,
                             const errand::StampBox& task) {
  return answer_in_time(owner_, request, access, task);
}

std::shared_ptr<FileRuns::Job> FileRuns::find_or_start(const coordinator::RequestId& request, const std::string& user,
                                                       const files::Access& access, Work work) {
  const std::lock_guard lock(mutex_);
  if (!jobs_.contains(request)) {
    const auto is_rival = [&](const auto& entry) {
      return entry.second->user == user && entry.second->result.wait_for(Duration{}) != std::future_status::ready;
    };
    if (std::cmp_greater_equal(std::ranges::count_if(jobs_, is_rival), kJobsPerUser)) return nullptr;
    if (!tidier_.joinable()) tidier_ = std::jthread(std::bind_front(&FileRuns::drop_unwanted, this));
    const auto job = std::make_shared<Job>();
    std::packaged_task<Outcome(std::stop_token)> task(
        [work = std::move(work), &progress = job->progress](const std::stop_token& stop) {
          return refusing_in_the_end(stop, [&] {
            progress.bytes = progress.bytes_done = 0;
            return work(stop, progress);
          });
        });
    job->user = user;
    job->access = access;
    job->result = task.get_future();
    job->thread = std::jthread(std::move(task));
    jobs_[request] = job;
  }
  jobs_[request]->wanted_until = Clock::now() + kWantedFor;
  return jobs_[request];
}

FileRuns::Submissions FileRuns::complete(const coordinator::RequestId& request, const Order& order) {
  auto work = [this, order](const std::stop_token& stop, coordinator::PinProgress& progress) {
    return Completion(owner_, memory_, order, stop).finish(graphs_, progress);
  };
  return std::get<Submissions>(await(request, order.caller.user, order.access, std::move(work)));
}

files::Checksum FileRuns::checksum(const coordinator::RequestId& request, const coordinator::Caller& caller,
                                   const files::Access& access, const files::Reference& reference) {
  const auto work = [this, access, reference](const std::stop_token& stop, coordinator::PinProgress& progress) {
    const coordinator::FileErrands errands = owner_.file_errands(access, stop);
    const files::Tiling tiling = errands.run(std::vector{errand::Describe{reference}}).front();
    std::vector<coordinator::FileToPin> files{
        {.manifest = {reference, files::Tiling::of(tiling.type, tiling.tile)}, .wants_checksum = true}};
    coordinator::pin(errands, files, owner_.sealing(), progress);
    return files.front().checksum;
  };
  const auto checksum = std::get<files::Checksum>(await(request, caller.user, access, work));
  forget(request);
  return checksum;
}

FileRuns::Outcome FileRuns::await(const coordinator::RequestId& request, const std::string& user,
                                  const files::Access& access, Work work) {
  const std::shared_ptr<Job> job = find_or_start(request, user, access, std::move(work));
  const bool has_lost_a_folder = job && !access.includes(job->access);
  if (has_lost_a_folder) forget(request);
  if (!job || has_lost_a_folder) {
    std::this_thread::sleep_for(kMoment / 10);
    throw StillReading({});
  }
  const std::shared_future<Outcome> result = job->result;
  if (result.wait_for(kMoment) != std::future_status::ready) throw StillReading(job->progress);
  try {
    return result.get();
  } catch (...) {
    forget(request);
    throw;
  }
}

void FileRuns::forget(const coordinator::RequestId& request) {
  decltype(jobs_)::node_type job;  // Its thread is awaited after the lock.
  const std::lock_guard lock(mutex_);
  job = jobs_.extract(request);
}

void FileRuns::drop_unwanted(const std::stop_token& stop) {
  while (sleep_for(kMoment, stop)) {
    std::vector<std::shared_ptr<Job>> all;
    const std::lock_guard lock(mutex_);
    std::ranges::copy(jobs_ | std::views::values, std::back_inserter(all));
    std::erase_if(jobs_, [](const auto& entry) { return entry.second->wanted_until < Clock::now(); });
  }
}

}  // namespace loomsplit::api
