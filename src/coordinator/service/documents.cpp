#include "coordinator/service/documents.h"

namespace loomsplit::coordinator {
namespace {

/// Most submissions are smaller, and so cost no write to the store.
constexpr size_t kMaxInlineBytes = 2048;
/// As it is stored, decoded, and in JSON's tree and text.
constexpr size_t kCopiesOfADetail = 4, kCopiesOfALog = 5, kBytesPerLogEntry = 1024;

thread_local const std::function<void(size_t)>* take_memory = nullptr;

void announce(size_t bytes) {
  if (take_memory != nullptr) (*take_memory)(bytes);
}

}  // namespace

ReadMeter::ReadMeter(std::function<void(size_t)> take) : take_(std::move(take)) { take_memory = &take_; }

ReadMeter::~ReadMeter() { take_memory = nullptr; }

void store_large_documents(store::Client& store, std::vector<NewRun>& runs) {
  Bytes joined;
  for (NewRun& run : runs) {
    if (run.detail.text.size() <= kMaxInlineBytes) continue;
    const Bytes text = std::move(run.detail.text);
    run.detail = {.offset = joined.size(), .bytes = text.size()};
    joined += text;
  }
  if (joined.empty()) return;
  const store::Blob blob = store.put(joined);
  for (NewRun& run : runs) {
    if (!run.detail.is_inline()) run.detail.blob = blob;
  }
}

ReadDocument reader_of(store::Client& store) {
  return [&store](const Document& document) {
    announce(kCopiesOfADetail * document.bytes);
    Bytes text(document.bytes, '\0');
    store.read(document.blob, document.offset, text);
    return text;
  };
}

RunDetail read_detail(store::Client& store, const Document& document) {
  return open_detail(document, reader_of(store));
}

std::vector<LogEntry> read_log(store::Client& store, Log log, uint64_t from) {
  std::vector<LogEntry> entries(std::move_iterator(log.tail.begin()), std::move_iterator(log.tail.end()));
  for (const LogSegment& segment : log.segments) {
    if (from < segment.entries) {
      announce(kCopiesOfALog * segment.blob.bytes() + kBytesPerLogEntry * segment.entries);
      entries = from_stored<std::vector<LogEntry>>(store.read(segment.blob));
      break;
    }
    from -= segment.entries;
  }
  entries.erase(entries.begin(), entries.begin() + static_cast<ptrdiff_t>(std::min<uint64_t>(from, entries.size())));
  return entries;
}

}  // namespace loomsplit::coordinator
