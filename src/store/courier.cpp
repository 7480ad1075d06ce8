#include "store/courier.h"

#include <spdlog/spdlog.h>

#include "store/seals.h"

namespace loomsplit::store {
namespace {

constexpr size_t kThreads = 2;
constexpr size_t kMostParcels = 256;
/// Long enough for a run to be compiled and start loading an upload, or a client to start fetching a result.
constexpr Duration kQuietAfter = std::chrono::seconds(3);
constexpr Duration kLongestDelay = std::chrono::seconds(10);

}  // namespace

Courier::Courier(LocalStore& store, const NodeOptions& options)
    : store_(store), peers_(options.peers, options.credentials, {}) {
  for (size_t i = 0; i < kThreads; ++i) threads_.emplace_back(std::bind_front(&Courier::work, this));
}

bool Courier::accept(const PassOnRequest& request, const ChunkRef& chunk) {
  const size_t home = std::ranges::find(peers_.refs(), request.home, &NodeRef::name) - peers_.refs().begin();
  const std::lock_guard lock(mutex_);
  if (home == peers_.refs().size() || parcels_.size() == kMostParcels) return false;
  parcels_.push_back({request.put, chunk, home, Clock::now() + kLongestDelay});
  added_.notify_one();
  return true;
}

void Courier::note_traffic() {
  const std::lock_guard lock(mutex_);
  quiet_from_ = Clock::now() + kQuietAfter;
}

std::optional<Courier::Parcel> Courier::next(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (added_.wait(lock, stop, [this] { return !parcels_.empty(); }) && !stop.stop_requested()) {
    if (const Instant due = std::min(quiet_from_, parcels_.front().latest); Clock::now() < due) {
      added_.wait_until(lock, stop, due, [] { return false; });
      continue;
    }
    const Parcel parcel = parcels_.front();
    parcels_.pop_front();
    return parcel;
  }
  return std::nullopt;
}

void Courier::work(const std::stop_token& stop) {
  while (const std::optional<Parcel> parcel = next(stop)) {
    if (peers_.avoids(parcel->home)) continue;
    try {
      const auto& [digest, grace, claim] = parcel->put;
      const ChunkRef& chunk = parcel->chunk;
      // A process on that machine may have needed it sooner.
      if (call(peers_, parcel->home, encode_request(KeepRequest{{chunk}, grace, claim}, seals_of({&chunk, 1})), stop) ==
          "\1")
        continue;
      call(peers_, parcel->home, encode_request(parcel->put, *store_.read(chunk)), stop);
    } catch (const Error& error) {
      spdlog::debug("a copy is left to repair: {}", error.what());
    }
  }
}

}  // namespace loomsplit::store
