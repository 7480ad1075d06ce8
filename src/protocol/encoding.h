// The bytes of the messages between the scheduler and workers.
#pragma once

#include "protocol/to_scheduler.h"
#include "protocol/to_worker.h"

namespace loomsplit::protocol {

Bytes encode(const ToWorker& message);
Bytes encode(const ToScheduler& message);
ToWorker decode_to_worker(ByteView bytes);
ToScheduler decode_to_scheduler(ByteView bytes);

}  // namespace loomsplit::protocol
