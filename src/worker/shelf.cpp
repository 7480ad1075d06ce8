#include "worker/shelf.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/codec.h"
#include "base/parallel.h"
#include "net/rpc.h"
#include "protocol/passes.h"

namespace loomsplit::worker {
namespace {

using protocol::CopyHeld;
using protocol::CopyId;
using protocol::ShelfUse;
using Outcome = protocol::CopySpread::Outcome;

/// Time beyond this is spent waiting for a disk or an answer, which costs a run nothing.
constexpr double kSlowestBytesPerSecond = 2e6;
constexpr uint32_t kMostSharesAtOnce = 16;
/// So that a write's buffers are small beside the copy, and stay in a core's cache.
constexpr uint64_t kFewestWrites = 64, kLargestWriteBytes = 1 << 20;

void copy_here(const runtime::BoxCopy& copy, ByteView box, uint32_t threads) {
  constexpr uint64_t kSliceBytes = 16 << 20;
  const uint64_t begin = copy.runs.start_of(0), end = copy.runs.start_of(copy.runs.count() - 1) + copy.runs.run_bytes();
  parallel_for((end - begin + kSliceBytes - 1) / kSliceBytes, threads, [&](size_t slice) {
    const uint64_t offset = begin + slice * kSliceBytes;
    copy.runs.copy(box.substr(offset, kSliceBytes), offset, copy.to);
  });
}

}  // namespace

/// A write is followed by its bytes, and a copy's writes come in order. A read is answered with them.
struct Shelf::Call {
  ShelfUse use = ShelfUse::read;
  CopyId copy;
  uint64_t offset = 0;
  uint64_t bytes = 0;  ///< To read or, in a write, of the whole copy.
  store::Digest seal{};
  uint32_t team = 1;

  void serialize(auto& archive) { archive(use, copy, offset, bytes, seal, team); }
};

void Shelf::report_to(std::shared_ptr<Channel> scheduler) {
  const std::lock_guard lock(mutex_);
  scheduler_ = std::move(scheduler);
  for (const auto& [id, entry] : entries_) announce(id, entry);
}

bool Shelf::reports_to(const std::shared_ptr<Channel>& scheduler) {
  const std::lock_guard lock(mutex_);
  return scheduler_ == scheduler;
}

void Shelf::announce(const CopyId& id, const Entry& entry, bool just_taken) {
  using enum CopyHeld::State;
  const CopyHeld::State state = just_taken ? taken : entry.missing_bytes > 0 ? arriving : kept;
  if (scheduler_) scheduler_->send(CopyHeld{id, entry.copy->view().size(), state, entry.team});
}

void Shelf::add_taken(const CopyId& id, std::shared_ptr<CheckpointCopy> copy, uint32_t team) {
  const std::lock_guard lock(mutex_);
  announce(id, entries_[id] = {.copy = std::move(copy), .team = team}, /*just_taken=*/true);
}

void Shelf::drop(const CopyId& id) {
  std::unique_lock lock(mutex_);
  const auto dropped = entries_.extract(id);
  lock.unlock();  // Freeing takes a while, and the compute thread may want the lock.
}

void Shelf::clear() {
  const std::lock_guard lock(mutex_);
  entries_.clear();
}

bool Shelf::is_empty() {
  const std::lock_guard lock(mutex_);
  return entries_.empty();
}

std::shared_ptr<const CheckpointCopy> Shelf::find(const CopyId& id) {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(id);
  return found != entries_.end() && found->second.missing_bytes == 0 ? found->second.copy : nullptr;
}

protocol::CopySpread Shelf::spread(const protocol::SpreadCopy& order) {
  protocol::CopySpread result{order.copy, order.claim};
  const std::shared_ptr<const CheckpointCopy> copy = find(order.copy);
  if (!copy) return result;
  const Instant start = host_.now();
  try {
    if (order.partner) {
      send(*order.partner, order.copy, copy->view(), order.burst);
    } else {
      result.blob = put(order.copy, order.claim, copy->view());
    }
    result.outcome = Outcome::done;
  } catch (const std::exception& error) {
    const auto* known = dynamic_cast<const Error*>(&error);
    if (known != nullptr && known->kind() == ErrorKind::refused) result.outcome = Outcome::no_room;
    if (find(order.copy)) spdlog::warn("can't copy a checkpoint of run {}: {}", order.copy.attempt.run, error.what());
  }
  const double most_seconds = static_cast<double>(copy->view().size()) / kSlowestBytesPerSecond;
  result.cost = std::min(host_.now() - start, from_seconds(most_seconds));
  return result;
}

/// It ends early if the copy's memory is wanted back, or if a later try would share the link with it.
store::Blob Shelf::put(const CopyId& id, store::Claim claim, ByteView bytes) {
  if (const std::lock_guard lock(mutex_); entries_.contains(id)) entries_.at(id).stored_under = claim;
  return host_.put_checkpoint(bytes, claim, [&] {
    const std::lock_guard lock(mutex_);
    require(entries_.contains(id) && entries_.at(id).stored_under == claim, "the write is no longer wanted");
  });
}

void Shelf::send(const protocol::ShelfPass& shelf, const CopyId& id, ByteView bytes, Duration burst) {
  uint32_t team = 1;
  if (const std::lock_guard lock(mutex_); entries_.contains(id)) team = entries_.at(id).team;
  // As much is in flight as if each member sent its own share.
  const uint64_t least = limits_.shelf_write_bytes * std::min(team, kMostSharesAtOnce);
  const uint64_t most = std::max(least, std::min<uint64_t>(kLargestWriteBytes, bytes.size() / kFewestWrites));
  Bytes message;
  for (uint64_t offset = 0, at_once = least; offset < bytes.size();) {
    require(find(id) != nullptr, "the checkpoint is no longer wanted");  // Its memory may be promised to a run.
    const Instant start = host_.now();
    message.clear();
    message.append(codec::encode(Call{ShelfUse::write, id, offset, bytes.size(), shelf.seal, team}));
    host_.call_shelf(shelf, message.append(bytes.substr(offset, at_once)));
    offset += at_once;
    // Each write also waits for a round trip, and for its turns on two busy cores (journal/keeping-up.md).
    const Duration time = host_.now() - start;
    at_once = std::clamp(time < burst / 2 ? 2 * at_once : time > burst ? at_once / 2 : at_once, least, most);
  }
}

void Shelf::fetch(const protocol::ShelfPass& shelf, const CopyId& id, uint64_t offset, std::span<char> out) {
  for (uint64_t done = 0; done < out.size(); done += limits_.shelf_read_bytes) {
    const uint64_t bytes = std::min(limits_.shelf_read_bytes, out.size() - done);
    const Bytes reply =
        host_.call_shelf(shelf, codec::encode(Call{ShelfUse::read, id, offset + done, bytes, shelf.seal}));
    require(reply.size() == bytes, "a worker sent the wrong amount of a checkpoint");
    reply.copy(&out[done], bytes);
  }
}

runtime::Resume Shelf::resume(const plan::WorkerPlan& plan, const protocol::ResumePoint& point,
                              const std::atomic<bool>& abandoned) {
  runtime::Resume resume{point.name};
  std::vector<uint64_t> sizes;
  std::vector<std::vector<runtime::SavedPiece>> pieces;
  for (const protocol::HeldPieces& part : point.held) {
    sizes.push_back(part.bytes);
    pieces.push_back(part.pieces);
  }
  std::vector<runtime::BoxCopy> elsewhere;
  for (const runtime::BoxCopy& copy : runtime::prepare_resume(plan, pieces, resume)) {
    if (const auto here = find(point.held[copy.source].copy)) {
      copy_here(copy, here->view().substr(copy.offset), plan.team);
    } else {
      elsewhere.push_back(copy);
    }
  }
  std::vector<std::atomic<size_t>> failed_shelves(point.held.size());
  read_boxes(elsewhere, sizes, [&](uint32_t source, uint64_t offset, std::span<char> out) {
    if (abandoned) fail(ErrorKind::unavailable, "the attempt has ended");
    const protocol::HeldPieces& part = point.held[source];
    for (size_t shelf = failed_shelves[source];; failed_shelves[source] = ++shelf) {
      try {
        return fetch(part.shelves.at(shelf), part.copy, offset, out);
      } catch (const Error&) {
        if (shelf + 1 == part.shelves.size()) throw;
      }
    }
  });
  return resume;
}

Bytes Shelf::serve(ByteView message) {
  codec::Reader reader(message);
  Call call;
  reader.read(call);
  if (!is_sealed(call.seal, secret_, call.use, call.copy)) {
    fail(ErrorKind::denied, "the scheduler hasn't allowed this use of the checkpoint");
  }
  if (call.use == ShelfUse::write) {
    accept(call, message.substr(message.size() - reader.remaining()));
    return {};
  }
  const std::shared_ptr<const CheckpointCopy> copy = find(call.copy);
  if (!copy) fail(ErrorKind::not_found, "the worker no longer holds the checkpoint");
  require(call.offset <= copy->view().size(), "a read lies outside the checkpoint");
  const ByteView wanted = copy->view().substr(call.offset, std::min(call.bytes, limits_.shelf_read_bytes));
  Bytes reply;
  reply.reserve(wanted.size() + net::kRoomAfterReply);
  reply.append(wanted);
  return reply;
}

void Shelf::accept(const Call& call, ByteView bytes) {
  std::shared_ptr<CheckpointCopy> copy = call.offset == 0 ? host_.allocate(call.bytes) : nullptr;
  std::unique_lock lock(mutex_);
  if (copy) {
    // Two senders' writes would be counted together.
    const auto [entry, added] = entries_.try_emplace(call.copy, Entry{copy, call.bytes, std::max(1U, call.team)});
    require(added, "the worker has the checkpoint already");
    announce(call.copy, entry->second);
  } else if (const auto entry = entries_.find(call.copy); entry != entries_.end()) {
    copy = entry->second.copy;
    require(call.offset == entry->second.begun_bytes, "a write is out of order");
  }
  require(copy != nullptr, "the checkpoint is no longer wanted");
  const std::span<char> whole = copy->span();
  require(call.offset <= whole.size() && bytes.size() <= whole.size() - call.offset,
          "a write lies outside the checkpoint");
  entries_.at(call.copy).begun_bytes += bytes.size();
  lock.unlock();
  bytes.copy(whole.data() + call.offset, bytes.size());
  lock.lock();
  const auto entry = entries_.find(call.copy);
  require(entry != entries_.end() && entry->second.copy == copy, "the checkpoint is no longer wanted");
  entry->second.missing_bytes -= bytes.size();
  if (entry->second.missing_bytes == 0) announce(call.copy, entry->second);
}

}  // namespace loomsplit::worker
