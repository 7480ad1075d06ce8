// Which releases of etcd may be used, and on which data.
#pragma once

#include <compare>
#include <filesystem>
#include <string>

namespace loomsplit::launch {

struct EtcdRelease {
  int major = 0;
  int minor = 0;
  int patch = 0;

  /// From text such as "3.5.16". Throws `invalid`.
  static EtcdRelease parse(const std::string& text);
  std::string name() const;
  auto operator<=>(const EtcdRelease&) const = default;
};

struct EtcdProgram {
  std::filesystem::path path;
  EtcdRelease release;
};

/// The one on `PATH`. Throws `not_found` if there is none, and `invalid` if its release isn't supported.
EtcdProgram find_etcd();

/// Throws if another series has been installed in its place.
void check_not_replaced(const EtcdProgram& etcd);

/// Whether starting `release` changes data that `last_used` wrote for good. Throws `invalid` if it can't use that data.
bool converts(const EtcdRelease& release, const EtcdRelease& last_used);

}  // namespace loomsplit::launch
