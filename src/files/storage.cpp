#include "files/storage.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <fstream>

#include "s3/request.h"

namespace loomsplit::files {
namespace {

namespace fs = std::filesystem;

/// As many as the system follows.
constexpr int kMostLinks = 40;

struct Mount {
  std::string id;  ///< One that replaces a hung mount has another.
  std::string point = "/";
};

Mount mount_of(const std::string& path) {
  Mount innermost;
  std::ifstream table("/proc/self/mountinfo");
  for (std::string line, point; std::getline(table, line);) {
    const std::vector<std::string> words = absl::StrSplit(line, absl::MaxSplits(' ', 5));
    if (words.size() > 4 && absl::CUnescape(words[4], &point) && point.size() >= innermost.point.size() &&
        lies_in_any(path, {point}))
      innermost = {words[0], point};
  }
  return innermost;
}

std::string name_of(const Mount& mount) { return "the file system at " + mount.point; }

/// With its first link replaced, or empty if it has none. It touches no mount that the link leads to.
std::string past_first_link(const fs::path& path) {
  fs::path start;
  for (const fs::path& name : path) {
    std::error_code no_link;
    const fs::path target = fs::read_symlink(start /= name, no_link);
    if (!no_link) return (start.parent_path() / target / path.lexically_relative(start)).lexically_normal();
  }
  return "";
}

}  // namespace

std::string mount_point_of(const std::string& path) { return mount_of(path).point; }

std::string storage_name(const std::string& path) {
  if (!is_on_s3(path)) return name_of(mount_of(path));
  return "the bucket " + path.substr(0, path.find('/', std::string_view(s3::kScheme).size()));
}

std::shared_ptr<Lane> Lanes::of(const Access& access, const std::string& path) {
  const Mount mount = mount_of(path);
  const std::lock_guard lock(mutex_);
  std::erase_if(lanes_, [](const auto& entry) {
    return entry.second.use_count() == 1 && entry.second->is_idle() && !entry.second->is_slow();
  });
  const std::pair key(access.whose(), mount.id);
  if (!lanes_.contains(key)) lanes_.emplace(key, std::make_shared<Lane>(name_of(mount), limits_));
  return lanes_.at(key);
}

Lane::Visit& direct_visit() {
  struct Direct final : Lane::Visit {
    void moved(Duration /*extra*/) override {}
    std::stop_token stop() const override { return {}; }
    void borrow(const std::function<void()>& use) override { use(); }
  };
  static Direct direct;
  return direct;
}

Storage::Storage(const Machine& machine, const Access& access, const std::string& path, Check check)
    : path_(path), check_(std::move(check)), extra_silence_(machine.extra_silence) {
  if (!machine.lanes || is_on_s3(path)) {
    name_ = is_on_s3(path) ? storage_name(path) : "its storage";
    return;
  }
  std::string next = path;
  for (int links = 0; links <= kMostLinks && !next.empty(); ++links) {
    lane_ = machine.lanes->of(access, next);
    name_ = lane_->name();
    next = visit([next](Lane::Visit& /*visit*/) { return past_first_link(next); });
  }
}

}  // namespace loomsplit::files
