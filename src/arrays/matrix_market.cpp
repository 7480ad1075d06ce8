#include "arrays/matrix_market.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"

namespace loomsplit::arrays {
namespace {

class Parser {
 public:
  explicit Parser(std::string_view text) : rest_(text) {}

  MatrixMarket parse(std::optional<DType> dtype) {
    try {
      read_banner();
      entries_.data.type.dtype = dtype.value_or(field_ == "integer"            ? DType::int64
                                                : field_ == "unsigned-integer" ? DType::uint64
                                                : field_ == "complex"          ? DType::complex128
                                                                               : DType::float64);
      require(field_ != "complex" || is_complex(entries_.data.type.dtype), "{} can't hold the file's complex numbers",
              name_of(entries_.data.type.dtype));
      const int64_t count = read_size();
      for (int64_t i = 0; i < count; ++i) {
        require(has_word() || next_line(), "the file ends after {} of its {} entries", i, count);
        dense_ ? read_next_value() : read_entry();
      }
      require(!has_word() && !next_line(), "there are more entries than the {} that the file declares", count);
    } catch (const Error& error) {
      fail(error.kind(), "line {}: {}", number_, error.what());
    }
    Sparse matrix = compress(std::move(entries_));
    if (mirrored_) {
      // SciPy lists the other triangle last.
      std::ranges::stable_partition(matrix.listed, [&](int64_t cell) {
        const int64_t row = cell >> 32, column = static_cast<int32_t>(cell);
        return above_ ? row <= column : row >= column;
      });
    }
    return {std::move(matrix), dense_};
  }

 private:
  bool has_word() {
    line_ = trimmed(line_);
    return !line_.empty();
  }

  /// Skips blank lines and, after the banner, comments.
  bool next_line() {
    while (!rest_.empty()) {
      line_ = take_line(rest_);
      ++number_;
      if (has_word() && (field_.empty() || !line_.starts_with('%'))) return true;
    }
    return false;
  }

  std::string_view word(std::string_view what) {
    require(has_word(), "{} is missing", what);
    const std::string_view word(line_.begin(), std::ranges::find_if(line_, absl::ascii_isspace));
    line_.remove_prefix(word.size());
    return word;
  }

  void end_line() {
    if (has_word()) fail(ErrorKind::invalid, "{} is more than the line should hold", excerpt(line_));
  }

  std::string keyword(std::string_view what, std::initializer_list<std::string_view> known) {
    std::string found = absl::AsciiStrToLower(std::string(word(what)));
    require(std::ranges::count(known, found) > 0, "{} is {}, but must be one of: {}", what, excerpt(found),
            fmt::join(known, ", "));
    return found;
  }

  int64_t integer(std::string_view what) {
    const std::string_view text = word(what);
    if (const auto value = parse_integer(text)) return *value;
    fail(ErrorKind::invalid, "{} is {}, which is not an integer", what, excerpt(text));
  }

  void read_banner() {
    next_line();
    keyword("the first word", {"%%matrixmarket", "%matrixmarket"});
    keyword("the object", {"matrix"});
    dense_ = keyword("the storage", {"coordinate", "array"}) == "array";
    field_ = keyword("the kind of number", {"real", "double", "integer", "unsigned-integer", "complex", "pattern"});
    const std::string symmetry = keyword("the symmetry", {"general", "symmetric", "skew-symmetric", "hermitian"});
    mirrored_ = symmetry != "general";
    skew_ = symmetry == "skew-symmetric";
    hermitian_ = symmetry == "hermitian";
    pattern_ = field_ == "pattern";
    require(!pattern_ || !dense_, "a pattern needs coordinate storage");
  }

  int64_t read_size() {
    require(next_line(), "the matrix's size is missing");
    const int64_t rows = entries_.rows = integer("the number of rows");
    const int64_t columns = entries_.columns = integer("the number of columns");
    validate_matrix_size(rows, columns);
    require(!mirrored_ || rows == columns, "a symmetric matrix must be square, but this is {} by {}", rows, columns);
    const int64_t stored = !mirrored_ ? rows * columns : rows * (skew_ ? rows - 1 : rows + 1) / 2;
    const int64_t count = dense_ ? stored : integer("the number of entries");
    require(count >= 0, "the number of entries is negative");
    end_line();
    // An entry takes two bytes or more, so a count that lies reserves little.
    const size_t room = std::min<size_t>(count, rest_.size() / 2) * (mirrored_ ? 2 : 1);
    entries_.row.reserve(room), entries_.column.reserve(room);
    entries_.data.data.reserve(room * size_of(entries_.data.type.dtype));
    next_row_ = skew_;
    return count;
  }

  /// Array storage goes down each column.
  void read_next_value() {
    add(next_row_, next_column_);
    end_line();
    if (++next_row_ < entries_.rows) return;
    ++next_column_;
    next_row_ = mirrored_ ? next_column_ + skew_ : 0;
  }

  void read_entry() {
    const int64_t row = integer("the row"), column = integer("the column");
    require(row >= 1 && row <= entries_.rows && column >= 1 && column <= entries_.columns,
            "({}, {}) is outside the matrix, which is {} by {} and counted from 1", row, column, entries_.rows,
            entries_.columns);
    below_ = below_ || row > column, above_ = above_ || row < column;
    require(!(mirrored_ && below_ && above_), "a symmetric file holds one triangle, but this has entries in both");
    add(row - 1, column - 1);
    if (pattern_ && has_word()) {
      fail(ErrorKind::invalid,
           "{} is more than the line should hold, since the first line says `pattern`; write `real` there to keep the "
           "values, or load it with scipy.io.mmread, which takes each for 1",
           excerpt(line_));
    }
    end_line();
  }

  std::string_view number(std::string_view what) {
    const std::string_view text = word(what);
    if (text.find(',') != text.npos) fail(ErrorKind::invalid, "{} has a comma; use a decimal point", excerpt(text));
    // Joined, two parts such as `2e` and `3` could pass for one.
    if (field_ == "complex" && !is_number(text)) fail(ErrorKind::invalid, "{} is not a plain number", excerpt(text));
    return text;
  }

  static bool is_zero(std::string_view text) { return text.find_first_of("123456789nN") >= text.find_first_of("eEdD"); }
  static std::string with_sign(std::string_view text, bool negates) {
    const bool is_negative = text.starts_with('-');
    if (is_negative || text.starts_with('+')) text.remove_prefix(1);
    return (is_negative == negates ? "+" : "-") + std::string(text);
  }

  void add(int64_t row, int64_t column) {
    const std::string_view real = pattern_ ? "1" : number("the value");
    const std::string_view imaginary = field_ == "complex" ? number("the imaginary part") : "";
    store(row, column, real, imaginary);
    if (!mirrored_) return;
    if (row == column)
      return require(!skew_ || (is_zero(real) && is_zero(imaginary)),
                     "the diagonal of a skew-symmetric matrix must be zero");
    store(column, row, skew_ ? with_sign(real, true) : real,
          imaginary.empty() ? "" : with_sign(imaginary, skew_ || hermitian_));
  }

  void store(int64_t row, int64_t column, std::string_view real, std::string_view imaginary) {
    entries_.row.push_back(row);
    entries_.column.push_back(column);
    append_number(entries_.data, imaginary.empty() ? real : fmt::format("{}{}j", real, with_sign(imaginary, false)));
  }

  std::string_view rest_, line_;
  size_t number_ = 0;
  std::string field_;
  bool dense_ = false, pattern_ = false, mirrored_ = false, skew_ = false, hermitian_ = false;
  bool below_ = false, above_ = false;
  int64_t next_row_ = 0, next_column_ = 0;
  Entries entries_{.has_own_dtype = false};
};

}  // namespace

bool is_matrix_market(std::string_view text) {
  constexpr std::string_view kWord = "MatrixMarket";
  const size_t start = text.find_first_not_of("% \t\r\n");
  return start != text.npos && equal_ignoring_case(text.substr(start, kWord.size()), kWord);
}

MatrixMarket parse_matrix_market(std::string_view text, std::optional<DType> dtype) {
  return Parser(text).parse(dtype);
}

}  // namespace loomsplit::arrays
