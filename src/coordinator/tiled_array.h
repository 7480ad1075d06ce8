#pragma once

#include <functional>
#include <span>

#include "coordinator/records.h"
#include "graph/box.h"

namespace loomsplit::coordinator {

/// A box of an array, dense and row-major from `offset` in a blob.
struct StoredTile {
  Box box;
  store::Blob blob;
  uint64_t offset = 0;

  void serialize(auto& archive) { archive(box, blob, offset); }
};

/// An array that lies in the store as workers held it. The tiles cover it once.
struct TiledArray {
  using Reader = std::function<void(const store::Blob& blob, uint64_t offset, std::span<char> out)>;

  Type type;
  std::vector<StoredTile> tiles;
  Bytes data;  ///< In place of tiles, for a small constant.

  /// A range of the whole array's row-major bytes, with canonical NaNs. It starts and ends between elements.
  Bytes read(uint64_t offset, uint64_t bytes, const Reader& reader) const;
  void serialize(auto& archive) { archive(type, tiles, data); }
};

struct SavedValue {
  uint64_t index = 0;  ///< Among all that the run has saved. It never changes.
  std::string name;
  NamedPath path;
  TiledArray array;
};

struct SavedPage {
  std::vector<SavedValue> values;
  std::string build;                ///< The one that computed them.
  std::vector<std::string> builds;  ///< All that have worked on the run and left values, the oldest first.
};

struct CarriedValue {
  TiledArray array;
  std::string missing;  ///< If not empty, why only the array's type is known.

  void serialize(auto& archive) { archive(array, missing); }
};

/// A loop's state before one iteration.
struct LoopState {
  std::string loop;
  NamedPath path;
  int64_t iteration = 0;
  std::string structure;             ///< See docs/contributors/graph-format.md. It may be empty.
  std::vector<CarriedValue> values;  ///< As the graph's file lists them.

  void serialize(auto& archive) { archive(loop, path, iteration, structure, values); }
};

}  // namespace loomsplit::coordinator
