#include "api/marker_watch.h"

#include <spdlog/spdlog.h>

#include "files/marker.h"

namespace loomsplit::api {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLongestWait = 250ms, kLongestFirstWait = 5s, kRestBetweenLooks = 1s;
/// A look wakes automounts, and meets those that hang.
constexpr Duration kMarkerIsTrustedFor = 10min;

}  // namespace

std::vector<std::string> MarkerWatch::unmarked(const std::function<bool()>& is_patient) {
  std::unique_lock lock(mutex_);
  if (Clock::now() >= next_look_) {
    began_ = Clock::now();
    next_look_ = Instant::max();
    thread_ = std::jthread([this](const std::stop_token& stop) {
      std::optional<std::vector<std::string>> found;
      try {
        found = look(stop);
      } catch (const std::exception& error) {
        spdlog::debug("can't look for the markers of users' folders: {}", error.what());
      }
      const std::lock_guard done(mutex_);
      if (found) unmarked_ = *std::move(found);
      next_look_ = Clock::now() + kRestBetweenLooks;
      looked_.notify_all();
    });
  }
  const auto has_looked = [this] { return next_look_ != Instant::max(); };
  if (looked_.wait_until(lock, began_ + kLongestWait, has_looked) || !first_result_due_) return unmarked_;
  const Instant due = *first_result_due_;
  lock.unlock();
  const bool waits = Clock::now() < due && is_patient();
  lock.lock();
  if (waits) looked_.wait_until(lock, due, has_looked);
  return unmarked_;
}

std::vector<std::string> MarkerWatch::look(const std::stop_token& stop) {
  std::erase_if(marked_, [](const auto& seen) { return seen.second + kMarkerIsTrustedFor < Clock::now(); });
  protocol::errand::Look task;
  files::Access access;
  for (const std::string& folder : folders_.all_writable(users_)) {
    if (files::is_on_s3(folder) || marked_.contains(folder)) continue;
    task.outputs[folder].path = std::filesystem::path(folder) / files::kMarkerName;
    access.writable.push_back(folder);
  }
  if (task.outputs.empty()) return {};
  if (const std::lock_guard lock(mutex_); !first_result_due_) first_result_due_ = Clock::now() + kLongestFirstWait;
  coordinator::FileErrands errands = owner_.file_errands(access, stop);
  errands.is_for_a_submission = false;
  const auto sights = errands.run(std::vector{task}).front();
  for (const auto& [folder, sight] : sights) {
    if (sight.doubt.empty()) marked_[folder] = Clock::now();
  }
  std::erase_if(access.writable, [this](const std::string& folder) { return marked_.contains(folder); });
  return access.writable;
}

}  // namespace loomsplit::api
