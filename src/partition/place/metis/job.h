// What METIS's process is given, in memory that it shares with its parent.
#pragma once

#include <metis.h>
#include <sys/types.h>

#include <cstddef>

namespace loomsplit::partition::metis {

/// The arrays follow it in memory.
struct Job {
  pid_t parent = 0;
  idx_t vertices = 0;
  idx_t neighbour_count = 0;
  idx_t tie_count = 0;  ///< As many as neighbours, or none.
  idx_t parts = 0;
  int status = METIS_ERROR;

  idx_t* starts() { return reinterpret_cast<idx_t*>(this + 1); }
  idx_t* neighbours() { return starts() + vertices + 1; }
  idx_t* work() { return neighbours() + neighbour_count; }
  idx_t* ties() { return work() + vertices; }
  idx_t* part() { return ties() + tie_count; }
  size_t bytes() const {
    return sizeof(Job) + sizeof(idx_t) * (size_t{3} * vertices + 1 + neighbour_count + tie_count);
  }
};

}  // namespace loomsplit::partition::metis
