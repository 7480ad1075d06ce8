#include "arrays/text.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>
#include <zlib.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <limits>
#include <memory>

#include "base/error.h"
#include "base/file.h"

namespace loomsplit::arrays {
namespace {

template <class T>
std::errc parse_whole(std::string_view text, T& value) {
  if (text.starts_with('+') && !text.starts_with("+-")) text.remove_prefix(1);
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  return end == text.end() ? error : std::errc::invalid_argument;
}

template <class T>
std::errc parse_float(std::string_view cell, T& value) {
  if (const std::errc error = parse_whole(cell, value); error != std::errc::invalid_argument) return error;
  if (const auto truth = parse_bool(cell)) {
    value = *truth;
    return {};
  }
  std::string plain(cell);
  for (char& letter : plain) letter = letter == ',' ? '.' : letter == 'D' || letter == 'd' ? 'e' : letter;
  return parse_whole(plain, value);
}

/// Whether some way of printing `single` gives the number `written`.
bool prints_as(float single, double written) {
  if (single == written || std::isnan(written)) return true;
  std::array<char, 32> buffer{};
  const auto print = [&](auto value, auto... precision) {
    const auto end = std::to_chars(buffer.begin(), buffer.end(), value, std::chars_format::scientific, precision...);
    return std::string_view(buffer.begin(), end.ptr);
  };
  const auto is_written = [&](std::string_view text) {
    double value = 0;
    return parse_whole(text, value) == std::errc{} && value == written;
  };
  if (is_written(print(single))) return true;
  const int before_exponent = static_cast<int>(print(std::abs(written)).find('e'));
  return is_written(print(single, std::max(before_exponent - 2, 0)));
}

/// Given that the cell rounds to a whole `double`, whether it has a fraction all the same.
bool hides_fraction(std::string_view cell) {
  if (cell.size() <= std::numeric_limits<double>::digits10) return false;
  const std::string_view digits = cell.substr(0, cell.find_first_of("eEdD"));
  const size_t last = digits.find_last_of("123456789");
  if (last == digits.npos) return false;
  const size_t point = std::min(digits.find_first_of(".,"), digits.size());
  const int64_t decimals = static_cast<int64_t>(last - point) + (last < point);
  return decimals > (digits == cell ? 0 : parse_integer(cell.substr(digits.size() + 1)).value_or(0));
}

template <class T>
bool append(Array& array, T value) {
  array.data.append(reinterpret_cast<const char*>(&value), sizeof value);
  return true;
}

bool append_exactly(Array& array, std::string_view cell, double real) {
  constexpr double kAllIntegersBelow = 0x1p53;
  const bool small = std::abs(real) < kAllIntegersBelow;
  const std::optional<int64_t> large = small ? std::nullopt : parse_integer(cell);
  const auto append_whole = [&]<class T>(T least, T greatest) {
    if (!large && (!small || real != std::trunc(real) || hides_fraction(cell))) return false;
    const int64_t whole = large ? *large : static_cast<int64_t>(real);
    return whole >= least && whole <= greatest && append(array, static_cast<T>(whole));
  };
  switch (array.type.dtype) {
    case DType::float64:
      return (!large || static_cast<__int128_t>(real) == *large) && append(array, real);
    case DType::float32: {
      float single = 0;
      return parse_float(cell, single) == std::errc{} && prints_as(single, real) && append(array, single);
    }
    case DType::int64:
      return append_whole(INT64_MIN, INT64_MAX);
    case DType::int32:
      return append_whole(INT32_MIN, INT32_MAX);
    case DType::boolean:
      return append_whole(Bool{0}, Bool{1});
  }
  no_such_dtype(static_cast<int64_t>(array.type.dtype));
}

Shape squeezed(Shape shape) {
  shape.erase(std::remove(shape.begin(), shape.end(), 1), shape.end());
  return shape;
}

}  // namespace

std::optional<Shape> fitting_shape(int64_t rows, int64_t columns, const Wanted& wanted) {
  const Shape shape = squeezed({rows, columns});
  if (!wanted.shape) return shape;
  return squeezed(*wanted.shape) == shape ? wanted.shape : std::nullopt;
}

Bytes read_unpacked(const std::filesystem::path& path) {
  const Descriptor descriptor = open_file(path, O_RDONLY);
  const std::unique_ptr<gzFile_s, decltype(&gzclose)> file(gzdopen(::fcntl(descriptor.get(), F_DUPFD_CLOEXEC, 0), "rb"),
                                                           gzclose);
  if (!file) fail_on_file("read", path);
  Bytes contents, block(size_t{1} << 18, '\0');
  std::error_code unsized;
  if (const auto size = std::filesystem::file_size(path, unsized); !unsized) contents.reserve(size);
  for (int got = 0; (got = gzread(file.get(), block.data(), block.size())) > 0;) contents.append(block, 0, got);
  int status = Z_OK;
  gzerror(file.get(), &status);
  if (status == Z_ERRNO) fail_on_file("read", path);
  require(status == Z_OK, "its compressed data is {}", status == Z_BUF_ERROR ? "cut short" : "damaged");
  return contents;
}

std::string_view take_line(std::string_view& text) {
  const std::string_view line(text.begin(), std::ranges::find_if(text, [](char c) { return c == '\n' || c == '\r'; }));
  text.remove_prefix(line.size());
  text.remove_prefix(text.starts_with("\r\n") ? 2 : std::min<size_t>(1, text.size()));
  return line;
}

std::string_view trimmed(std::string_view text) {
  const auto rest = absl::StripAsciiWhitespace({text.data(), text.size()});
  return {rest.data(), rest.size()};
}

bool equal_ignoring_case(std::string_view a, std::string_view b) {
  return std::ranges::equal(a, b, {}, absl::ascii_tolower, absl::ascii_tolower);
}

std::string excerpt(std::string_view cell) {
  constexpr size_t kShown = 40;
  return fmt::format("{:?}{}", cell.substr(0, kShown), cell.size() > kShown ? "..." : "");
}

bool is_number(std::string_view cell) {
  double value = 0;
  return parse_float(cell, value) != std::errc::invalid_argument;
}

std::optional<int64_t> parse_integer(std::string_view cell) {
  int64_t value = 0;
  return parse_whole(cell, value) == std::errc{} ? std::optional(value) : std::nullopt;
}

std::optional<bool> parse_bool(std::string_view cell) {
  if (equal_ignoring_case(cell, "true")) return true;
  return equal_ignoring_case(cell, "false") ? std::optional(false) : std::nullopt;
}

void append_number(Array& array, std::string_view cell) {
  double real = 0;
  const std::errc error = parse_float(cell, real);
  if (error == std::errc::invalid_argument) fail(ErrorKind::invalid, "{} is not a plain number", excerpt(cell));
  if (error != std::errc{} || !append_exactly(array, cell, real)) {
    fail(ErrorKind::invalid, "{} can't hold {} without loss", name_of(array.type.dtype), excerpt(cell));
  }
}

}  // namespace loomsplit::arrays
