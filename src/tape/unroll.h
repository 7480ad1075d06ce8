#pragma once

#include "tape/listing.h"

namespace loomsplit::tape {

/// Rewrites operations along short axes as elementwise ones on components, with the same bits: see short_axes.h.
/// Nothing if there are none whose domain has this many points.
std::optional<Listing> unroll_short_axes(const Listing& listing, int64_t least_domain);

}  // namespace loomsplit::tape
