#include "transport/bulletin.h"

#include <sys/epoll.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <limits>

#include "base/error.h"
#include "plan/bulletin_limit.h"
#include "transport/ring.h"
#include "transport/system.h"

namespace loomsplit::transport {
namespace {

/// Few enough that the rings of 32 members take a quarter of a core's cache.
constexpr uint64_t kCells = 128;
/// A reader tells a writer how far it has come in such steps.
constexpr uint64_t kStep = kCells / 4;
constexpr uint64_t kLeft = std::numeric_limits<uint64_t>::max() - kCells;

}  // namespace

struct Bulletin::Header {
  AttemptKey key;
  /// Both sides change it, or read it after a full fence: either the writer sees it set, or the sleeper sees the input.
  alignas(2 * Ring::kLine) std::atomic<uint32_t> bell_wanted;
};

struct alignas(Ring::kLine) Bulletin::Cell {
  struct Stamp {
    uint64_t count : 56 = 0;  ///< Of the member's cells, up to and including this one.
    uint64_t length : 7 = 0;
    uint64_t ends_packet : 1 = 0;
  };

  std::atomic<Stamp> stamp;
  std::array<char, Ring::kLine - sizeof(Stamp)> bytes;
};

struct alignas(2 * Ring::kLine) Bulletin::Member {
  std::array<Cell, kCells> cells;
  std::array<std::atomic<uint64_t>, plan::kMostBulletinMembers> has_read;  ///< Of each member's cells.
};

Bulletin::Handle Bulletin::make(AttemptKey key, Rank members) {
  Descriptor memory = make_shared_memory("loomsplit-bulletin", sizeof(Header) + members * sizeof(Member));
  checked(static_cast<int>(pwrite(memory.get(), &key, sizeof key, 0)), "name shared memory");
  return {std::move(memory), make_event()};
}

AttemptKey Bulletin::key_of(const Handle& handle) {
  AttemptKey key;
  checked(static_cast<int>(pread(handle[0].get(), &key, sizeof key, 0)), "read shared memory");
  return key;
}

Bulletin::Bulletin(int poller, uint64_t key, Rank rank, Rank members)
    : poller_(poller), key_(key), rank_(rank), positions_(members), partial_(members) {
  require(rank < members && members <= plan::kMostBulletinMembers, "a bulletin can't have {} members", members);
}

Bulletin::~Bulletin() {
  if (header_ == nullptr) return;
  // Closing the event wouldn't take it off the poller while other members have it.
  epoll_ctl(poller_, EPOLL_CTL_DEL, handle_[1].get(), nullptr);
  munmap(header_, sizeof(Header) + positions_.size() * sizeof(Member));
}

void Bulletin::attach(Handle handle) {
  require(header_ == nullptr, "a bulletin came twice");
  handle_ = std::move(handle);
  header_ = static_cast<Header*>(map_shared_memory(handle_[0], sizeof(Header) + positions_.size() * sizeof(Member)));
  members_ = reinterpret_cast<Member*>(header_ + 1);
  // Nobody reads the event, so each time that it is raised is an edge for every member.
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.u64 = key_}};
  checked(epoll_ctl(poller_, EPOLL_CTL_ADD, handle_[1].get(), &event), "watch an event");
  members_[rank_].has_read[rank_] = kLeft;
  if (left_) leave();
}

Bulletin::Cell& Bulletin::next_cell(Rank writer) const { return members_[writer].cells[positions_[writer] % kCells]; }

void Bulletin::post(ByteView packet) {
  if (header_ != nullptr && backlog_.empty() && write(packet)) ring_bell();
  if (!packet.empty()) backlog_.emplace_back(packet);
}

/// Removes what fits. Returns whether any did.
bool Bulletin::write(ByteView& rest) {
  const size_t before = rest.size();
  for (; !rest.empty() && has_room(); ++positions_[rank_]) {
    Cell& cell = next_cell(rank_);
    const size_t length = rest.copy(cell.bytes.data(), cell.bytes.size());
    rest.remove_prefix(length);
    cell.stamp.store({positions_[rank_] + 1, length, rest.empty()}, std::memory_order_release);
  }
  return rest.size() < before;
}

bool Bulletin::has_room() {
  if (positions_[rank_] < limit_) return true;
  uint64_t slowest = kLeft;
  for (const Member& reader : std::span(members_, positions_.size())) {
    slowest = std::min(slowest, reader.has_read[rank_].load(std::memory_order_acquire));
  }
  limit_ = slowest + kCells;
  return positions_[rank_] < limit_;
}

bool Bulletin::flush() {
  bool moved = false;
  for (; !backlog_.empty(); backlog_.pop_front(), written_ = 0) {
    ByteView rest = ByteView(backlog_.front()).substr(written_);
    moved |= write(rest);
    written_ = backlog_.front().size() - rest.size();
    if (!rest.empty()) break;
  }
  if (moved) ring_bell();
  return moved;
}

bool Bulletin::service(Sink sink) {
  if (header_ == nullptr) return false;
  uint64_t rounds = 0;
  while (!left_ && rounds < kCells && read_a_cell_of_each(sink)) ++rounds;
  return flush() || rounds > 0;
}

// The cells come from other cores. Those journeys overlap if all are asked for first.
bool Bulletin::read_a_cell_of_each(Sink sink) {
  const auto count = static_cast<Rank>(positions_.size());
  for (Rank writer = 0; writer < count; ++writer) {
    if (writer != rank_) __builtin_prefetch(&next_cell(writer));
  }
  bool found = false, made_room = false;
  for (Rank writer = 0; writer < count; ++writer) {
    if (writer == rank_) continue;
    const Cell& cell = next_cell(writer);
    const Cell::Stamp stamp = cell.stamp.load(std::memory_order_acquire);
    if (stamp.count != positions_[writer] + 1) continue;
    found = true;
    ++positions_[writer];
    __builtin_prefetch(&next_cell(writer));
    const ByteView bytes = ByteView(cell.bytes.data(), cell.bytes.size()).substr(0, stamp.length);
    Bytes& partial = partial_[writer];
    if (!stamp.ends_packet || !partial.empty()) partial.append(bytes);
    if (stamp.ends_packet) {
      sink(writer, partial.empty() ? bytes : ByteView(partial));
      partial.clear();
    }
    if (positions_[writer] % kStep != 0) continue;
    members_[rank_].has_read[writer].store(positions_[writer], std::memory_order_release);
    made_room = true;
  }
  if (made_room) ring_bell();
  return found;
}

void Bulletin::want_bell() {
  if (header_ == nullptr || (left_ && backlog_.empty())) return;
  header_->bell_wanted = 1;
  std::atomic_thread_fence(std::memory_order_seq_cst);
}

void Bulletin::ring_bell() {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  std::atomic<uint32_t>& wanted = header_->bell_wanted;
  if (wanted.load(std::memory_order_relaxed) != 0 && wanted.exchange(0) != 0) raise_event(handle_[1]);
}

void Bulletin::leave() {
  left_ = true;
  if (header_ == nullptr) return;
  for (std::atomic<uint64_t>& position : std::span(members_[rank_].has_read).first(positions_.size())) position = kLeft;
  ring_bell();
}

}  // namespace loomsplit::transport
