// Which workers a run gets.
#pragma once

#include <set>
#include <unordered_map>
#include <vector>

#include "coordinator/scheduler/worker_pool.h"

namespace loomsplit::coordinator {

struct Demand {
  uint32_t width = 0;
  uint64_t bytes = 0;  ///< On each worker. 0 until a plan has said.
};

enum class Lane : uint8_t {
  normal,
  express,  ///< Each worker's one extra slot.
  restart,  ///< Needs no free slot: the run had one, and its place in the queue was long ago.
};

/// How many idle workers these are worth to one more run, which goes at the pace of its share of the busiest.
double speed_on(const std::vector<Worker*>& workers);

/// Lives for one pass over the queue.
class Placement {
 public:
  Placement(std::vector<Worker*> usable, uint32_t runs_per_worker)
      : usable_(std::move(usable)), runs_per_worker_(runs_per_worker) {}

  size_t usable() const { return usable_.size(); }
  size_t idle();
  /// How many workers would have that much memory if they were idle.
  size_t large_enough(uint64_t bytes) const;

  /// In rank order, or none if too few have room. The least busy come first; among equals, the fewest machines.
  std::vector<Worker*> choose(const Demand& demand, Lane lane);
  /// From the least busy machine that can seat `width`, or else all of its workers if those are `fewest` or more.
  std::vector<Worker*> choose_on_one_machine(uint32_t fewest, uint32_t width, Lane lane);

  /// Holds a slot and memory on the workers nearest to having room, so that narrower runs can't starve this one.
  void reserve(const Demand& demand);
  uint64_t reserved_bytes(const Worker& worker) const;

 private:
  bool has_room(const Worker& worker, uint64_t bytes, Lane lane) const;

  std::vector<Worker*> usable_;
  uint32_t runs_per_worker_;
  std::unordered_map<const Worker*, uint64_t> reserved_bytes_;
  /// Room only shrinks during a pass, so thousands of waiting users cost a few scans.
  std::map<Lane, Demand> refused_;
  std::set<std::tuple<uint32_t, uint32_t, Lane>> refused_on_one_machine_;
  std::optional<size_t> idle_;  ///< Counted again once workers have been chosen.
};

}  // namespace loomsplit::coordinator
