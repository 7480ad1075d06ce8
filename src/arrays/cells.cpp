#include "arrays/cells.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <csv.h>

#include <algorithm>
#include <array>
#include <bit>
#include <regex>

#include "arrays/text.h"
#include "base/error.h"

namespace loomsplit::arrays {
namespace {

constexpr std::array<std::string_view, 7> kMissing{"NA", "N/A", "NULL", "None", "<NA>", "missing", "\\N"};

/// Such as #N/A, #Error, #DIV/0! or #WERT!, in any language.
bool is_spreadsheet_error(std::string_view cell) {
  if (cell.starts_with("#N/A") || cell == "#Error") return true;
  const bool is_note = cell == "#EOF" || cell == "#END" || cell.find_first_of("=:123456789") != cell.npos;
  return !is_note && cell.size() > 2 && cell[0] == '#' &&
         (absl::ascii_isupper(cell[1]) || !absl::ascii_isascii(cell[1])) && cell.find(' ') == cell.npos &&
         (cell.ends_with('!') || std::ranges::none_of(cell, absl::ascii_islower));
}

bool is_comment(std::string_view line, char delimiter) {
  if (!line.starts_with('%')) return line.starts_with('#');
  // A name or a label may start with the sign too, as in `%fat 1 2`, or in `% change,price`.
  const bool starts_word = line.size() > 1 && absl::ascii_isalpha(line[1]);
  if (delimiter == kSpaces || delimiter == ' ') return !(starts_word && has(line, ' '));
  return delimiter == kNoDelimiter ? !starts_word : !has(line, delimiter);
}

}  // namespace

Cells::Cells(std::string_view text, char delimiter, size_t skip, bool skips_comments) : delimiter_(delimiter) {
  csv_parser parser{};
  csv_init(&parser, CSV_EMPTY_IS_NULL);
  const absl::Cleanup release = [&] { csv_free(&parser); };
  csv_set_delim(&parser, delimiter == kSpaces ? ' ' : delimiter);
  csv_set_blk_size(&parser, size_t{1} << 16);
  contents_.reserve(text.size());

  struct Progress {
    Cells& cells;
    Row row;
  } progress{*this, {}};
  const auto on_cell = [](void* data, size_t size, void* context) {
    auto& [cells, row] = *static_cast<Progress*>(context);
    const auto cell = trimmed({static_cast<const char*>(data), size});
    const bool is_empty_quote = data != nullptr && size == 0;
    if (cell.empty() && !is_empty_quote && cells.delimiter_ == kSpaces) return;
    cells.bounds_.push_back(cells.contents_.append(cell.data(), cell.size()).size());
    ++row.size;
  };
  const auto on_row = [](int /*end*/, void* context) {
    auto& [cells, row] = *static_cast<Progress*>(context);
    if (row.size > 0) cells.rows_.push_back(row);
    row = {.first = row.first + row.size};
  };
  size_t blank_lines = 0;
  for (size_t number = 1; !text.empty(); ++number) {
    const std::string_view line = take_line(text);
    if (number <= skip) continue;
    if (progress.row.line == 0) {
      const std::string_view start =
          line.substr(std::min(line.find_first_not_of(delimiter == '\t' ? " " : " \t"), line.size()));
      if (start.empty()) {
        ++blank_lines;
        continue;
      }
      if (skips_comments && is_comment(start, delimiter)) {
        comments_.push_back({number, start});
        continue;
      }
      const bool follows_comment = !comments_.empty() && (rows_.empty() || comments_.back().line > rows_.back().line);
      progress.row.blank_lines = follows_comment ? 0 : blank_lines;
      blank_lines = 0;
      progress.row.line = number;
      progress.row.text = line;
      progress.row.is_quoted = start.starts_with('"');
    }
    for (const std::string_view piece : {line, std::string_view("\n")}) {
      if (csv_parse(&parser, piece.data(), piece.size(), on_cell, on_row, &progress) != piece.size()) {
        throw std::bad_alloc();
      }
    }
  }
  unclosed_line_ = progress.row.line;
}

size_t Cells::filled(const Row& row) const {
  size_t size = row.size;
  while (size > 0 && at(row, size - 1).empty()) --size;
  return size;
}

Layout::Layout(std::string_view line) {
  int bytes_left = 0;  // Of a character in UTF-8. Where none is left, the byte is Latin-1's, such as its degree sign.
  for (size_t at = 0; at < line.size(); ++at) {
    if (line[at] != ' ' && (at == 0 || line[at - 1] == ' ')) starts.push_back(width);
    const int ones = std::countl_one(static_cast<unsigned char>(line[at]));
    const bool continues = ones == 1 && bytes_left > 0;
    bytes_left = continues ? bytes_left - 1 : ones - 1;
    width += !continues;
    if (line[at] != ' ' && (at + 1 == line.size() || line[at + 1] == ' ')) ends.push_back(width);
  }
}

bool Layout::is_spread() const {
  return std::ranges::none_of(ends, [&](size_t end) { return std::ranges::binary_search(starts, end + 1); });
}

bool is_missing(std::string_view cell) {
  return cell.empty() || is_spreadsheet_error(cell) ||
         std::ranges::any_of(kMissing, [&](auto mark) { return equal_ignoring_case(cell, mark); });
}

bool is_label(std::string_view cell) { return !is_number(cell) && !is_missing(cell); }

bool is_word(std::string_view cell) {
  if (!is_label(cell)) return false;
  const auto first = std::ranges::find_if(cell, absl::ascii_isalnum);
  if (first == cell.end()) return !std::ranges::all_of(cell, absl::ascii_isascii);
  const auto lead = static_cast<unsigned char>(cell[0]);
  const bool is_other_alphabet = lead > 0xc2 && lead != 0xe2 && lead != 0xef;  // In UTF-8, those start signs.
  return is_other_alphabet || (!absl::ascii_isdigit(*first) && !has("+-.", cell[0]));
}

bool is_word_or_date(std::string_view cell) {
  static const std::regex date(R"(^(\d{4}(-?[QW]|[-/m])\d|\d\d?:\d\d|\d+[-/.]\d\d?[-/.]\d|)"
                               R"(\d\d?[- ]?(Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec)))");
  const std::string_view start = cell.substr(0, 16);
  return is_word(cell) || std::regex_search(start.begin(), start.end(), date);
}

bool may_be_several(std::string_view cell, bool is_between_spaces) {
  if (cell.find_first_of("\t;|, ") == cell.npos || is_number(cell)) return false;
  if (cell.find_first_not_of("0123456789.,+-eE ") == cell.npos) return true;
  const size_t first = cell.find_first_of("\t;|,"), last = cell.find_last_of("\t;|,");
  return first != cell.npos &&
         (is_between_spaces || is_number(trimmed(cell.substr(0, first))) || is_number(trimmed(cell.substr(last + 1))));
}

}  // namespace loomsplit::arrays
