#include "worker/shelf.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/codec.h"
#include "protocol/encoding.h"

namespace loomsplit::worker {
namespace {

using protocol::CopyHeld;
using protocol::CopyId;
using Outcome = protocol::CopySpread::Outcome;

/// One at a time. More in flight is quicker, but stalls the run's own packets for longer than it saves.
constexpr uint64_t kWriteBytes = 128 << 10;
constexpr uint64_t kReadBytes = 512 << 10;
constexpr size_t kServingThreads = 4;
constexpr size_t kMostClients = 256;
/// Time beyond this is spent waiting for a disk or an answer, which costs a run nothing.
constexpr double kSlowestBytesPerSecond = 2e6;

}  // namespace

/// A write is followed by its bytes, and the one at offset 0 comes before all others. A read is answered with them.
struct Shelf::Call {
  bool writes = false;
  CopyId copy;
  uint64_t offset = 0;
  uint64_t bytes = 0;  ///< To read or, in a write, of the whole copy.

  void serialize(auto& archive) { archive(writes, copy, offset, bytes); }
};

Shelf::Shelf(const net::Address& listen, net::Credentials credentials, store::Client& store, InputCache& cache)
    : credentials_(std::move(credentials)),
      store_(store),
      cache_(cache),
      server_({.address = listen, .credentials = credentials_, .max_threads = kServingThreads},
              [this](ByteView message) { return serve(message); }) {}

void Shelf::report_to(std::shared_ptr<net::Channel> scheduler) {
  const std::lock_guard lock(mutex_);
  scheduler_ = std::move(scheduler);
  for (const auto& [id, entry] : entries_) announce(id, entry);
}

void Shelf::announce(const CopyId& id, const Entry& entry, bool just_taken) {
  using enum CopyHeld::State;
  const CopyHeld::State state = just_taken ? taken : entry.missing_bytes > 0 ? arriving : kept;
  if (scheduler_) scheduler_->send(protocol::encode(CopyHeld{id, entry.copy->view().size(), state}));
}

void Shelf::add_taken(const CopyId& id, std::shared_ptr<Copy> copy) {
  const std::lock_guard lock(mutex_);
  announce(id, entries_[id] = {std::move(copy)}, /*just_taken=*/true);
}

void Shelf::drop(const CopyId& id) {
  std::unique_lock lock(mutex_);
  const auto dropped = entries_.extract(id);
  lock.unlock();  // Freeing takes a while, and the compute thread may want the lock.
}

std::shared_ptr<const Copy> Shelf::find(const CopyId& id) {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(id);
  return found != entries_.end() && found->second.missing_bytes == 0 ? found->second.copy : nullptr;
}

protocol::CopySpread Shelf::spread(const protocol::SpreadCopy& order) {
  protocol::CopySpread result{order.copy, order.claim};
  const std::shared_ptr<const Copy> copy = find(order.copy);
  if (!copy) return result;
  const Instant start = Clock::now();
  try {
    if (order.partner) {
      send(*order.partner, order.copy, copy->view());
    } else {
      result.blob = store_.put(copy->view(), store::Grace::brief, order.claim);
    }
    result.outcome = Outcome::done;
  } catch (const std::exception& error) {
    const auto* known = dynamic_cast<const Error*>(&error);
    if (known != nullptr && known->kind() == ErrorKind::refused) result.outcome = Outcome::no_room;
    if (find(order.copy)) spdlog::warn("can't copy a checkpoint of run {}: {}", order.copy.attempt.run, error.what());
  }
  const double most_seconds = static_cast<double>(copy->view().size()) / kSlowestBytesPerSecond;
  result.cost = std::min(Clock::now() - start, from_seconds(most_seconds));
  return result;
}

void Shelf::send(const net::Address& shelf, const CopyId& id, ByteView bytes) {
  const std::shared_ptr<net::RpcClient> client = client_for(shelf);
  for (uint64_t offset = 0; offset < bytes.size(); offset += kWriteBytes) {
    client->call(codec::encode(Call{true, id, offset, bytes.size()}).append(bytes.substr(offset, kWriteBytes)),
                 protocol::kSilenceTimeout);
  }
}

void Shelf::fetch(const net::Address& shelf, const CopyId& id, uint64_t offset, std::span<char> out) {
  const std::shared_ptr<net::RpcClient> client = client_for(shelf);
  for (uint64_t done = 0; done < out.size(); done += kReadBytes) {
    const uint64_t bytes = std::min(kReadBytes, out.size() - done);
    const Bytes reply = client->call(codec::encode(Call{false, id, offset + done, bytes}), protocol::kSilenceTimeout);
    require(reply.size() == bytes, "a worker sent the wrong amount of a checkpoint");
    reply.copy(&out[done], bytes);
  }
}

std::shared_ptr<net::RpcClient> Shelf::client_for(const net::Address& shelf) {
  decltype(clients_) stale;  // They wait for the network's thread as they go, so that must be after the lock.
  const std::lock_guard lock(mutex_);
  if (clients_.size() >= kMostClients) stale.swap(clients_);
  std::shared_ptr<net::RpcClient>& client = clients_[shelf];
  if (!client) client = std::make_shared<net::RpcClient>(shelf, credentials_.towards_any_member());
  return client;
}

Bytes Shelf::serve(ByteView message) {
  codec::Reader reader(message);
  Call call;
  reader.read(call);
  if (call.writes) {
    accept(call, message.substr(message.size() - reader.remaining()));
    return {};
  }
  const std::shared_ptr<const Copy> copy = find(call.copy);
  if (!copy) fail(ErrorKind::not_found, "the worker no longer holds the checkpoint");
  require(call.offset <= copy->view().size(), "a read lies outside the checkpoint");
  return Bytes(copy->view().substr(call.offset, std::min(call.bytes, kReadBytes)));
}

void Shelf::accept(const Call& call, ByteView bytes) {
  std::shared_ptr<Copy> copy = call.offset == 0 ? allocate(call.bytes) : nullptr;
  std::unique_lock lock(mutex_);
  if (copy) {
    // Two senders' writes would be counted together.
    const auto [entry, added] = entries_.try_emplace(call.copy, Entry{copy, call.bytes});
    require(added, "the worker has the checkpoint already");
    announce(call.copy, entry->second);
  } else if (entries_.contains(call.copy)) {
    copy = entries_.at(call.copy).copy;
  }
  lock.unlock();
  require(copy != nullptr, "the checkpoint is no longer wanted");
  const std::span<char> whole = copy->span();
  require(call.offset <= whole.size() && bytes.size() <= whole.size() - call.offset,
          "a write lies outside the checkpoint");
  std::ranges::copy(bytes, whole.subspan(call.offset).begin());
  lock.lock();
  const auto entry = entries_.find(call.copy);
  require(entry != entries_.end() && entry->second.copy == copy, "the checkpoint is no longer wanted");
  entry->second.missing_bytes -= bytes.size();
  if (entry->second.missing_bytes == 0) announce(call.copy, entry->second);
}

}  // namespace loomsplit::worker
