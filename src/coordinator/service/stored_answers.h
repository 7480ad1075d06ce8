// The form in which the answers to recent changes are stored. The next scheduler may be of a later release.
#pragma once

#include "base/bytes.h"

namespace loomsplit::coordinator {

/// Takes an encoded `Reply`.
Bytes to_stored_answer(ByteView reply);
/// Takes what any release has stored, and gives a `Reply` as this one encodes it.
Bytes from_stored_answer(ByteView stored);

}  // namespace loomsplit::coordinator
