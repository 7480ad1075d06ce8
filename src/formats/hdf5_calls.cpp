#include "formats/hdf5_calls.h"

#include <array>

#include "base/error.h"

namespace loomsplit::formats {

void throw_hdf5_error() {
  rethrow_hdf5_read_error();
  std::string cause;
  const auto note = [](unsigned depth, const H5E_error2_t* error, void* text) {
    if (depth == 0 && error->desc != nullptr) *static_cast<std::string*>(text) = error->desc;
    return 0;
  };
  H5Ewalk2(H5E_DEFAULT, H5E_WALK_UPWARD, note, &cause);
  require(!cause.starts_with("truncated file"), "it is cut short");
  fail(ErrorKind::invalid, "HDF5 {}.{} says: {}{}", H5_VERS_MAJOR, H5_VERS_MINOR, cause,
       cause.starts_with("bad version") ? "; if a later one wrote it, save it without libver='latest'" : "");
}

std::vector<std::string> datasets_in(hid_t file, size_t most) {
  struct Listing {
    size_t most;
    std::vector<std::string> names;
  } listing{most};
  const auto add = [](hid_t /*root*/, const char* name, const H5O_info_t* object, void* list) {
    auto& found = *static_cast<Listing*>(list);
    if (object->type == H5O_TYPE_DATASET) found.names.emplace_back(name);
    return found.names.size() < found.most ? 0 : 1;
  };
  checked(H5Ovisit2(file, H5_INDEX_NAME, H5_ITER_INC, add, &listing, H5O_INFO_BASIC));
  return listing.names;
}

Shape stored_shape(hid_t dataset) {
  const hid_t space = checked(H5Dget_space(dataset));
  std::array<hsize_t, H5S_MAX_RANK> extents{};
  const int rank = checked(H5Sget_simple_extent_dims(space, extents.data(), nullptr));
  H5Sclose(space);
  return {extents.begin(), extents.begin() + rank};
}

}  // namespace loomsplit::formats
