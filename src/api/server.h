// The HTTP API that clients talk to. Any coordinator serves it; docs/researchers/http-api.md describes it.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "net/address.h"

namespace loomsplit::coordinator {
class Coordinator;
}

namespace loomsplit::api {

struct ServerOptions {
  /// Port 0 picks a free one. Any host but loopback needs TLS and `admin_token_hash`.
  net::Address listen{"127.0.0.1", 7070};
  /// PEM files. Without them the server speaks plain HTTP.
  std::filesystem::path certificate;
  std::filesystem::path private_key;
  /// `hash_token` of the token of the user "admin". Without it there are no tokens: only this process's Unix user is
  /// served, under any name that it gives.
  std::string admin_token_hash;
  /// Throws while the records may yet be given up. Then nothing is changed, and no token is called wrong.
  std::function<void()> check_may_change = [] {};
  /// Throws if `admin_token_hash` may be out of date.
  std::function<void()> check_admin_token = [] {};
};

/// Serves from its own threads, from construction until destruction. The coordinator must outlive it.
/// It uses the keys under "api/" in etcd, and tells the coordinator which chunks the users' uploads keep.
class Server {
 public:
  Server(const ServerOptions& options, coordinator::Coordinator& coordinator);
  ~Server();

  net::Address address() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace loomsplit::api
