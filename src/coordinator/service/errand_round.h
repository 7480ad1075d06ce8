#pragma once

#include "coordinator/service/file_errands.h"

namespace loomsplit::coordinator {

/// See `FileErrands::run`, whose encoded requests and answers these are.
std::vector<Bytes> run_round(const FileErrands& errands, std::vector<Bytes> requests,
                             const std::function<void(size_t, ByteView)>& on_done);

}  // namespace loomsplit::coordinator
