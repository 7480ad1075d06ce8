// What the storage nodes can tell a coordinator that has no records to go by.
#pragma once

#include "launch/config.h"

namespace loomsplit::launch {

/// A new cluster would collect whatever the store holds, so it begins only once every node has shown that it is empty.
/// Throws `unavailable` if one doesn't answer, and `refused` if one holds chunks.
void require_empty_store(const Config& config);

std::filesystem::path store_directory(const Config& config);
/// See `store::NodeOptions::made_mark`.
std::filesystem::path store_made_mark(const Config& config);
/// Whether this machine's store has been set up on the disk that is there now.
bool has_store(const Config& config);

bool store_answers(const Config& config, const store::NodeRef& node);
/// A node that runs may have lost its disk since it started.
bool store_has_its_disk(const Config& config, const store::NodeRef& node);

}  // namespace loomsplit::launch
