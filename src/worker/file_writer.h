#pragma once

#include <atomic>
#include <span>

#include "files/gate.h"
#include "plan/plan.h"

namespace loomsplit::worker {

/// Durably writes those of a worker's outputs that go to files, empties their `values`, and gives their checksums.
std::map<uint32_t, files::BlockChecksums> write_files(const files::Machine& machine, const files::WorkerFiles& files,
                                                      uint32_t attempt, const plan::WorkerPlan& plan,
                                                      std::span<ByteView> values, const std::atomic<bool>& abandoned);

}  // namespace loomsplit::worker
