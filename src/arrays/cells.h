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
    bool is_quoted = false;  ///< Its first cell.
    std::string_view text;   ///< Its first line.
    size_t blank_lines = 0;  ///< Right above it, unless a comment lies between it and the row before.

    bool is_indented() const { return text.starts_with(' ') || text.starts_with('\t'); }
  };
  struct Comment {
    size_t line = 0;
    std::string_view text;  ///< From the `#` on.
  };

  /// Leaves out blank lines. Several spaces count as one delimiter. The text must outlast the rows and comments.
  Cells(std::string_view text, char delimiter, size_t most_rows = SIZE_MAX, bool skips_comments = true);

  const std::vector<Row>& rows() const { return rows_; }
  const std::vector<Comment>& comments() const { return comments_; }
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
  std::vector<Comment> comments_;
  size_t unclosed_line_ = 0;
};

/// The delimiter that makes numbers of most of the first lines.
char find_delimiter(std::string_view text);

/// Where a line's words stand, counted in characters.
struct Layout {
  explicit Layout(std::string_view line);

  /// Whether that stretch lies between the word's neighbours.
  bool leaves_room(size_t word, size_t start, size_t end) const;
  size_t spaces() const;

  std::vector<size_t> starts, ends;
  size_t width = 0;
};

/// pandas and R print names flush right above their columns, and blanks above the rows' labels. Gives the number of
/// the row's words that stand under such blanks.
size_t words_under_blanks(std::string_view heading, std::string_view row);

/// Whether the cell is how R, spreadsheets or databases write that there is no value.
bool is_missing(std::string_view cell);

}  // namespace loomsplit::arrays
