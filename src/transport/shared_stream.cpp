#include "transport/shared_stream.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

namespace loomsplit::transport {

struct SharedStream::Side {
  /// Set while this side looks at the rings by itself, or has a bell on its way. Both sides change it only by
  /// exchange, or read it after a full fence: either the writer sees it clear, or the reader sees the input.
  alignas(2 * Ring::kLine) std::atomic<uint32_t> alert;
  Ring input;
};

struct SharedStream::Memory {
  Side sides[2];
};

Descriptor SharedStream::make_memory() {
  Descriptor memory(checked(memfd_create("loomsplit-rings", MFD_CLOEXEC | MFD_ALLOW_SEALING), "make shared memory"));
  checked(ftruncate(memory.get(), sizeof(Memory)), "size shared memory");
  checked(fcntl(memory.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL), "seal shared memory");
  return memory;
}

SharedStream::Memory* SharedStream::map(const Descriptor& memory) {
  struct stat status {};
  checked(fstat(memory.get(), &status), "inspect shared memory");
  require(status.st_size == sizeof(Memory), "the peer's shared memory has the wrong size");
  void* address = mmap(nullptr, sizeof(Memory), PROT_READ | PROT_WRITE, MAP_SHARED, memory.get(), 0);
  if (address == MAP_FAILED) fail_with_errno("map shared memory");
  return static_cast<Memory*>(address);
}

void SharedStream::Unmap::operator()(Memory* memory) const { munmap(memory, sizeof(Memory)); }

SharedStream::SharedStream(Descriptor socket, const Descriptor& memory, bool dialed)
    : socket_(std::move(socket)),
      memory_(map(memory)),
      mine_(memory_->sides[dialed ? 0 : 1]),
      theirs_(memory_->sides[dialed ? 1 : 0]),
      reader_(mine_.input),
      writer_(theirs_.input) {}

void SharedStream::write(Gather& bytes) {
  if (writer_.write(bytes)) ring_bell();
}

void SharedStream::read_ring(ByteSink sink) {
  if (reader_.read(sink)) ring_bell();
}

void SharedStream::read(ByteSink sink) {
  std::array<char, 64> bells;
  const ssize_t count = ::recv(fd(), bells.data(), bells.size(), 0);
  const bool ended = count == 0 || (count < 0 && !would_block());
  if (bell_wanted_) want_bell(true);
  read_ring(sink);
  if (ended) fail(ErrorKind::unavailable, "the connection was closed");
}

void SharedStream::want_bell(bool wanted) {
  bell_wanted_ = wanted;
  mine_.alert.exchange(wanted ? 0 : 1);
  if (wanted) std::atomic_thread_fence(std::memory_order_seq_cst);
}

void SharedStream::ring_bell() {
  std::atomic_thread_fence(std::memory_order_seq_cst);
  if (theirs_.alert.load(std::memory_order_relaxed) != 0 || theirs_.alert.exchange(1) != 0) return;
  // A full socket has bells enough, and a closed one is found by `read`.
  ::send(fd(), "!", 1, MSG_NOSIGNAL);
}

}  // namespace loomsplit::transport
