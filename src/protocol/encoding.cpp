#include "protocol/encoding.h"

#include "base/codec.h"

namespace loomsplit::protocol {

Bytes encode(const ToWorker& message) { return codec::encode(message); }
Bytes encode(const ToScheduler& message) { return codec::encode(message); }
ToWorker decode_to_worker(ByteView bytes) { return codec::decode<ToWorker>(bytes); }

ToScheduler decode_to_scheduler(ByteView bytes) {
  // Of another build's hello only the beginning can be read, which is enough to say who can't join, and why.
  codec::Reader reader(bytes);
  int32_t alternative = 0;
  reader.read(alternative);
  if (alternative == 0) {
    Hello hello;
    reader.read(hello.build);
    reader.read(hello.id);
    if (hello.build != this_build()) return hello;
  }
  return codec::decode<ToScheduler>(bytes);
}

}  // namespace loomsplit::protocol
