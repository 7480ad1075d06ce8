#include "protocol/encoding.h"

#include "base/codec.h"

namespace loomsplit::protocol {

Bytes encode(const ToWorker& message) { return codec::encode(message); }
Bytes encode(const ToScheduler& message) { return codec::encode(message); }
ToWorker decode_to_worker(ByteView bytes) { return codec::decode<ToWorker>(bytes); }
ToScheduler decode_to_scheduler(ByteView bytes) { return codec::decode<ToScheduler>(bytes); }

}  // namespace loomsplit::protocol
