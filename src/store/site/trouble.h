#pragma once

#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "base/time.h"

namespace loomsplit::store {

class Site;

/// Each is empty if all is well.
struct SiteReport {
  std::string failure;    ///< Why the node can't use the site's store.
  std::string complaint;  ///< `Site::objection`, or else a complaint from the last minute.

  static constexpr char kNoSection[] = "its configuration has no [site_store]";
  bool lacks_section() const { return failure == kNoSection; }

  void serialize(auto& archive) { archive(failure, complaint); }
};

/// What a node knows against the site's store, at whose label it keeps looking. Thread-safe.
class SiteTroubles {
 public:
  /// `site` may be null.
  explicit SiteTroubles(Site* site);

  void hear(const std::string& complaint);
  SiteReport report() const;

 private:
  void look(Site& site);

  mutable std::mutex mutex_;
  SiteReport report_;
  std::optional<std::string> objection_;
  Instant complained_at_;
  Instant looking_since_ = Instant::max();
  std::jthread thread_;
};

}  // namespace loomsplit::store
