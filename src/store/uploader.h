#pragma once

#include <optional>

#include "base/bytes.h"
#include "base/time.h"

namespace loomsplit::store {

/// A request that asks which chunks it need not send. See `ObjectJudge::judge_for_upload`.
struct Uploader {
  Instant began = Clock::now();  ///< When its client began the work for it. Too late a time only costs sending.
  uint64_t request = 0;          ///< The same for all its tries, unless it is 0.
  bool can_resend = false;       ///< Otherwise it may have sent chunks ahead, at any time, and no longer have them.
};

/// For the payload of a `KeepRequest`, after the seals, where nodes of earlier releases overlook it.
Bytes describe(const Uploader& uploader);
std::optional<Uploader> uploader_in(ByteView payload);

}  // namespace loomsplit::store
