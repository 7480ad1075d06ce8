#pragma once

#include "partition/layout/prices.h"

namespace loomsplit::partition {

/// A value moves once for all that read it alike. So they read it from a hub, a site that does nothing but has a split
/// of its own. Hubs follow the other sites.
Sites with_hubs(Sites sites);

/// A reader that is split as the value's maker is needs no hub, which the search can't see. So a loop's state would
/// follow the other readers of its next value, and then move back in each iteration. This leaves it where it is made.
void keep_state_off_hubs(const Graph& graph, const Sites& sites, const Prices& prices, std::vector<Split>& splits);

}  // namespace loomsplit::partition
