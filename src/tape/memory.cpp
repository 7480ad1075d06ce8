#include "tape/memory.h"

#include <algorithm>
#include <map>
#include <queue>

namespace loomsplit::tape {

StorageId MemoryPlanner::add(const Storage& storage) {
  storages_.push_back(storage);
  return storages_.size() - 1;
}

StorageId MemoryPlanner::add_input(uint64_t bytes, bool disposable) {
  return add({.bytes = bytes, .location = Location{Location::kFirstBuffer + inputs_++}, .disposable = disposable});
}

StorageId MemoryPlanner::add_output(uint64_t bytes) {
  return add({bytes, Location{Location::kFirstBuffer + inputs_ + outputs_++}});
}

StorageId MemoryPlanner::add_constant(ByteView data) {
  const size_t first = constants_.size();
  constants_.resize(first + data.size() / sizeof(uint64_t) + 1);
  data.copy(reinterpret_cast<char*>(&constants_[first]), data.size());
  return add({data.size(), Location{Location::kConstants, first * sizeof(uint64_t)}});
}

StorageId MemoryPlanner::add_temporary(uint64_t bytes) { return add({bytes}); }

void MemoryPlanner::write(StorageId id, StorageIds overwritable) {
  storages_[id].last_stage = stage_;
  writes_.push_back({stage_, id, std::move(overwritable)});
}

std::vector<MemoryPlanner::Stage> MemoryPlanner::take_stages() {
  std::vector<Stage> stages;
  for (const size_t end : std::exchange(stage_ends_, {})) stages.push_back({end});
  for (Write& write : std::exchange(writes_, {})) stages[write.stage].writes.push_back(std::move(write));
  for (Storage& storage : storages_) storage.last_stage = 0;
  stage_ = 0;
  return stages;
}

bool MemoryPlanner::is_worth_fetching(StorageId id, int64_t step) const {
  const Storage& storage = storages_[id];
  return step > 0 && std::max(storage.whole_bytes, step > 1 ? storage.bytes : 0) >= 2 * kLargeArrayBytes;
}

MemoryPlanner::Storage* MemoryPlanner::take_dying(const Write& write, auto suits) {
  for (const StorageId id : write.overwritable) {
    Storage& other = storages_[id];
    if (other.last_stage != write.stage || other.taken || other.bytes != bytes(write.storage) || !suits(other))
      continue;
    other.taken = true;
    return &other;
  }
  return nullptr;
}

/// Goes backwards, so that a whole chain of updates in place lives in its output, and that in its input.
void MemoryPlanner::place_in_outputs(Tape& tape) {
  tape.overwrites.resize(outputs_);
  tape.first_output = Location::kFirstBuffer + inputs_;
  for (auto write = writes_.rbegin(); write != writes_.rend(); ++write) {
    const std::optional<Location> output = storages_[write->storage].location;
    if (!output) continue;
    if (const Storage* input = take_dying(*write, [](const Storage& other) { return other.disposable; })) {
      tape.overwrites[output->base - tape.first_output] = input->location->base - Location::kFirstBuffer;
    } else if (Storage* earlier = take_dying(*write, [](const Storage& other) { return !other.location; })) {
      earlier->location = output;
    }
  }
}

/// A freed range serves the next value of its size, while it is still in the cache.
void MemoryPlanner::place_in_scratch(Tape& tape) {
  using Ending = std::pair<uint32_t, StorageId>;
  std::priority_queue<Ending, std::vector<Ending>, std::greater<>> live;
  std::map<uint64_t, std::vector<uint64_t>> unused_by_size;
  for (const Write& write : writes_) {
    Storage& storage = storages_[write.storage];
    if (storage.location) continue;
    for (; !live.empty() && live.top().first < write.stage; live.pop()) {
      const Storage& dead = storages_[live.top().second];
      if (!dead.taken) unused_by_size[cache_lines_of(dead.bytes)].push_back(dead.location->offset);
    }
    live.emplace(storage.last_stage, write.storage);
    const uint64_t size = cache_lines_of(storage.bytes);
    const auto in_scratch = [](const Storage& other) { return other.location->base == Location::kScratch; };
    if (const Storage* operand = take_dying(write, in_scratch)) {
      storage.location = operand->location;
    } else if (std::vector<uint64_t>& unused = unused_by_size[size]; !unused.empty()) {
      storage.location = {Location::kScratch, unused.back()};
      unused.pop_back();
    } else {
      storage.location = {Location::kScratch, tape.scratch_bytes};
      tape.scratch_bytes += size;
    }
  }
}

void MemoryPlanner::place(Tape& tape) && {
  place_in_outputs(tape);
  place_in_scratch(tape);
  for (Location& argument : tape.arguments) {
    const Location start = *storages_[argument.base].location;
    argument = {start.base, start.offset + argument.offset};
  }
  tape.constants = std::move(constants_);
}

}  // namespace loomsplit::tape
