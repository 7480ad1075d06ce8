#pragma once

#include <array>
#include <memory>

#include "base/bytes.h"

struct evp_pkey_st;

namespace loomsplit::transport {

/// An X25519 key that a worker draws when it starts, and never stores. Machines may share a certificate, but not this.
class ProcessKey {
 public:
  using Public = std::array<uint8_t, 32>;

  ProcessKey();

  const Public& public_part() const { return public_; }
  /// A secret that only the holders of the two keys can work out. Throws `invalid` for a key that allows none.
  Bytes agree_with(const Public& other) const;

 private:
  std::shared_ptr<evp_pkey_st> key_;
  Public public_{};
};

}  // namespace loomsplit::transport
