// Gives every stored value its place, once all reads and writes are known.
#pragma once

#include <absl/container/inlined_vector.h>

#include "base/rounding.h"
#include "tape/tape.h"

namespace loomsplit::tape {

/// The memory of one value, and of every view of it. Until `MemoryPlanner::place`, a `Location::base` is one of these.
using StorageId = uint32_t;
using StorageIds = absl::InlinedVector<StorageId, 4>;

using Extents = std::array<int64_t, 4>;

constexpr uint64_t cache_lines_of(uint64_t bytes) { return round_up(bytes, 64); }

/// A stage is the statements of one call or fused group, which are taken to read and write all at once.
class MemoryPlanner {
 public:
  struct Write {
    uint32_t stage = 0;
    StorageId storage = 0;
    StorageIds overwritable;
  };
  struct Stage {
    size_t end = 0;  ///< Of its statements.
    std::vector<Write> writes;
  };

  /// The inputs come first, in order, then the outputs.
  StorageId add_input(uint64_t bytes, bool disposable);
  StorageId add_output(uint64_t bytes);
  StorageId add_constant(ByteView data);
  StorageId add_temporary(uint64_t bytes);

  uint64_t bytes(StorageId id) const { return storages_[id].bytes; }
  /// All zeros unless it has been set.
  const Extents& shape(StorageId id) const { return storages_[id].shape; }
  void set_shape(StorageId id, const Extents& shape) { storages_[id].shape = shape; }
  bool is_output(StorageId id) const { return id >= inputs_ && id < inputs_ + outputs_; }
  bool may_be_taken(StorageId id) const { return storages_[id].disposable || !storages_[id].location; }

  /// The processor's own guesses fall behind on strided elements, and in the short bursts of strips. On long runs of
  /// adjacent elements they do better alone.
  bool is_worth_fetching(StorageId id, int64_t step) const;
  void set_strip_of(StorageId id, uint64_t whole_bytes) { storages_[id].whole_bytes = whole_bytes; }

  void read(StorageId id) { storages_[id].last_stage = stage_; }
  /// The stage would still be right if `id` were the very memory of one of `overwritable`.
  void write(StorageId id, StorageIds overwritable = {});
  /// The tape then has so many statements.
  void end_stage(size_t statements) { ++stage_, stage_ends_.push_back(statements); }
  /// Forgets all reads and writes, so that they can be told again in another order.
  std::vector<Stage> take_stages();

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
    Extents shape{};
  };

  StorageId add(const Storage& storage);
  Storage* take_dying(const Write& write, auto suits);
  void place_in_outputs(Tape& tape);
  void place_in_scratch(Tape& tape);

  std::vector<Storage> storages_;
  std::vector<Write> writes_;
  std::vector<size_t> stage_ends_;
  std::vector<uint64_t> constants_;
  uint32_t inputs_ = 0, outputs_ = 0, stage_ = 0;
};

}  // namespace loomsplit::tape
