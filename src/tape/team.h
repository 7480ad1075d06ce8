#pragma once

#include <absl/functional/function_ref.h>
#include <pthread.h>

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "tape/tile_pool.h"

namespace loomsplit::tape {

/// Members that run one block together. What each does, and for whom it waits, is `TeamProgram`'s to say. A team only
/// lets them take steps, in any order or all at once.
class Team {
 public:
  enum class Step : uint8_t { taken, blocked, last };

  virtual ~Team() = default;

  virtual uint32_t size() const = 0;

  /// Gives memory that is aligned to 64 and lasts until `release`. Null if it is busy, or can't get so much.
  /// A long block waits a while for it, and goes before others.
  virtual char* claim(size_t bytes, bool is_long) = 0;
  virtual void release() = 0;
  /// Frees what it has kept from earlier claims, since the plan that counted that has ended. Any thread.
  virtual void shed_memory() {}

  /// Calls `step(member)` until it has given `last` for each. `step` doesn't throw.
  virtual void run(absl::FunctionRef<Step(uint32_t)> step) = 0;
  /// Has any of its members do each leg, through a `TilePool`.
  virtual void run_tiles(TileOrder& order, TilePool::Work work) = 0;

  /// Those on which it does that, beside the caller's.
  virtual std::span<const pthread_t> threads() const = 0;
};

/// Each member copies the part that it would work on, if there is a team and that is worth it.
void copy_in_team(Team* team, ByteView from, char* to);

}  // namespace loomsplit::tape
