#include "s3/signer.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/time/time.h>
#include <openssl/hmac.h>
#include <openssl/md5.h>
#include <openssl/sha.h>

#include <algorithm>

#include "base/error.h"
#include "net/http_client.h"
#include "net/openssl_guard.h"

namespace loomsplit::s3 {
namespace {

constexpr const char* kAlgorithm = "AWS4-HMAC-SHA256";
constexpr const char* kTimeField = "X-Amz-Date";
constexpr const char* kLifetimeField = "X-Amz-Expires";

std::string text_of(WallTime time) {
  return absl::FormatTime("%Y%m%dT%H%M%SZ", absl::FromChrono(time), absl::UTCTimeZone());
}

const unsigned char* bytes_of(ByteView text) { return reinterpret_cast<const unsigned char*>(text.data()); }

Bytes digest(const auto& compute, size_t size = SHA256_DIGEST_LENGTH) {
  Bytes out(size, '\0');
  const net::OpenSslGuard guard;
  ensure(compute(reinterpret_cast<unsigned char*>(out.data())) != nullptr, "OpenSSL can't hash");
  return out;
}

Bytes sha256(ByteView text) {
  return digest([&](unsigned char* out) { return SHA256(bytes_of(text), text.size(), out); });
}

}  // namespace

std::string checksum_of(ByteView body) {
  const auto md5 = [&](unsigned char* out) {
    return EVP_Digest(body.data(), body.size(), out, nullptr, EVP_md5(), nullptr) == 1 ? out : nullptr;
  };
  return absl::Base64Escape(digest(md5, MD5_DIGEST_LENGTH));
}

Bytes hmac(ByteView key, ByteView text) {
  return digest([&](unsigned char* out) {
    return HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), bytes_of(text), text.size(), out, nullptr);
  });
}

Request limited(Request request, const Validity& validity) {
  request.query[kTimeField] = text_of(validity.from);
  request.query[kLifetimeField] = std::to_string(validity.lifetime.count());
  return request;
}

bool is_guarded(const Server& server) {
  return std::ranges::all_of(server.endpoints, [](const std::string& url) { return net::parse_url(url).tls; });
}

std::string host_of(const Server& server) {
  require(!server.endpoints.empty(), "an S3 server needs an endpoint");
  const net::Url url = net::parse_url(server.endpoints.front());
  const std::string host = to_string(url.address);
  return url.address.port == (url.tls ? 443 : 80) ? host.substr(0, host.rfind(':')) : host;
}

std::string path_of(const Object& object) {
  validate(object);
  const std::string key = absl::StrReplaceAll(net::url_encode(object.key), {{"%2F", "/"}});
  return "/" + object.bucket + (key.empty() ? "" : "/" + key);
}

Signer::Signer(const Server& server, Keys keys)
    : host_(host_of(server)), region_(server.region), keys_(std::move(keys)) {
  require(!keys_.access_key.empty() && !keys_.secret_key.empty(), "an S3 server needs an access key and a secret key");
}

std::string Signer::sign(const Request& request, WallTime from, std::chrono::seconds lifetime) const {
  const std::string time = request.query.contains(kTimeField) ? request.query.at(kTimeField) : text_of(from);
  const std::vector<std::string> steps{time.substr(0, time.find('T')), region_, "s3", "aws4_request"};
  const std::string scope = absl::StrJoin(steps, "/");

  std::map<std::string, std::string> headers = request.headers;
  headers["host"] = host_;
  std::string lines, names;
  for (const auto& [name, value] : headers) {
    lines += fmt::format("{}:{}\n", name, value);
    names += (names.empty() ? "" : ";") + name;
  }

  std::map<std::string, std::string> encoded{{"X-Amz-Algorithm", kAlgorithm},
                                             {"X-Amz-Credential", net::url_encode(keys_.access_key + "/" + scope)},
                                             {kTimeField, time},
                                             {"X-Amz-SignedHeaders", net::url_encode(names)}};
  if (!keys_.session_token.empty()) encoded["X-Amz-Security-Token"] = net::url_encode(keys_.session_token);
  for (const auto& [name, value] : request.query) encoded.emplace(net::url_encode(name), net::url_encode(value));
  encoded.emplace(kLifetimeField, std::to_string(lifetime.count()));
  const std::string path = path_of(request.object), query = absl::StrJoin(encoded, "&", absl::PairFormatter("="));

  const std::string canonical =
      fmt::format("{}\n{}\n{}\n{}\n{}\nUNSIGNED-PAYLOAD", request.method, path, query, lines, names);
  const std::string text =
      fmt::format("{}\n{}\n{}\n{}", kAlgorithm, time, scope, absl::BytesToHexString(sha256(canonical)));
  Bytes key = "AWS4" + keys_.secret_key;
  for (const std::string& step : steps) key = hmac(key, step);
  return fmt::format("{}?{}&X-Amz-Signature={}", path, query, absl::BytesToHexString(hmac(key, text)));
}

}  // namespace loomsplit::s3
