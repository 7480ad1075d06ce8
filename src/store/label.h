// What a store's directory says about whose chunks it holds.
#pragma once

#include <filesystem>
#include <string>

namespace loomsplit::store {

struct Label {
  std::string cluster;  ///< Whose records refer to the chunks.
  std::string store;    ///< Tells it from the other disks that its node has had.
  uint64_t mark = 0;    ///< How far it has seen those records come.

  bool operator==(const Label&) const = default;
  void serialize(auto& archive) { archive(cluster, store, mark); }
};

/// What is at a node's directory just now.
struct Disk {
  enum Kind : uint8_t {
    empty,       ///< A new disk, or a bare mount point.
    unlabelled,  ///< A store of an earlier release.
    illegible,   ///< A store whose label is damaged.
    labelled,
  };
  Kind kind = empty;
  Label label;

  /// Marks don't count.
  bool is(const Disk& other) const {
    return kind == other.kind && label.cluster == other.label.cluster && label.store == other.label.store;
  }
  void serialize(auto& archive) { archive(kind, label); }
};

bool has_store(const std::filesystem::path& directory);
bool has_chunks(const std::filesystem::path& directory);
Disk examine_disk(const std::filesystem::path& directory);
/// Durably. It makes a store of an empty disk.
void write_label(const std::filesystem::path& directory, const Label& label);

/// Makes no directory, since the disk may have been unmounted a moment ago.
void replace_label(const std::filesystem::path& directory, const Label& label);

}  // namespace loomsplit::store
