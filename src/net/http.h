// What the HTTP server and client share.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "base/bytes.h"

namespace loomsplit::net {

/// Names that were received are in lower case.
using HttpHeaders = std::map<std::string, std::string, std::less<>>;

/// Takes the next piece of a body. A piece may end anywhere.
using BodySink = std::function<void(ByteView piece)>;

/// Percent-encodes one segment of a path, or one name or value of a query.
std::string url_encode(std::string_view text);
/// Throws `invalid` if a percent sign lacks its two digits.
std::string url_decode(std::string_view text);

}  // namespace loomsplit::net
