#include "files/manifest.h"

#include <absl/strings/str_replace.h>

#include <climits>
#include <filesystem>
#include <random>

#include "base/codec.h"
#include "base/file.h"
#include "s3/request.h"

namespace loomsplit::files {
namespace {

namespace fs = std::filesystem;

bool climbs(const fs::path& path) { return std::find(path.begin(), path.end(), "..") != path.end(); }

}  // namespace

std::string to_string(const Reference& reference) {
  return reference.name.empty() ? reference.path : reference.path + "#" + reference.name;
}

bool is_on_s3(const std::string& path) { return path.starts_with(s3::kScheme); }

void refuse_url(const std::string& location) {
  const size_t scheme = location.find("://");
  require(scheme == location.npos || scheme > location.find('/') || is_on_s3(location),
          "Loomsplit can't use {:.20}:// locations: give s3://BUCKET/NAME, or a path that the workers share",
          location.substr(0, scheme));
}

void validate_path(const std::string& path) {
  refuse_url(path);
  require(path.size() < PATH_MAX && path.find('\0') == path.npos, "a path has less than {} bytes, and no zero byte",
          PATH_MAX);
  if (is_on_s3(path)) {
    s3::parse_object(path);
    return require(!path.ends_with('/'), "`{}` must not end with a slash", path);
  }
  require(path.starts_with('/') && (path == "/" || !path.ends_with('/')) && !climbs(path),
          "the path `{}` must start with a slash, not end with one, and have no `..`", path);
}

std::string full_path(const std::string& location) {
  refuse_url(location);
  require(!location.empty(), "a path can't be empty");
  if (is_on_s3(location)) {
    s3::parse_object(location);
    return location.substr(0, location.find_last_not_of('/') + 1);
  }
  require(!location.starts_with("s3:/"), "`{}` has lost a slash, as a URL does in a Path: give it as text", location);
  fs::path path = fs::absolute(location);
  std::error_code failed;
  // After a link, `..` leads elsewhere than it seems to.
  if (const fs::path real = climbs(path) ? fs::weakly_canonical(path, failed) : path; !failed) path = real;
  path = path.lexically_normal();
  if (!path.has_filename()) path = path.parent_path();
  validate_path(path);
  return path;
}

std::string folder_to_list(const std::string& location) {
  std::string path = full_path(location);
  if (is_on_s3(path)) return path;
  std::error_code unknown;
  const fs::path real = fs::weakly_canonical(path, unknown);
  require(unknown || real == path, "{} leads through a link to {}: list that, if you mean it", path, real.string());
  return path;
}

std::string shell_word(const std::string& path) {
  return "'" + absl::StrReplaceAll(fs::absolute(path).string(), {{"'", "'\\''"}}) + "'";
}

std::string folder_of(const std::string& path) { return path.substr(0, std::max<size_t>(path.rfind('/'), 1)); }

bool lies_in_any(const std::string& path, const std::vector<std::string>& folders) {
  return std::ranges::any_of(folders, [&](const std::string& folder) {
    return path.starts_with(folder) && (path == folder || folder.ends_with('/') || path[folder.size()] == '/');
  });
}

void refuse_as_unlisted() {
  fail(ErrorKind::denied,
       "it is outside the folders that you may use for that, which `loomsplit user folders` lists, or behind a broken "
       "link");
}

void refuse_as_own() { fail(ErrorKind::denied, "it is among the cluster's own files"); }

std::string Destination::draft_name(uint32_t attempt) const {
  return fmt::format(".loomsplit-{:016x}-{}{}", mark, attempt, kUnfinishedSuffix);
}

bool Access::includes(const Access& other) const {
  const auto may_write = [&](const std::string& folder) { return lies_in_any(folder, writable); };
  const auto may_read = [&](const std::string& folder) { return may_write(folder) || lies_in_any(folder, readable); };
  return is_owner || (!other.is_owner && std::ranges::all_of(other.readable, may_read) &&
                      std::ranges::all_of(other.writable, may_write));
}

Bytes Access::whose() const { return codec::encode(Access{is_owner, readable, writable}); }

uint64_t random_mark() {
  std::random_device random;
  return uint64_t{random()} << 32 | random();
}

Manifest Manifest::excerpt(uint64_t begin, uint64_t end) const {
  const auto [from, to] = tiling.tiles_around(begin, end);
  ensure(first <= from && to <= first + hashes.size(), "a manifest lacks some tiles");
  return {reference, tiling, mark, from, {hashes.begin() + (from - first), hashes.begin() + (to - first)}};
}

}  // namespace loomsplit::files
