#pragma once

#include <deque>
#include <memory>

#include "transport/ring.h"
#include "transport/stream.h"
#include "transport/system.h"

namespace loomsplit::transport {

/// A stream through two shared rings. Its socket carries no data: it rings a bell for a side that isn't looking,
/// passes descriptors, and closes when the peer dies.
class SharedStream final : public ByteStream {
 public:
  /// Has no name in any file system, so it goes away with the last process that maps it.
  static Descriptor make_memory();

  SharedStream(Descriptor socket, const Descriptor& memory, bool dialed);

  int fd() const override { return socket_.get(); }
  /// Follow it with `ring_bell`.
  void write(Gather& bytes) override { writer_.write(bytes); }
  void read(ByteSink sink) override;

  /// Wakes the peer, unless it is looking.
  void ring_bell();

  /// After the peer's next `read`s, the descriptor is at the back of its `passed`.
  void pass(const Descriptor& descriptor);
  std::deque<Descriptor>& passed() { return passed_; }

  /// These four need no system call.
  void prepare_write(size_t length) const { writer_.look_ahead(length); }
  bool has_input() const { return reader_.has_input(); }
  void look_ahead() const { reader_.look_ahead(); }
  void read_ring(ByteSink sink);

  /// Whether `fd` is to become readable when input comes or space is freed, as it does at first.
  /// What happened before this call rings no bell, so look once more after it.
  void want_bell(bool wanted);

  /// Gives the system back the pages of the outgoing ring that the peer has read. Bytes under way are kept.
  void return_memory();

 private:
  struct Side;
  struct Memory;
  struct Unmap {
    void operator()(Memory* memory) const;
  };

  Descriptor socket_;
  std::unique_ptr<Memory, Unmap> memory_;
  Side& mine_;
  Side& theirs_;
  RingReader reader_;
  RingWriter writer_;
  std::deque<Descriptor> passed_;
  bool bell_wanted_ = true;
};

}  // namespace loomsplit::transport
