#include "cores/scoreboard.h"

#include <sched.h>
#include <sys/mman.h>

#include <algorithm>

#include "transport/system.h"

namespace loomsplit::cores {
namespace {

constexpr uint32_t kPlaces = 1024;

}  // namespace

/// All zeros at first.
struct Scoreboard::Memory {
  struct alignas(128) Flag {
    std::atomic<bool> has_work;
  };

  Flag flags[kPlaces];
  std::atomic<Instant> unbound_until;
  std::atomic<uint64_t> moves;
  std::atomic<int> core_plus_one[kPlaces];
  Contact contacts[kPlaces];
  std::atomic<uint64_t> bytes_in_use[kPlaces];
  struct {
    std::atomic<uint32_t> threads;
    std::atomic<Instant> until;
  } teams[kPlaces];
  std::atomic<uint32_t> lessee_plus_one[CPU_SETSIZE];
  Ledger reads;
};

Descriptor Scoreboard::make_memory() { return transport::make_shared_memory("loomsplit-scoreboard", sizeof(Memory)); }

Scoreboard::Scoreboard(const Descriptor& memory, uint32_t place)
    : memory_(static_cast<Memory*>(transport::map_shared_memory(memory, sizeof(Memory)))), place_(place % kPlaces) {}

void Scoreboard::Unmap::operator()(Memory* memory) const { munmap(memory, sizeof(Memory)); }

void Scoreboard::note_work_for(uint32_t place) const {
  std::atomic<bool>& theirs = memory_->flags[place % kPlaces].has_work;
  if (!theirs.load(std::memory_order_relaxed)) theirs.store(true, std::memory_order_release);
}

std::span<Contact> Scoreboard::contacts() const { return memory_->contacts; }

std::span<std::atomic<uint64_t>> Scoreboard::bytes_in_use() const { return memory_->bytes_in_use; }

Ledger& Scoreboard::ledger_of_reads() const { return memory_->reads; }

void Scoreboard::note_idle() const {
  std::atomic<bool>& mine = memory_->flags[place_].has_work;
  if (mine.load(std::memory_order_relaxed)) mine.exchange(false);
}

void Scoreboard::note_core(int core) {
  if (std::exchange(core_, core) == core) return;
  memory_->core_plus_one[place_] = core + 1;
  ++memory_->moves;
}

void Scoreboard::unbind_until(Instant until) const {
  if (until > unbound_until()) memory_->unbound_until = until;
}

Instant Scoreboard::unbound_until() const { return memory_->unbound_until.load(std::memory_order_relaxed); }

void Scoreboard::note_team(uint32_t threads, Instant until) const {
  memory_->teams[place_].threads = threads;
  memory_->teams[place_].until = until;
}

uint32_t Scoreboard::threads_in_teams(Instant now) const {
  uint32_t all = 0;
  for (const auto& [threads, until] : memory_->teams) all += now < until.load() ? threads.load() : 0;
  return all;
}

bool Scoreboard::lease(uint32_t core, Instant lapsed_by) const {
  std::atomic<uint32_t>& lessee = memory_->lessee_plus_one[core];
  uint32_t found = lessee;
  if (found == place_ + 1) return true;  // This worker's last process had it.
  if (found != 0 && memory_->teams[(found - 1) % kPlaces].until.load() >= lapsed_by) return false;
  return lessee.compare_exchange_strong(found, place_ + 1);
}

bool Scoreboard::has_lease(uint32_t core) const { return memory_->lessee_plus_one[core] == place_ + 1; }

void Scoreboard::end_lease(uint32_t core) const {
  uint32_t own = place_ + 1;
  memory_->lessee_plus_one[core].compare_exchange_strong(own, 0);
}

bool Scoreboard::core_is_wanted() {
  if (const uint64_t moves = memory_->moves; std::exchange(moves_seen_, moves) != moves) {
    mates_.clear();
    for (uint32_t place = 0; place < kPlaces; ++place) {
      if (place != place_ && memory_->core_plus_one[place].load(std::memory_order_relaxed) == core_ + 1) {
        mates_.push_back(&memory_->flags[place].has_work);
      }
    }
  }
  return std::ranges::any_of(mates_, [](const auto* has_work) { return has_work->load(std::memory_order_relaxed); });
}

}  // namespace loomsplit::cores
