// A one-way queue of bytes between two processes, in memory that they share.
//
// It holds segments, each starting on a cache line with a word that gives its length. The reader watches the next such
// word, so a short packet crosses between cores in the very line that announces it. The writer stores that word last,
// having zeroed the following one. A writer that dies midway has thus published nothing.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <span>
#include <utility>

#include "base/error.h"
#include "base/rounding.h"
#include "transport/stream.h"

namespace loomsplit::transport {

/// All zeroes is an empty ring.
struct Ring {
  static constexpr size_t kLine = 64;
  static constexpr size_t kBytes = 256 << 10;
  static constexpr size_t kWord = sizeof(uint64_t);
  /// Segments are no longer than this, and the reader gives back space in such steps.
  static constexpr size_t kStep = kBytes / 8;
  /// Beyond this, the processor sees a stream by itself.
  static constexpr size_t kMostPrefetched = 2 << 10;

  static constexpr size_t footprint(size_t length) { return round_up(kWord + length, kLine); }
  std::atomic_ref<uint64_t> length_at(uint64_t position) { return std::atomic_ref(words[position % kBytes / kWord]); }
  char* payload_at(uint64_t position) { return reinterpret_cast<char*>(words) + position % kBytes + kWord; }

  /// Asks for a segment's lines and the one after them, so that they cross between cores side by side.
  template <bool ForWriting>
  void prefetch(uint64_t position, size_t bytes) {
    for (size_t ahead = 0; ahead <= std::min(bytes, kMostPrefetched); ahead += kLine)
      __builtin_prefetch(payload_at(position + ahead), ForWriting);
  }

  alignas(2 * kLine) std::atomic<uint64_t> freed;  ///< The reader is done with all before this position.
  alignas(2 * kLine) uint64_t words[kBytes / kWord];
};

static_assert(std::atomic<uint64_t>::is_always_lock_free);

class RingWriter {
 public:
  explicit RingWriter(Ring& ring) : ring_(ring) {}

  /// Starts to fetch the lines that a write of this length will need.
  void look_ahead(size_t length) const { ring_.prefetch</*ForWriting=*/true>(position_, Ring::footprint(length)); }

  /// Removes from `bytes` what fits. Returns whether any did.
  bool write(Gather& bytes) {
    const uint64_t start = position_;
    while (bytes.size() > 0) {
      const size_t room = std::min(Ring::kStep, Ring::kBytes - position_ % Ring::kBytes) - Ring::kWord;
      const size_t length = std::min(bytes.size(), room);
      const uint64_t next = position_ + Ring::footprint(length);
      if (next >= limit_) limit_ = ring_.freed.load(std::memory_order_acquire) + Ring::kBytes;
      if (next >= limit_) break;
      ring_.length_at(next).store(0, std::memory_order_relaxed);
      // The reader keeps taking the first line back, so that is written last, and all at once.
      std::array<char, Ring::kLine - Ring::kWord> first{};
      const size_t in_first = std::min(length, first.size());
      bytes.copy_front(first.data(), in_first);
      bytes.remove_front(in_first);
      bytes.copy_front(ring_.payload_at(position_) + in_first, length - in_first);
      bytes.remove_front(length - in_first);
      std::memcpy(ring_.payload_at(position_), first.data(), first.size());
      ring_.length_at(position_).store(length, std::memory_order_release);
      position_ = next;
    }
    return position_ != start;
  }

  /// The bytes that may be zeroed until the next write, in two stretches. Nothing if the reader has given back no space
  /// since the last call.
  std::array<std::span<char>, 2> take_free_space() {
    const uint64_t freed = ring_.freed.load(std::memory_order_acquire);
    if (std::exchange(taken_, freed) == freed) return {};
    const std::span<char> all(reinterpret_cast<char*>(ring_.words), Ring::kBytes);
    const std::span<char> to_end = all.subspan(position_ % Ring::kBytes);
    const size_t count = Ring::kBytes - std::min<uint64_t>(position_ - freed, Ring::kBytes);
    const size_t before_end = std::min(count, to_end.size());
    return {to_end.first(before_end), all.first(count - before_end)};
  }

 private:
  Ring& ring_;
  uint64_t position_ = 0;
  uint64_t limit_ = Ring::kBytes;
  uint64_t taken_ = 0;
};

class RingReader {
 public:
  explicit RingReader(Ring& ring) : ring_(ring) {}

  bool has_input() const { return ring_.length_at(position_).load(std::memory_order_relaxed) != 0; }

  /// Starts to fetch what `read` will need first.
  void look_ahead() const {
    const uint64_t length = ring_.length_at(position_).load(std::memory_order_relaxed);
    if (length != 0) ring_.prefetch</*ForWriting=*/false>(position_, Ring::footprint(length));
  }

  /// Reads all that was there at the call, and at most one ringful. Returns whether it gave space back.
  bool read(ByteSink sink) {
    bool gave_space = false;
    for (const uint64_t end = position_ + Ring::kBytes; position_ < end;) {
      const uint64_t length = ring_.length_at(position_).load(std::memory_order_acquire);
      if (length == 0) break;
      require(length <= Ring::kBytes - position_ % Ring::kBytes - Ring::kWord, "a shared ring is damaged");
      const uint64_t next = position_ + Ring::footprint(length);
      sink({ring_.payload_at(position_), length});
      position_ = next;
      if (position_ - freed_ >= Ring::kStep) {
        ring_.freed.store(freed_ = position_, std::memory_order_release);
        gave_space = true;
      }
    }
    return gave_space;
  }

 private:
  Ring& ring_;
  uint64_t position_ = 0;
  uint64_t freed_ = 0;
};

}  // namespace loomsplit::transport
