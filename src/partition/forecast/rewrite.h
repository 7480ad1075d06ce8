#pragma once

#include "partition/forecast/schedule.h"

namespace loomsplit::partition::forecast {

/// Gives the loop a body with the three branches of common/forecast_branches.h. The survey is of no use afterwards.
void rewrite(Graph& graph, const Survey& survey, const Schedule& schedule);

}  // namespace loomsplit::partition::forecast
