// The two kinds of site's store. Paths start at its location.
#pragma once

#include "store/site/site.h"

namespace loomsplit::store {

class Site::Place {
 public:
  virtual ~Place() = default;

  virtual void write_label(const std::string& path) = 0;
  virtual SitePass pass_to_write(const std::string& path, ByteView checksum) = 0;
  /// Why it can give no such pass for good, if so.
  virtual std::optional<std::string> refusal_to_write(const std::string& /*path*/) { return std::nullopt; }
  virtual SitePass pass_to_read(const std::string& path) = 0;
  /// Returns whether the name is durable.
  virtual bool sync_name(const std::string& path) = 0;
  virtual bool is_anothers(const std::string& path) = 0;
  virtual std::optional<s3::Version> version(const std::string& path) = 0;
  /// The paths that start with `prefix`, each with its size. That is 0 if it can't be had.
  using Listing = std::vector<std::pair<std::string, uint64_t>>;
  virtual Listing list(const std::string& prefix, const s3::Patience& patience, const Moved& moved) = 0;
  virtual void remove(const std::string& path) = 0;
};

std::unique_ptr<Site::Place> open_place(const SiteOptions& options, SiteVisitor& visitor);

}  // namespace loomsplit::store
