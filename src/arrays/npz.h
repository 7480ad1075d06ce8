// NumPy's archives of named arrays.
#pragma once

#include <optional>

#include "arrays/npy.h"

namespace loomsplit::arrays {

/// Reads what `numpy.savez` or `numpy.savez_compressed` wrote. Throws `invalid` for anything else.
Arrays load_npz(const std::filesystem::path& path, std::string_view skipped_member = {});

/// In what `scipy.sparse.save_npz` wrote, this member is a string such as "csr".
constexpr std::string_view kSparseFormatMember = "format.npy";
std::optional<std::string> sparse_format_of(const std::filesystem::path& path);

/// Throws if `save_npz` plainly would, so that a caller can find out before it has spent hours on the arrays.
void check_can_save(const std::filesystem::path& path);

/// Even after a crash or a power cut, the file holds either its old contents or all of the new ones.
void save_npz(const std::filesystem::path& path, const Arrays& arrays);

}  // namespace loomsplit::arrays
