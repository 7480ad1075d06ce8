// Arrays in users' files. All of this runs in the confined process of parser.h.
#pragma once

#include <memory>
#include <span>

#include "files/parser_line.h"
#include "formats/file.h"

namespace loomsplit::formats {

/// Of a file's arrays, in an error.
constexpr size_t kMostListedNames = 20;

/// Throws `invalid` with a reason that speaks of the file as "it".
class Format {
 public:
  virtual ~Format() = default;

  virtual files::Layout layout() const = 0;
  /// Row-major and little-endian. The box isn't empty.
  virtual void read(const Box& box, std::span<char> out) = 0;
  /// Opens those files of the box that opening the array didn't.
  virtual void locate(const Box& /*box*/) {}
};

std::unique_ptr<Format> open_npy(File file);
/// An array that lies in the file as it does in memory.
std::unique_ptr<Format> open_dense(File file, uint64_t start, const Type& type);
/// Takes the file, unless it is of another kind. That gives null.
std::unique_ptr<Format> open_safetensors(File& file, const std::string& name);
/// Null if it is no HDF5 file.
std::unique_ptr<Format> open_hdf5(File file, const files::OpenArray& array);
std::unique_ptr<Format> open_zarr(const std::string& name);

/// Of a chunk. Larger ones than `files::kMaxGrainBytes` are never unpacked, and count as one byte more.
uint64_t unpacked_bytes(DType dtype, const Shape& chunk);
void expect_to_unpack(uint64_t bytes);

/// A dense box whose axes lie in `order`, the slowest first.
struct Laid {
  Box box;
  Shape order;

  static Shape row_major(size_t rank);
  static Shape column_major(size_t rank);
};

/// Copies what the two boxes have in common. The one in `to` is row-major.
void copy_common(DType dtype, const Laid& from_box, const char* from, const Box& to_box, char* to);
/// The same from a box in which all elements are that one.
void fill_common(DType dtype, const Box& from_box, const char* element, const Box& to_box, char* to);

}  // namespace loomsplit::formats
