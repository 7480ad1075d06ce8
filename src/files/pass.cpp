#include "files/pass.h"

#include <absl/strings/ascii.h>
#include <openssl/crypto.h>

#include <set>

#include "base/codec.h"
#include "files/manifest.h"

namespace loomsplit::files {
namespace {

constexpr size_t kSealBytes = 32;

bool has_only(const std::map<std::string, std::string>& fields, const std::set<std::string>& names) {
  return std::ranges::all_of(fields, [&](const auto& field) { return names.contains(field.first); });
}

}  // namespace

bool Pass::covers(const s3::Request& request) const {
  auto [method, object, query, headers] = request;
  const std::string path = to_string(object);
  if (!has_only(headers, {"if-none-match", kClaimHeader, s3::kChecksumHeader})) return false;
  if (object.key.empty()) {
    return method == "GET" && has_only(query, {"list-type", "prefix", "max-keys", "continuation-token"}) &&
           lies_in_any(folder_of(to_string(s3::parse_object(path + "/" + query["prefix"]))), drafts);
  }
  if (query.empty()) {
    const bool reads = method == "GET" || method == "HEAD";
    return (reads && lies_in_any(path, inputs)) || ((reads || method == "PUT") && lies_in_any(path, drafts));
  }
  if (!lies_in_any(path, outputs)) return false;
  if (method == "POST") return has_only(query, {"uploads"}) && query["uploads"].empty();
  // A server that overlooked an odd value would take it for a plain `PUT`.
  const std::string& number = query["partNumber"];
  return method == "PUT" && !query["uploadId"].empty() && query.size() == 2 && !number.empty() &&
         std::ranges::all_of(number, absl::ascii_isdigit);
}

void Pass::expect_current(const s3::Request& request, s3::WallTime now) const {
  const std::string path = to_string(request.object);
  if (now > readable_until && request.query.empty() && !lies_in_any(path, drafts))
    fail(ErrorKind::unavailable, "the worker's pass for it has run out, or a coordinator's clock is wrong");
}

Bytes Pass::sealed_with(ByteView key) const {
  const Bytes text = codec::encode(*this);
  return s3::hmac(key, text) + text;
}

Pass Pass::unsealed(ByteView sealed, ByteView key) {
  if (sealed.size() < kSealBytes ||
      CRYPTO_memcmp(sealed.data(), s3::hmac(key, sealed.substr(kSealBytes)).data(), kSealBytes) != 0)
    fail(ErrorKind::unavailable, "the worker has no pass for it: do all coordinators have the same S3 keys?");
  return codec::decode<Pass>(sealed.substr(kSealBytes));
}

}  // namespace loomsplit::files
