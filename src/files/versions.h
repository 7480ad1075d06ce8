#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>

namespace loomsplit::files {

/// A file's size, and a hash of its real name and of when its contents and its inode last changed. For an object, that
/// is the hash of its ETag. All are 0 if there is none.
using Version = std::array<int64_t, 3>;
/// By name within a location.
using Versions = std::map<std::string, Version>;

/// Stands for the versions of all that one box of an array depends on.
struct Stamp {
  std::string text;               ///< Up to its dash, it is the same for all boxes of one version of an array.
  bool is_of_whole_file = false;  ///< It is the same for every box of every array at that location.

  void serialize(auto& archive) { archive(text, is_of_whole_file); }
};

}  // namespace loomsplit::files
