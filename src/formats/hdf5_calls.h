// Calls of the HDF5 library that throw.
#pragma once

#include <string>
#include <vector>

#include "formats/hdf5_driver.h"
#include "graph/type.h"

namespace loomsplit::formats {

[[noreturn]] void throw_hdf5_error();

template <class Result>
Result checked(Result result) {
  if (result < 0) throw_hdf5_error();
  return result;
}

/// The paths of the first so many, in all groups.
std::vector<std::string> datasets_in(hid_t file, size_t most = SIZE_MAX);
Shape stored_shape(hid_t dataset);

}  // namespace loomsplit::formats
