// What a machine's own settings say about its mounts. They guard what no marker does (files/marker.h): an owner's
// folders, and an unlisted mount inside a listed folder.
#pragma once

#include "base/file.h"

namespace loomsplit::files {

/// Throws if the folder lies under a mount point of that table or of an enabled unit, and nothing is mounted there.
void expect_mounted(const Descriptor& folder, const char* table = "/etc/fstab",
                    const char* units = "/etc/systemd/system");

}  // namespace loomsplit::files
