#include "base/codec.h"

#include <gtest/gtest.h>

namespace loomsplit {
namespace {

struct Sample {
  absl::InlinedVector<int64_t, 2> numbers;
  std::optional<std::string> text;
  std::variant<bool, std::vector<double>> choice;

  bool operator==(const Sample&) const = default;
  void serialize(auto& archive) { archive(numbers, text, choice); }
};

const Sample kSample{{1, -2, 3}, "text", std::vector<double>{0.5}};

TEST(Codec, RoundTrips) { EXPECT_EQ(codec::decode<Sample>(codec::encode(kSample)), kSample); }

TEST(Codec, RejectsEveryTruncationAndTrailingBytes) {
  const Bytes bytes = codec::encode(kSample);
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(codec::decode<Sample>(bytes.substr(0, size)), Error) << size;
  }
  EXPECT_THROW(codec::decode<Sample>(bytes + "x"), Error);
}

TEST(Codec, RejectsAHugeLengthWithoutAllocating) {
  EXPECT_THROW(codec::decode<std::vector<double>>(Bytes(8, '\x7f')), Error);
}

}  // namespace
}  // namespace loomsplit
