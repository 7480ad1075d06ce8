#pragma once

#include <cstdint>

#include "partition/target.h"

namespace loomsplit::worker {

/// Times this machine's arithmetic, and its memory with up to `workers` threads. It takes a few milliseconds.
partition::MachineSpeed measure_speed(uint32_t workers);

}  // namespace loomsplit::worker
