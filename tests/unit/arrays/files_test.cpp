// tests/cluster/test_cli_files.py checks the same formats against NumPy.
#include <gmock/gmock.h>

#include <random>

#include "arrays/npz.h"
#include "base/error.h"
#include "base/file.h"

namespace loomsplit::arrays {
namespace {

namespace fs = std::filesystem;

const Array kMatrix{{DType::int32, {2, 3}}, "aaaabbbbccccddddeeeeffff"};

Array parse(ByteView file) {
  return read_npy([&](std::span<char> buffer) {
    const size_t count = file.copy(buffer.data(), std::min<size_t>(buffer.size(), 7));
    file.remove_prefix(count);
    return count;
  });
}

Bytes file_with(std::string_view old_text, std::string_view new_text, ByteView data = kMatrix.data) {
  Bytes header = npy_header(kMatrix.type);
  return header.replace(header.find(old_text), new_text.size(), new_text) + Bytes(data);
}

TEST(Npy, ReadsWhatItWrites) {
  EXPECT_EQ(npy_header(kMatrix.type).size() % 64, 0U);
  EXPECT_EQ(parse(npy_header(kMatrix.type) + kMatrix.data), kMatrix);
}

TEST(Npy, ConvertsOtherOrders) {
  EXPECT_EQ(parse(file_with("False", "True ")).data, "aaaacccceeeebbbbddddffff");
  EXPECT_EQ(parse(file_with("<", ">", "abcdbbbbccccddddeeeewxyz")).data, "dcbabbbbccccddddeeeezyxw");
}

TEST(Npy, RefusesAFileOfTheWrongLength) {
  const Bytes file = npy_header(kMatrix.type) + kMatrix.data;
  for (size_t size = 0; size < file.size(); ++size) EXPECT_THROW(parse(file.substr(0, size)), Error) << size;
  EXPECT_THROW(parse(file + "x"), Error);
  EXPECT_THROW(parse(npy_header({DType::float64, {int64_t{1} << 32}})), Error);
}

TEST(Npy, RefusesOtherDtypesAndBadBooleans) {
  EXPECT_THAT([] { parse(file_with("i4", "U1")); }, testing::ThrowsMessage<Error>(testing::HasSubstr("<U1")));
  EXPECT_THROW(parse(file_with("<i4", "|b1", "\1\1\2\1\1\1")), Error);
}

class Npz : public testing::Test {
 protected:
  Npz() { fs::create_directory(directory_); }
  ~Npz() override { fs::remove_all(directory_); }

  const fs::path directory_ = fs::temp_directory_path() / fmt::format("loomsplit-npz-{}", std::random_device()());
  const fs::path file_ = directory_ / "arrays.npz";
};

TEST_F(Npz, ReplacesAFileAndLeavesNothingElse) {
  save_npz(file_, {});
  EXPECT_EQ(load_npz(file_), Arrays{});
  const Arrays arrays{
      {"m", kMatrix}, {"empty", {{DType::float32, {0, 2}}, ""}}, {"\xc3\xa9", {{DType::boolean}, "\1"}}};
  save_npz(file_, arrays);
  EXPECT_EQ(load_npz(file_), arrays);
  EXPECT_EQ(std::distance(fs::directory_iterator(directory_), {}), 1);
}

TEST_F(Npz, ADamagedByteIsAnErrorOrLeavesTheDataRight) {
  save_npz(file_, {{"m", kMatrix}});
  const Bytes good = read_file(file_);
  size_t refused = 0;
  for (size_t place = 0; place < good.size(); ++place) {
    Bytes bad = good;
    bad[place] ^= 0x11;
    write_file_durably(file_, bad);
    try {
      for (const auto& [name, array] : load_npz(file_)) EXPECT_EQ(array, kMatrix) << place;
    } catch (const Error&) {
      ++refused;
    }
  }
  EXPECT_GE(refused, npy_header(kMatrix.type).size() + kMatrix.data.size());
}

TEST_F(Npz, SavesOnlyToARegularFile) {
  EXPECT_THROW(check_can_save(directory_), Error);
  EXPECT_THROW(check_can_save(directory_ / "absent" / "out.npz"), Error);
}

}  // namespace
}  // namespace loomsplit::arrays
