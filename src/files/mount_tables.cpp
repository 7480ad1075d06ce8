#include "files/mount_tables.h"

#include <absl/strings/ascii.h>
#include <glob.h>
#include <mntent.h>

#include <climits>
#include <fstream>
#include <span>

#include "files/gate.h"
#include "files/storage.h"

namespace loomsplit::files {
namespace {

namespace fs = std::filesystem;

fs::path normal(const fs::path& folder) { return (folder / "").lexically_normal().parent_path(); }

/// The innermost of the table's mount points that holds the path. Those that are only mounted by hand don't count.
fs::path mount_point_in(const char* table, const fs::path& path) {
  fs::path innermost = "/";
  const std::unique_ptr<FILE, int (*)(FILE*)> file(setmntent(table, "re"), endmntent);
  std::string line(size_t{3} * PATH_MAX, '\0');
  for (mntent entry{};
       file && getmntent_r(file.get(), &entry, line.data(), static_cast<int>(line.size())) != nullptr;) {
    const fs::path point = normal(entry.mnt_dir);
    if (hasmntopt(&entry, MNTOPT_NOAUTO) == nullptr && lies_in_any(path, {point}) && lies_in_any(point, {innermost}))
      innermost = point;
  }
  return innermost;
}

/// The root for a unit that can't be read, or that has a condition, which may rightly keep it from mounting.
fs::path mount_point_of_unit(const fs::path& unit) {
  fs::path point = "/";
  std::ifstream file(unit);
  for (std::string line; std::getline(file, line);) {
    const size_t equals = line.find('=');
    const std::string key(absl::StripAsciiWhitespace(line.substr(0, equals)));
    if (key.starts_with("Condition")) return "/";
    if (key == "Where") point = normal(std::string(absl::StripAsciiWhitespace(line.substr(equals + 1))));
  }
  return point.is_absolute() ? point : "/";
}

/// A file of the same name in `units` itself replaces or masks the one that was enabled.
std::vector<fs::path> enabled_mount_units(const fs::path& units) {
  glob_t found{};
  const std::unique_ptr<glob_t, void (*)(glob_t*)> freed(&found, globfree);
  glob((units / "*.{wants,requires}/*.{mount,automount}").c_str(), GLOB_BRACE, nullptr, &found);
  std::vector<fs::path> enabled;
  for (const fs::path link : std::span(found.gl_pathv, found.gl_pathc)) {
    std::error_code unknown;
    enabled.push_back(fs::exists(units / link.filename(), unknown) ? units / link.filename() : link);
  }
  return enabled;
}

}  // namespace

void expect_mounted(const Descriptor& folder, const char* table, const char* units) {
  const fs::path path = real_path_of(folder), mounted = mount_point_of(path);
  const auto expect = [&](const fs::path& due, const fs::path& source) {
    if (lies_in_any(path, {due}) && !lies_in_any(mounted, {due}))
      fail(ErrorKind::not_found, "nothing is mounted on {}, though {} says that it should be", due.string(),
           source.string());
  };
  expect(mount_point_in(table, path), table);
  for (const fs::path& unit : enabled_mount_units(units)) expect(mount_point_of_unit(unit), unit);
}

}  // namespace loomsplit::files
