// A mount point with nothing mounted is a folder like any other, so outputs go only where a person has left a marker.
// journal/marked-folders.md has the design.
#pragma once

#include "base/file.h"
#include "files/manifest.h"

namespace loomsplit::files {

constexpr const char* kMarkerName = ".mounted-for-loomsplit";

/// Tells an admin how to mark that listed folder.
std::string how_to_mark(const std::string& listed);

/// Why no output may appear in a folder that `Gate` has opened for writing. Empty if one may: the innermost listed
/// folder around it has the marker, and is on the same mount. An owner lists none, and sees what the workers do.
std::string doubt_about_mount(const Access& access, const Descriptor& folder);

}  // namespace loomsplit::files
