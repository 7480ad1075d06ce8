#include "net/address.h"

#include <absl/strings/ascii.h>
#include <arpa/inet.h>

#include <algorithm>
#include <charconv>

#include "base/error.h"

namespace loomsplit::net {
namespace {

bool is_host(const std::string& host, bool bracketed) {
  if (in6_addr parsed; bracketed) return inet_pton(AF_INET6, host.c_str(), &parsed) == 1;
  return !host.empty() &&
         std::ranges::all_of(host, [](char c) { return absl::ascii_isalnum(c) || c == '.' || c == '-' || c == '_'; });
}

}  // namespace

Address parse_address(std::string_view text) {
  const size_t colon = text.rfind(':');
  require(colon != text.npos && !text.ends_with(']'), "the address '{}' has no port: write host:port", text);

  const std::string_view host = text.substr(0, colon);
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  Address address{.host = std::string(bracketed ? host.substr(1, host.size() - 2) : host)};
  require(is_host(address.host, bracketed), "the address '{}' has no valid host: write host:port or [::1]:port", text);

  const auto [end, error] = std::from_chars(text.begin() + colon + 1, text.end(), address.port);
  require(error == std::errc{} && end == text.end(), "the port of '{}' must be a number up to 65535", text);
  return address;
}

std::string to_string(const Address& address) {
  if (address.host.find(':') != std::string::npos) return fmt::format("[{}]:{}", address.host, address.port);
  return fmt::format("{}:{}", address.host, address.port);
}

bool is_loopback(const Address& address) {
  if (in_addr v4; inet_pton(AF_INET, address.host.c_str(), &v4) == 1) return ntohl(v4.s_addr) >> 24 == IN_LOOPBACKNET;
  if (in6_addr v6; inet_pton(AF_INET6, address.host.c_str(), &v6) == 1) return IN6_IS_ADDR_LOOPBACK(&v6);
  return address.host == "localhost";
}

}  // namespace loomsplit::net
