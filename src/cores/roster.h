#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

namespace loomsplit::cores {

/// Which of a team's threads are present, and so whose steps each takes. The members of absent threads are dealt out
/// evenly, and stay where they are until the next change, since their rows have to follow them from cache to cache.
class Roster {
 public:
  /// One thread's own. Views may differ for a moment.
  struct View {
    std::vector<uint32_t> members;  ///< Those that it keeps, its own first.
    std::vector<uint32_t> keepers;  ///< By member.
    uint64_t version = 0;
  };

  Roster(uint32_t members, uint32_t threads) : members_(members), is_absent_(threads) {}

  void mark_absent(uint32_t thread);
  bool is_current(const View& view) const { return view.version == version_; }
  /// The thread is present, and its view is brought up to date.
  void attend(uint32_t thread, View& view);

 private:
  const uint32_t members_;
  std::vector<std::atomic<bool>> is_absent_;
  alignas(128) std::atomic<uint64_t> version_ = 1;
};

}  // namespace loomsplit::cores
