#include "coordinator/scheduler/placement/holdings.h"

#include "base/codec.h"
#include "store/digest.h"

namespace loomsplit::coordinator {
namespace {

constexpr uint64_t kLargeInputBytes = 1 << 20;

}  // namespace

/// An input is known by its first and last chunks, so that this takes no longer for a larger one.
Holdings::Key Holdings::key_of(const Submission& submission) {
  std::vector<store::ChunkRef> ends;
  for (const auto& [name, array] : submission.inputs) {
    const std::vector<store::ChunkRef>& chunks = array.blob.chunks;
    if (!chunks.empty() && std::cmp_greater_equal(array.type.bytes(), kLargeInputBytes))
      ends.insert(ends.end(), {chunks.front(), chunks.back()});
  }
  for (const auto& [name, file] : submission.files.inputs) {
    if (std::cmp_greater_equal(file.tiling.type.bytes(), kLargeInputBytes))
      ends.push_back(store::chunk_of(codec::encode(file.mark)));
  }
  if (ends.empty()) return std::nullopt;
  ends.push_back(submission.graph.chunks.back());
  return store::digest_of(codec::encode(ends));
}

void Holdings::note(const Key& key, std::span<Worker* const> crew, Instant now) {
  if (!key) return;
  const auto earlier = histories_.find(*key);
  History history = earlier ? *earlier : History{};
  std::erase_if(history.by_width,
                [&](const auto& entry) { return now - entry.second.since > protocol::kInputsKeptFor; });
  history.attempts = history.by_width.empty() ? 1 : history.attempts + 1;
  Crew& latest = history.by_width[crew.size()] = {.since = now};
  for (const Worker* worker : crew) latest.workers.emplace_back(worker->hello.id, worker->hello.incarnation);
  size_t size = 0;
  for (const auto& [width, each] : history.by_width) size += width;
  histories_.erase(*key);
  histories_.insert(*key, std::make_shared<History>(std::move(history)), size);
}

std::vector<Worker*> Holdings::holders(const Key& key, uint32_t width, WorkerPool& pool, Instant now) {
  const auto history = key ? histories_.find(*key) : nullptr;
  if (!history || !history->by_width.contains(width)) return {};
  const Crew& crew = history->by_width.at(width);
  if (now - crew.since > protocol::kInputsKeptFor) return {};
  std::vector<Worker*> workers;
  for (const auto& [id, incarnation] : crew.workers) {
    Worker* worker = workers.emplace_back(pool.find(id));
    if (worker == nullptr || worker->hello.incarnation != incarnation) return {};
  }
  return workers;
}

double Holdings::share_of_loading(const Key& key) {
  const auto history = key ? histories_.find(*key) : nullptr;
  return history ? 1.0 / history->attempts : 1;
}

}  // namespace loomsplit::coordinator
