// Tells a folder from whatever else may come to have its path, such as a mount point with nothing mounted.
#pragma once

#include <vector>

#include "base/file.h"
#include "files/machine.h"

namespace loomsplit::files {

/// One for its inode, and one for its place in its mount. A folder that shares either with an earlier one counts as
/// that: some file systems renumber their inodes, and a user may make a folder anew.
std::vector<uint64_t> landmarks_of(const Machine& machine, const Descriptor& folder);

}  // namespace loomsplit::files
