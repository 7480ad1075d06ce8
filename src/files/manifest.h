// What a run knows of its user's own files. journal/files-by-reference.md has the design.
#pragma once

#include <array>
#include <map>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "files/checksum.h"
#include "files/outage.h"
#include "files/tiling.h"

namespace loomsplit::files {

struct Reference {
  std::string path;  ///< See `validate_path`.
  std::string name;  ///< Of the array, in a file that can hold several.

  auto operator<=>(const Reference&) const = default;
  void serialize(auto& archive) { archive(path, name); }
};

/// "PATH" or "PATH#NAME".
std::string to_string(const Reference& reference);

bool is_on_s3(const std::string& path);
/// Throws `invalid` for any but an `s3://` one.
void refuse_url(const std::string& location);
/// Throws `invalid` unless the path is absolute or on S3, and has no `..` and no slash at its end.
void validate_path(const std::string& path);
/// The valid path for what a user typed on this machine.
std::string full_path(const std::string& location);
/// The same for a folder of an `Access`, which counts only by its real path.
std::string folder_to_list(const std::string& location);

/// For a command that someone is to paste.
std::string shell_word(const std::string& path);

std::string folder_of(const std::string& path);
/// As they are spelt. A folder lies in itself.
bool lies_in_any(const std::string& path, const std::vector<std::string>& folders);

/// The folders that a user may use.
struct Access {
  bool is_owner = false;  ///< The cluster runs as this very user, who may use any folder.
  std::vector<std::string> readable;
  std::vector<std::string> writable;  ///< These may be read too.
  Bytes pass;                         ///< Only in what a worker is sent. See `Notary`.

  bool empty() const { return !is_owner && readable.empty() && writable.empty(); }
  /// Whether it lists every folder that `other` does, for at least the same use.
  bool includes(const Access& other) const;
  /// Tells users apart, as far as their files differ.
  Bytes whose() const;
  void serialize(auto& archive) { archive(is_owner, readable, writable, pass); }
};

/// The first is the same whether or not anything is there.
[[noreturn]] void refuse_as_unlisted();
[[noreturn]] void refuse_as_own();

/// For a client, which the system itself keeps to its user's files.
inline const Access kOwnRights{.is_owner = true};

/// XXH3's 128 bits, of a tile's row-major, little-endian elements, or on S3 of its objects' versions. They guard
/// against accidents, and give no access.
using TileHash = std::array<uint64_t, 2>;

uint64_t random_mark();

/// An array in a file, pinned to the values that it had. It says nothing of how the file stores them.
struct Manifest {
  Reference reference;
  Tiling tiling;
  uint64_t mark = 0;   ///< Random for each pinning.
  uint64_t first = 0;  ///< The tile of the first hash.
  std::vector<TileHash> hashes;

  /// With only the hashes that this range of the array's bytes needs.
  Manifest excerpt(uint64_t begin, uint64_t end) const;
  void serialize(auto& archive) { archive(reference, tiling, mark, first, hashes); }
};

/// Where an output goes.
struct Destination {
  std::string path;
  Type type;
  uint64_t mark = 0;  ///< Random. It keeps apart the unfinished files of runs that have the same path.
  /// Of its folder, on each machine, at the submission: see `Sight`. None on S3, or if release 0.4.0 took the run.
  std::vector<uint64_t> landmarks;
  /// Of its blocks, as `RunService::files_of` gives them. None until it is written, or if release 0.4.0 did that.
  std::vector<Checksum> checksums;

  bool is_zarr() const { return path.ends_with(".zarr"); }
  /// Of the hidden folder beside it that an attempt writes to.
  std::string draft_name(uint32_t attempt) const;
  void serialize(auto& archive) { archive(path, type, mark, landmarks); }
};

/// A run has them by name, and a worker by their numbers in the plan.
template <class Key>
struct FilesBy {
  Access access;
  std::map<Key, Manifest> inputs;
  std::map<Key, Destination> outputs;

  bool empty() const { return inputs.empty() && outputs.empty(); }
  void serialize(auto& archive) { archive(access, inputs, outputs); }
};
using RunFiles = FilesBy<std::string>;
using WorkerFiles = FilesBy<uint32_t>;

/// The file itself is at fault, so another machine or another try would do no better.
struct Unusable : Error {
  using Error::Error;
};

/// Runs `work`, and words its errors as "can't <action> <file>: ...". All but `unavailable` become `Unusable`.
auto naming(std::string_view action, const Reference& file, const auto& work) {
  try {
    return work();
  } catch (const Unusable&) {
    throw;
  } catch (const Error& error) {
    const std::string start = fmt::format("can't {} {}: ", action, to_string(file)), cause = error.what();
    if (error.kind() != ErrorKind::unavailable) throw Unusable(error.kind(), start + cause);
    const std::string message = cause.starts_with(start) ? cause : start + cause;
    if (const auto* outage = dynamic_cast<const StorageOutage*>(&error))
      throw Outage(outage->storage, file.path, message);
    throw Error(error.kind(), message);
  }
}

}  // namespace loomsplit::files
