#pragma once

#include <condition_variable>
#include <exception>
#include <map>
#include <memory>
#include <mutex>

#include "state/etcd.h"

namespace loomsplit::state {

/// Reads single keys for any number of threads, with one request at a time. A request for each would slow a busy
/// etcd until they are hedged and abandoned, and their new connections would then keep it slow. Thread-safe.
class SharedReads {
 public:
  explicit SharedReads(Etcd& etcd) : etcd_(etcd) {}

  /// As `Etcd::get`: the request begins after this call does.
  std::optional<Entry> get(const Bytes& key);

 private:
  struct Round {
    std::map<Bytes, std::optional<Entry>> entries;
    std::exception_ptr error;
    bool done = false;
  };

  void read(Round& round, Instant deadline);

  Etcd& etcd_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::shared_ptr<Round> next_;
  bool reading_ = false;
};

}  // namespace loomsplit::state
