#include "coordinator/compiler/line.h"

#include <sys/socket.h>
#include <unistd.h>

#include <fstream>

#include "base/system.h"

namespace loomsplit::coordinator::compiler {

Line::Line(Command command, const StoreAccess& access) : outgoing_(to_message(access)) {
  int ends[2];
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0) fail_with_errno("make a socket for a compiler");
  socket_ = Descriptor(ends[0]);
  command.input = std::make_shared<Descriptor>(ends[1]);
  process_.emplace(command);
}

std::optional<Bytes> Line::exchange() {
  if (!outgoing_.empty()) {
    const ssize_t count = ::send(socket_.get(), outgoing_.data(), outgoing_.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    outgoing_.erase(0, std::max<ssize_t>(count, 0));
  }
  char buffer[64 << 10];
  while (const size_t missing = missing_bytes(incoming_)) {
    incoming_.reserve(incoming_.size() + missing);
    const ssize_t count = recv(socket_.get(), buffer, std::min(sizeof buffer, missing), MSG_DONTWAIT);
    // A closed socket would wake every poll until the process has finished dying.
    if (count == 0 || (count < 0 && errno == ECONNRESET)) socket_ = Descriptor();
    if (count <= 0) return std::nullopt;
    incoming_.append(buffer, count);
  }
  return std::exchange(incoming_, {});
}

Duration Line::processor_time() const {
  clockid_t clock{};
  timespec time{};
  if (clock_getcpuclockid(process_->id(), &clock) == 0) clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

uint64_t Line::resident_bytes() const {
  uint64_t size = 0, resident = 0, in_files = 0;
  std::ifstream(fmt::format("/proc/{}/statm", process_->id())) >> size >> resident >> in_files;
  return (resident - in_files) * sysconf(_SC_PAGESIZE);
}

}  // namespace loomsplit::coordinator::compiler
