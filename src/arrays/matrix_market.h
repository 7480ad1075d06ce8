// NIST's Matrix Market format.
#pragma once

#include "arrays/sparse.h"

namespace loomsplit::arrays {

bool is_matrix_market(std::string_view text);

struct MatrixMarket {
  Sparse matrix;  ///< With both triangles.
  bool is_dense = false;
};

/// Throws `invalid`, naming the line.
MatrixMarket parse_matrix_market(std::string_view text, std::optional<DType> dtype);

}  // namespace loomsplit::arrays
