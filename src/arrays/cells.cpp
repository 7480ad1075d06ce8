#include "arrays/cells.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <csv.h>

#include <algorithm>
#include <array>
#include <bit>
#include <ranges>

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

bool is_several_numbers(std::string_view cell) {
  return cell.find(' ') != cell.npos && cell.find_first_not_of("0123456789.,+- ") == cell.npos;
}

/// Whether a label may be cells that another delimiter would part, as in "a;1" of "a;1,5".
bool may_be_several(std::string_view label) {
  return is_several_numbers(label) || label.find_first_of("\t;|") != label.npos;
}

/// The first cell may be a label.
bool is_numeric(const Cells& cells, const Cells::Row& row) {
  if (cells.delimiter() == kNoDelimiter) return is_number(cells.at(row, 0));
  for (size_t column = 1; column < row.size; ++column) {
    if (!is_number(cells.at(row, column)) && !is_missing(cells.at(row, column))) return false;
  }
  return row.size > 1 && (row.is_quoted || !may_be_several(cells.at(row, 0)));
}

/// Whether a line of names has as many cells as the lines of numbers below it.
bool fits_a_header(const Cells& cells) {
  const auto has_number = [&](const Cells::Row& row) {
    return std::ranges::any_of(std::views::iota(size_t{0}, row.size),
                               [&](size_t column) { return is_number(cells.at(row, column)); });
  };
  const auto first = std::ranges::find_if(cells.rows(), has_number);
  if (first == cells.rows().begin() || first == cells.rows().end()) return false;
  if (is_several_numbers(cells.at(*first, 0)) || cells.at(*first, 0).ends_with(',')) return false;
  // The last row of a sample may be cut short.
  const auto end = std::max(first + 1, cells.rows().end() - 1);
  return first->size > 1 && std::all_of(first - 1, end, [&](const auto& row) { return row.size == first->size; });
}

/// Whether rows such as "1.5,run 1" stand under a comment such as "# x,name", as `numpy.savetxt` writes them.
bool fits_commented_commas(std::string_view text) {
  const Cells commas(text, ',', 1), spaces(text, ' ', 1);
  if (commas.rows().empty() || spaces.rows().empty() || commas.comments().empty()) return false;
  for (size_t column = 0; column < commas.rows()[0].size; ++column) {
    if (is_several_numbers(commas.at(commas.rows()[0], column))) return false;  // As in "1,234.5 10.5".
  }
  const std::string_view names = trimmed(commas.comments().back().text.substr(1));
  const std::string_view label = spaces.at(spaces.rows()[0], 0);
  return names.find(' ') == names.npos && std::ranges::count(names, ',') + size_t{1} == commas.rows()[0].size &&
         !spaces.rows()[0].is_quoted && label.find(',') != label.npos && !is_number(label);
}

}  // namespace

Cells::Cells(std::string_view text, char delimiter, size_t most_rows, bool skips_comments) : delimiter_(delimiter) {
  csv_parser parser{};
  csv_init(&parser, CSV_EMPTY_IS_NULL);
  const absl::Cleanup release = [&] { csv_free(&parser); };
  csv_set_delim(&parser, delimiter);
  csv_set_blk_size(&parser, size_t{1} << 16);
  if (most_rows == SIZE_MAX) contents_.reserve(text.size());

  struct Progress {
    Cells& cells;
    Row row;
  } progress{*this, {}};
  const auto on_cell = [](void* data, size_t size, void* context) {
    auto& [cells, row] = *static_cast<Progress*>(context);
    const auto cell = trimmed({static_cast<const char*>(data), size});
    const bool is_empty_quote = data != nullptr && size == 0;
    if (cell.empty() && !is_empty_quote && cells.delimiter_ == ' ') return;
    cells.bounds_.push_back(cells.contents_.append(cell.data(), cell.size()).size());
    ++row.size;
  };
  const auto on_row = [](int /*end*/, void* context) {
    auto& [cells, row] = *static_cast<Progress*>(context);
    if (row.size > 0) cells.rows_.push_back(row);
    row = {.first = row.first + row.size};
  };
  size_t blank_lines = 0;
  for (size_t number = 1; !text.empty() && rows_.size() < most_rows; ++number) {
    const std::string_view line = take_line(text);
    if (progress.row.line == 0) {
      const std::string_view start =
          line.substr(std::min(line.find_first_not_of(delimiter == '\t' ? " " : " \t"), line.size()));
      if (start.empty()) {
        ++blank_lines;
        continue;
      }
      if (skips_comments && start.starts_with('#')) {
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

char find_delimiter(std::string_view text) {
  constexpr size_t kSampleRows = 40, kSampleBytes = size_t{1} << 18;
  char best = kNoDelimiter, first_that_splits = kNoDelimiter;
  std::pair<bool, int64_t> best_score;
  for (const char delimiter : {'\t', ';', '|', ',', ' ', kNoDelimiter}) {
    // Unquoted, "1,5" is two cells unless the wanted shape says otherwise.
    if (delimiter == kNoDelimiter && best == ',') break;
    const Cells sample(text.substr(0, kSampleBytes), delimiter, kSampleRows);
    const bool fits = fits_a_header(sample);
    const int64_t numeric =
        std::ranges::count_if(sample.rows(), [&](const auto& row) { return is_numeric(sample, row); });
    // A title may have a comma or spaces. Labels seldom have tabs or semicolons, but may well have bars or spaces.
    const bool contests = fits && best_score.second > 0 && !best_score.first;
    require(!(contests && delimiter == ',' && best == '|'), "its cells may end at commas or at `|`; quote its labels");
    require(!(contests && delimiter == ' ' && best == ',' && numeric >= best_score.second),
            "its cells may end at commas or at spaces; save it with semicolons or tabs, or name its columns");
    const std::pair<bool, int64_t> score(fits && delimiter != ' ' && !(contests && delimiter == ','), numeric);
    if (score > best_score) best = delimiter, best_score = score;
    const bool splits = !sample.rows().empty() && sample.rows().back().size > 1;
    if (splits && first_that_splits == kNoDelimiter) first_that_splits = delimiter;
  }
  if (best == ' ' && fits_commented_commas(text.substr(0, kSampleBytes))) return ',';
  return best_score.first || best_score.second > 0 ? best : first_that_splits;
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

bool Layout::leaves_room(size_t word, size_t start, size_t end) const {
  return (word == 0 || ends[word - 1] <= start) && (word + 1 == ends.size() || end <= starts[word + 1]);
}

size_t Layout::spaces() const {
  size_t count = width;
  for (size_t word = 0; word < ends.size(); ++word) count -= ends[word] - starts[word];
  return count;
}

size_t words_under_blanks(std::string_view heading, std::string_view row) {
  const std::vector<size_t> names = Layout(heading).ends, words = Layout(row).ends;
  if (names.empty() || words.empty() || names.back() != words.back()) return 0;
  const auto named = std::ranges::upper_bound(words, heading.find_first_not_of(' '));
  return std::includes(names.begin(), names.end(), named, words.end()) ? named - words.begin() : 0;
}

bool is_missing(std::string_view cell) {
  return cell.empty() || is_spreadsheet_error(cell) ||
         std::ranges::any_of(kMissing, [&](auto mark) { return equal_ignoring_case(cell, mark); });
}

}  // namespace loomsplit::arrays
