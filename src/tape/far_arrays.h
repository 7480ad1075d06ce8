// Loops over arrays that are far beyond the caches wait for memory, so their code treats it differently.
#pragma once

#include <map>

#include "tape/tape.h"

namespace loomsplit::tape {

/// A formula's arguments that are in no cache, ascending. They change no value.
struct FarArguments {
  static constexpr int64_t kFurthestAhead = 1 << 30;

  std::map<uint16_t, int32_t> fetched;  ///< So many bytes ahead.
  /// Stores that bypass the caches. Their lines then needn't be read before they are written.
  std::vector<uint16_t> bypassing;

  bool operator==(const FarArguments&) const = default;
};

/// One for each formula. Arrays are far if the loops that are swept together read at least `cache_bytes`: what they
/// only write would then gain no room by being cached. See journal/far-arrays.md.
std::vector<FarArguments> find_far_arguments(const Tape& tape, int64_t cache_bytes);

/// The ends of a row that isn't aligned share their lines with other rows. They go through the caches, and cost as much
/// as several KiB gain.
constexpr int64_t kLeastUnalignedRowBytes = 8 << 10;
constexpr bool may_bypass_caches(int64_t row_bytes) {
  return row_bytes >= kLeastUnalignedRowBytes || (row_bytes >= 1024 && row_bytes % 64 == 0);
}

/// What a team can count on if its run has `neighbours` cores of this machine in all, and at most on any machine.
int64_t cache_bytes_here(int64_t team, int64_t neighbours);
int64_t most_cache_bytes(int64_t team, int64_t neighbours);

}  // namespace loomsplit::tape
