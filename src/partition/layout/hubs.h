#pragma once

#include "partition/layout/sites.h"

namespace loomsplit::partition {

/// A value moves once for all that read it alike. So they read it from a hub, a site that does nothing but has a split
/// of its own. Hubs follow the other sites.
Sites with_hubs(Sites sites);

}  // namespace loomsplit::partition
