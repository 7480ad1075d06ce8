#include "api/body_digest.h"

#include <absl/strings/match.h>
#include <openssl/evp.h>

#include <memory>

#include "base/error.h"
#include "store/digest.h"

namespace loomsplit::api {
namespace {

constexpr char kHeader[] = "loomsplit-sha256";

}  // namespace

void add_body_digest(net::HttpHeaders& headers, ByteView body) {
  headers[kHeader] = store::to_hex(store::digest_of(body));
}

void add_body_digest(net::HttpHeaders& headers, const std::function<void(const net::BodySink&)>& write) {
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> hash(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  ensure(hash && EVP_DigestInit(hash.get(), EVP_sha256()) == 1, "SHA-256 failed");
  write(
      [&](ByteView piece) { ensure(EVP_DigestUpdate(hash.get(), piece.data(), piece.size()) == 1, "SHA-256 failed"); });
  store::Digest digest;
  ensure(EVP_DigestFinal(hash.get(), digest.data(), nullptr) == 1, "SHA-256 failed");
  headers[kHeader] = store::to_hex(digest);
}

void check_body_digest(const net::HttpHeaders& headers, ByteView body) {
  const auto digest = headers.find(kHeader);
  if (digest == headers.end() || absl::EqualsIgnoreCase(digest->second, store::to_hex(store::digest_of(body)))) return;
  fail(ErrorKind::unavailable, "the data was damaged on its way: its hash is wrong");
}

}  // namespace loomsplit::api
