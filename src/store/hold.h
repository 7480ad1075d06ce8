#pragma once

#include <filesystem>
#include <mutex>
#include <optional>

#include "base/time.h"

namespace loomsplit::store {

/// A backup's hold, which a file carries over a restart. The file says how much time was left when it was written, so
/// no wall clock is trusted, and a restart only lengthens the hold. Thread-safe.
class Hold {
 public:
  explicit Hold(const std::filesystem::path& directory);

  /// Durably, or it throws. It shortens no earlier hold.
  void begin(Duration time);
  /// Brings the file up to date now and then, and removes it at the end.
  void age();

  /// For the chunks that were here when the hold began, or when the node started.
  Instant until() const;
  /// Set in a hold's first two minutes.
  std::optional<Instant> until_for_new_chunks() const;

 private:
  struct Ends {
    Instant of_all, of_taking_new;
  };

  Ends ends() const;
  void write(const Ends& ends);

  const std::filesystem::path path_;
  std::mutex file_mutex_;  ///< Puts don't wait for the file.
  std::optional<Instant> written_;
  mutable std::mutex mutex_;
  Ends ends_;
};

}  // namespace loomsplit::store
