#include "store/local_store.h"

#include <spdlog/spdlog.h>

#include <random>

#include "base/error.h"
#include "net/spare_buffers.h"
#include "store/digest.h"
#include "store/requests.h"

namespace loomsplit::store {

static Claim checkpoint_of(Grace grace, Claim claim) { return grace == Grace::brief ? claim : kNoClaim; }

static SharedBytes shared(Bytes buffer) {
  return {new Bytes(std::move(buffer)), [](Bytes* unused) {
            net::give_back(std::move(*unused));
            delete unused;
          }};
}

static void expect_no_failure(const Verdict& verdict) {
  if (!verdict.failure.empty()) throw Error(ErrorKind::unavailable, verdict.failure);
}

/// Exclusive use of one chunk.
class LocalStore::Turn {
 public:
  Turn(LocalStore& store, const Digest& digest) : store_(store), digest_(digest) {
    std::unique_lock lock(store_.mutex_);
    store_.turn_ended_.wait(lock, [this] { return store_.in_use_.insert(digest_).second; });
  }
  Turn(const Turn&) = delete;
  ~Turn() {
    const std::lock_guard lock(store_.mutex_);
    store_.in_use_.erase(digest_);
    store_.turn_ended_.notify_all();
  }

 private:
  LocalStore& store_;
  const Digest digest_;
};

LocalStore::LocalStore(const NodeOptions& options)
    : options_(options),
      files_(options),
      hold_(options.directory, [this] { return list_all(); }),
      cache_(options.cache_bytes),
      objects_(options.site.get()),
      claims_(/*is_alone=*/options.peers.size() <= 1) {
  // The graces that the last process granted are forgotten, so assume the longest that safety rests on.
  const SweepGuard::Protection longest{Clock::now() + options.lasting_grace, Clock::now() + options.brief_grace,
                                       SweepGuard::kEarlierHolders};
  for (const Digest& digest : list_all()) guard_.protect(digest, longest);
}

void LocalStore::put(const Digest& digest, ByteView bytes, Grace grace, Claim claim) {
  require(bytes.size() <= kMaxChunkBytes && digest_of(bytes) == digest, "a chunk was damaged on its way to the store");
  const Turn turn(*this, digest);
  // Bytes replace a pointer, since their writer may have found the site's store wanting.
  take(digest, bytes, !is_unsynced(digest) && has_good_copy(digest, /*follow=*/false), grace, claim);
}

void LocalStore::take(const Digest& digest, ByteView file, bool has_good_copy, Grace grace, Claim claim) {
  const bool claimed = checkpoint_of(grace, claim) != kNoClaim;
  if (claimed && claims_.is_released(claim)) fail(ErrorKind::unavailable, "the checkpoint is no longer wanted");
  if (has_good_copy) {
    claims_.add_use(digest, checkpoint_of(grace, claim));
  } else {
    // A file that can't be read just now may be good, and others may count on it. So only a new one takes its place.
    const bool is_new = files_.is_absent(digest);
    if (is_new) claims_.forget(digest);
    // A checkpoint leaves as much room as it takes, for its run's outputs.
    write(digest, file, /*room_to_leave=*/claimed ? claims_.bytes_added_by(claim) + file.size() : 0);
    if (!is_new) claims_.add_use(digest, checkpoint_of(grace, claim));
    if (is_new && claimed) {
      claims_.add_new({digest, file.size()}, claim);
      if (claims_.forget_if_unclaimed(digest)) erase(digest);
    }
  }
  set_checked(digest, files_.version(digest));
  if (grace == Grace::sent) guard_.expect_more_from(claim, Clock::now() + options_.brief_grace);
  protect(digest, grace, claim);
}

std::pair<uint64_t, Copy> LocalStore::reserve(const Digest& digest) {
  std::random_device random;
  const uint64_t id = std::uniform_int_distribution<uint64_t>()(random);
  const Turn turn(*this, digest);
  site_guard_.reserve(digest, id, Clock::now());
  const std::optional<uint64_t> size = files_.size(digest);
  if (!size || counts_as_missing(digest)) return {id, Copy::none};
  return {id, *size > kLongestPointer ? Copy::bytes : Copy::pointer};
}

SiteObject LocalStore::name_object(const ChunkRef& chunk) {
  const SiteObject object{chunk, random_nonce()};
  acquaintance_.note(object);
  return object;
}

void LocalStore::point(const SiteObject& object, const std::optional<std::string>& vouched, uint64_t reservation,
                       Grace grace, Claim claim) {
  const Digest& digest = object.chunk.digest;
  const Turn turn(*this, digest);
  const std::optional<Instant> reserved = site_guard_.redeem(digest, reservation);
  if (!reserved) fail(ErrorKind::not_found, "the reservation has lapsed");
  const std::optional<SiteObject> own = sound_pointer_of(digest);
  // Many workers may store the same bytes at once, and one look at the first object does for them all.
  const bool is_vouched_for = own == object || (own && objects_.was_read_after(*own, *reserved));
  const bool is_good = is_vouched_for || (!is_unsynced(digest) && has_good_copy(digest));
  // Repair hasn't read the object, and a copy that can't be read just now may be the last good one.
  if (!is_good && !files_.is_absent(digest)) {
    const Verdict verdict = ObjectJudge(options_.site.get()).judge(object, Scrutiny::afresh);
    expect_no_failure(verdict);
    require(verdict.kind == Verdict::good, "the object is lost");
  }
  take(digest, pointer_to(object), is_good, grace, claim);
  // The upload will ask about it, and leave little time for hashing.
  const std::optional<SiteObject> kept = grace == Grace::sent ? pointer_of(digest) : std::nullopt;
  if (vouched && kept == object) {
    objects_.note_sent(object, *vouched);
  } else if (vouched && kept) {
    objects_.judge_for_upload(*kept, {}, /*may_hash=*/true, Clock::now() - *reserved);
  }
}

std::optional<SiteObject> LocalStore::locate(const Digest& digest) {
  const Turn turn(*this, digest);
  const std::optional<SiteObject> object = sound_pointer_of(digest);
  if (object) site_guard_.note_told(*object);
  return object;
}

Need LocalStore::need_of(uint64_t sweep, const SiteObject& listed) {
  const Digest& digest = listed.chunk.digest;
  const Turn turn(*this, digest);
  std::optional<SiteObject> own;
  try {
    own = pointer_of(digest);
  } catch (const Error&) {
    set_unreadable(digest, true);
    return Need::spared;
  }
  const bool was_absent = objects_.flaw_of(digest) == Flaw::absent;
  if (own && (own == listed ? was_absent : !was_absent)) expect_no_failure(objects_.judge(*own, Scrutiny::no_hashing));
  if (own == listed) return counts_as_missing(digest) ? Need::spared : Need::pointed_to;
  // A backup's pointer may lead to any object of the chunk.
  if (site_guard_.spares(sweep, listed) || hold_.has(digest)) return Need::spared;
  return acquaintance_.need_of(listed);
}

Verdict LocalStore::judge(const SiteObject& object, Scrutiny scrutiny) {
  const Turn turn(*this, object.chunk.digest);
  return pointer_of(object.chunk.digest) == object ? objects_.judge(object, scrutiny) : Verdict();
}

std::optional<SiteObject> LocalStore::pointer_of(const Digest& digest) const {
  if (files_.size(digest) > kLongestPointer || files_.is_absent(digest)) return std::nullopt;
  return read_pointer(digest, files_.read(digest));
}

std::optional<SiteObject> LocalStore::sound_pointer_of(const Digest& digest) {
  return counts_as_missing(digest) ? std::nullopt : pointer_of(digest);
}

SharedBytes LocalStore::load(const SiteObject& object) {
  Bytes bytes = net::take_buffer(object.chunk.bytes);
  bytes.resize(object.chunk.bytes);
  return objects_.read(object, bytes) ? shared(std::move(bytes)) : nullptr;
}

void LocalStore::write(const Digest& digest, ByteView bytes, uint64_t room_to_leave) {
  const std::optional<FileVersion> before = files_.version(digest);
  try {
    files_.write(digest, bytes, room_to_leave);
  } catch (const Error&) {
    const bool is_untouched = files_.is_absent(digest) || (before && files_.version(digest) == before);
    const std::lock_guard lock(mutex_);
    if (!is_untouched) unsynced_.insert(digest);
    throw;
  }
  objects_.forget(digest);
  const std::lock_guard lock(mutex_);
  unreadable_.erase(digest);
  unsynced_.erase(digest);
}

void LocalStore::release(Claim claim) {
  for (const Digest& digest : claims_.release(claim)) {
    const Turn turn(*this, digest);
    if (claims_.forget_if_unclaimed(digest)) erase(digest);
  }
}

bool LocalStore::erase(const Digest& digest) {
  claims_.forget(digest);
  cache_.erase(digest);
  set_checked(digest, std::nullopt);
  objects_.forget(digest);
  return files_.remove(digest);
}

SharedBytes LocalStore::read(const ChunkRef& chunk) {
  SharedBytes bytes = cache_.find(chunk.digest);
  if (!bytes) {
    const Turn turn(*this, chunk.digest);
    bytes = cache_.find(chunk.digest);
    if (!bytes) bytes = load(chunk.digest);
    if (bytes) cache_.insert(chunk.digest, bytes, bytes->capacity());
  }
  if (!bytes || bytes->size() != chunk.bytes) fail(ErrorKind::not_found, "no copy");
  return bytes;
}

SharedBytes LocalStore::read_unclaimed(const Digest& digest) {
  const Turn turn(*this, digest);
  SharedBytes bytes = claims_.is_all_that_keeps(digest) ? nullptr : load(digest);
  if (!bytes) fail(ErrorKind::not_found, "no copy");
  return bytes;
}

bool LocalStore::keep(const ChunkRef& chunk, Grace grace, Claim claim, Instant check_until, const Uploader& uploader) {
  const Turn turn(*this, chunk.digest);
  const std::optional<FileVersion> version = files_.version(chunk.digest);
  if (!version || counts_as_missing(chunk.digest)) return false;
  const std::optional<SiteObject> object = version->bytes == chunk.bytes ? std::nullopt : pointer_of(chunk.digest);
  if ((object ? object->chunk.bytes : version->bytes) != chunk.bytes) return false;
  bool is_good = is_checked(chunk.digest, *version);
  const bool may_hash = Clock::now() < check_until;
  if (object && grace == Grace::named && claim != kNoClaim) objects_.end_upload(*object);
  // An object can change without a trace in its pointer, and a user who is told that it is held may drop the last copy.
  if (object && (grace == Grace::sent || (!is_good && may_hash))) {
    if (!is_good && !may_hash) objects_.forget_uploads(*object);
    const Verdict verdict = grace == Grace::sent
                                ? objects_.judge_for_upload(*object, uploader, may_hash, options_.named_grace)
                                : objects_.judge(*object, Scrutiny::afresh);
    if (verdict.kind == Verdict::bad) return false;
    is_good = verdict.kind == Verdict::good;
  } else if (!is_good && may_hash) {
    if (!has_good_copy(chunk.digest)) return false;
    is_good = true;
  }
  if (is_good) set_checked(chunk.digest, version);
  claims_.add_use(chunk.digest, checkpoint_of(grace, claim));
  protect(chunk.digest, grace, claim);
  return is_good || claim == kNoClaim;
}

void LocalStore::hold(Duration time) {
  hold_.begin(time);
  claims_.forget_all();
}

uint64_t LocalStore::begin_sweep() {
  hold_.begin_sweep();
  const Instant now = Clock::now();
  const uint64_t sweep = guard_.begin_sweep(now);
  claims_.begin_sweep(sweep);
  site_guard_.begin_sweep(sweep, now);
  const std::lock_guard lock(mutex_);
  absl::erase_if(checked_, [&](const auto& entry) { return entry.second.last_used + options_.lasting_grace <= now; });
  return sweep;
}

std::vector<Digest> LocalStore::list(uint32_t shard) {
  std::vector<Digest> digests = files_.list(shard);
  std::erase_if(digests, [this](const Digest& digest) { return counts_as_missing(digest); });
  return digests;
}

bool LocalStore::remove(uint64_t sweep, const Digest& digest) {
  const Turn turn(*this, digest);
  return guard_.may_remove(sweep, digest) && !hold_.spares(digest) && erase(digest);
}

uint64_t LocalStore::scrub(const Digest& digest, Scrutiny scrutiny) {
  const Turn turn(*this, digest);
  const uint64_t bytes = files_.size(digest).value_or(0);
  files_.uncache(digest);
  if (has_good_copy(digest, /*follow=*/false) || is_unreadable(digest)) return bytes;
  const std::optional<SiteObject> object = pointer_of(digest);
  if (!object) return bytes;
  expect_no_failure(objects_.judge(*object, scrutiny));
  return object->chunk.bytes;
}

SharedBytes LocalStore::load(const Digest& digest, bool follow) {
  SharedBytes bytes;
  try {
    bytes = shared(files_.read(digest));
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::not_found) return nullptr;
    set_unreadable(digest, true);
    throw;
  }
  set_unreadable(digest, false);
  if (digest_of(*bytes) == digest) return bytes;
  if (const std::optional<SiteObject> object = read_pointer(digest, *bytes)) return follow ? load(*object) : nullptr;
  spdlog::warn("the store in {} had a damaged copy of {}, and removed it", options_.directory.string(), to_hex(digest));
  claims_.doubt();
  set_unreadable(digest, !files_.remove(digest));
  return nullptr;
}

bool LocalStore::has_good_copy(const Digest& digest, bool follow) {
  try {
    return !files_.is_absent(digest) && load(digest, follow);
  } catch (const Error& error) {
    spdlog::warn("{}", error.what());
    return false;
  }
}

void LocalStore::protect(const Digest& digest, Grace grace, Claim claim) {
  const Instant now = Clock::now(), hour = now + options_.lasting_grace;
  SweepGuard::Protection protection{hour, now + options_.brief_grace};
  if (grace == Grace::brief) protection = {now + options_.brief_grace};
  if (grace == Grace::extended) protection = {now + options_.extended_grace};
  if (grace == Grace::of_attempt) protection = {hour, now, claim};
  if (grace == Grace::sent) protection = {hour, now + options_.named_grace, claim};
  if (grace == Grace::named) protection = {hour, now + options_.named_grace};
  if (hold_.note_use(digest)) claims_.forget(digest);
  const std::lock_guard lock(mutex_);
  guard_.protect(digest, protection);
  if (grace == Grace::named) guard_.drop_holder(digest, claim);
}

std::vector<Digest> LocalStore::list_all() const {
  std::vector<Digest> digests;
  for (uint32_t shard = 0; shard < kShards; ++shard) std::ranges::copy(files_.list(shard), std::back_inserter(digests));
  return digests;
}

void LocalStore::set_unreadable(const Digest& digest, bool unreadable) {
  const std::lock_guard lock(mutex_);
  if (unreadable) {
    unreadable_.insert(digest);
  } else {
    unreadable_.erase(digest);
  }
}

bool LocalStore::is_unreadable(const Digest& digest) {
  const std::lock_guard lock(mutex_);
  return unreadable_.contains(digest);
}

bool LocalStore::is_unsynced(const Digest& digest) {
  const std::lock_guard lock(mutex_);
  return unsynced_.contains(digest);
}

bool LocalStore::counts_as_missing(const Digest& digest) {
  return is_unreadable(digest) || is_unsynced(digest) || objects_.flaw_of(digest) != Flaw::none;
}

void LocalStore::set_checked(const Digest& digest, const std::optional<FileVersion>& version) {
  const std::lock_guard lock(mutex_);
  if (version) {
    checked_[digest] = {*version, Clock::now()};
  } else {
    checked_.erase(digest);
  }
}

bool LocalStore::is_checked(const Digest& digest, const FileVersion& version) {
  const std::lock_guard lock(mutex_);
  const auto found = checked_.find(digest);
  return found != checked_.end() && found->second.version == version;
}

}  // namespace loomsplit::store
