#pragma once

#include <cstdint>
#include <string>

namespace loomsplit::net {

struct Address {
  std::string host;
  uint16_t port = 0;

  auto operator<=>(const Address&) const = default;
  void serialize(auto& archive) { archive(host, port); }
};

}  // namespace loomsplit::net
