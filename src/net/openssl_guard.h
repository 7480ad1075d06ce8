#pragma once

namespace loomsplit::net {

/// Keeps other threads from forking while it lasts. OpenSSL takes global locks and does nothing about a fork, so a
/// child of a Python program would find one held for ever. Hold one around each call that a client's threads make, and
/// never two at once, or while waiting.
class OpenSslGuard {
 public:
  OpenSslGuard();
  OpenSslGuard(const OpenSslGuard&) = delete;
  ~OpenSslGuard();
};

}  // namespace loomsplit::net
