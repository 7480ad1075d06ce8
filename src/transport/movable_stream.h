// A stream between machines that can leave a stalled connection for a fresh one. See journal/moving-streams.md.
//
// Each end numbers the bytes that it sends, and keeps those that the peer's system hasn't acknowledged. It opens its
// side of a further connection with the number of the first byte that it kept, and goes on from there. The peer reads
// all connections, and takes each byte once, in order. So no end waits for the other, and both may move at once.
#pragma once

#include <deque>
#include <list>
#include <map>
#include <memory>
#include <vector>

#include "transport/stream.h"

namespace loomsplit::transport {

class MovableStream final : public ByteStream {
 public:
  /// Both ends have the same `id`, and no other stream does.
  MovableStream(std::unique_ptr<ByteStream> first, uint64_t id);

  /// That of the connection which it writes to. Only that one's end is the stream's.
  int fd() const override { return connections_.back().socket->fd(); }
  void write(Gather& bytes) override;
  /// Call it when any of `fds` is readable, or `fd` is writable while it `is_behind`.
  void read(ByteSink sink) override;

  /// The end that `dialed` moves there at once, and the other when it sees that.
  void add(std::unique_ptr<ByteStream> socket, bool dialed);
  std::vector<int> fds() const;
  /// Whether it has bytes to repeat.
  bool is_behind() const { return !unsent_opening_.empty() || next_sent_ < kept_end_; }
  bool is_moving() const { return connections_.size() > 1 || is_behind(); }
  void forget_acknowledged();

 private:
  struct Opening {
    uint64_t id = 0;
    uint64_t moves = 0;  ///< Of its sender, with this one.
    uint64_t first_byte = 0;
  };
  struct Connection {
    std::unique_ptr<ByteStream> socket;
    bool was_written = false;
    Opening opening;
    size_t opening_bytes = 0;  ///< That have come.
    uint64_t next_byte = 0;

    bool is_open() const { return opening_bytes == sizeof opening; }
  };

  void move_to(std::list<Connection>::iterator connection);
  void catch_up();
  void keep(ByteView sent);
  bool read_from(Connection& connection, ByteSink sink);
  void read_opening(Connection& connection, ByteView& bytes);
  void take(uint64_t first_byte, ByteView bytes, ByteSink sink);

  const uint64_t id_;
  std::list<Connection> connections_;  ///< It writes to the last.

  std::deque<Bytes> kept_;  ///< Blocks of one size, but for the last.
  uint64_t kept_begin_ = 0, kept_end_ = 0, next_sent_ = 0, next_forgetting_ = 0, moves_ = 0;
  Bytes unsent_opening_;

  uint64_t taken_ = 0;
  Opening latest_;                        ///< The peer's.
  std::multimap<uint64_t, Bytes> early_;  ///< They wait for an older connection's last bytes.
};

}  // namespace loomsplit::transport
