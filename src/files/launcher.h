#pragma once

#include <mutex>
#include <thread>

#include "base/file.h"

namespace loomsplit::files {

/// Gives the new process these two: see `kParserCommand`. It ends with the calling thread.
pid_t start_parser(const std::filesystem::path& program, const Descriptor& socket, const Descriptor& memory);

/// Starts a worker's parsers. Thread-safe.
///
/// A new process first closes its copies of its parent's files, and that waits for any whose mount hangs. So they are
/// started by a thread that shares no files with the others. Make this before opening any of users'.
class Launcher {
 public:
  explicit Launcher(const std::filesystem::path& program);
  ~Launcher();

  pid_t start(const Descriptor& socket, const Descriptor& memory);

 private:
  std::mutex mutex_;
  bool is_in_an_order_ = false;  ///< Only its first file could be sent.
  Descriptor own_end_, threads_end_;
  std::jthread thread_;
};

/// Connected, for `send_message`.
std::pair<Descriptor, Descriptor> make_sockets();

}  // namespace loomsplit::files
