#include "formats/netcdf.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <vector>

#include "base/error.h"
#include "formats/hdf5_calls.h"

namespace loomsplit::formats::netcdf {
namespace {

constexpr std::string_view kHidden = "_nc4_non_coord_";
constexpr std::string_view kPlaceholder = "This is a netCDF dimension but not a netCDF variable";

/// Empty if the object has no such attribute of that type.
template <class Item>
std::vector<Item> attribute(hid_t object, const char* name, hid_t type) {
  if (checked(H5Aexists(object, name)) == 0) return {};
  const hid_t found = checked(H5Aopen(object, name, H5P_DEFAULT)), space = checked(H5Aget_space(found));
  const hid_t own_type = checked(H5Aget_type(found));
  const absl::Cleanup close = [=] { H5Tclose(own_type), H5Sclose(space), H5Aclose(found); };
  const hssize_t count = checked(H5Sget_simple_extent_npoints(space));
  if (count == 0 || count > H5S_MAX_RANK || H5Tget_class(own_type) != H5Tget_class(type) ||
      H5Tis_variable_str(own_type) > 0)
    return {};
  if (H5Tget_class(type) == H5T_STRING) checked(H5Tset_cset(type, H5Tget_cset(own_type)));  // It converts none.
  std::vector<Item> items(count);
  checked(H5Aread(found, type, items.data()));
  return items;
}

std::string text_attribute(hid_t object, const char* name) {
  using Text = std::array<char, 128>;
  static const hid_t kType = checked(H5Tcreate(H5T_STRING, sizeof(Text)));
  const std::vector<Text> texts = attribute<Text>(object, name, kType);
  return texts.empty() ? "" : std::string(texts[0].data(), std::ranges::find(texts[0], '\0'));
}

/// A dimension is known by the address of its scale, and also by its number.
struct Variable {
  explicit Variable(hid_t dataset)
      : shape(stored_shape(dataset)),
        numbers(attribute<int>(dataset, "_Netcdf4Coordinates", H5T_NATIVE_INT)),
        own_number(attribute<int>(dataset, "_Netcdf4Dimid", H5T_NATIVE_INT)),
        is_scale(text_attribute(dataset, "CLASS") == "DIMENSION_SCALE"),
        has_values(!is_placeholder(dataset)) {
    if (is_scale) {
      H5O_info_t object{};
      checked(H5Oget_info2(dataset, &object, H5O_INFO_BASIC));
      scales.push_back(object.addr);
      return;
    }
    static const hid_t kLists = checked(H5Tvlen_create(H5T_STD_REF_OBJ));
    for (const hvl_t& list : attribute<hvl_t>(dataset, "DIMENSION_LIST", kLists)) {
      scales.push_back(list.len > 0 ? static_cast<const hobj_ref_t*>(list.p)[list.len - 1] : HADDR_UNDEF);
      H5free_memory(list.p);
    }
  }

  haddr_t dimension(size_t axis, const std::map<int, haddr_t>& by_number) const {
    if (axis < scales.size()) return scales[axis];
    return axis < numbers.size() && by_number.contains(numbers[axis]) ? by_number.at(numbers[axis]) : HADDR_UNDEF;
  }

  Shape shape;
  std::vector<haddr_t> scales;
  std::vector<int> numbers, own_number;
  bool is_scale, has_values;
};

/// Those that this library can open. `unreadable` gets the name of another.
std::vector<Variable> variables_in(hid_t file, std::string& unreadable) {
  std::vector<Variable> variables;
  for (const std::string& name : datasets_in(file)) {
    const hid_t dataset = H5Dopen2(file, name.c_str(), H5P_DEFAULT);
    rethrow_hdf5_read_error();
    if (dataset < 0) {
      unreadable = name;
      continue;
    }
    const hid_t properties = checked(H5Dget_create_plist(dataset));
    // netCDF writes none, and its shape may depend on other files.
    if (H5Pget_layout(properties) != H5D_VIRTUAL) variables.emplace_back(dataset);
    H5Pclose(properties);
    H5Dclose(dataset);
  }
  return variables;
}

}  // namespace

bool is_placeholder(hid_t dataset) { return text_attribute(dataset, "NAME").starts_with(kPlaceholder); }

std::string hidden_name(std::string path) { return path.insert(path.rfind('/') + 1, kHidden); }

std::string shown_name(std::string path) {
  const size_t start = path.rfind('/') + 1;
  return path.substr(start).starts_with(kHidden) ? path.erase(start, kHidden.size()) : path;
}

Shape shape_of_variable(hid_t file, hid_t dataset, const Shape& known) {
  std::array<hsize_t, H5S_MAX_RANK> most{};
  checked(H5Sget_simple_extent_dims(checked(H5Dget_space(dataset)), nullptr, most.data()));
  if (std::ranges::count(most, H5S_UNLIMITED) == 0) return stored_shape(dataset);
  Variable own(dataset);
  if (own.scales.empty() && own.numbers.empty()) return own.shape;
  if (known.size() == own.shape.size()) {
    for (size_t axis = 0; axis < known.size(); ++axis) {
      if (most[axis] == H5S_UNLIMITED) own.shape[axis] = std::max(own.shape[axis], known[axis]);
    }
    return own.shape;
  }

  std::string unreadable;
  const std::vector<Variable> all = variables_in(file, unreadable);
  std::map<int, haddr_t> by_number;
  for (const Variable& each : all) {
    if (each.is_scale && !each.own_number.empty()) by_number[each.own_number[0]] = each.scales[0];
  }
  if (by_number.empty() && std::ranges::all_of(all, &Variable::has_values) &&
      checked(H5Aexists(file, "_NCProperties")) == 0)
    return own.shape;
  require(unreadable.empty(), "its records can't be counted, since its variable `{}` can't be read", unreadable);
  for (size_t axis = 0; axis < own.shape.size(); ++axis) {
    const haddr_t dimension = own.dimension(axis, by_number);
    if (most[axis] != H5S_UNLIMITED || dimension == HADDR_UNDEF) continue;
    for (const Variable& other : all) {
      for (size_t at = 0; at < other.shape.size() && other.has_values; ++at) {
        if (other.dimension(at, by_number) == dimension) own.shape[axis] = std::max(own.shape[axis], other.shape[at]);
      }
    }
  }
  return own.shape;
}

}  // namespace loomsplit::formats::netcdf
