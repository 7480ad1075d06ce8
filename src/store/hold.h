#pragma once

#include <absl/container/flat_hash_map.h>

#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>
#include <vector>

#include "base/time.h"
#include "store/blob.h"

namespace loomsplit::store {

/// The chunks that backups hold. A file carries the hold over a restart. It says how much time was left when it was
/// written, so no wall clock is trusted, and a restart only lengthens the hold. Thread-safe.
///
/// A hold leaves out the garbage that only an earlier one keeps. Otherwise nightly backups would keep it for ever.
class Hold {
 public:
  using ListChunks = std::function<std::vector<Digest>()>;

  Hold(const std::filesystem::path& directory, ListChunks list_chunks);

  /// Durably, or it throws. It shortens no earlier hold.
  void begin(Duration time);
  /// For a chunk that is put or kept. Returns whether the hold takes it in, as it does for its first minutes.
  bool note_use(const Digest& digest);
  /// Also brings the file up to date now and then, and removes it at the end.
  void begin_sweep();
  /// For a chunk that the sweep would otherwise remove.
  bool spares(const Digest& digest);
  bool has(const Digest& digest);

 private:
  struct Ends {
    Instant of_all, of_taking_new;
  };
  struct Held {
    Instant until;
    std::optional<uint64_t> garbage_in;  ///< The last sweep that would have removed it, if it has had no use since.
  };

  void write(const Ends& ends);
  void write_left_out();
  void read_left_out();
  void remove_left_out();

  const std::filesystem::path path_, left_out_path_;
  const ListChunks list_chunks_;
  std::mutex file_mutex_;  ///< Comes first. Puts wait for it only if they revive garbage.
  std::optional<Instant> written_;
  std::mutex mutex_;
  Ends ends_;
  absl::flat_hash_map<Digest, Held> held_;
  uint64_t sweeps_ = 0;
};

}  // namespace loomsplit::store
