#pragma once

#include <atomic>

#include "coordinator/service/file_errands.h"
#include "store/seals.h"

namespace loomsplit::coordinator {

struct FileToPin {
  files::Manifest manifest;
  bool copies = false;
  bool wants_checksum = false;
  store::Blob copy;
  files::Checksum checksum;
};

struct PinProgress {
  std::atomic<uint64_t> bytes_done = 0, bytes = 0;
};

/// Gets each chunk of a copy as soon as it is stored.
using OnCopied = std::function<void(const files::Reference&, const store::ChunkRef&)>;

/// The most bytes that `pin` holds.
uint64_t memory_to_pin(const std::vector<FileToPin>& files);

/// Has all workers read the files, and fills in the rest. Throws unless each was the same throughout.
void pin(
    const FileErrands& errands, std::vector<FileToPin>& files, const store::Sealing& sealing, PinProgress& progress,
    const OnCopied& on_copied = [](const files::Reference&, const store::ChunkRef&) {});

}  // namespace loomsplit::coordinator
