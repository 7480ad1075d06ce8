// Which files are the cluster's own. Other machines, and backups, may keep theirs on the shared file system too.
// All paths are real ones, with no links.
#pragma once

#include <filesystem>

#include "base/file.h"

namespace loomsplit::files {

/// Whether the folder holds a machine's keys, or lies within its data or a store.
bool is_marked_as_the_clusters(const std::filesystem::path& folder);

/// Whether only this account could get at the file, which lies at `path`, from `listed`, a folder above it. A private
/// folder's own files don't count if they were asked for by their own names, since outputs have their folder's rights.
bool is_private_to_the_cluster(const Descriptor& file, const std::filesystem::path& path,
                               const std::filesystem::path& listed, const std::filesystem::path& asked);

}  // namespace loomsplit::files
