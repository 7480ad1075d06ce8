#include "store/site/way.h"

#include "base/file.h"
#include "store/unreadable.h"

namespace loomsplit::store {
namespace {

/// Each try of a hung file leaves a thread behind. But a mount may be replaced while calls to the old one hang on.
constexpr Duration kRestIfHung = std::chrono::minutes(1), kRest = std::chrono::seconds(2);
constexpr Duration kSlowFailure = std::chrono::seconds(1);
constexpr Duration kMostSilence = std::chrono::minutes(2);
constexpr size_t kMostThreads = 512;

std::string cause_of(const Error& error) {
  const auto* of_file = dynamic_cast<const FileError*>(&error);
  return of_file != nullptr ? std::generic_category().message(of_file->error_number) : error.what();
}

}  // namespace

void rethrow_as_site_failure() {
  std::string cause;
  try {
    throw;
  } catch (const std::filesystem::filesystem_error& error) {
    cause = error.code().message();
  } catch (const Error& error) {
    cause = cause_of(error);
  } catch (const std::system_error& error) {
    cause = error.what();
  }
  fail(ErrorKind::unavailable, "can't use {}: {}", kSitesStore, cause);
}

SiteWay::SiteWay(const s3::Patience& patience)
    : slow_(std::min(kSlowFailure, patience.silence)),
      lane_(
          "its folder",
          {.silence = patience.silence, .probing = slow_ / 2, .threads = kMostThreads, .most_silence = kMostSilence}) {}

bool SiteWay::Failure::is_recent() const { return Clock::now() - time < (call.expired() ? kRest : kRestIfHung); }

std::shared_ptr<const Instant> SiteWay::set_out(const std::string& file) {
  const std::lock_guard lock(mutex_);
  std::erase_if(slow_failures_, [](const auto& entry) { return !entry.second.is_recent(); });
  if (const auto found = slow_failures_.find(file); found != slow_failures_.end())
    throw Error(ErrorKind::unavailable, found->second.cause);
  return std::make_shared<Instant>(Clock::now());
}

void SiteWay::note_failure(const std::string& file, const std::shared_ptr<const Instant>& began, const Error& error) {
  const Instant now = Clock::now();
  if (now - *began < slow_) return;
  const std::lock_guard lock(mutex_);
  slow_failures_.insert_or_assign(file, Failure{cause_of(error), now, began});
}

void SiteWay::move_on(Lane::Visit& visit) {
  visit.moved();
  check(visit.stop());
}

void SiteWay::check(const std::stop_token& stop) {
  if (stop.stop_requested()) fail(ErrorKind::unavailable, "the call was stopped");
}

}  // namespace loomsplit::store
