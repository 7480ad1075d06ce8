#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>

#include "base/bytes.h"

namespace loomsplit {

/// A graph file that isn't in memory.
struct StoredFile {
  uint64_t size = 0;
  /// Fills `out` from `offset` on, or throws. Thread-safe.
  std::function<void(uint64_t offset, std::span<char> out)> read;
};

/// The data of a constant: row-major, little-endian and never changed. Copies share it. Thread-safe.
///
/// No plan holds a copy of a large one: workers load their ranges of it from the store, as they do an input's. That
/// goes for those that the partitioner makes too.
class Constant {
 public:
  static constexpr uint64_t kMaxSmallBytes = 4096;

  Constant(Bytes data = {});  // NOLINT(google-explicit-constructor)
  /// Leaves the data in the file until it is asked for.
  Constant(std::shared_ptr<const StoredFile> file, uint64_t offset, uint64_t size);

  uint64_t size() const;
  bool is_large() const { return size() > kMaxSmallBytes; }
  /// Where it starts in its graph's file, if it was left there.
  std::optional<uint64_t> file_offset() const;

  /// All of it, which from then on stays in memory. That suits indices. Weights may be too large for it.
  ByteView bytes() const;
  /// A copy of a range. It fetches no more than that.
  Bytes read(uint64_t offset, uint64_t size) const;

  bool operator==(const Constant& other) const { return bytes() == other.bytes(); }

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace loomsplit
