#pragma once

#include <map>
#include <mutex>

#include "base/lane.h"
#include "s3/link.h"

namespace loomsplit::store {

[[noreturn]] void rethrow_as_site_failure();

/// Makes any error `unavailable`, since it says nothing about a chunk, and keeps objects' names out of it.
auto as_site_failure(const auto& action) {
  try {
    return action();
  } catch (...) {
    rethrow_as_site_failure();
  }
}

/// Work on a folder calls this after each step. It throws once the caller has left.
using Moved = std::function<void()>;

/// One process's way to the site's store, on which nobody waits for longer than its patience. Thread-safe.
class SiteWay {
 public:
  explicit SiteWay(const s3::Patience& patience);

  /// One that takes so long would hold up other work if every caller met it.
  Duration slow_failure() const { return slow_; }

  /// Gives what `work(moved)` does. In a folder that may outlive the call, so it must own all that it uses.
  /// If work on the same `file` was slow to fail just now, or still hangs, it fails at once.
  auto go(bool is_folder, const std::string& file, auto work, const std::stop_token& stop = {}) {
    const std::shared_ptr<const Instant> began = set_out(file);
    try {
      if (!is_folder) return work([] {});
      return lane_.run([began, work = std::move(work)](Lane::Visit& visit) { return work([&] { move_on(visit); }); },
                       [&] { check(stop); });
    } catch (const Error& error) {
      if (!stop.stop_requested()) note_failure(file, began, error);
      throw;
    }
  }

 private:
  struct Failure {
    bool is_recent() const;

    std::string cause;
    Instant time;
    std::weak_ptr<const Instant> call;
  };

  std::shared_ptr<const Instant> set_out(const std::string& file);
  void note_failure(const std::string& file, const std::shared_ptr<const Instant>& began, const Error& error);
  static void move_on(Lane::Visit& visit);
  static void check(const std::stop_token& stop);

  const Duration slow_;
  Lane lane_;
  std::mutex mutex_;
  std::map<std::string, Failure> slow_failures_;
};

}  // namespace loomsplit::store
