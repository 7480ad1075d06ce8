#pragma once

#include <thread>

#include "s3/client.h"

namespace loomsplit::s3 {

/// What a server must do for one use. Each includes those before it.
enum class Duties : uint8_t {
  /// Every node shows and lists a write at once, and without TLS checks its checksum.
  keeping,
  /// It also heeds `If-None-Match`, and refuses a signature that has expired.
  publishing,
};

/// Tries whether each node of a server does what we rely on, since one that doesn't reports no error. Thread-safe.
class Examiner {
 public:
  Examiner(Client client, Duties duties) : client_(std::move(client)), duties_(duties) {}

  /// The nodes that have lately passed, of which there is at least one. It may write and remove an object whose key
  /// starts with that of `scratch`. Throws `invalid` if any node has failed, and `unavailable` if it is stopped, or
  /// knows nothing after `most`.
  Nodes sound_nodes(const Object& scratch, const std::stop_token& stop = {},
                    Duration most = std::chrono::hours(1)) const;
  /// Throws only `invalid`. All callers share `most`, which begins anew only once the bucket has shown a flaw.
  void expect_no_flaw(const Object& scratch, const std::stop_token& stop, Duration most) const;

 private:
  /// It outlasts its callers, since a node may be slow or silent.
  struct Exam {
    bool has_a_flaw() const { return failure && failure->kind() == ErrorKind::invalid; }
    bool is_outdated() const;

    const Object scratch;
    /// Of the bucket's last exam, which may have ended while nobody waited. It stands until this one has a verdict.
    const std::optional<Error> earlier_flaw;
    const Instant began = Clock::now();
    /// When the bucket's first exam began, or the first after one with a flaw.
    Instant asked_since = began;
    Nodes passed;
    std::optional<Error> failure;
    bool has_verdict = false;
    bool is_over = false;  ///< It has also cleaned up.
    std::jthread thread;
  };

  std::shared_ptr<Exam> current_exam(const Object& scratch) const;
  Nodes await(const Exam& exam, const std::stop_token& stop, Instant deadline) const;
  void hold(Exam& exam, const std::stop_token& stop) const;
  /// Notes the error of `work`, if it has one.
  void noting_failure(Exam& exam, const std::function<void()>& work) const;

  const Client client_;
  const Duties duties_;
  mutable std::mutex mutex_;  ///< Also for each exam's members.
  /// By bucket, since a gateway may pass each to another server.
  mutable std::map<std::string, std::shared_ptr<Exam>> exams_;
};

}  // namespace loomsplit::s3
