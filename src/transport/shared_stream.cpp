#include "transport/shared_stream.h"

#include <sys/mman.h>
#include <sys/socket.h>
#include <unistd.h>

namespace loomsplit::transport {
namespace {

constexpr char kBell = '!', kPassing = '+';

}  // namespace

struct SharedStream::Side {
  /// Set while this side looks at the rings by itself, or has a bell on its way. Both sides change it only by
  /// exchange, or read it after a full fence: either the writer sees it clear, or the reader sees the input.
  alignas(2 * Ring::kLine) std::atomic<uint32_t> alert;
  Ring input;
};

struct SharedStream::Memory {
  Side sides[2];
};

Descriptor SharedStream::make_memory() { return make_shared_memory("loomsplit-rings", sizeof(Memory)); }

void SharedStream::Unmap::operator()(Memory* memory) const { munmap(memory, sizeof(Memory)); }

SharedStream::SharedStream(Descriptor socket, const Descriptor& memory, bool dialed)
    : socket_(std::move(socket)),
      memory_(static_cast<Memory*>(map_shared_memory(memory, sizeof(Memory)))),
      mine_(memory_->sides[dialed ? 0 : 1]),
      theirs_(memory_->sides[dialed ? 1 : 0]),
      reader_(mine_.input),
      writer_(theirs_.input) {}

void SharedStream::read_ring(ByteSink sink) {
  if (reader_.read(sink)) ring_bell();
}

void SharedStream::read(ByteSink sink) {
  char byte = kBell;
  Descriptor attached;
  const bool ended = receive_with_fd(fd(), byte, attached) == Arrival::end;
  if (byte == kPassing) passed_.push_back(std::move(attached));
  if (bell_wanted_) want_bell(true);
  read_ring(sink);
  if (ended) fail(ErrorKind::unavailable, "the connection was closed");
}

void SharedStream::pass(const Descriptor& descriptor) { send_with_fd(fd(), kPassing, descriptor); }

void SharedStream::want_bell(bool wanted) {
  bell_wanted_ = wanted;
  mine_.alert.exchange(wanted ? 0 : 1);
  if (wanted) std::atomic_thread_fence(std::memory_order_seq_cst);
}

void SharedStream::return_memory() {
  const auto page = static_cast<size_t>(getpagesize());
  for (const std::span<char> stretch : writer_.take_free_space()) {
    void* start = stretch.data();
    size_t size = stretch.size();
    if (std::align(page, page, start, size) != nullptr) madvise(start, size / page * page, MADV_REMOVE);
  }
}

void SharedStream::ring_bell() {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (theirs_.alert.load(std::memory_order_relaxed) != 0 || theirs_.alert.exchange(1) != 0) return;
  // A full socket has bells enough, and a closed one is found by `read`.
  ::send(fd(), &kBell, 1, MSG_NOSIGNAL);
}

}  // namespace loomsplit::transport
