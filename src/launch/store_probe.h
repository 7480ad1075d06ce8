// What the storage nodes can tell a coordinator that has no records to go by.
#pragma once

#include "launch/config.h"

namespace loomsplit::launch {

/// A store that holds chunks shows that there are records somewhere, so a new cluster begins only if none does.
/// Throws `unavailable` if one doesn't answer, and `refused` if one holds chunks.
void require_empty_store(const Config& config);

std::filesystem::path store_directory(const Config& config);
/// See `store::NodeOptions::accept_file`.
std::filesystem::path store_accept_file(const Config& config);
/// Whether this machine's store has been set up on the disk that is there now.
bool has_store(const Config& config);

bool store_answers(const Config& config, const store::NodeRef& node);

/// Throws `unavailable` if some node can't use the site's store, once that `is_labelled` or all nodes name it.
void require_working_site(const Config& config, bool is_labelled);

/// Tells the separate storage nodes that this coordinator is stopping. Those that miss it only wait longer.
void bid_stores_farewell(const Config& config);

}  // namespace loomsplit::launch
