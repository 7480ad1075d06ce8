// The two kinds of site's store. Paths start at its location.
#pragma once

#include "store/site/site.h"

namespace loomsplit::store {

class Site::Place {
 public:
  virtual ~Place() = default;

  virtual void write_label(const std::string& path) = 0;
  virtual SitePass pass_to_write(const std::string& path, ByteView checksum) = 0;
  virtual SitePass pass_to_read(const std::string& path) = 0;
  virtual void settle(const std::string& path) = 0;
  virtual std::optional<s3::Version> version(const std::string& path) = 0;
  /// Gives what follows `folder`, which ends in a slash, in the path of each file.
  virtual std::vector<std::string> list(const std::string& folder, const std::stop_token& stop) = 0;
  virtual void remove(const std::string& path) = 0;
};

std::unique_ptr<Site::Place> open_place(const SiteOptions& options, SiteVisitor& visitor);

}  // namespace loomsplit::store
