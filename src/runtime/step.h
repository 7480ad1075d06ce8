#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/time.h"
#include "plan/plan.h"
#include "runtime/buffer_pool.h"
#include "runtime/records.h"

namespace loomsplit::runtime {

/// With its frame, this names a step within an attempt.
struct Tag {
  uint64_t instance = 0;
  int64_t iteration = 0;

  auto operator<=>(const Tag&) const = default;
};

struct SlotState {
  Buffer* buffer = nullptr;
  uint32_t uses = 0;     ///< Readers yet to run. The buffer is released with the last.
  bool arrived = false;  ///< Stays set after that, so a repeated message leaves no trace.
};

struct ScopeState {
  uint32_t awaited = 0;  ///< Its tasks, and the values addressed to it that didn't come before it opened.
  bool open = false;
  bool dead = false;
};

/// What a step counts down. Each starts as a copy of its frame's.
struct Countdowns {
  static constexpr uint32_t kDone = UINT32_MAX;

  std::vector<SlotState> slots;
  /// For each task: its unfilled inputs, plus one until its scope opens and one until it has its turn in a strand.
  /// `kDone` once it is done.
  std::vector<uint32_t> missing;
  std::vector<ScopeState> scopes;
};

/// For each member of a circle, whether it sends or gets a part.
using Partners = std::vector<bool>;

struct Step;

/// One entry into a loop.
struct Instance {
  Step* parent = nullptr;
  Path path;                      ///< The parent's.
  std::vector<Buffer*> captures;  ///< Held by the parent's `enter` task until the instance ends.
  Instant entered;                ///< If there are checkpoints.
  Tally inner;                    ///< Of its retired steps.
};

enum class Gate : uint8_t { unreached, waiting, go, exit };

/// One round of an instance: its carried values, its condition and, after `go`, its body.
/// A step is made by its first value or by reaching it, whichever comes first.
struct Step : Countdowns {
  /// Keeps the vectors' storage. A retired step has nothing to do or release, and the rest is set on reaching it.
  void reset(const Countdowns& countdowns, Tag new_tag) {
    Countdowns::operator=(countdowns);
    tag = new_tag;
    gate = Gate::unreached;
    has_unwanted = false;
  }

  Tag tag;
  Gate gate = Gate::unreached;
  bool marked = false;           ///< Its params belong to a checkpoint.
  uint32_t todo = 0;             ///< What its open scopes still await.
  bool has_unwanted = false;     ///< A slot lost its last reader before it was filled.
  uint64_t ordinal = 0;          ///< Among the steps of its frame.
  uint64_t age = 0;              ///< Among the steps of all frames.
  Instance* instance = nullptr;  ///< Set once reached.
  Step* next = nullptr;          ///< Set by `go`.
  /// By `Partnering::list`. They are set before anything that goes by them can be made or can arrive.
  std::map<uint32_t, Partners> partners;
  Tally inner;  ///< If there are checkpoints: of the loops within it that are led here.
};

}  // namespace loomsplit::runtime
