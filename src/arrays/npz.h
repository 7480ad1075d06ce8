// NumPy's archives of named arrays.
#pragma once

#include <optional>
#include <set>

#include "arrays/npy.h"

namespace loomsplit::arrays {

/// The names of an archive's arrays, none of which is read.
std::set<std::string> names_in_npz(const std::filesystem::path& path);

/// Reads what `numpy.savez` or `numpy.savez_compressed` wrote, and throws `invalid` for anything else. With `only`,
/// the other members may hold anything.
Arrays load_npz(const std::filesystem::path& path, const std::optional<std::set<std::string>>& only = {});

/// In what `scipy.sparse.save_npz` wrote, a string such as "csr".
std::optional<std::string> sparse_format_of(const std::filesystem::path& path);

/// Throws if `save_npz` plainly would, so that a caller can find out before it has spent hours on the arrays.
void check_can_save(const std::filesystem::path& path);

/// Even after a crash or a power cut, the file holds either its old contents or all of the new ones.
void save_npz(const std::filesystem::path& path, const Arrays& arrays);

}  // namespace loomsplit::arrays
