#pragma once

#include <memory>

#include "store/client.h"

namespace loomsplit::store {

/// A whole blob at one address, for a process that scans it. Large chunks are the files of this machine's storage node,
/// mapped where they lie: they cost no copy and no memory, however many processes read them. That node is first given
/// any that it lacks. Other chunks are read into memory, as all are if the client has no near node.
class MappedBlob {
 public:
  /// Every chunk has been verified. Throws as `Client::read` does.
  MappedBlob(Client& client, const Blob& blob);

  ByteView bytes() const { return {start_.get(), size_}; }
  uint64_t copied_bytes() const { return copied_bytes_; }

 private:
  const uint64_t size_;
  std::shared_ptr<char> start_;
  uint64_t copied_bytes_ = 0;
};

}  // namespace loomsplit::store
