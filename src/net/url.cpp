#include <absl/strings/ascii.h>

#include <charconv>

#include "base/error.h"
#include "net/http_client.h"

namespace loomsplit::net {

std::string url_encode(std::string_view text) {
  std::string encoded;
  for (const unsigned char c : text) {
    const bool unreserved = absl::ascii_isalnum(c) || c == '-' || c == '.' || c == '_' || c == '~';
    encoded += unreserved ? std::string(1, static_cast<char>(c)) : fmt::format("%{:02X}", c);
  }
  return encoded;
}

std::string url_decode(std::string_view text) {
  std::string decoded;
  for (size_t i = 0; i < text.size(); ++i) {
    auto c = static_cast<uint8_t>(text[i]);
    if (c == '%') {
      const std::string_view digits = text.substr(i + 1, 2);
      require(std::from_chars(digits.begin(), digits.end(), c, 16).ptr == digits.begin() + 2,
              "a '%' in the URL lacks its two digits");
      i += 2;
    }
    decoded += static_cast<char>(c);
  }
  return decoded;
}

Url parse_url(std::string_view text) {
  const std::string lower = absl::AsciiStrToLower(std::string(text));
  Url url{.tls = lower.starts_with("https://")};
  require(url.tls || lower.starts_with("http://"), "the URL '{}' must start with http:// or https://", text);
  std::string authority = lower.substr(lower.find("//") + 2);
  while (authority.ends_with('/')) authority.pop_back();
  require(authority.find('/') == std::string::npos, "the URL '{}' must have no path", text);
  if (authority.ends_with(']') || authority.find(':') == std::string::npos) authority += url.tls ? ":443" : ":80";
  url.address = parse_address(authority);
  return url;
}

std::string to_string(const Url& url) { return (url.tls ? "https://" : "http://") + to_string(url.address); }

}  // namespace loomsplit::net
