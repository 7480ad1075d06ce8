#include "api/token.h"

#include <absl/strings/escaping.h>

#include "net/credentials.h"
#include "store/digest.h"

namespace loomsplit::api {

// The prefix lets people and secret scanners tell what a stray token is for.
std::string make_token() { return "loomsplit_" + absl::WebSafeBase64Escape(net::random_bytes(32)); }

// A token has too much entropy to be guessed, so it needs no salt and no slow hash.
std::string hash_token(std::string_view token) { return store::to_hex(store::digest_of(token)); }

}  // namespace loomsplit::api
