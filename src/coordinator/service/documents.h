// Runs' details, on their way to and from the store.
#pragma once

#include "coordinator/scheduler/records/calls.h"
#include "store/client.h"

namespace loomsplit::coordinator {

/// Moves the documents that are too large for etcd to the store, in one write.
void store_large_documents(store::Client& store, std::vector<NewRun>& runs);

/// While it lasts, the functions below tell `take`, before they read on this thread, how much memory that and an
/// answer made of it will need. It may wait or throw.
class ReadMeter {
 public:
  explicit ReadMeter(std::function<void(size_t bytes)> take);
  ReadMeter(const ReadMeter&) = delete;
  ~ReadMeter();

 private:
  const std::function<void(size_t)> take_;
};

ReadDocument reader_of(store::Client& store);
/// See `open_detail`.
RunDetail read_detail(store::Client& store, const Document& document);

/// The log's entries from position `from` to the end of the segment, or of the tail, that holds it.
std::vector<LogEntry> read_log(store::Client& store, Log log, uint64_t from);

}  // namespace loomsplit::coordinator
