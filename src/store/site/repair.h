// What maintenance asks of the nodes about the site's store.
#pragma once

#include "store/node_set.h"
#include "store/site/object.h"

namespace loomsplit::store {

/// Whether a node that points to the object finds it good. If it finds it bad, its pointer no longer counts as a copy.
bool vouches_for(NodeSet& nodes, size_t node, const SiteObject& object, Scrutiny scrutiny, const std::stop_token& stop);

/// Throws if a node doesn't find what another has put in the site's store. A store that takes no write passes.
void expect_one_location(NodeSet& nodes);

enum class PointerCopy : uint8_t {
  made,
  needs_bytes,
  lacks_site,  ///< The home can't use the site's store just now. Its disk isn't meant for the bytes.
};

/// Throws if `home` fails for another cause.
PointerCopy copy_pointer(NodeSet& nodes, const Digest& digest, size_t home, std::span<const size_t> holders,
                         const std::stop_token& stop);

}  // namespace loomsplit::store
