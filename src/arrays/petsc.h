// PETSc's binary files, as `MatView` and `VecView` write them.
#pragma once

#include <variant>

#include "arrays/sparse.h"

namespace loomsplit::arrays {

bool is_petsc_binary(std::string_view bytes);

/// The file's first object: a vector, or a dense or sparse matrix. Throws `invalid`.
std::variant<Array, Sparse> parse_petsc_binary(std::string_view bytes);

}  // namespace loomsplit::arrays
