// Runs' details, on their way to and from the store.
#pragma once

#include "coordinator/scheduler/calls.h"
#include "store/client.h"

namespace loomsplit::coordinator {

/// Moves the documents that are too large for etcd to the store, in one write.
void store_large_documents(store::Client& store, std::vector<NewRun>& runs);

RunDetail read_detail(store::Client& store, const Document& document);

/// The log's entries from position `from` to the end of the segment, or of the tail, that holds it.
std::vector<LogEntry> read_log(store::Client& store, Log log, uint64_t from);

}  // namespace loomsplit::coordinator
