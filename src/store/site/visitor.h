#pragma once

#include <map>
#include <mutex>

#include "base/file.h"
#include "s3/client.h"
#include "store/site/object.h"
#include "store/site/way.h"

namespace loomsplit::store {

/// Uses passes. Blocking and thread-safe. Its errors must go through `as_site_failure`.
class SiteVisitor {
 public:
  explicit SiteVisitor(s3::Patience patience) : patience_(std::move(patience)), way_(patience_) {}

  /// Returns whether there is such an object, of just that size. This machine's cache could hide that a file has
  /// rotted.
  bool read(const SitePass& pass, std::span<char> out, Caching caching);
  /// A file's name is durable only after `Site::settle`. A bucket's pass needs the checksum that it was made for.
  /// If it throws, the name is spent: what may be left there can read rightly from a cache, and be on no disk.
  void write(const SitePass& pass, ByteView bytes, const std::string& checksum = "");
  /// Returns once its folder or server gives any answer.
  void knock(const SitePass& pass, const std::stop_token& stop);

  SiteWay& way() { return way_; }
  std::shared_ptr<s3::Link> link_to(const s3::Server& server);

 private:
  s3::Client client_for(const s3::Server& server, const std::string& target);

  const s3::Patience patience_;
  SiteWay way_;
  std::mutex mutex_;
  std::map<s3::Server, std::shared_ptr<s3::Link>> links_;
};

/// The same for the processes of one account on one machine, which can read each other's files anyway.
std::string own_account();

}  // namespace loomsplit::store
