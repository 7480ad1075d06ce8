// What users' files lie on: a mounted file system, or a bucket. One that hangs must hold up only those who use it.
#pragma once

#include <mutex>

#include "base/lane.h"
#include "files/machine.h"

namespace loomsplit::files {

/// These go by the path's spelling alone, so they never block. The name is the subject of a sentence.
std::string mount_point_of(const std::string& path);
std::string storage_name(const std::string& path);

/// A worker's lanes: one for each mount and each user, since a mount may hang for only some files. Thread-safe.
class Lanes {
 public:
  static constexpr LaneLimits kLimits{.threads = 64, .most_silence = std::chrono::minutes(10)};

  explicit Lanes(LaneLimits limits = kLimits) : limits_(limits) {}

  /// For the mount that the path is spelt to lie on.
  std::shared_ptr<Lane> of(const Access& access, const std::string& path);

 private:
  const LaneLimits limits_;
  std::mutex mutex_;
  std::map<std::pair<Bytes, std::string>, std::shared_ptr<Lane>> lanes_;
};

/// For calls that are made on the caller's own thread.
Lane::Visit& direct_visit();

/// The storage of one location, for one user. Thread-safe.
class Storage {
 public:
  /// It follows links, which may lead to another mount.
  Storage(const Machine& machine, const Access& access, const std::string& path, Check check);

  const std::string& name() const { return name_; }
  const Check& check() const { return check_; }

  /// For work that blocks only for so long, as on S3. Its `unavailable` errors become a `StorageOutage`.
  auto blame(const auto& work) const {
    try {
      return work();
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::unavailable) throw;
      throw StorageOutage(name_, error.what());
    }
  }

  /// Likewise for all calls to a file system: see `Lane::run`. A client makes them on its own thread.
  template <class Work>
  auto visit(Work work) const {
    return blame([&] {
      if (!lane_) return work(direct_visit());
      return lane_->run(std::move(work), check_, {path_, extra_silence_});
    });
  }

  Storage checked_by(Check check) const {
    Storage copy = *this;
    copy.check_ = std::move(check);
    return copy;
  }

 private:
  std::string path_, name_;
  Check check_;
  Duration extra_silence_;
  std::shared_ptr<Lane> lane_;
};

}  // namespace loomsplit::files
