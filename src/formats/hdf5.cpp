// HDF5, and so netCDF-4. The process reads one dataset and ends, so it closes only what it makes again and again.
#include <fmt/ranges.h>

#include <bit>
#include <ranges>

#include "arrays/npy.h"
#include "base/rounding.h"
#include "files/tiling.h"
#include "formats/format.h"
#include "formats/hdf5_calls.h"
#include "formats/netcdf.h"

extern "C" {
#include <lzf.h>
}

namespace loomsplit::formats {
namespace {

constexpr H5Z_filter_t kLzfFilter = 32000;  ///< h5py's own.
constexpr int64_t kChunksAtOnce = 1024;

/// The third of its parameters is the size of a chunk. Filters before it may have added a little.
size_t unpack_lzf(unsigned /*flags*/, size_t count, const unsigned parameters[], size_t bytes, size_t* room,
                  void** buffer) {
  constexpr unsigned kSlack = 4096;
  const unsigned most = count > 2 ? parameters[2] + kSlack : 0;
  void* unpacked = H5allocate_memory(most, false);
  const size_t size = unpacked != nullptr ? lzf_decompress(*buffer, bytes, unpacked, most) : 0;
  if (size > 0) {
    std::swap(*buffer, unpacked);
    *room = most;
  }
  H5free_memory(unpacked);
  return size;
}

/// It may follow a block of the user's own, as in MATLAB's files.
bool has_signature(File& file) {
  constexpr std::string_view kSignature = "\x89HDF\r\n\x1a\n";
  Bytes found(kSignature.size(), '\0');
  for (uint64_t at = 0; file.read_some(at, found) == found.size(); at = std::max<uint64_t>(2 * at, 512)) {
    if (found == kSignature) return true;
  }
  return false;
}

bool is_dimension(hid_t file, const std::string& name) {
  const hid_t dataset = H5Dopen2(file, name.c_str(), H5P_DEFAULT);
  return dataset >= 0 && netcdf::is_placeholder(dataset);
}

std::vector<std::string> arrays_in(hid_t file) {
  std::vector<std::string> names = datasets_in(file, kMostListedNames + 1);
  const bool has_more = names.size() > kMostListedNames;
  if (has_more) names.pop_back();
  std::erase_if(names, std::bind_front(is_dimension, file));
  std::ranges::transform(names, names.begin(), netcdf::shown_name);
  if (has_more) names.emplace_back("...");
  return names;
}

hid_t open_dataset(hid_t file, std::string name) {
  if (name.empty()) {
    const std::vector<std::string> names = arrays_in(file);
    require(!names.empty(), "it has no dataset");
    require(names.size() == 1, "name one of its datasets: {}", fmt::join(names, ", "));
    name = names.front();
  }
  bool leads_out = false;
  const auto refuse = [](const char*, const char*, const char*, const char*, unsigned*, hid_t, void* flag) {
    *static_cast<bool*>(flag) = true;
    return -1;
  };
  const hid_t access = checked(H5Pcreate(H5P_DATASET_ACCESS));
  checked(H5Pset_elink_cb(access, refuse, &leads_out));
  hid_t dataset = H5Dopen2(file, netcdf::hidden_name(name).c_str(), access);
  rethrow_hdf5_read_error();
  if (dataset < 0) dataset = H5Dopen2(file, name.c_str(), access);
  require(!leads_out, "that is a link to another file; name that file itself");
  if (dataset >= 0 && netcdf::is_placeholder(dataset))
    fail(ErrorKind::invalid, "that is a dimension with no values; its variables are: {}",
         fmt::join(arrays_in(file), ", "));
  if (dataset >= 0) return dataset;
  const hid_t errors = H5Eget_current_stack();
  H5O_info_t object{};
  if (H5Oget_info_by_name2(file, name.c_str(), &object, H5O_INFO_BASIC, access) < 0 || object.type != H5O_TYPE_DATASET)
    fail(ErrorKind::invalid, "it has no such dataset, only: {}", fmt::join(arrays_in(file), ", "));
  H5Eset_current_stack(errors);
  return checked(dataset);
}

/// A dtype, and what HDF5 calls the form in which it is read.
struct Element {
  DType dtype;
  hid_t in_memory;
  bool is_big_endian = false;
};

Element float_element(size_t size) {
  if (size == 8) return {DType::float64, H5T_IEEE_F64LE};
  if (size == 4) return {DType::float32, H5T_IEEE_F32LE};
  require(size == 2, "its floats have {} bytes, and Loomsplit's have 2, 4 or 8", size);
  const hid_t half = checked(H5Tcopy(H5T_IEEE_F32LE));
  checked(H5Tset_fields(half, 15, 10, 5, 0, 10));
  checked(H5Tset_size(half, 2));
  checked(H5Tset_ebias(half, 15));
  return {DType::float16, half};
}

/// By its size, as in h5py, however few of its bits count. The library would swap its bytes without regard to those.
Element integer_element(hid_t type) {
  const size_t size = std::bit_ceil(H5Tget_size(type));
  require(size <= 8, "its integers have {} bytes, and Loomsplit's have up to 8", H5Tget_size(type));
  const bool is_signed = H5Tget_sign(type) != H5T_SGN_NONE;
  const hid_t in_memory = checked(H5Tcopy(is_signed ? H5T_STD_I64LE : H5T_STD_U64LE));
  checked(H5Tset_size(in_memory, size));
  const H5T_order_t order = checked(H5Tget_order(type));
  checked(H5Tset_order(in_memory, order));
  return {arrays::parse_numpy_code(fmt::format("<{}{}", is_signed ? 'i' : 'u', size)), in_memory,
          order == H5T_ORDER_BE};
}

bool has_members(hid_t type, const char* first, const char* second) {
  return H5Tget_nmembers(type) == 2 && H5Tget_member_index(type, first) >= 0 && H5Tget_member_index(type, second) >= 0;
}

/// Booleans and complex numbers are as h5py stores them.
Element element_of(hid_t type) {
  const size_t size = H5Tget_size(type);
  const H5T_class_t kind = H5Tget_class(type);
  if (kind == H5T_FLOAT) {
    const Element element = float_element(size);
    require(H5Tget_ebias(type) == H5Tget_ebias(element.in_memory), "its floats are not IEEE's");
    return element;
  }
  if (kind == H5T_ENUM && size == 1 && has_members(type, "FALSE", "TRUE"))
    return {DType::boolean, checked(H5Tget_native_type(type, H5T_DIR_ASCEND))};
  if (kind == H5T_ENUM) return integer_element(checked(H5Tget_super(type)));
  if (kind == H5T_INTEGER) return integer_element(type);
  require(kind == H5T_COMPOUND && has_members(type, "r", "i"), "it holds text, records or references, and not numbers");
  const auto [part, in_memory, _] = element_of(checked(H5Tget_member_type(type, 0)));
  require((part == DType::float32 || part == DType::float64) &&
              part == element_of(checked(H5Tget_member_type(type, 1))).dtype,
          "the parts of its complex numbers are not both float32 or float64");
  const hid_t pair = checked(H5Tcreate(H5T_COMPOUND, 2 * size_of(part)));
  checked(H5Tinsert(pair, "r", 0, in_memory));
  checked(H5Tinsert(pair, "i", size_of(part), in_memory));
  return {part == DType::float32 ? DType::complex64 : DType::complex128, pair};
}

void expect_own_data(hid_t properties) {
  require(H5Pget_layout(properties) != H5D_VIRTUAL && H5Pget_external_count(properties) == 0,
          "its values lie in other datasets or files; name those themselves");
  for (int index = 0; index < checked(H5Pget_nfilters(properties)); ++index) {
    std::array<char, 64> name{};
    const H5Z_filter_t filter =
        checked(H5Pget_filter2(properties, index, nullptr, nullptr, nullptr, name.size() - 1, name.data(), nullptr));
    require(H5Zfilter_avail(filter) > 0, "it needs the filter {} `{}`; save it with gzip, lzf or szip", filter,
            std::string_view(name.data()));
  }
}

/// The library takes kilobytes for each chunk of one read, and netCDF's chunks may have a single value.
Shape batch_of_chunks(const files::Layout& layout) {
  validate(layout.type);
  Shape batch = layout.grain;
  int64_t room = kChunksAtOnce;
  for (size_t axis = batch.size(); axis-- > 0;) {
    require(batch[axis] > 0, "its chunks' shape is damaged");
    const int64_t count = std::clamp<int64_t>(divide_up(layout.type.shape[axis], batch[axis]), 1, room);
    batch[axis] *= count;
    room /= count;
  }
  return batch;
}

Bytes fill_of_unwritten_records(hid_t properties, const Element& element) {
  H5D_fill_value_t kind{};
  checked(H5Pfill_value_defined(properties, &kind));
  require(kind == H5D_FILL_VALUE_USER_DEFINED,
          "that variable has fewer records than its dimension, and no fill value for the rest");
  Bytes fill(size_of(element.dtype), '\0');
  checked(H5Pget_fill_value(properties, element.in_memory, fill.data()));
  return fill;
}

void select_box(hid_t space, const Box& box) {
  const std::vector<hsize_t> start(box.start.begin(), box.start.end()), size(box.size.begin(), box.size.end());
  if (!size.empty()) checked(H5Sselect_hyperslab(space, H5S_SELECT_SET, start.data(), nullptr, size.data(), nullptr));
}

class Hdf5 final : public Format {
 public:
  Hdf5(File file, const files::OpenArray& array)
      : file_(std::move(file)),
        root_(checked(H5Fopen("/file", H5F_ACC_RDONLY, hdf5_access_to(&file_)))),
        dataset_(open_dataset(root_, array.name)),
        element_(element_of(checked(H5Dget_type(dataset_)))) {
    const hid_t properties = checked(H5Dget_create_plist(dataset_));
    expect_own_data(properties);
    space_ = checked(H5Dget_space(dataset_));
    require(H5Sget_simple_extent_type(space_) != H5S_NULL, "that dataset has no shape");
    stored_ = Box::whole(stored_shape(dataset_));
    const auto rank = static_cast<int>(stored_.size.size());
    layout_ = {{element_.dtype, netcdf::shape_of_variable(root_, dataset_, array.known_shape)}, Shape(rank, 1)};
    if (layout_.type.shape != stored_.size) fill_ = fill_of_unwritten_records(properties, element_);
    batch_ = layout_.type.shape;
    if (H5Pget_layout(properties) != H5D_CHUNKED) return;
    std::array<hsize_t, H5S_MAX_RANK> extents{};
    checked(H5Pget_chunk(properties, rank, extents.data()));
    layout_.grain.assign(extents.begin(), extents.begin() + rank);
    batch_ = batch_of_chunks(layout_);
    if (checked(H5Pget_nfilters(properties)) > 0) chunk_bytes_ = unpacked_bytes(element_.dtype, layout_.grain);
    layout_.unpacking_bytes = layout_.copying_bytes = 2 * chunk_bytes_;  // Before and after a filter.
  }

  files::Layout layout() const override { return layout_; }

  void read(const Box& box, std::span<char> out) override {
    expect_to_unpack(chunk_bytes_);
    const std::vector<hsize_t> size(box.size.begin(), box.size.end());
    const hid_t dense = checked(H5Screate_simple(static_cast<int>(size.size()), size.data(), nullptr));
    // The library leaves alone what was never written, if the dataset has no fill value. h5py gives zeros.
    std::ranges::fill(out, 0);
    for (size_t at = 0; !fill_.empty() && at < out.size(); at += fill_.size()) std::ranges::copy(fill_, &out[at]);
    files::for_each_cell(box, batch_, [&](const Shape& /*place*/, const Box& batch) {
      const Box part = intersection(intersection(batch, box), stored_);
      if (part.empty()) return;
      select_box(space_, part);
      select_box(dense, part.within(box));
      checked(H5Dread(dataset_, element_.in_memory, dense, space_, H5P_DEFAULT, out.data()));
    });
    H5Sclose(dense);
    for (size_t at = 0, step = size_of(element_.dtype); element_.is_big_endian && at < out.size(); at += step)
      std::ranges::reverse(out.subspan(at, step));
  }

 private:
  File file_;
  hid_t root_, dataset_;
  Element element_;
  hid_t space_ = -1;
  files::Layout layout_;
  Shape batch_;
  uint64_t chunk_bytes_ = 0;  ///< If chunks must be unpacked.
  Box stored_;
  Bytes fill_;  ///< What lies beyond that.
};

}  // namespace

std::unique_ptr<Format> open_hdf5(File file, const files::OpenArray& array) {
  // Writers hold a lock, and until they close the file it may lack what they have written.
  require(!file.is_locked(), "a program has it open for writing; close it first");
  if (!has_signature(file)) return nullptr;
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
  H5PLset_loading_state(0);
  const H5Z_class2_t lzf{H5Z_CLASS_T_VERS, kLzfFilter, /*encoder_present=*/0, /*decoder_present=*/1, "lzf", nullptr,
                         nullptr,          unpack_lzf};
  checked(H5Zregister(&lzf));
  return std::make_unique<Hdf5>(std::move(file), array);
}

}  // namespace loomsplit::formats
