#include "store/node.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <mutex>
#include <random>
#include <thread>

#include "base/codec.h"
#include "base/parallel.h"
#include "base/sleep.h"
#include "net/rpc.h"
#include "net/spare_buffers.h"
#include "store/admission.h"
#include "store/courier.h"
#include "store/local_store.h"
#include "store/requests.h"
#include "store/seals.h"
#include "store/site/site.h"
#include "store/site/trouble.h"
#include "store/tracker.h"

namespace loomsplit::store {
namespace {

/// Enough writers at once for the file system to commit their syncs together.
constexpr size_t kThreads = 64;
constexpr size_t kListingChunks = 100'000;
/// For the hashing of one `KeepRequest`, which a client may be waiting for.
constexpr Duration kCheckingTime = std::chrono::milliseconds(500);
/// At the versions of objects in the site's store.
constexpr size_t kLooksAtOnce = 32;
/// What opening a file costs the scrubber, in bytes.
constexpr uint64_t kScrubOverheadBytes = uint64_t{64} << 10;
constexpr double kScrubBytesPerSecond = 4 << 20;

bool fits_an_object(const ChunkRef& chunk) { return chunk.bytes >= kLargeBytes && chunk.bytes <= kMaxChunkBytes; }

/// What has happened since the node started, or was last asked to want repair.
struct Repair {
  Bytes mark = net::random_bytes(8);
  std::optional<uint64_t> sweep;    ///< The latest.
  std::optional<std::string> loss;  ///< Set once a pass has ended.
};

/// What comes with a request.
struct Call {
  ByteView payload;
  bool from_coordinator = false;
  Admission& admission;
  bool is_leaving = false;

  bool may_know_of(const ChunkRef& chunk, size_t index) const {
    if (from_coordinator) return true;
    const Bytes key = admission.key();
    return key.empty() || seal_at(payload, index) == seal_of(key, chunk);
  }

  /// Not `denied`: an order may have been made just before its scheduler had the key.
  void check_may_read(const ChunkRef& chunk) const {
    if (!may_know_of(chunk, 0)) fail(ErrorKind::unavailable, "a worker reads only the chunks that its orders name");
  }

  /// Gives the chunk, if there is a proof.
  std::optional<ChunkRef> check(const Possession& possession) const {
    if (from_coordinator && !possession.proof) return std::nullopt;
    const ChunkRef chunk = chunk_proved_by(possession.proof.value_or(Proof()));
    if (chunk.digest != possession.digest) fail(ErrorKind::denied, "a worker stores only chunks whose bytes it has");
    return chunk;
  }

  ChunkRef sealed(ChunkRef chunk) const {
    chunk.seal = seal_of(admission.key(), chunk);
    return chunk;
  }
};

/// Answers for one store.
class OpenStore {
 public:
  OpenStore(const NodeOptions& options, SiteTroubles& site_trouble)
      : options_(options),
        site_trouble_(site_trouble),
        store_(options),
        courier_(options.peers.empty() ? nullptr : std::make_unique<Courier>(store_, options)),
        scrubber_([this](const std::stop_token& stop) { scrub(stop); }) {}

  Bytes handle(const auto& request, const Call& call) {
    Bytes reply = answer(request, call);
    // Plain puts don't count, since other nodes' couriers make those.
    if (courier_ && reply.size() >= kLargeBytes) courier_->note_traffic();
    return reply;
  }

 private:
  Bytes answer(const PassOnRequest& request, const Call& call) {
    Bytes reply = answer(request.put, call);
    if (!courier_) return reply;
    courier_->note_traffic();
    if (courier_->accept(request, call.sealed({request.put.digest, call.payload.size()}))) reply += kWillPassOn;
    return reply;
  }

  Bytes answer(const GatherRequest& request, const Call& call) {
    call.check_may_read(request.chunk);
    if (std::optional<Bytes> pass = pass_to(request.chunk, call)) return *std::move(pass);
    const SharedBytes bytes = read(request.chunk, call);
    require(fit_in(request.ranges, bytes->size()), "the ranges overlap, or are outside the chunk");
    Bytes reply = net::take_buffer(bytes_in(request.ranges) + net::kRoomAfterReply);
    for_each_range(request.ranges, [&](uint64_t offset, uint64_t size) { reply.append(*bytes, offset, size); });
    return reply;
  }

  Bytes answer(const PutRequest& request, const Call& call) {
    store_.put(request.digest, call.payload, request.grace, request.claim);
    const ChunkRef chunk = call.sealed({request.digest, call.payload.size()});
    return seals_of({&chunk, 1});
  }

  Bytes answer(const ReadRequest& request, const Call& call) {
    call.check_may_read(request.chunk);
    if (std::optional<Bytes> pass = pass_to(request.chunk, call)) return *std::move(pass);
    const SharedBytes bytes = read(request.chunk, call);
    require(request.offset <= bytes->size() && request.bytes <= bytes->size() - request.offset,
            "the range is outside the chunk");
    Bytes reply = net::take_buffer(request.bytes + net::kRoomAfterReply);
    return std::move(reply.append(*bytes, request.offset, request.bytes));
  }

  /// Pointers only save the search, so a chunk that has lost them can be read before repair has made new ones.
  SharedBytes read(const ChunkRef& chunk, const Call& call) {
    try {
      return store_.read(chunk);
    } catch (const Error& error) {
      const bool searches = options_.site && fits_an_object(chunk) && call.payload.ends_with(kSearchesSite);
      if (error.kind() != ErrorKind::not_found || !searches) throw;
      std::optional<Bytes> found = options_.site->search(chunk);
      if (!found) throw;
      return std::make_shared<Bytes>(*std::move(found));
    }
  }

  std::optional<Bytes> pass_to(const ChunkRef& chunk, const Call& call) {
    if (!options_.site || !call.payload.ends_with(kTakesPass)) return std::nullopt;
    const std::optional<SiteObject> object = store_.locate(chunk.digest);
    if (!object || object->chunk != chunk) return std::nullopt;
    return codec::encode(options_.site->pass_to_read(*object));
  }

  Bytes answer(const ReserveRequest& request, const Call& call) {
    require(options_.site != nullptr, "it has no site's store");
    Reservation reservation;
    if (const std::optional<ChunkRef> chunk = call.check(request.chunk)) {
      require(!options_.site->is_exposed(), "the site's folder takes no new data");
      const SiteObject fresh = store_.name_object(*chunk);
      reservation.fresh = {fresh, options_.site->pass_to_write(fresh, call.payload)};
    }
    std::tie(reservation.id, reservation.copy) = store_.reserve(request.chunk.digest);
    return codec::encode(reservation);
  }

  Bytes answer(const LocateRequest& request, const Call& call) {
    call.check(request.chunk);
    const std::optional<SiteObject> object = store_.locate(request.chunk.digest);
    if (!object || !options_.site) fail(ErrorKind::not_found, "no pointer");
    return codec::encode(Whereabouts{*object, options_.site->pass_to_read(*object)});
  }

  /// Gives the object's version. Its writer goes on without a word if this fails, so the node tells `health`.
  std::string settle(const SiteObject& object) {
    require(options_.site && fits_an_object(object.chunk), "there is no such object");
    try {
      const std::optional<std::string> version = options_.site->settle(object);
      if (version) return *version;
      fail(ErrorKind::invalid,
           "can't find or sync what another machine has put in the site's store. Have all the same `location` and "
           "mount?");
    } catch (const Error& error) {
      site_trouble_.hear(fmt::format("storage node {}: {}", options_.credentials.own_name(), error.what()));
      throw;
    }
  }

  Bytes answer(const VisitRequest& request, const Call& call) {
    if (options_.site && !call.from_coordinator && request.account != own_account()) options_.site->note_worker();
    return {};
  }

  Bytes answer(const ProbeRequest& request, const Call&) {
    require(options_.site != nullptr, "it has no site's store");
    return codec::encode(options_.site->probe(request.name, request.step));
  }

  Bytes answer(const JudgeRequest& request, const Call&) {
    return codec::encode(store_.judge(request.object, request.scrutiny).kind);
  }

  Bytes answer(const PointRequest& request, const Call& call) {
    std::optional<std::string> vouched = settle(request.object);
    if (!call.from_coordinator) vouched.reset();
    if (!call.from_coordinator && options_.site->is_anothers(request.object)) {
      options_.site->note_worker();
      require(!options_.site->is_exposed(), "its writer could change that object");
    }
    store_.point(request.object, vouched, request.reservation, request.grace, request.claim);
    const ChunkRef chunk = call.sealed(request.object.chunk);
    return seals_of({&chunk, 1});
  }

  Bytes answer(const ObjectsRequest& request, const Call&) {
    Bytes needs;
    for (const SiteObject& object : request.objects)
      needs.push_back(static_cast<char>(store_.need_of(request.sweep, object)));
    return needs;
  }

  Bytes answer(const ReadWholeRequest& request, const Call&) { return *store_.read_unclaimed(request.digest); }

  Bytes answer(const KeepRequest& request, const Call& call) {
    const Instant check_until = Clock::now() + kCheckingTime;
    // A coordinator of an earlier release doesn't say, and may be repeating a request.
    const Uploader uploader =
        uploader_in(call.from_coordinator ? call.payload : "").value_or(Uploader{Clock::now() - options_.brief_grace});
    Bytes held(request.chunks.size(), 0);
    parallel_for(held.size(), options_.site && request.grace == Grace::sent ? kLooksAtOnce : 1, [&](size_t index) {
      const ChunkRef& chunk = request.chunks[index];
      if (call.may_know_of(chunk, index) && store_.keep(chunk, request.grace, request.claim, check_until, uploader))
        held[index] = 1;
    });
    return held;
  }

  Bytes answer(const BeginSweepRequest&, const Call&) {
    const std::lock_guard lock(repair_mutex_);
    return codec::encode(repair_.sweep.emplace(store_.begin_sweep()));
  }

  Bytes answer(const ListRequest& request, const Call&) {
    ChunkListing listing{.next_shard = request.first_shard};
    while (listing.next_shard < kShards && listing.digests.size() < kListingChunks) {
      std::ranges::copy(store_.list(listing.next_shard++), std::back_inserter(listing.digests));
    }
    return codec::encode(listing);
  }

  Bytes answer(const RemoveRequest& request, const Call&) {
    uint64_t removed = 0;
    for (const Digest& digest : request.digests) removed += store_.remove(request.sweep, digest) ? 1 : 0;
    return codec::encode(removed);
  }

  Bytes answer(const ReleaseRequest& request, const Call&) {
    store_.release(request.claim);
    return {};
  }

  Bytes answer(const RepairedRequest& request, const Call&) {
    store_.note_repair(request.sweep);
    const std::lock_guard lock(repair_mutex_);
    if (repair_.sweep == request.sweep) repair_.loss = request.loss;
    return {};
  }

  Bytes answer(const WasRepairedRequest&, const Call&) {
    const std::lock_guard lock(repair_mutex_);
    return codec::encode(repair_.loss);
  }

  Bytes answer(const WantRepairRequest&, const Call&) {
    const std::lock_guard lock(repair_mutex_);
    store_.want_repair();
    repair_ = {};
    return {};
  }

  Bytes answer(const PingRequest&, const Call& call) {
    const Bytes writing(store_.is_read_only() ? kReadOnly : "");
    const Bytes room = Bytes(store_.is_full() ? kFull : "") + Bytes(store_.is_short_of_room() ? kShortOfRoom : "");
    const std::lock_guard lock(repair_mutex_);
    return repair_.mark + Bytes(call.is_leaving ? kLeaving : "") + writing + room;
  }

  Bytes answer(const RoomRequest&, const Call&) { return codec::encode(store_.spare_room()); }

  Bytes answer(const HurryRequest& request, const Call&) {
    store_.hurry(request.sweep, request.attempts);
    return {};
  }

  Bytes answer(const ScrubRequest& request, const Call&) {
    const Instant deadline = Clock::now() + std::chrono::seconds(1);
    for (uint32_t shard = request.from[0]; shard < kShards; ++shard) {
      for (const Digest& digest : store_.list_for_scrubbing(shard)) {
        if (digest < request.from) continue;
        if (Clock::now() > deadline) return codec::encode(std::optional(digest));
        store_.scrub(digest);
      }
    }
    return codec::encode(std::optional<Digest>());
  }

  Bytes answer(const HoldRequest& request, const Call&) {
    store_.hold(std::chrono::seconds(request.seconds));
    return {};
  }

  void scrub(const std::stop_token& stop) {
    // From a random shard, so that a node that restarts often still covers them all.
    const uint32_t first = std::random_device()() % kShards;
    while (sleep_for(options_.scrub_pause, stop)) {
      for (uint32_t i = 0; i < kShards && !stop.stop_requested(); ++i) scrub_shard((first + i) % kShards, stop);
    }
  }

  /// `health` tells of an outage of the site's store.
  uint64_t scrub_if_possible(const Digest& digest) {
    try {
      return store_.scrub(digest, Scrutiny::if_changed);
    } catch (const Error& error) {
      spdlog::debug("{}", error.what());
      return kMaxChunkBytes;
    }
  }

  void scrub_shard(uint32_t shard, const std::stop_token& stop) {
    try {
      for (const Digest& digest : store_.list_for_scrubbing(shard)) {
        const auto cost = static_cast<double>(scrub_if_possible(digest) + kScrubOverheadBytes);
        if (!sleep_for(from_seconds(cost / kScrubBytesPerSecond), stop)) return;
      }
    } catch (const std::exception& error) {
      spdlog::warn("can't scrub the store: {}", error.what());
    }
  }

  const NodeOptions& options_;
  SiteTroubles& site_trouble_;
  LocalStore store_;
  const std::unique_ptr<Courier> courier_;
  std::mutex repair_mutex_;
  Repair repair_;
  std::jthread scrubber_;
};

template <class T>
concept Reading = std::same_as<T, ReadRequest> || std::same_as<T, GatherRequest>;

}  // namespace

class StoreNode::Impl {
 public:
  explicit Impl(NodeOptions options)
      : options_(std::move(options)),
        admission_(options_, [this] { open(); }),
        server_({.address = options_.address,
                 .credentials = options_.credentials,
                 .max_threads = kThreads,
                 .max_waiting = 65'536,
                 .max_waiting_bytes = size_t{1} << 30},
                [this](ByteView message, bool from_coordinator) { return handle(message, from_coordinator); }) {}

  const net::Address& address() const { return server_.address(); }

  bool may_leave(Duration patience) {
    const Instant now = Clock::now();
    if (!is_leaving_.exchange(true)) needed_at_ = now;
    const bool expects_nobody = served_at_.load() == Instant::min() || has_heard_of_a_stop();
    return is_dismissed_ || needed_at_.load() < now - patience ||
           (expects_nobody && served_at_.load() < now - patience);
  }

  size_t farewells() const { return has_heard_of_a_stop() ? farewells_.load() : 0; }
  bool was_used_again() const { return was_used_again_; }

  bool has_heard_of_a_stop() const {
    constexpr Duration kLastWritesWithin = std::chrono::seconds(10);
    return written_at_.load() < farewell_at_.load() + kLastWritesWithin;
  }

 private:
  Bytes handle(ByteView message, bool from_coordinator) {
    if (std::optional<Bytes> answer = options_.answer_others(message)) return *std::move(answer);
    const Request request = decode_request(message);
    if (!from_coordinator && !is_for_any_member(request)) {
      fail(ErrorKind::denied, "only a coordinator may list or maintain the store");
    }
    const Call call{message, from_coordinator, admission_, is_leaving_};
    // Checkpoints can fill the link, and keep the scheduler's word out.
    if (is_put(request)) needed_at_ = written_at_ = Clock::now();
    if (is_put(request) && from_coordinator) was_used_again_ = true;
    try {
      Bytes reply = std::visit([&](const auto& alternative) { return answer(alternative, call); }, request);
      // Only now: a repair that began during a write may have missed it.
      if (wants_stamp(request, message)) {
        const std::lock_guard lock(tenancy_mutex_);
        append_stamp(reply, tenancy_);
      }
      return reply;
    } catch (const FileError& error) {
      // What the disk denies or can't find says nothing about the request, and may pass.
      throw Error(error.kind() == ErrorKind::refused ? ErrorKind::refused : ErrorKind::unavailable, error.what());
    }
  }

  /// The disk may be mounted or unmounted at any moment, so it must be the right one before and after.
  Bytes answer(const auto& request, const Call& call) {
    admission_.check();
    const std::shared_ptr<OpenStore> store = open_store();
    Bytes reply = store->handle(request, call);
    check_still_serves(store);
    served_at_ = Clock::now();
    return reply;
  }

  Bytes answer(const LeaveRequest& request, const Call& call) {
    needed_at_ = Clock::now();
    if (call.is_leaving && !request.is_needed) is_dismissed_ = true;
    return answer(PingRequest{}, call);
  }

  Bytes answer(const FarewellRequest&, const Call&) {
    if (!has_heard_of_a_stop()) farewells_ = 0;
    ++farewells_;
    farewell_at_ = Clock::now();
    was_used_again_ = false;
    return {};
  }

  /// A chunk vouches for itself, whatever the disk. Only its absence says nothing.
  Bytes answer(const Reading auto& request, const Call& call) {
    const std::shared_ptr<OpenStore> store = open_store();
    try {
      return store->handle(request, call);
    } catch (const Error& error) {
      if (error.kind() == ErrorKind::not_found) check_still_serves(store);
      throw;
    }
  }

  Bytes answer(const DirectoryRequest&, const Call&) { return std::filesystem::absolute(options_.directory); }

  Bytes answer(const StandingRequest&, const Call&) { return codec::encode(admission_.standing()); }

  Bytes answer(const TenancyRequest& request, const Call&) {
    const std::lock_guard lock(tenancy_mutex_);
    tenancy_.hear(request.tenants);
    return codec::encode(tenancy_);
  }

  Bytes answer(const ReferralRequest& request, const Call& call) {
    call.check_may_read(request.chunk);
    return codec::encode(tracker_.refer(request.chunk.digest, request.reader, Clock::now()));
  }

  Bytes answer(const ComplaintRequest& request, const Call&) {
    site_trouble_.hear(request.text);
    return {};
  }

  Bytes answer(const SiteTroubleRequest&, const Call&) { return codec::encode(site_trouble_.report()); }

  Bytes answer(const LabelRequest& request, const Call&) {
    admission_.write_label(request);
    return {};
  }

  Bytes answer(const AdmitRequest& request, const Call&) {
    admission_.admit(request);
    return {};
  }

  void open() {
    store_.store(nullptr);  // It may hold the lock of the same directory.
    store_ = std::make_shared<OpenStore>(options_, site_trouble_);
  }

  std::shared_ptr<OpenStore> open_store() {
    if (std::shared_ptr<OpenStore> store = store_) return store;
    admission_.check();
    fail(ErrorKind::unavailable, "its store is changing");
  }

  void check_still_serves(const std::shared_ptr<OpenStore>& store) {
    admission_.check();
    if (store != store_.load()) fail(ErrorKind::unavailable, "its store is changing");
  }

  const NodeOptions options_;
  std::atomic<std::shared_ptr<OpenStore>> store_;
  std::atomic<bool> is_leaving_ = false, is_dismissed_ = false;
  std::atomic<Instant> served_at_ = Instant::min(), needed_at_ = Instant::min();
  std::atomic<Instant> written_at_ = Clock::now(), farewell_at_ = Instant::min();
  std::atomic<size_t> farewells_ = 0;
  std::atomic<bool> was_used_again_ = false;
  std::mutex tenancy_mutex_;
  Tenancy tenancy_{.own = {absl::BytesToHexString(net::random_bytes(8))}};
  SiteTroubles site_trouble_{options_.site.get()};
  Tracker tracker_;
  Admission admission_;
  net::RpcServer server_;
};

StoreNode::StoreNode(const NodeOptions& options) : impl_(std::make_unique<Impl>(options)) {}

StoreNode::~StoreNode() = default;

const net::Address& StoreNode::address() const { return impl_->address(); }

bool StoreNode::may_leave(Duration patience) { return impl_->may_leave(patience); }

size_t StoreNode::farewells() const { return impl_->farewells(); }

bool StoreNode::was_used_again() const { return impl_->was_used_again(); }

bool StoreNode::has_heard_of_a_stop() const { return impl_->has_heard_of_a_stop(); }

}  // namespace loomsplit::store
