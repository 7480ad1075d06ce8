#include "transport/system.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <cstring>

#include "base/error.h"

namespace loomsplit::transport {
namespace {

Descriptor make_local_socket() {
  return Descriptor(checked(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "make a socket"));
}

sockaddr_un local_name(uint64_t incarnation) {
  sockaddr_un name{.sun_family = AF_UNIX};
  fmt::format_to(name.sun_path + 1, "loomsplit-worker-{:016x}", incarnation);
  return name;
}

/// A message of one byte, with room for one descriptor.
struct Envelope {
  explicit Envelope(char& byte) : data{&byte, 1} {}

  iovec data;
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(int))]{};
  msghdr message{.msg_iov = &data, .msg_iovlen = 1, .msg_control = control, .msg_controllen = CMSG_LEN(sizeof(int))};
};

}  // namespace

Descriptor make_shared_memory(const char* name, size_t bytes) {
  Descriptor memory(checked(memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING), "make shared memory"));
  checked(ftruncate(memory.get(), static_cast<off_t>(bytes)), "size shared memory");
  checked(fcntl(memory.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL), "seal shared memory");
  return memory;
}

void* map_shared_memory(const Descriptor& memory, size_t bytes) {
  struct stat status {};
  checked(fstat(memory.get(), &status), "inspect shared memory");
  require(std::cmp_equal(status.st_size, bytes), "the shared memory has the wrong size");
  void* address = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, memory.get(), 0);
  if (address == MAP_FAILED) fail_with_errno("map shared memory");
  return address;
}

Descriptor make_event() { return Descriptor(checked(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "make an event")); }

void raise_event(const Descriptor& event) { eventfd_write(event.get(), 1); }

Descriptor listen_local(uint64_t incarnation) {
  Descriptor listener = make_local_socket();
  const sockaddr_un name = local_name(incarnation);
  checked(bind(listener.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name), "name a local socket");
  checked(listen(listener.get(), SOMAXCONN), "listen on a local socket");
  return listener;
}

uint64_t local_domain() {
  struct stat network {};
  checked(stat("/proc/self/ns/net", &network), "find the network namespace");
  // Every machine's first namespace has the same number, and two machines may have been given one name.
  return std::hash<std::string>()(read_file("/proc/sys/kernel/random/boot_id")) ^ network.st_ino;
}

Descriptor accept_local(const Descriptor& listener) {
  Descriptor socket(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket && !would_block() && errno != ECONNABORTED) fail_with_errno("accept a local connection");
  return socket;
}

Descriptor dial_local(uint64_t incarnation) {
  Descriptor socket = make_local_socket();
  const sockaddr_un name = local_name(incarnation);
  if (connect(socket.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) < 0) return Descriptor();
  return socket;
}

void send_with_fd(int socket, char byte, const Descriptor& attached) {
  Envelope envelope(byte);
  cmsghdr* header = CMSG_FIRSTHDR(&envelope.message);
  header->cmsg_len = CMSG_LEN(sizeof(int));
  header->cmsg_level = SOL_SOCKET;
  header->cmsg_type = SCM_RIGHTS;
  const int fd = attached.get();
  std::memcpy(CMSG_DATA(header), &fd, sizeof fd);
  if (sendmsg(socket, &envelope.message, MSG_NOSIGNAL) != 1) fail_with_errno("pass shared memory");
}

Arrival receive_with_fd(int socket, char& byte, Descriptor& attached) {
  Envelope envelope(byte);
  const ssize_t count = recvmsg(socket, &envelope.message, MSG_CMSG_CLOEXEC);
  if (count < 0 && would_block()) return Arrival::nothing_yet;
  if (count != 1) return Arrival::end;
  const cmsghdr* header = CMSG_FIRSTHDR(&envelope.message);
  if (header != nullptr && header->cmsg_type == SCM_RIGHTS && header->cmsg_len == CMSG_LEN(sizeof(int))) {
    int fd = -1;
    std::memcpy(&fd, CMSG_DATA(header), sizeof fd);
    attached = Descriptor(fd);
  }
  return Arrival::byte;
}

}  // namespace loomsplit::transport
