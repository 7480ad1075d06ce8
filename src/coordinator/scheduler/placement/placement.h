// Which workers a run gets.
#pragma once

#include <span>
#include <unordered_map>
#include <vector>

#include "coordinator/scheduler/placement/cores.h"
#include "coordinator/scheduler/placement/ground.h"

namespace loomsplit::coordinator {

struct Demand {
  uint32_t width = 0;
  uint64_t bytes = 0;  ///< On each worker. 0 until a plan has said.
  bool one_machine = false;
  CoreNeed cores;
};

enum class SlotClass : uint8_t {
  normal,
  express,  ///< Each worker's one extra slot.
  restart,  ///< Needs no free slot: the run had one, and its place in the queue was long ago.
};

/// Lives for one pass over the queue. Workers are weighed as if the run that they are `apart_from` had left them.
class Placement {
 public:
  /// `usable` is in rank order.
  Placement(WorkerPool& pool, std::vector<Worker*> usable, const Policy& policy)
      : Placement(std::make_shared<Ground>(pool, std::make_shared<Roster>(std::move(usable))), policy) {}
  Placement(std::shared_ptr<Ground> ground, const Policy& policy);

  // These are the `Ground`'s.
  const std::shared_ptr<const partition::Target>& target(uint64_t least_memory = 0) const {
    return ground_->target(least_memory);
  }
  size_t usable() const { return ground_->workers.size(); }
  const std::vector<std::vector<Worker*>>& machines() const { return ground_->machines; }
  bool offers(const Worker* worker) const { return ground_->roster->contains(worker); }
  /// Those that no run has found slow, and how slow the worst of the others is.
  size_t quick() const { return ground_->quick; }
  double slowdown() const { return ground_->slowdown; }
  bool has_lags() const { return ground_->has_lags; }
  /// The first so many workers of `machines`.
  std::span<Worker* const> quickest(size_t width) const {
    return std::span(ground_->workers).first(std::min(width, usable()));
  }
  std::vector<Worker*> largest_first(uint64_t least_memory = 0) const { return ground_->largest_first(least_memory); }
  uint64_t most_memory() const { return ground_->most_bytes; }
  uint64_t total_memory() const { return ground_->total_bytes; }
  ProcessMark mark() const { return ground_->mark; }

  /// Whether an attempt that has ended still holds memory.
  bool is_freeing_memory() const;
  /// How many workers would have the memory if they were idle. They are of one machine, if the demand says so.
  size_t large_enough(const Demand& demand) const;
  /// How many runs the busiest worker has, of the least busy that would do. It leaves slots and memory aside.
  /// For a demand that needs cores, only the runs count that stay.
  size_t crowd(const Demand& demand, std::optional<RunId> apart_from = {}) const;
  /// Whether they are usable and quick, are on no more machines than that, and have no more than a `crowd` of runs.
  bool are_as_good_as_any(const std::vector<Worker*>& workers, uint32_t machines, size_t crowd) const;
  /// The mean of the runs that had workers when the pass began, or 1.
  double usual_width() const { return usual_width_; }

  bool has_room(const Worker& worker, uint64_t bytes, SlotClass slot_class, std::optional<RunId> apart_from = {}) const;
  /// In rank order, or none if too few have room. The least busy come first; among equals, the fewest machines.
  /// But it is the `preferred` workers, if there are some and they have room.
  std::vector<Worker*> pick(const Demand& demand, SlotClass slot_class, std::optional<RunId> apart_from = {},
                            const std::vector<Worker*>& preferred = {}) const;
  /// From now on, demands may need cores.
  void heed(const Claims& claims) { claims_ = claims; }
  bool heeds_claims() const { return claims_.has_value(); }
  /// How many workers have the cores that it needs. It leaves slots and memory aside.
  size_t with_cores(const Demand& demand) const;
  /// The other runs that this one would have to share it with. Those that should soon be gone have only borrowed it.
  size_t staying_beside(RunId run, const Worker& worker) const {
    return claims_ ? claims_->staying_on(worker, run) : worker.load() - worker.assignments.count(run);
  }
  /// Of the usable workers.
  size_t cores() const { return ground_->cores; }
  /// Of a run that began there as a fleeting one. Those that hold a slot go before it, and older fleeting ones.
  bool has_slot_left_for(RunId run, const Worker& worker) const;
  /// Whether it would find the slots and the memory, if nothing were reserved.
  bool has_room_for(const Demand& demand, SlotClass slot_class) const;
  /// Once `pick` has given none: why, in words.
  std::string shortage(const Demand& demand, SlotClass slot_class) const;

  /// Of the runs that may go, the higher go first.
  using Ranking = std::map<RunId, double>;
  /// The few runs whose going would make room, or nothing if not even all would. It leaves reservations aside.
  std::optional<std::set<RunId>> in_the_way(const Demand& demand, const Ranking& may_go, bool express = false) const;

  /// Holds room on the workers nearest to having it. Later runs get only what can't delay this one.
  void reserve(const Demand& demand);
  void reserve_on(std::span<Worker* const> workers, uint64_t bytes);
  void heed_reservations_of(const Placement& other) {
    reserved_ = other.reserved_;
    claims_ = other.claims_;
  }
  uint64_t held_back_bytes(const Worker& worker) const;

 private:
  using Workers = std::vector<Worker*>;
  struct Reserved {
    uint64_t bytes = 0;
    uint64_t held_back_bytes = 0;  ///< Of the memory that is free now.
    bool slot = false;
    bool core = false;
  };

  /// The sets within which a demand may be met.
  std::span<const Workers> groups(const Demand& demand) const;
  /// The same among the least busy machines of a large cluster. None, if that would save little.
  std::vector<Workers> likely_groups(const Demand& demand, std::optional<RunId> apart_from = {}) const;
  std::optional<std::vector<RunId>> in_the_way(const Worker& worker, uint64_t bytes, const Ranking& may_go,
                                               bool express) const;
  void keep_with_cores(Workers& workers, const CoreNeed& need) const;
  bool fits(const Worker& worker, uint64_t bytes, SlotClass slot_class, const Reserved& reserved,
            uint64_t freed_bytes = 0) const;

  std::shared_ptr<Ground> ground_;
  uint32_t runs_per_worker_;
  double usual_width_ = 1;
  std::optional<Claims> claims_;
  std::unordered_map<const Worker*, Reserved> reserved_;
  /// Room only shrinks during a pass, so thousands of waiting users cost a few scans.
  mutable std::map<std::tuple<SlotClass, bool, CoreNeed>, Demand> refused_;
  mutable std::map<std::tuple<uint32_t, uint64_t, bool, SlotClass>, bool> has_room_for_;
  mutable std::map<std::pair<bool, CoreNeed>, size_t> with_cores_;  ///< This and the next last until a run starts.
  mutable std::map<std::tuple<uint32_t, bool, bool, std::optional<RunId>>, size_t> crowds_;
};

}  // namespace loomsplit::coordinator
