#include "store/site/trouble.h"

#include <algorithm>

#include "base/sleep.h"
#include "store/site/site.h"

namespace loomsplit::store {

constexpr Duration kLookEvery = std::chrono::seconds(2);
constexpr Duration kLongestLook = std::chrono::seconds(15);
constexpr Duration kComplaintLasts = std::chrono::minutes(1);
constexpr size_t kLongestComplaint = 400;

SiteTroubles::SiteTroubles(Site* site) {
  if (site == nullptr) {
    report_.failure = SiteReport::kNoSection;
    return;
  }
  thread_ = std::jthread([this, site](const std::stop_token& stop) {
    while (sleep_for(kLookEvery, stop)) look(*site);
  });
}

void SiteTroubles::look(Site& site) {
  std::unique_lock lock(mutex_);
  looking_since_ = Clock::now();
  lock.unlock();
  std::string failure;
  std::optional<std::string> objection;
  try {
    site.check_label_anyway();
    objection = site.objection();
  } catch (const std::exception& error) {
    failure = error.what();
  }
  lock.lock();
  // An outage explains the complaints of its time.
  if (failure.empty() && !report_.failure.empty()) report_.complaint.clear();
  report_.failure = failure;
  objection_ = objection;
  looking_since_ = Instant::max();
}

void SiteTroubles::hear(const std::string& complaint) {
  const std::lock_guard lock(mutex_);
  report_.complaint = complaint.substr(0, kLongestComplaint);
  std::ranges::replace_if(
      report_.complaint, [](char c) { return c < ' ' || c > '~'; }, '?');
  complained_at_ = Clock::now();
}

SiteReport SiteTroubles::report() const {
  const std::lock_guard lock(mutex_);
  const Instant now = Clock::now();
  return {looking_since_ < now - kLongestLook ? "the site's store doesn't answer" : report_.failure,
          objection_.value_or(complained_at_ < now - kComplaintLasts ? "" : report_.complaint)};
}

}  // namespace loomsplit::store
