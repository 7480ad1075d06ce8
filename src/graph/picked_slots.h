// An operation on slots can read the rows that it needs where they lie: see `Op::picked_slots`.
#pragma once

#include "graph/type.h"

namespace loomsplit {

/// The operand that the indices and a table stand for.
inline Type picked_rows(const Type& indices, const Type& table) {
  Type rows{table.dtype, indices.shape};
  rows.shape.insert(rows.shape.end(), table.shape.begin() + 1, table.shape.end());
  return rows;
}

}  // namespace loomsplit
