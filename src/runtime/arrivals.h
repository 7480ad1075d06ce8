#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "graph/bundles.h"
#include "runtime/step.h"
#include "runtime/wire.h"

namespace loomsplit::runtime {

/// Puts one track's received bundles together. Their fragments may come in any order, and more than once.
class Arrivals {
 public:
  /// Returns whether that completes a part. `acquire` gives the bundle's buffer, with its first fragment.
  bool add(Tag tag, plan::SlotId slot, uint64_t bytes, size_t senders, const wire::Fragment& fragment, ByteView data,
           auto acquire) {
    require(fragment.offset() <= fragment.part_bytes &&
                data.size() == std::min(fragment.part_bytes - fragment.offset(), plan::kFragmentBytes),
            "a fragment doesn't fit its bundle");
    auto open = open_.find({tag, slot});
    if (open == open_.end()) {
      Buffer* buffer = acquire();
      open = open_
                 .emplace(std::pair(tag, slot),
                          Open{buffer, Bundler({buffer->data, bytes}, senders), 0, std::vector<Part>(senders)})
                 .first;
    }
    return open->second.fill(fragment, data);
  }

  bool empty() const { return open_.empty(); }

  std::vector<plan::SlotId> begun_in(Tag tag) const {
    std::vector<plan::SlotId> slots;
    for (auto open = open_.lower_bound({tag, 0}); open != open_.end() && open->first.first == tag; ++open)
      slots.push_back(open->first.second);
    return slots;
  }

  /// Gives the bundle if it has so many parts, and calls `note_filled(sender)` for each that isn't empty.
  Buffer* take(Tag tag, plan::SlotId slot, size_t parts, auto note_filled) {
    const auto open = open_.find({tag, slot});
    if (open->second.whole_parts < parts) return nullptr;
    for (size_t sender = 0; sender < open->second.parts.size(); ++sender) {
      if (open->second.parts[sender].bytes.value_or(0) > 0) note_filled(sender);
    }
    return open_.extract(open).mapped().buffer;
  }

 private:
  struct Part {
    char* room = nullptr;
    std::optional<uint64_t> bytes;
    uint64_t arrived = 0;
    bool is_whole = false;
  };
  struct Open {
    Buffer* buffer = nullptr;
    Bundler bundler;
    size_t whole_parts = 0;
    std::vector<Part> parts;
    absl::flat_hash_set<std::pair<uint32_t, uint32_t>> seen;

    bool fill(const wire::Fragment& fragment, ByteView data);
  };

  std::map<std::pair<Tag, plan::SlotId>, Open> open_;
};

}  // namespace loomsplit::runtime
