#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <stop_token>

#include "files/manifest.h"

namespace loomsplit::s3 {
class Client;
}

namespace loomsplit::files {

class Lanes;
class Launcher;

constexpr const char* kThisProgram = "/proc/self/exe";

/// Is called often during long work, and may throw to give up.
using Check = std::function<void()>;

/// The right to use some memory, until this is destroyed. It lapses within seconds unless it is renewed.
class MemoryGrant {
 public:
  virtual ~MemoryGrant() = default;
  virtual void renew() = 0;
};

/// What a machine brings to the use of users' files.
struct Machine {
  using Connect = std::function<s3::Client(const Access& access)>;

  std::filesystem::path program = kThisProgram;  ///< `loomsplit`, for the processes that parse them.
  std::vector<std::filesystem::path> own;        ///< The cluster's files and folders, which nobody may use.
  Connect s3;
  /// Waits for its turn, or throws `refused`. Without it, reads take what they need.
  std::function<std::unique_ptr<MemoryGrant>(uint64_t bytes, const Check& meanwhile)> take_memory;

  // A worker has these two, so that one user's hung mount stops nobody else.
  std::shared_ptr<Lanes> lanes;
  std::shared_ptr<Launcher> launcher;
  Duration extra_silence{};             ///< That a file system is allowed, for work that nobody would repeat.
  std::function<void()> moved = [] {};  ///< Is called as a read gets on, from any of its threads.

  /// A user's own, which takes its S3 server and keys from the environment.
  static Machine of_client(const std::filesystem::path& program = kThisProgram);
};

/// Runs `work` on another thread, and stops it once `check` throws.
void run_checked(const Check& check, const std::function<void(const std::stop_token&)>& work);

}  // namespace loomsplit::files
