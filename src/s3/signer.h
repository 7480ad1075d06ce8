#pragma once

#include <chrono>

#include "base/bytes.h"
#include "s3/request.h"

namespace loomsplit::s3 {

/// It has no `serialize`, so that no message can carry it.
struct Keys {
  std::string access_key, secret_key;
  std::string session_token;  ///< Of temporary keys.
};

using WallTime = std::chrono::system_clock::time_point;

/// Signs URLs with Signature Version 4. Such a URL shows the access key's name, but not the secret. Thread-safe.
class Signer {
 public:
  /// Throws `invalid`.
  Signer(const Server& server, Keys keys);

  /// The path and query.
  std::string sign(const Request& request, WallTime from, std::chrono::seconds lifetime) const;

 private:
  std::string host_, region_;
  Keys keys_;
};

/// When a signature is good, by the server's clock.
struct Validity {
  WallTime from;
  std::chrono::seconds lifetime;
};
/// A signer keeps to that, whatever times it is given itself.
Request limited(Request request, const Validity& validity);

constexpr char kChecksumHeader[] = "content-md5";
/// That header's value. Of S3's checksums, only this one is checked by every server.
std::string checksum_of(ByteView body);

Bytes hmac(ByteView key, ByteView text);
/// Whether all its endpoints have TLS.
bool is_guarded(const Server& server);
/// The `host` header of all its requests. Throws `invalid`.
std::string host_of(const Server& server);
/// "/BUCKET/KEY", encoded.
std::string path_of(const Object& object);

}  // namespace loomsplit::s3
