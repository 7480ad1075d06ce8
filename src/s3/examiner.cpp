#include "s3/examiner.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <random>

#include "base/parallel.h"
#include "base/sleep.h"

namespace loomsplit::s3 {
namespace {

/// The server may be replaced, and a node that was down may be back.
constexpr Duration kKnownFor = std::chrono::minutes(10), kPartlyKnownFor = std::chrono::minutes(1);
/// For the other nodes, once one has passed.
constexpr Duration kGrace = std::chrono::seconds(2);
constexpr Duration kLongestRetrying = std::chrono::seconds(3), kLookEvery = std::chrono::milliseconds(2);
/// An endpoint may be a balancer, with unlike nodes behind it.
constexpr size_t kRepeats = 4;
constexpr ByteView kText = "probe";

void expect(bool ok, std::string_view otherwise) { require(ok, "it {}", otherwise); }

void expect_heeded(bool has_replaced, std::string_view occasion) {
  require(!has_replaced, "it ignores If-None-Match {}, so one output could replace another", occasion);
}

/// What stays is a few bytes, under a hidden name.
void try_to_clean_up(const std::function<void()>& clean_up) {
  try {
    clean_up();
  } catch (const Error& error) {
    spdlog::warn("a probe may be left on the S3 server: {}", error.what());
  }
}

bool is_carried_out(const Client& node, Call call) {
  call.is_meant_to_fail = true;
  return node.send(call).ok();
}

/// Gives when it was written.
WallTime examine_keeping(const Client& node, const Object& object) {
  const std::vector<Listed> listed = node.list(object);
  expect(!listed.empty() && node.find(object), "doesn't show an object that has just been written");
  const Request damaged{"PUT", object, {}, {{kChecksumHeader, checksum_of("other bytes")}}};
  expect(is_guarded(node.server()) || !is_carried_out(node, {.request = damaged, .body = kText}),
         "ignores Content-MD5, so over http it would keep bytes that were damaged on their way");
  return listed.front().modified;
}

void examine_completion(const Client& node, const Client& cleaner, const Object& object) {
  const Upload upload = node.begin_upload(object);
  const absl::Cleanup at_the_end = [&] { try_to_clean_up([&] { cleaner.abort(upload); }); };
  const Parts parts{{1, node.put_part(upload, 1, kText)}};
  for (size_t tries = 0; tries < kRepeats; ++tries) {
    try {
      expect_heeded(node.complete(upload, parts, Replace::no), "when it completes an upload");
    } catch (const Error& error) {
      if (tries == 0 || error.kind() != ErrorKind::not_found) throw;
      return;  // The refusal has ended the upload.
    }
  }
}

void examine_publishing(const Client& node, const Client& cleaner, const Object& object, WallTime written) {
  for (size_t tries = 0; tries < kRepeats; ++tries) expect_heeded(node.put(object, kText, Replace::no), "on a PUT");
  examine_completion(node, cleaner, object);
  const std::chrono::seconds lifetime(1);
  expect(!is_carried_out(node, {limited({"GET", object}, {written - kMostSkew - lifetime, lifetime})}),
         "takes a signature that has expired, so a late request could spoil an output: is a node's clock slow?");
}

}  // namespace

Nodes Examiner::sound_nodes(const Object& scratch, const std::stop_token& stop, Duration most) const {
  const std::shared_ptr<Exam> exam = current_exam(scratch);
  const Instant deadline = Clock::now() + most;
  for (bool may_wait = true;; may_wait = sleep_for(kLookEvery, stop) && Clock::now() < deadline) {
    const std::lock_guard lock(mutex_);
    const bool has_had_time = exam->is_over || !may_wait || Clock::now() > exam->began + kGrace;
    const bool has_a_flaw = exam->failure && exam->failure->kind() == ErrorKind::invalid;
    if (has_had_time && !has_a_flaw && !exam->passed.empty()) return exam->passed;
    if (exam->is_over || (has_had_time && has_a_flaw)) throw Error(exam->failure.value());
    if (!may_wait) fail(ErrorKind::unavailable, "the S3 server has yet to answer a probe");
  }
}

std::shared_ptr<Examiner::Exam> Examiner::current_exam(const Object& scratch) const {
  const std::lock_guard lock(mutex_);
  std::erase_if(exams_, [](const auto& entry) {
    const Exam& exam = *entry.second;
    if (!exam.is_over) return false;
    if (exam.passed.empty() || (exam.failure && exam.failure->kind() == ErrorKind::invalid)) return true;
    return Clock::now() > exam.began + (exam.failure ? kPartlyKnownFor : kKnownFor);
  });
  std::shared_ptr<Exam>& exam = exams_[scratch.bucket];
  if (!exam) {
    exam = std::make_shared<Exam>();
    exam->thread =
        std::jthread([this, &own = *exam, scratch](const std::stop_token& stop) { hold(own, scratch, stop); });
  }
  return exam;
}

void Examiner::noting_failure(Exam& exam, const std::function<void()>& work) const {
  const auto note = [&](const Error& error) {
    const std::lock_guard lock(mutex_);
    if (!exam.failure || exam.failure->kind() != ErrorKind::invalid) exam.failure = error;
  };
  try {
    work();
  } catch (const Error& error) {
    note(error);
  } catch (const std::exception& error) {
    note({ErrorKind::unavailable, error.what()});
  }
}

void Examiner::hold(Exam& exam, const Object& scratch, const std::stop_token& stop) const {
  std::random_device random;
  const Object object{scratch.bucket, fmt::format("{}loomsplit-probe-{:x}{:x}", scratch.key, random(), random())};
  const Client any = client_.with({.retrying = kLongestRetrying, .stop = stop});
  const Client cleaner = client_.with({.silence = kLongestRetrying, .retrying = kGrace, .lateness = {}});
  const std::vector<std::string>& endpoints = client_.server().endpoints;
  const auto examine = [&](size_t index) {
    const Client node = any.only_at({index});
    try {
      const WallTime written = examine_keeping(node, object);
      if (duties_ == Duties::publishing) examine_publishing(node, cleaner, object, written);
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::invalid) throw;
      fail(ErrorKind::invalid, "the S3 server at {} is unsafe to write to: {}", endpoints[index], error.what());
    }
    const std::lock_guard lock(mutex_);
    exam.passed.insert(index);
  };
  noting_failure(exam, [&] {
    any.put(object, kText);
    parallel_for(endpoints.size(), endpoints.size(),
                 [&](size_t index) { noting_failure(exam, [&] { examine(index); }); });
  });
  try_to_clean_up([&] { cleaner.remove(object); });
  const std::lock_guard lock(mutex_);
  exam.is_over = true;
}

}  // namespace loomsplit::s3
