// Gives every stored value its place, once all reads and writes are known.
#pragma once

#include <absl/container/inlined_vector.h>

#include "base/rounding.h"
#include "tape/tape.h"

namespace loomsplit::tape {

/// The memory of one value, and of every view of it. Until `MemoryPlanner::place`, a `Location::base` is one of these.
using StorageId = uint32_t;
using StorageIds = absl::InlinedVector<StorageId, 4>;

constexpr uint64_t cache_lines_of(uint64_t bytes) { return round_up(bytes, 64); }

/// A stage is the statements of one call or fused group, which are taken to read and write all at once.
class MemoryPlanner {
 public:
  /// The inputs come first, in order, then the outputs.
  StorageId add_input(uint64_t bytes, bool disposable);
  StorageId add_output(uint64_t bytes);
  StorageId add_constant(ByteView data);
  StorageId add_temporary(uint64_t bytes);

  uint64_t bytes(StorageId id) const { return storages_[id].bytes; }

  /// The processor's own guesses fall behind on strided elements, and in the short bursts of strips. On long runs of
  /// adjacent elements they do better alone.
  bool is_worth_fetching(StorageId id, int64_t step) const;
  void set_strip_of(StorageId id, uint64_t whole_bytes) { storages_[id].whole_bytes = whole_bytes; }

  void read(StorageId id) { storages_[id].last_stage = stage_; }
  /// The stage would still be right if `id` were the very memory of one of `overwritable`.
  void write(StorageId id, StorageIds overwritable = {});
  void end_stage() { ++stage_; }

  /// Rewrites the tape's arguments, and sets its constants and overwrites. Values go after the scratch it has so far.
  void place(Tape& tape) &&;

 private:
  struct Storage {
    uint64_t bytes = 0;
    std::optional<Location> location;
    uint32_t last_stage = 0;
    bool disposable = false;
    bool taken = false;        ///< Another storage goes on in its memory.
    uint64_t whole_bytes = 0;  ///< Of the array that it is a strip of.
  };
  struct Write {
    uint32_t stage = 0;
    StorageId storage = 0;
    StorageIds overwritable;
  };

  StorageId add(const Storage& storage);
  Storage* take_dying(const Write& write, auto suits);
  void place_in_outputs(Tape& tape);
  void place_in_scratch(Tape& tape);

  std::vector<Storage> storages_;
  std::vector<Write> writes_;
  std::vector<uint64_t> constants_;
  uint32_t inputs_ = 0, outputs_ = 0, stage_ = 0;
};

}  // namespace loomsplit::tape
