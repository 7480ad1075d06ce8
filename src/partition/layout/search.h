#pragma once

#include <vector>

#include "partition/layout/prices.h"

namespace loomsplit::partition {

/// A cheap split for each site, into at most `pieces`. Those that aren't `free` stay whole.
///
/// Everything starts whole. Each move offers one way of dividing to all sites of a dimension, and a minimum cut finds
/// those that are better off taking it (the expansion moves of Boykov, Veksler and Zabih). A loop's state is a site
/// like any other, so the search ends at a fixed point through loops and branches.
std::vector<Split> search_splits(const Sites& sites, const Prices& prices, const std::vector<bool>& free,
                                 uint32_t pieces);

}  // namespace loomsplit::partition
