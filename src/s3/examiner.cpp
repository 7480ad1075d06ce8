#include "s3/examiner.h"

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
/// For each request that cleans up while the process ends.
constexpr Duration kLongestAtTheEnd = std::chrono::seconds(2);
constexpr Duration kLookEvery = std::chrono::milliseconds(2);
/// An endpoint may be a balancer, with unlike nodes behind it.
constexpr size_t kRepeats = 4;
constexpr ByteView kText = "probe";

void expect(bool ok, std::string_view otherwise) { require(ok, "it {}", otherwise); }

void expect_heeded(bool has_replaced, std::string_view occasion) {
  require(!has_replaced, "it ignores If-None-Match {}, so one output could replace another", occasion);
}

/// What stays is a few bytes, under a hidden name.
void try_to_clean_up(const Client& client, const std::stop_token& stop,
                     const std::function<void(const Client&)>& clean_up) {
  try {
    try {
      clean_up(client.with({.stop = stop, .lateness = {}}));
    } catch (const Error&) {
      if (!stop.stop_requested()) throw;
      clean_up(client.with({.silence = kLongestAtTheEnd, .retrying = kLongestAtTheEnd, .lateness = {}}));
    }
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

void examine_completion(const Client& node, const Upload& upload) {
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

/// It leaves the upload to be aborted.
void examine_publishing(const Client& node, const Object& object, WallTime written, std::optional<Upload>& upload) {
  for (size_t tries = 0; tries < kRepeats; ++tries) expect_heeded(node.put(object, kText, Replace::no), "on a PUT");
  examine_completion(node, upload.emplace(node.begin_upload(object)));
  const std::chrono::seconds lifetime(1);
  expect(!is_carried_out(node, {limited({"GET", object}, {written - kMostSkew - lifetime, lifetime})}),
         "takes a signature that has expired, so a late request could spoil an output: is a node's clock slow?");
}

}  // namespace

bool Examiner::Exam::is_outdated() const {
  return is_over && (passed.empty() || has_a_flaw() || Clock::now() > began + (failure ? kPartlyKnownFor : kKnownFor));
}

Nodes Examiner::sound_nodes(const Object& scratch, const std::stop_token& stop, Duration most) const {
  const std::shared_ptr<Exam> exam = current_exam(scratch);
  try {
    return await(*exam, stop, Clock::now() + most);
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::denied || exam->scratch == scratch) throw;
    fail(ErrorKind::unavailable, "the S3 server has refused a probe in another folder");
  }
}

void Examiner::expect_no_flaw(const Object& scratch, const std::stop_token& stop, Duration most) const {
  const std::shared_ptr<Exam> exam = current_exam(scratch);
  try {
    await(*exam, stop, exam->asked_since + most);
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::invalid) throw;
  }
}

Nodes Examiner::await(const Exam& exam, const std::stop_token& stop, Instant deadline) const {
  for (bool may_wait = true;; may_wait = sleep_for(kLookEvery, stop) && Clock::now() < deadline) {
    const std::lock_guard lock(mutex_);
    const bool is_in_doubt = exam.earlier_flaw && !exam.has_verdict && !exam.has_a_flaw();
    const bool has_had_time = exam.is_over || !may_wait || Clock::now() > exam.began + kGrace;
    if (is_in_doubt && !may_wait && !stop.stop_requested()) throw Error(*exam.earlier_flaw);
    if (has_had_time && !is_in_doubt) {
      if (exam.has_a_flaw() || (exam.has_verdict && exam.passed.empty())) throw Error(exam.failure.value());
      if (!exam.passed.empty()) return exam.passed;
    }
    if (!may_wait) fail(ErrorKind::unavailable, "the S3 server has yet to answer a probe");
  }
}

std::shared_ptr<Examiner::Exam> Examiner::current_exam(const Object& scratch) const {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<Exam>& exam = exams_[scratch.bucket];
  if (exam && !exam->is_outdated()) return exam;
  const std::shared_ptr<Exam> last = exam;
  exam = std::make_shared<Exam>(scratch, last && last->has_a_flaw() ? last->failure : std::nullopt);
  if (last && !last->has_a_flaw()) exam->asked_since = last->asked_since;
  exam->thread = std::jthread([this, &own = *exam](const std::stop_token& stop) { hold(own, stop); });
  return exam;
}

void Examiner::noting_failure(Exam& exam, const std::function<void()>& work) const {
  const auto note = [&](const Error& error) {
    const std::lock_guard lock(mutex_);
    if (!exam.has_a_flaw()) exam.failure = error;
  };
  try {
    work();
  } catch (const Error& error) {
    note(error);
  } catch (const std::exception& error) {
    note({ErrorKind::unavailable, error.what()});
  }
}

void Examiner::hold(Exam& exam, const std::stop_token& stop) const {
  std::random_device random;
  const Object object{exam.scratch.bucket,
                      fmt::format("{}loomsplit-probe-{:x}{:x}", exam.scratch.key, random(), random())};
  const Client any = client_.with({.stop = stop});
  std::optional<Instant> answered;
  const std::vector<std::string>& endpoints = client_.server().endpoints;
  std::vector<std::optional<Upload>> uploads(endpoints.size());
  const auto examine = [&](size_t index) {
    const Client node = any.only_at({index});
    try {
      const WallTime written = examine_keeping(node, object);
      node.note_write(written, answered.value());
      if (duties_ == Duties::publishing) examine_publishing(node, object, written, uploads[index]);
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::invalid) throw;
      fail(ErrorKind::invalid, "the S3 server at {} is unsafe to write to: {}", endpoints[index], error.what());
    }
    const std::lock_guard lock(mutex_);
    exam.passed.insert(index);
  };
  noting_failure(exam, [&] {
    any.put(object, kText);
    answered = Clock::now();
    parallel_for(endpoints.size(), endpoints.size(),
                 [&](size_t index) { noting_failure(exam, [&] { examine(index); }); });
  });
  std::unique_lock lock(mutex_);
  exam.has_verdict = true;
  const bool may_be_there = answered || exam.failure.value().kind() == ErrorKind::unavailable;
  lock.unlock();
  for (const std::optional<Upload>& upload : uploads) {
    if (upload) try_to_clean_up(any, stop, [&](const Client& client) { client.abort(*upload); });
  }
  if (may_be_there) try_to_clean_up(any, stop, [&](const Client& client) { client.remove(object); });
  lock.lock();
  exam.is_over = true;
}

}  // namespace loomsplit::s3
