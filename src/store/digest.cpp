#include "store/digest.h"

#include <openssl/evp.h>

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <cctype>

#include "base/error.h"
#include "net/openssl_guard.h"

namespace loomsplit::store {

Digest digest_of(ByteView bytes) {
  const net::OpenSslGuard guard;
  // Looking it up takes longer than hashing a small chunk.
  static const EVP_MD* const kSha256 = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  Digest digest;
  ensure(EVP_Digest(bytes.data(), bytes.size(), digest.data(), nullptr, kSha256, nullptr) == 1, "SHA-256 failed");
  return digest;
}

std::string to_hex(const Digest& digest) {
  std::string text;
  boost::algorithm::hex_lower(digest.begin(), digest.end(), std::back_inserter(text));
  return text;
}

bool is_hex_digest(std::string_view text) {
  return text.size() == 2 * sizeof(Digest) && std::ranges::all_of(text, [](uint8_t c) { return std::isxdigit(c); });
}

Digest digest_from_hex(std::string_view text) {
  require(is_hex_digest(text), "'{:.80}' is not a SHA-256 digest, which has 64 hexadecimal digits", text);
  Digest digest;
  boost::algorithm::unhex(text.begin(), text.end(), digest.data());
  return digest;
}

}  // namespace loomsplit::store
