// Memory that the workers of an attempt on one machine share. Each posts packets there that all the others read, so
// a sum takes one hop, and one write a worker. journal/local-sums.md has the figures.
//
// Each member has a ring of cells, one cache line each. A cell's stamp, which its writer stores last, says which cell
// of the member's sequence it is. A writer that dies midway has thus published nothing.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <deque>
#include <vector>

#include "base/file.h"
#include "transport/frame.h"
#include "transport/mesh.h"

namespace loomsplit::transport {

/// One member's view. Not thread-safe.
class Bulletin {
 public:
  /// The memory, and an event that wakes the members that sleep.
  using Handle = std::array<Descriptor, 2>;
  using Sink = absl::FunctionRef<void(Rank from, ByteView packet)>;

  static Handle make(AttemptKey key, Rank members);
  static AttemptKey key_of(const Handle& handle);

  /// `poller` is an epoll instance, which reports the event under `key`.
  Bulletin(int poller, uint64_t key, Rank rank, Rank members);
  ~Bulletin();

  /// Until then, packets are kept and none comes.
  void attach(Handle handle);
  const Handle& handle() const { return handle_; }

  /// Never blocks. What a slow reader leaves no room for is kept for `service`.
  void post(ByteView packet);
  /// Takes input and posts what was kept. Returns whether any bytes moved.
  bool service(Sink sink);
  /// The next post, or the next room that a reader makes, raises the event. Look once more after this.
  void want_bell();
  /// This member reads no more, and nobody waits for it.
  void leave();

 private:
  struct Header;
  struct Member;
  struct Cell;

  bool write(ByteView& rest);
  bool flush();
  bool has_room();
  bool read_a_cell_of_each(Sink sink);
  void ring_bell();
  Cell& next_cell(Rank writer) const;

  const int poller_;
  const uint64_t key_;
  const Rank rank_;
  Handle handle_;
  Header* header_ = nullptr;
  Member* members_ = nullptr;
  std::vector<uint64_t> positions_;  ///< In each member's sequence: the next cell to read or, in its own, to write.
  std::vector<Bytes> partial_;       ///< From each member: the start of a packet that takes several cells.
  uint64_t limit_ = 0;               ///< Cells before this may be written.
  std::deque<Bytes> backlog_;
  size_t written_ = 0;  ///< Of the backlog's first packet.
  bool left_ = false;
};

}  // namespace loomsplit::transport
