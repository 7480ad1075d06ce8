#pragma once

#include <filesystem>
#include <set>
#include <vector>

#include "base/file.h"
#include "files/machine.h"

namespace loomsplit::files {

/// Opens only what one user may use. It judges a file by where that lies once it is open, so no link leads out,
/// whenever it was made. Errors don't name the path. Not thread-safe.
class Gate {
 public:
  Gate(const Machine& machine, const Access& access);

  bool exists(const std::filesystem::path& path) { return static_cast<bool>(find(path, readable_)); }
  /// Opens a plain file. Gives none if there is nothing or a folder.
  Descriptor open_to_read(const std::filesystem::path& path);
  Descriptor open_folder_to_write(const std::filesystem::path& path);

 private:
  using Paths = std::vector<std::string>;

  Descriptor find(const std::filesystem::path& path, const Paths& allowed);
  void refresh(const std::filesystem::path& folder);
  void expect_unlisted(const Descriptor& folder, const std::filesystem::path& path);
  bool is_the_clusters(const std::filesystem::path& folder);

  const bool is_owner_;
  Paths readable_, writable_, own_;
  std::set<std::filesystem::path> cleared_;
  std::set<std::filesystem::path> refreshed_;
  std::map<std::filesystem::path, std::set<std::string>> listings_;
};

/// A path to the very file that is open.
std::filesystem::path path_through(const Descriptor& file);
/// Where it lies, with no links. Empty if that can't be told.
std::filesystem::path real_path_of(const Descriptor& file);

/// Throws what `errno` says. Only a fault that may pass is `unavailable`.
[[noreturn]] void fail_by_errno();
void check_call(bool ok);
/// Lets a call fail only for what is or isn't at its path, so that a fault of the storage never passes for an absence.
void check_lookup(bool ok);

std::set<std::string> names_in(const Descriptor& folder);

}  // namespace loomsplit::files
