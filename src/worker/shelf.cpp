#include "worker/shelf.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/codec.h"
#include "base/parallel.h"
#include "base/rounding.h"
#include "protocol/passes.h"

namespace loomsplit::worker {
namespace {

using protocol::CopyHeld;
using protocol::CopyId;
using protocol::ShelfUse;
using Outcome = protocol::CopySpread::Outcome;

/// Time beyond this is spent waiting for a disk or an answer, which costs a run nothing.
constexpr double kSlowestBytesPerSecond = 2e6;
constexpr uint32_t kMostSharesAtOnce = 16, kMostStreams = 32;
/// So that the streams end together.
constexpr uint64_t kFewestWrites = 64, kLargestWriteBytes = 4 << 20;
/// Less isn't worth another thread.
constexpr uint64_t kBytesOfAStream = 1 << 20;
/// What a thread takes at a time of a copy that a restart needs.
constexpr uint64_t kSliceBytes = 8 << 20;
constexpr uint64_t kMostGrowthOfReads = 8;
constexpr Duration kLongestRead = std::chrono::milliseconds(25);

void copy_here(const runtime::BoxCopy& copy, ByteView box, uint32_t threads) {
  const uint64_t begin = copy.runs.start_of(0), end = copy.runs.start_of(copy.runs.count() - 1) + copy.runs.run_bytes();
  parallel_for(divide_up(end - begin, kSliceBytes), threads, [&](size_t slice) {
    const uint64_t offset = begin + slice * kSliceBytes;
    copy.runs.copy(box.substr(offset, kSliceBytes), offset, copy.to);
  });
}

}  // namespace

/// A write carries its bytes, and the others follow the first in any order. A read is answered with them.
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
      send(*order.partner, order.copy, *copy, order.burst);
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

net::StillWanted Shelf::while_kept(const CopyId& id, const CheckpointCopy& copy) {
  return [this, &id, &copy] {
    const std::lock_guard lock(mutex_);
    const auto entry = entries_.find(id);
    require(entry != entries_.end() && entry->second.copy.get() == &copy, "the checkpoint is no longer wanted");
  };
}

/// One for each core. A lone worker has two, so that the link is busy while one waits for its answer.
uint32_t Shelf::streams_for(uint32_t team) const {
  return host_.has_threads() ? std::clamp(team, 2U, kMostStreams) : 1;
}

/// Each stream waits for the answer to a write, so their size bounds the queue in which the run's own packets wait.
void Shelf::send(const protocol::ShelfPass& shelf, const CopyId& id, const CheckpointCopy& copy, Duration burst) {
  uint32_t team = 1;
  if (const std::lock_guard lock(mutex_); entries_.contains(id)) team = entries_.at(id).team;
  const ByteView bytes = copy.view();
  const net::StillWanted check = while_kept(id, copy);
  const uint64_t streams = std::min<uint64_t>(streams_for(team), 1 + bytes.size() / kBytesOfAStream);
  const uint64_t least = limits_.shelf_write_bytes * std::min(team, kMostSharesAtOnce) / streams;
  const uint64_t most = std::max(least, std::min<uint64_t>(kLargestWriteBytes, bytes.size() / kFewestWrites));
  std::atomic<uint64_t> next = 0;
  const auto write = [&](uint64_t size) {
    const uint64_t offset = next.fetch_add(size);
    if (offset >= bytes.size()) return Duration();
    check();
    const Bytes head = codec::encode(Call{ShelfUse::write, id, offset, bytes.size(), shelf.seal, team});
    return host_.call_shelf(shelf, {.head = head, .payload = bytes.substr(offset, size)}, check);
  };
  write(least);  // It makes the room.
  parallel_for(streams, streams, [&](size_t /*stream*/) {
    const absl::Cleanup end_the_others = [&] { next = bytes.size(); };
    // TCP tells of the queue some writes late, so the steps are small.
    for (uint64_t size = least; next < bytes.size();)
      size = std::clamp(write(size) < burst ? size + size / 8 : size - size / 8, least, most);
  });
}

/// Reads other workers' copies for one restart, on any number of threads.
class Shelf::Reader {
 public:
  Reader(Shelf& shelf, std::span<const protocol::HeldPieces> held, const std::atomic<bool>& abandoned)
      : host_(shelf.host_), held_(held), abandoned_(abandoned), least_(shelf.limits_.shelf_read_bytes) {}

  void read(uint32_t source, uint64_t offset, std::span<char> out) {
    const protocol::HeldPieces& part = held_[source];
    for (size_t shelf = failed_shelves_[source];; failed_shelves_[source] = ++shelf) {
      try {
        return read_from(part.shelves.at(shelf), part.copy, offset, out);
      } catch (const Error&) {
        if (shelf + 1 == part.shelves.size()) throw;
      }
    }
  }

 private:
  /// Within a large call both ends work at once. Small ones keep a slow link's queue short.
  void read_from(const protocol::ShelfPass& shelf, const CopyId& id, uint64_t offset, std::span<char> out) {
    const net::StillWanted check = [this] {
      if (abandoned_) fail(ErrorKind::unavailable, "the attempt has ended");
    };
    for (uint64_t done = 0; done < out.size();) {
      check();
      const uint64_t size = size_, bytes = std::min(size, out.size() - done);
      const Bytes head = codec::encode(Call{ShelfUse::read, id, offset + done, bytes, shelf.seal});
      const Instant start = host_.now();
      host_.call_shelf(shelf, {.head = head, .reply = out.subspan(done, bytes)}, check);
      const bool was_quick = host_.now() - start < kLongestRead;
      if (bytes == size) size_ = std::clamp(was_quick ? 2 * size : size / 2, least_, kMostGrowthOfReads * least_);
      done += bytes;
    }
  }

  Host& host_;
  const std::span<const protocol::HeldPieces> held_;
  const std::atomic<bool>& abandoned_;
  const uint64_t least_;
  std::atomic<uint64_t> size_ = least_;
  std::vector<std::atomic<size_t>> failed_shelves_ = std::vector<std::atomic<size_t>>(held_.size());
};

runtime::Resume Shelf::resume(const plan::WorkerPlan& plan, const protocol::ResumePoint& point,
                              const std::atomic<bool>& abandoned) {
  runtime::Resume resume{point.name};
  std::vector<uint64_t> sizes;
  std::vector<std::vector<runtime::SavedPiece>> pieces;
  std::vector<std::shared_ptr<const CheckpointCopy>> here;
  for (const protocol::HeldPieces& part : point.held) {
    sizes.push_back(part.bytes);
    pieces.push_back(part.pieces);
    here.push_back(find(part.copy));
  }
  const std::vector<runtime::BoxCopy> copies = runtime::prepare_resume(plan, pieces, resume);
  std::map<const char*, runtime::Resume::Value*> values;
  for (runtime::Resume::Value& value : resume.carried) values[value.data.get()] = &value;
  const auto fills_a_value = [&](const runtime::BoxCopy& copy) {
    return values.contains(copy.to) && copy.runs.run_bytes() == values.at(copy.to)->bytes;
  };

  // With the same plan, a rank's values are one copy's pieces. They are used where they lie, and the memory that a
  // newcomer fetches them into serves its next checkpoint. Fresh pages can cost more than the bytes' journey.
  std::vector<uint64_t> other_bytes = sizes;
  for (const runtime::BoxCopy& copy : copies)
    other_bytes[copy.source] -= fills_a_value(copy) ? copy.runs.run_bytes() : 0;
  Reader reader(*this, point.held, abandoned);
  const uint32_t streams = streams_for(plan.team);
  for (uint32_t source = 0; source < sizes.size(); ++source) {
    if (here[source] || other_bytes[source] > 0) continue;
    const std::shared_ptr<CheckpointCopy> whole = host_.allocate(sizes[source]);
    parallel_for(divide_up(sizes[source], kSliceBytes), streams, [&](size_t slice) {
      const std::span<char> rest = whole->span().subspan(slice * kSliceBytes);
      reader.read(source, slice * kSliceBytes, rest.first(std::min(kSliceBytes, rest.size())));
    });
    here[source] = whole;
  }

  std::vector<runtime::BoxCopy> elsewhere;
  for (const runtime::BoxCopy& copy : copies) {
    const std::shared_ptr<const CheckpointCopy>& source = here[copy.source];
    if (!source) {
      elsewhere.push_back(copy);
    } else if (other_bytes[copy.source] == 0 && fills_a_value(copy)) {
      const ByteView value = source->view().substr(copy.offset + copy.runs.start_of(0));
      require(value.size() >= copy.runs.run_bytes(), "a checkpoint's piece lies outside its copy");
      values.at(copy.to)->data = {source, const_cast<char*>(value.data())};
    } else {
      copy_here(copy, source->view().substr(copy.offset), plan.team);
    }
  }
  read_boxes(elsewhere, sizes, streams, std::bind_front(&Reader::read, &reader));
  return resume;
}

void Shelf::serve(net::BulkCall& incoming) {
  const auto call = codec::decode<Call>(incoming.head());
  if (!is_sealed(call.seal, secret_, call.use, call.copy)) {
    fail(ErrorKind::denied, "the scheduler hasn't allowed this use of the checkpoint");
  }
  if (call.use == ShelfUse::write) return accept(call, incoming);
  const std::shared_ptr<const CheckpointCopy> copy = find(call.copy);
  if (!copy) fail(ErrorKind::not_found, "the worker no longer holds the checkpoint");
  require(call.offset <= copy->view().size(), "a read lies outside the checkpoint");
  incoming.reply(copy->view().substr(call.offset, std::min(call.bytes, kMostGrowthOfReads * limits_.shelf_read_bytes)),
                 while_kept(call.copy, *copy));
}

void Shelf::accept(const Call& call, net::BulkCall& incoming) {
  const uint64_t bytes = incoming.payload_bytes();
  std::shared_ptr<CheckpointCopy> copy = call.offset == 0 ? host_.allocate(call.bytes) : nullptr;
  std::unique_lock lock(mutex_);
  if (copy) {
    // Two senders' writes would be counted together.
    const auto [entry, added] = entries_.try_emplace(call.copy, Entry{copy, call.bytes, std::max(1U, call.team)});
    require(added, "the worker has the checkpoint already");
    announce(call.copy, entry->second);
  } else if (const auto entry = entries_.find(call.copy); entry != entries_.end()) {
    copy = entry->second.copy;
    require(entry->second.missing_bytes > 0, "the worker has the checkpoint already");
  }
  require(copy != nullptr, "the checkpoint is no longer wanted");
  const std::span<char> whole = copy->span();
  require(call.offset <= whole.size() && bytes <= whole.size() - call.offset, "a write lies outside the checkpoint");
  const auto range = boost::icl::interval<uint64_t>::right_open(call.offset, call.offset + bytes);
  require(!intersects(entries_.at(call.copy).begun, range), "another write has brought those bytes");
  entries_.at(call.copy).begun.add(range);
  lock.unlock();
  incoming.receive(whole.subspan(call.offset, bytes), while_kept(call.copy, *copy));
  lock.lock();
  const auto entry = entries_.find(call.copy);
  require(entry != entries_.end() && entry->second.copy == copy, "the checkpoint is no longer wanted");
  entry->second.missing_bytes -= bytes;
  if (entry->second.missing_bytes == 0) announce(call.copy, entry->second);
}

}  // namespace loomsplit::worker
