// A two-way stream of bytes to one peer. Nothing here blocks, and a broken stream throws `Error`.
#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cstring>

#include "base/bytes.h"

namespace loomsplit::transport {

/// The view is valid during the call only.
using ByteSink = absl::FunctionRef<void(ByteView)>;

/// Bytes to write, in two parts, so that a header needn't be joined to its body.
struct Gather {
  ByteView head;
  ByteView body;

  size_t size() const { return head.size() + body.size(); }

  void copy_front(char* to, size_t count) const {
    const size_t from_head = head.copy(to, count);
    body.copy(to + from_head, count - from_head);
  }

  void remove_front(size_t count) {
    const size_t from_head = std::min(count, head.size());
    head.remove_prefix(from_head);
    body.remove_prefix(count - from_head);
  }
};

class ByteStream {
 public:
  virtual ~ByteStream() = default;

  /// Becomes readable when there is input, or the stream has ended.
  virtual int fd() const = 0;

  /// Removes from `bytes` what it could write. The next call must start with the bytes that are left.
  virtual void write(Gather& bytes) = 0;

  /// Call when `fd` is readable. It may leave some input for the next call, so that one peer can't starve the others.
  virtual void read(ByteSink sink) = 0;
};

}  // namespace loomsplit::transport
