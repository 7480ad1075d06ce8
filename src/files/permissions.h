#pragma once

#include <sys/types.h>

#include "base/file.h"

namespace loomsplit::files {

/// The cluster's account owns what it makes. This gives the folder's owner, its group and those in its ACL the rights
/// that they have to the folder, up to `most`. It does what the file system and the account allow, and never fails.
void share_like(const Descriptor& folder, const Descriptor& made, mode_t most);

}  // namespace loomsplit::files
