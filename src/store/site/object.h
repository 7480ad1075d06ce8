// The site's own store, a shared folder or an S3 bucket, holds large chunks as *objects*. A node's copy of such a chunk
// is a *pointer* to one. So grace, claims, holds and collection deal in copies as ever, and an object goes once no node
// points to it. No name is used twice, so a deletion that arrives late does no harm.
#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"
#include "s3/request.h"
#include "store/blob.h"

namespace loomsplit::store {

/// Random. Whoever knows it may be able to read the object, so it goes into no message for people.
using Nonce = std::array<uint8_t, 16>;
Nonce random_nonce();

struct SiteObject {
  ChunkRef chunk;
  Nonce nonce{};

  bool operator==(const SiteObject&) const = default;
  void serialize(auto& archive) { archive(chunk, nonce); }
};

/// "<first two digits>/<digest>-<bytes>-<nonce>"
std::string name_of(const SiteObject& object);
std::optional<SiteObject> object_named(std::string_view name);

constexpr uint64_t kLongestPointer = 256;
Bytes pointer_to(const SiteObject& object);
/// No chunk can pass for one, since it would have to contain its own digest.
std::optional<SiteObject> read_pointer(const Digest& digest, ByteView file);

enum class Copy : uint8_t { none, bytes, pointer };
/// What an object is to a node.
enum class Need : uint8_t {
  none,
  spared,
  pointed_to,  ///< By a pointer that counts as a copy.
  unheard_of,  ///< It needs it no more than with `none`, but earlier records may. See `Acquaintance`.
};

/// How closely an object is looked at.
enum class Scrutiny : uint8_t {
  no_hashing,  ///< Only at its size and version.
  if_changed,  ///< It is hashed unless that version is known to be good.
  afresh,
};

/// Only `good` confirms a write, or lets another object of the chunk go. Only `bad` counts as a loss.
struct Verdict {
  enum Kind : uint8_t { good, bad, unknown };
  Kind kind = unknown;
  std::string failure;  ///< Of the site's store, if that is why it is unknown.
};

/// A probe is a file that one node makes and the others look for. Their settings can't show that they share a location.
enum class ProbeStep : uint8_t { make, look, remove };

/// Lets its bearer read one object, or write it.
struct SitePass {
  std::optional<s3::Server> server;
  std::string target;  ///< A signed URL's path and query, or without a server a file's path.

  void serialize(auto& archive) { archive(server, target); }
};

}  // namespace loomsplit::store
