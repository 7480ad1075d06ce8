#include "files/checksum.h"

#include <absl/numeric/int128.h>
#include <absl/strings/numbers.h>

#include <bit>
#include <cstring>

#include "base/error.h"
#include "base/rounding.h"

namespace loomsplit::files {
namespace {

constexpr size_t kWordBytes = sizeof(uint64_t);
constexpr uint64_t kLeastBlockBytes = 1 << 20, kMostBlocks = 1 << 14;

/// Looks random, and is never 0.
uint64_t weight_of(uint64_t position) {
  uint64_t bits = (position + 1) * 0x9e3779b97f4a7c15;
  bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
  bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
  return (bits ^ bits >> 31) | 1;
}

/// Of bytes within one word. Its others count as zeros.
absl::uint128 term_of(uint64_t offset, const char* bytes, size_t count) {
  uint64_t word = 0;
  std::memcpy(&word, bytes, count);
  return absl::uint128(word << offset % kWordBytes * 8) * weight_of(offset / kWordBytes);
}

Checksum from_number(absl::uint128 number) { return {absl::Uint128Low64(number), absl::Uint128High64(number)}; }

}  // namespace

Checksum Checksum::of(uint64_t offset, ByteView bytes) {
  if (bytes.empty()) return {};
  size_t done = std::min(bytes.size(), kWordBytes - offset % kWordBytes);
  absl::uint128 sum = term_of(offset, bytes.data(), done);
  for (uint64_t word = 0; done + kWordBytes <= bytes.size(); done += kWordBytes) {
    std::memcpy(&word, bytes.data() + done, kWordBytes);
    sum += absl::uint128(word) * weight_of((offset + done) / kWordBytes);
  }
  return from_number(sum + term_of(offset + done, bytes.data() + done, bytes.size() - done));
}

Checksum Checksum::parse(std::string_view text) {
  absl::uint128 number = 0;
  require(text.size() == 2 * sizeof number && absl::SimpleHexAtoi(std::string(text), &number),
          "a checksum has 32 hexadecimal digits");
  return from_number(number);
}

void Checksum::operator+=(const Checksum& other) {
  *this = from_number(absl::MakeUint128(high, low) + absl::MakeUint128(other.high, other.low));
}

std::string to_string(const Checksum& checksum) { return fmt::format("{:016x}{:016x}", checksum.high, checksum.low); }

uint64_t block_bytes_for(uint64_t array_bytes) {
  return std::max(kLeastBlockBytes, std::bit_ceil<uint64_t>(divide_up(array_bytes, kMostBlocks)));
}

}  // namespace loomsplit::files
