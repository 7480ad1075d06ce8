#pragma once

#include "base/error.h"
#include "store/blob.h"

namespace loomsplit::store {

/// In every error that comes from there.
inline constexpr std::string_view kSitesStore = "the site's store";

/// No node gives the chunk just now, and some can't tell that it is lost.
struct Unreadable : Error {
  Unreadable(const Error& error, const ChunkRef& wanted) : Error(error), chunk(wanted) {}

  /// A node has answered, and couldn't read the chunk's object. So the reader is not at fault.
  bool is_the_sites_fault() const { return std::string_view(what()).find(kSitesStore) != std::string_view::npos; }

  ChunkRef chunk;
};

}  // namespace loomsplit::store
