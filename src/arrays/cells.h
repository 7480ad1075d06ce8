// A text file, cut into rows of cells.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace loomsplit::arrays {

/// No text has it, so that each line is one cell.
constexpr char kNoDelimiter = '\0';

class Cells {
 public:
  struct Row {
    size_t line = 0, first = 0, size = 0;
  };

  /// Leaves out blank lines and comments. Several spaces count as one delimiter.
  Cells(std::string_view text, char delimiter, size_t most_rows = SIZE_MAX);

  const std::vector<Row>& rows() const { return rows_; }
  std::string_view at(const Row& row, size_t column) const {
    const size_t start = bounds_[row.first + column];
    return {contents_.data() + start, bounds_[row.first + column + 1] - start};
  }
  char delimiter() const { return delimiter_; }
  /// The line of a row whose quote never closes, or 0.
  size_t unclosed_line() const { return unclosed_line_; }

 private:
  char delimiter_;
  std::string contents_;
  std::vector<size_t> bounds_{0};
  std::vector<Row> rows_;
  size_t unclosed_line_ = 0;
};

/// The delimiter that makes numbers of most of the first lines.
char find_delimiter(std::string_view text);

/// Whether the cell is how R, spreadsheets or databases write that there is no value.
bool is_missing(std::string_view cell);

}  // namespace loomsplit::arrays
