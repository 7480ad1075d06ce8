#include "api/allowance.h"

namespace loomsplit::api {

Allowance::Allowance(Budgets& budgets, const Identity& identity, const net::HttpRequest& request)
    : budgets_(budgets),
      identity_(identity),
      request_(request),
      // Loomsplit's own clients take a long silence for an outage, and ask again. Others may do neither.
      patience_(request.headers.contains("loomsplit-release") ? Budget::kBriefWait : Duration::max()),
      place_(budgets.requests, identity.account, request.abandoned),
      admins_place_(budgets.admins_requests, identity.account, request.abandoned),
      transfer_(budgets.transfers, identity.account, request.abandoned),
      memory_(budgets.memory, identity.account, request.abandoned) {
  try {
    place_.take(1, Duration{});
  } catch (const Busy&) {
    if (!identity.caller.admin || request.query.contains("wait")) throw;
    admins_place_.take(1, Duration{});
  }
}

void Allowance::keep_for(const net::HttpResponse& response) {
  const bool is_read = request_.method == "GET";
  if (!response.stream) transfer_.shrink_to(is_read ? response.body.size() : 0);
  const size_t bytes = response.stream ? 0 : response.body.size() - transfer_.amount();
  memory_.shrink_to(bytes);
  // An answer whose size wasn't foreseen can't wait, since it holds its memory meanwhile.
  if (is_read) memory_.take(bytes - memory_.amount(), Duration{});
}

}  // namespace loomsplit::api
