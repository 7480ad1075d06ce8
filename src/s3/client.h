#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "s3/link.h"

namespace loomsplit::s3 {

/// S3's limits on an upload. Only its last part may be smaller.
constexpr uint64_t kLeastPartBytes = uint64_t{5} << 20, kMostPartBytes = uint64_t{5} << 30;
constexpr uint32_t kMostParts = 10'000;

/// The nodes of one server may have different clocks.
constexpr std::chrono::seconds kMostSkew(15);

struct Version {
  uint64_t bytes = 0;  ///< Of the whole object or part.
  std::string etag;    ///< With its quotes.

  bool operator==(const Version&) const = default;
};

struct Listed {
  std::string key;
  Version version;
  WallTime modified;  ///< By the clock that judges signatures.
};

struct Page {
  std::vector<Listed> objects;
  std::string next;  ///< Empty on the last page. Any other may lack objects.
};

struct Upload {
  Object object;
  std::string id;
};

/// By number, from 1.
using Parts = std::map<uint32_t, Version>;

enum class Replace : bool { no, yes };

/// The object no longer has the ETag that was asked for.
struct Changed : Error {
  Changed() : Error(ErrorKind::invalid, "it changed while it was being read") {}
};

/// Of objects that were written together, as a Zarr store's are: whether one's ETag has turned out to be its MD5.
/// Some servers make ETags that only look so.
using EtagsAreChecksums = std::atomic<bool>;

/// For a process that holds the keys. Either this machine's clock or the answers' `Date` may be wrong. So without
/// `Link::judges_time`, a signature is good for `lifetime` by both, unless they are over a day apart.
Sign signing_with(std::shared_ptr<const Link> link, Keys keys,
                  std::chrono::seconds lifetime = std::chrono::minutes(15));

/// S3's operations. Each is a signed URL, so a process without keys can have another one sign. Blocking, thread-safe
/// and cheap to copy. Errors don't name the object, and after `unavailable` a write may or may not have happened.
class Client {
 public:
  Client(std::shared_ptr<Link> link, Sign sign, Patience patience = {})
      : link_(std::move(link)), sign_(std::move(sign)), patience_(std::move(patience)) {}

  Client with(Patience patience) const { return {link_, sign_, std::move(patience)}; }
  Client stopped_by(const std::stop_token& stop) const;
  Client only_at(Nodes nodes) const;

  const Server& server() const { return link_->server(); }
  void note_write(WallTime modified, Instant answered) const { link_->note_write(modified, answered); }
  Instant last_transfer() const { return link_->last_transfer(); }

  // These four give nothing if there is no such object. They sign `{"GET", object}`, and past its end also "HEAD".
  std::optional<Version> find(const Object& object) const;
  /// Fills as much of `out`, which isn't empty, as the object has from `offset` on. With an `etag`, throws `Changed`.
  std::optional<Version> read_unchecked(const Object& object, uint64_t offset, std::span<char> out,
                                        const std::string& etag = "") const;
  // Without TLS these two read until two answers agree, unless one is the whole object, and its MD5 is the ETag.
  std::optional<Bytes> get(const Object& object) const;
  /// Once `siblings` is set, which this does, a whole object must match an ETag that looks like an MD5.
  std::optional<Version> read(const Object& object, uint64_t offset, std::span<char> out, const std::string& etag = "",
                              EtagsAreChecksums* siblings = nullptr) const;

  /// Whether the object is just those parts, end to end. False if their ETags aren't MD5s. It reads it all.
  bool consists_of(const Object& object, const Parts& parts) const;

  /// False if it mustn't replace what is there, which may be the work of its own earlier try. Some servers replace all
  /// the same: see `Examiner`.
  bool put(const Object& object, ByteView bytes, Replace replace = Replace::yes) const;
  /// It need not exist.
  void remove(const Object& object) const;

  /// Of the objects whose keys start with the prefix's. `from` is an earlier page's `next`.
  Page list_page(const Object& prefix, const std::string& from = "", uint32_t most = kPageEntries) const;
  std::vector<Listed> list(const Object& prefix, uint32_t page = kPageEntries) const;

  /// A repeated try may leave an empty upload behind.
  Upload begin_upload(const Object& object, const std::map<std::string, std::string>& headers = {}) const;
  Version put_part(const Upload& upload, uint32_t number, ByteView bytes) const;
  /// False as for `put`. Throws `not_found` if the upload has ended, perhaps by its own earlier try.
  bool complete(const Upload& upload, const Parts& parts, Replace replace = Replace::yes) const;
  /// It may have ended.
  void abort(const Upload& upload) const;
  Parts list_parts(const Upload& upload, uint32_t page = kPageEntries) const;

  /// Signs the removal now. The result sends it, only once, and the server refuses it once that has expired.
  std::function<void()> prepare_removal(const Object& object, const Validity& validity) const;
  /// The same for a `put` that replaces nothing. Each call is one try, and all expire together.
  std::function<bool()> prepare_creation(const Object& object, Bytes bytes, const Validity& validity) const;

  /// For any other operation.
  Reply send(const Call& call) const { return link_->send(call, sign_, patience_); }

 private:
  static constexpr uint32_t kPageEntries = 1000;

  std::optional<Version> read_once(const Object& object, uint64_t offset, std::span<char> out, const std::string& etag,
                                   bool& is_encrypted) const;
  /// A client that sends just that request, once. Its signature is made now.
  Client for_one_try(const Request& request) const;

  std::shared_ptr<Link> link_;
  Sign sign_;
  Patience patience_;
};

}  // namespace loomsplit::s3
