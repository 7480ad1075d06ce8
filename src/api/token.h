#pragma once

#include <string>
#include <string_view>

namespace loomsplit::api {

/// A fresh random token.
std::string make_token();

/// What the cluster stores in place of a token: its SHA-256, in hex.
std::string hash_token(std::string_view token);

}  // namespace loomsplit::api
