#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace loomsplit::net {

struct Address {
  std::string host;
  uint16_t port = 0;

  auto operator<=>(const Address&) const = default;
  void serialize(auto& archive) { archive(host, port); }
};

/// Reads "host:port" or "[IPv6 address]:port". Throws `invalid`.
Address parse_address(std::string_view text);

std::string to_string(const Address& address);

/// True for "localhost", 127.0.0.0/8 and ::1. It looks up no name.
bool is_loopback(const Address& address);

}  // namespace loomsplit::net
