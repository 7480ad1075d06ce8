// How workers use an S3 server without its keys. journal/files-on-s3.md has the design.
#pragma once

#include "files/machine.h"
#include "net/credentials.h"
#include "s3/account.h"
#include "s3/client.h"

namespace loomsplit::files {

/// Holds the keys to users' buckets, on a coordinator's machine. It gives workers passes with their orders, and signs
/// each request that a pass covers. Thread-safe and cheap to copy.
class Notary {
 public:
  /// Of a cluster that has no S3 server.
  Notary() = default;
  /// Nobody may use the locations in `own`.
  explicit Notary(const s3::Account& account, std::vector<std::string> own = {});

  /// These throw unless the user may. They pass any path that isn't on S3, which only a worker can judge.
  void expect_readable(const Access& access, const std::string& path) const;
  void expect_writable(const Access& access, const std::string& path) const;
  /// For a new run's output on S3. See `s3::Lender` and `s3::Examiner`.
  void expect_safe_to_write(const Destination& output, const std::stop_token& stop) const;
  /// For a new run's input. See `s3::is_unchecked`.
  void expect_checked(const std::string& path) const;
  /// The same, but it passes what a run has written, which must open after an upgrade.
  void expect_checked_or_an_output(const std::string& path, const std::stop_token& stop) const;
  /// For `health`.
  std::optional<std::string> lacking_setting() const;

  /// For `Access::pass`, of paths that have been judged. Empty if none is on S3.
  Bytes pass_to_read(const std::string& path) const;
  Bytes pass_for(const WorkerFiles& files, uint32_t attempt) const;

  /// For `signing_at`. Nothing if the message is about something else.
  std::optional<Bytes> answer(ByteView message) const;

  /// With all that the keys allow.
  s3::Client client() const;
  /// The same, but it uses only nodes that have shown that they replace nothing. Throws if one has shown otherwise.
  s3::Client publisher(const Destination& output, const std::stop_token& stop) const;

 private:
  struct Office;

  const Office& office() const;
  void expect_not_own(const std::string& path) const;

  std::shared_ptr<const Office> office_;
};

/// For a worker, which shows its pass to any of these notaries.
Machine::Connect signing_at(const std::vector<net::Address>& notaries, const net::Credentials& credentials);

}  // namespace loomsplit::files
