#include "arrays/table.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <ranges>
#include <regex>
#include <set>
#include <span>

#include "arrays/cells.h"
#include "arrays/separators.h"
#include "base/error.h"

namespace loomsplit::arrays {
namespace {

using Row = Cells::Row;

constexpr std::string_view kPandasIndex = "Unnamed: 0";  // Saved again, it gains a ".1".

bool is_label(std::string_view cell) { return !is_number(cell) && !is_missing(cell); }
bool has(std::string_view cell, char letter) { return cell.find(letter) != cell.npos; }
bool has_padding(const Row& row) { return row.text.find("  ") != row.text.npos; }
bool is_bracketed(std::string_view word) {
  return (word.starts_with('(') && word.ends_with(')')) || (word.starts_with('[') && word.ends_with(']'));
}
/// What may follow a decimal comma.
bool is_fraction(std::string_view cell) { return !cell.empty() && absl::ascii_isdigit(cell[0]) && !has(cell, '.'); }

/// Such as "$5", "12%", "1,234.5" or "5 kg", but no date.
bool is_adorned_number(std::string_view cell) {
  static const std::regex adorned(
      R"(([-+(<>~$ ]|£|¥|−|≤|≥|\xe2\x82[\xa0-\xbf])*(\d+|\d{1,3}(([,.' ]|\xc2\xa0|\xe2\x80[\x99\xaf])\d{3})+))"
      R"(([.,]\d+)?([eE][-+]?\d+)?([-)%$]|€|£| (?![A-Z][a-z]{2})\D+)?)");
  return cell.size() <= 32 && std::regex_match(cell.begin(), cell.end(), adorned);
}

/// The unit of a cell such as "5kg", "20°C", "3m/s", "1.2±0.1" or "1+2i". Dates, hours and ordinals have none.
std::optional<std::string_view> unit_of(std::string_view cell) {
  static const std::regex quantity(
      R"((?!\d+(st|nd|rd|th)$|\d{3}0s$)(?:[-+(<>~ ]|\xe2..)*[.,]?\d+(?:[.,]\d+)*(?:[eE][-+]?\d+)?)"
      R"((?![A-Z][a-z]{2}$|[ap]m$|[AP]M$)((?:[A-Za-z\xc2-\xdf\xe2](?:[^\d ]|[ms^-][123])*|(?:±|\+/-|[-+])[\d.]+[ij]|)"
      R"((?:±|\+/-)[\d.]+|[ms][23]|/[A-Za-z]+)\)?))");
  std::match_results<std::string_view::const_iterator> parts;
  if (cell.size() > 32 || !std::regex_match(cell.begin(), cell.end(), parts, quantity)) return std::nullopt;
  return std::string_view(parts[2].first, parts[2].second);
}

size_t unquoted_spaces(std::string_view line) {
  size_t count = 0;
  bool is_quoted = false;
  for (const char letter : line) {
    is_quoted ^= letter == '"';
    count += letter == ' ' && !is_quoted;
  }
  return count;
}

void expect_one_column(size_t count, std::string_view name) {
  require(count == 1, "several columns are named {}", excerpt(name));
}

/// The block of cells that holds the numbers. It shrinks as headers and an index are recognised.
class Table {
 public:
  explicit Table(const Cells& cells) : cells_(cells), rows_(cells.rows()) {
    require(cells.unclosed_line() == 0, "line {}: a quote is never closed", cells.unclosed_line());
    while (!rows_.empty() && is_padding(rows_.back())) rows_ = rows_.first(rows_.size() - 1);
    drop_headings();
    require(!rows_.empty(), "it has no line of numbers");
    for (const Row& row : rows_) end_ = std::max(end_, filled(row));
    // A last column that has a name but no values is missing, and not just a delimiter too many.
    if (header_ != nullptr && header_->size == rows_[0].size) end_ = std::max(end_, filled(*header_));
    end_ = std::max<size_t>(end_, 1);
  }

  void expect_rectangle() const {
    const size_t expected = std::min(rows_[0].size, end_);
    for (const Row& row : rows_) {
      require(std::min(row.size, end_) == expected, "line {} has {} cells, but line {} has {}", row.line, row.size,
              rows_[0].line, rows_[0].size);
    }
  }

  /// With no header to say that commas are the delimiter, "a 12,74" or "a 1,234.5" may be a label and one number.
  void expect_no_cut_number() const {
    if (cells_.delimiter() != ',' || end_ < 2 || (header_ != nullptr ? header_->size > 1 : !names().empty())) return;
    const auto may_be_cut = [&](const Row& row) {
      const std::string_view first = cell(row, 0);
      const size_t space = first.rfind(' ');
      if (row.is_quoted || row.size < 2) return false;
      const bool is_printed =
          header_ != nullptr && header_->is_indented() && Layout(header_->text).width == Layout(row.text).width;
      if (is_printed && is_fraction(cell(row, 1).substr(0, 1))) return true;
      if (space == first.npos) return false;
      const std::string_view last = first.substr(space + 1);
      const bool has_one_comma = row.size == 2 && row.text.find(", ") == row.text.npos;
      return (is_number(last) && is_fraction(cell(row, 1))) ||
             (has_one_comma && is_adorned_number(fmt::format("{},{}", last, cell(row, 1))));
    };
    require(!std::ranges::all_of(rows_, may_be_cut),
            "line {}: its cells may end at commas or at spaces; save it with semicolons or tabs, or name its columns",
            rows_[0].line);
  }

  /// Several spaces count as one, so an empty cell would leave its place to the index.
  void expect_no_lost_cell() const {
    const size_t levels = empty_names();
    if (levels == 0 || levels > 2 || header_->size < 2 || header_->size + levels == end_) return;
    const std::vector<size_t> name_ends = Layout(header_->text).ends;
    require(std::ranges::all_of(rows_, [&](const Row& row) { return Layout(row.text).ends == name_ends; }),
            "line {} may have an index and an empty cell between its spaces; save it with commas, or write nan for NaN",
            rows_[0].line);
  }

  /// Where the layout shows which name each cell has, no other column may move into a gap.
  void expect_no_gap(const std::string& wanted) const {
    if (!has_spaced_header()) return;
    const Cells words(header_->text, ' ');
    const Layout heading(header_->text);
    const size_t count = heading.ends.size();
    if (count < 2 || words.rows().empty() || words.rows()[0].size != count) return;
    const bool is_printed = heading.spaces() >= count;
    std::vector<size_t> cells_below(count);
    size_t labelled_rows = 0;
    for (const Row& row : rows_) {
      const Layout line(row.text);
      if (line.ends.size() != row.size || (!is_printed && line.spaces() != heading.spaces())) return;
      size_t spaces = 0;
      for (size_t word = 0; word < row.size; ++word) {
        spaces += line.starts[word] - (word == 0 ? 0 : line.ends[word - 1]);
        const auto flush = std::ranges::lower_bound(heading.ends, line.ends[word]);
        if (!is_printed) {
          ++cells_below[spaces];
        } else if (flush != heading.ends.end() && *flush == line.ends[word]) {
          ++cells_below[flush - heading.ends.begin()];
        } else if (line.ends[word] <= heading.starts[0]) {
          labelled_rows += word == 0;
        } else {
          return;
        }
      }
    }
    const bool has_labels = labelled_rows > 0;
    // A printed index starts at the margin. Fortran pads a number on both sides, so it may end before its name.
    const auto is_padded_real = [&](const Row& row) { return row.is_indented() && has(cell(row, 0), '.'); };
    if (has_labels && first_ == 0 && wanted.empty() && std::ranges::all_of(rows_, is_padded_real)) return;
    if (std::ranges::max(cells_below) == 0 || (has_labels && labelled_rows < rows_.size())) return;
    for (size_t column = 0; column < count; ++column) {
      const std::string_view name = words.at(words.rows()[0], column);
      // As in "wind speed".
      const bool may_go_on = is_printed && column + 1 < count && heading.starts[column + 1] == heading.ends[column] + 1;
      const bool matters = equal_ignoring_case(name, wanted) || (has_labels && first_ == 0);
      require(cells_below[column] == rows_.size() || (cells_below[column] == 0 && (may_go_on || !matters)),
              "line {}: {} may have an empty cell below it; save it with commas, write nan for NaN, or start a title "
              "with `# `",
              header_->line, excerpt(name));
    }
  }

  /// In a printed table, a cell or name with a space, or an empty cell, moves the names away from their columns.
  void expect_names_in_place(const auto& is_used) const {
    if (!may_be_printed_askew()) return;
    const std::vector<std::string> all = names();
    if (all.empty()) return;
    const Layout heading(header_->text);
    const size_t unnamed = end_ - filled(*header_);
    for (const Row& row : rows_) {
      const Layout line(row.text);
      for (size_t column = unnamed; column < end_; ++column) {
        const size_t name = column - unnamed;
        // As in "x [m]", which stands above the next cell.
        const bool has_unit =
            column + 1 < end_ && is_bracketed(all[column + 1]) && heading.ends[name + 1] == line.ends[column + 1] &&
            heading.starts[name + 1] == heading.ends[name] + 1 && heading.ends[name] != line.ends[column];
        const bool is_in_place = !has_unit && line.leaves_room(column, heading.starts[name], heading.ends[name]) &&
                                 heading.leaves_room(name, line.starts[column], line.ends[column]);
        if (is_in_place || !is_used(all[column])) continue;
        require(is_label(cell(row, column)),  // Words are never read.
                "line {}: {} doesn't stand above its cell, so a cell may be empty or have a space; save it with commas",
                row.line, excerpt(all[column]));
      }
    }
  }

  /// Where rows have a cell more than the header, it may be no index, but half of a later cell such as "New York".
  void expect_spare_cell_first(const auto& is_used) const {
    if (cells_.delimiter() != ' ' || header_ == nullptr || header_->is_quoted || header_->size + 1 != end_) return;
    const std::vector<std::string> all = names();
    if (all.empty() || printed_labels() == 1) return;
    const Layout heading(header_->text);
    const auto all_first_cells = [&](const auto& test) {
      return has_padding(*header_) &&
             std::ranges::all_of(rows_, [&](const Row& row) { return test(Layout(row.text).ends[0]); });
    };
    if (all_first_cells([&](size_t end) { return end < heading.starts[0]; })) return;
    // If the first name is flush with the first cell, only a later word can account for the spare one.
    bool is_unexplained = all_first_cells([&](size_t end) { return end == heading.ends[0]; });
    const size_t split = last_split_cell();
    const bool are_later_in_place =
        has_padding(*header_) && heading.starts.size() == header_->size &&
        std::ranges::all_of(rows_, [&](const Row& row) {
          const std::vector<size_t> starts = Layout(row.text).starts;
          return starts.size() == end_ &&
                 std::equal(heading.starts.begin() + 1, heading.starts.end(), starts.begin() + 2);
        });
    for (size_t column = 1; column < end_; ++column) {
      const bool has_words = column_at(column).is_words();
      is_unexplained = is_unexplained && !has_words;
      if (has_words || !is_used(all[column])) continue;
      require(!is_unexplained && (column >= split || (column > 1 && are_later_in_place)),
              "line {} has a cell more than its header: it may have an index, or a cell with a space; save it with "
              "commas",
              rows_[0].line);
    }
  }

  /// A header that holds the input's name among padded words names several columns, so position can't stand in.
  void expect_not_among_names(const std::string& name) const {
    if (!has_spaced_header() || trimmed(header_->text).find("  ") == std::string_view::npos) return;
    const Cells words(header_->text, ' ');
    for (const Row& row : words.rows()) {
      for (size_t column = 0; column < row.size; ++column) {
        require(row.size == end_ || !equal_ignoring_case(words.at(row, column), name),
                "line {}: names and cells differ in number, so the column {} is unclear; save it with commas",
                header_->line, excerpt(name));
      }
    }
  }

  /// Under "x,y", rows such as "0 1.5" have no index, though the header is one cell.
  void expect_one_delimiter(const std::string& name) const {
    if (header_ == nullptr || header_->size != 1 || header_->is_quoted || first_ == 0 || first_column_is_labels())
      return;
    const std::string_view text = cell(*header_, 0);
    const size_t cut = text.find_first_of(",;\t ");
    if (cut == text.npos || !equal_ignoring_case(text.substr(0, cut), name)) return;
    const std::string_view rest = trimmed(text.substr(cut + 1));
    require(rest.empty() || !absl::ascii_isalpha(rest[0]) || has(rest, ' '),
            "line {} may be one name or two; give it the rows' delimiter, or quote it", header_->line);
  }

  /// In a row of units, "s" or "m" may pass for the name of another column. Spaces would cut up a title too.
  void expect_one_header(const auto& is_used) const {
    if (header_ == nullptr || has_spaced_header() || header_->size < end_) return;
    const Row* above = header_above(header_);
    if (above == nullptr || above->size != header_->size || above->line + 1 < header_->line) return;
    std::set<std::string_view> upper;
    for (size_t column = 0; column < end_; ++column) upper.insert(cell(*above, column));
    for (size_t column = 0; column < end_; ++column) {
      const std::string name(cell(*header_, column));
      require(name.empty() || !is_used(name) || !upper.contains(name) || cell(*above, column) == name,
              "lines {} and {} give the name {} to different columns; delete a row of units", above->line,
              header_->line, excerpt(name));
    }
  }

  /// Drops what the file itself marks as names of rows and columns.
  void drop_names(const Wanted& wanted, bool by_name) {
    if (header_ == nullptr && end_ > 1 && rows_.size() > 1 && cell(rows_[0], 0).empty()) {
      Table rest = *this;
      rest.drop_header();
      if (rest.first_column_is_index() || counts_columns(1)) drop_header();
    }
    if (end_ == 1) return;
    const bool fits_without = wanted.shape && fitting_shape(rows(), columns() - 1, wanted);
    if (first_column_is_labels() && (fits_without || (header_ != nullptr && !first_column_is_quantities()))) first_ = 1;
    if (header_ == nullptr) return;
    // As R marks the names of rows. Only a shape, a name or its alignment can tell such a header from a title.
    const bool lacks_one_name =
        header_->size + 1 == end_ && first_column_is_index() &&
        (!may_be_title() || fits_without || printed_labels() == 1 || (by_name && empty_names() == 1));
    if (lacks_one_name && first_ == 0 && may_be_title() && printed_labels() == 0) expect_no_other_reading();
    if (has_unnamed_index() || lacks_one_name || (fits_without && printed_labels() == 1)) first_ = 1;
  }

  /// A line that was left out must not be a row of data, whatever shape is wanted.
  void expect_no_lost_row() const {
    for (const auto& [line, text] : cells_.comments()) {
      require(!may_be_row(line, text),
              "line {}, column 1: the value is missing, or has a `#`; quote a label, or delete a comment", line);
    }
    if (header_ == nullptr) return;
    const bool has_values = header_->size == rows_[0].size && count_from(1, *header_, is_label) + 1 < end_;
    // Under two headers, pandas gives the index's name a line of its own.
    const Row* above = header_above(header_);
    const bool names_index = above != nullptr && header_above(above) != nullptr && filled(*header_) == 1;
    require(!has_values || above == nullptr || names_index, "line {}: a value is missing; write nan for NaN",
            header_->line);
    const bool ends_empty = end_ < rows_[0].size && header_->size + 1 == rows_[0].size && filled(*header_) == end_;
    require(!ends_empty || !(rows_[0].is_quoted || first_column_is_index()),
            "line {} has a cell more than its header, and an empty one last: it may have a delimiter too many, or "
            "a row's name and a missing value; end the header with a delimiter too, or start it with one",
            rows_[0].line);
  }

  /// With no shape to count the rows against, the first and the last must be beyond doubt.
  void expect_clear_rows() const {
    const Row *first = rows_.data(), *end = first + rows_.size();
    const bool is_padded_above = header_ == nullptr && first != cells_.rows().data();
    if (is_padded_above || end != cells_.rows().data() + cells_.rows().size()) {
      fail(ErrorKind::invalid, "line {} may be padding or a row of missing values; delete it, or write nan for NaN",
           is_padded_above ? first[-1].line : end->line);
    }
    expect_no_blank_cell();
    if (header_ != nullptr && first_ == 1 && header_->size > end_ && (end_ > 2 || header_ != cells_.rows().data())) {
      const auto has_number = [&](size_t column) { return is_number(cell(*header_, column)); };
      require(!std::ranges::all_of(std::views::iota(first_, end_), has_number),
              "line {} may be a title or a row with a note; start a title with `# `, or delete the note",
              header_->line);
    }
    if (header_ == nullptr || header_->size != rows_[0].size) return;
    const Row* above = header_above(header_);
    require(above == nullptr || above->line + 1 < header_->line,
            "line {}: {} may be a second header or a damaged number; delete that line, or give the shape",
            header_->line, excerpt(cell(*header_, 0)));
    require(first_ == 0 || !is_label(cell(*header_, 0)) || count_from(1, *header_, is_label) > 0,
            "line {} may be a title or a row of missing values; write nan for NaN, or give the shape", header_->line);
  }

  /// The same for the columns.
  void expect_clear_columns() const {
    if (header_ == nullptr) {
      if (rows_.size() == 1 || !counts_columns(0)) return;
      Table rest = *this;
      rest.drop_header();
      // Lists of indices ordinarily start so too. They have one column, spaces, a comment and tabs, or a commented
      // header.
      const char delimiter = cells_.delimiter();
      const auto speaks_for_it = [&](const auto& comment) { return delimiter == '\t' || has(comment.text, delimiter); };
      const bool may_be_indices =
          end_ == 1 || delimiter == ' ' || std::ranges::any_of(cells_.comments(), speaks_for_it);
      // A format that writes 2.0 or 2.50 would have given the first row points too.
      const auto keeps_zeros = [](auto cell) {
        return has(cell, '.') && cell.ends_with('0') && cell.find_first_of("eEdD") == cell.npos;
      };
      const auto is_integer = [](auto cell) { return parse_integer(cell).has_value(); };
      return require(may_be_indices && rest.any_cell(is_integer) && !rest.any_cell(keeps_zeros),
                     "line {} may be data, or the columns' numbers as pandas writes them; name the columns, or give "
                     "the shape if it is data",
                     rows_[0].line);
    }
    const size_t count = filled(*header_);
    // Printed, a pivot table has its columns' name above the index, and the index's name on the next line.
    const Row* above = header_above(header_);
    require(first_ == 1 || count == end_ || cells_.delimiter() != ' ' || above == nullptr ||
                above->line + 1 < header_->line || !has_padding(*above) || printed_labels() > 0 ||
                Layout(above->text).ends.back() != Layout(rows_[0].text).ends.back(),
            "line {} may be a title or the name of an index; save it with commas, or delete that line", header_->line);
    // R and pandas write no space after a comma, but a title has one.
    const bool is_prose =
        cells_.delimiter() == ',' && !has(header_->text, '"') && header_->text.find(", ") != header_->text.npos;
    require(
        !is_prose || first_ == 0 || count + 1 != end_ || first_column_is_labels(),
        "line {} may be a title, or a header that lacks an index's name; start a title with `# `, or name each column",
        header_->line);
    if (count == end_ || (first_ == 1 && count + 1 == end_)) return;
    const auto is_whole = [&](size_t column) {
      return !column_at(column).any_cell([](auto cell) { return !parse_integer(cell); });
    };
    // The first column may be rows' names, or the second the decimals of the first.
    const bool lacks_first_name = header_->is_indented() && !std::ranges::all_of(rows_, &Row::is_indented);
    const bool may_be_one_less =
        header_->size + 1 == end_ && (lacks_first_name || is_whole(0) || (end_ == 2 && is_whole(1)));
    require(
        may_be_title() && !may_be_one_less && empty_names() < 2,
        "line {} has {} names, but line {} has {} cells; name each column, start a title with `# `, or give the shape",
        header_->line, count, rows_[0].line, end_);
  }

  bool has_index() const { return first_ > 0; }
  bool has_name_for_each() const { return header_ != nullptr && first_ + header_->size == end_; }
  bool starts_with_name(const std::string& name) const {
    return header_ != nullptr && equal_ignoring_case(cell(*header_, 0), name);
  }
  /// Whether the header ends as in "x (m)", and that can only be the last column's name.
  bool ends_with_name_and_unit(const std::string& name) const {
    if (!has_spaced_header()) return false;
    const Cells words(header_->text, ' ');
    if (words.rows().empty() || words.rows()[0].size < 2) return false;
    const Row& line = words.rows()[0];
    if (!equal_ignoring_case(words.at(line, line.size - 2), name) || !is_bracketed(words.at(line, line.size - 1))) {
      return false;
    }
    const size_t end = Layout(header_->text).ends.back();
    return (end_ == 1 && line.size == 2) ||
           std::ranges::all_of(rows_, [&](const Row& row) { return Layout(row.text).ends.back() == end; });
  }
  bool has_labels_left() const { return printed_labels() > first_; }

  void expect_aligned_names() const {
    if (printed_labels() == 0 || !names().empty()) return;
    fail(ErrorKind::invalid,
         "line {}: names and labels that are aligned with spaces can't be told apart here; save it with commas, or "
         "without the index",
         header_->line);
  }

  void expect_one_index() const {
    if (header_ == nullptr || first_ == 0 || end_ < 3 || filled(*header_) != end_) return;
    require(!has_no_name(1),
            "line {}: the first two columns have no name, so both may be an index; name them, or leave them out",
            header_->line);
  }

  /// One for each column, or none if the header is only a title.
  std::vector<std::string> names() const {
    if (header_ == nullptr) return names_in_comment();
    const size_t count = filled(*header_);
    const bool as_in_r = first_ == 1 && count + 1 == end_ && header_->size < rows_[0].size;
    if (count != end_ && !as_in_r) return {};
    if (printed_labels() > 0 && !(as_in_r && words_under_blanks(header_->text, rows_[0].text) == 1)) return {};
    std::vector<std::string> names(as_in_r);
    for (size_t column = 0; column < count; ++column) names.emplace_back(cell(*header_, column));
    return names;
  }

  /// The column of that name. Failing one, the case of letters is ignored, but t and T are two quantities.
  std::optional<Table> column(const std::string& name) const {
    const std::vector<std::string> all = names();
    const bool is_symbol = name.size() == 1 && !has("xyzXYZ", name[0]);
    const bool exact = is_symbol || std::ranges::count(all, name) > 0;
    const auto matches = [&](const std::string& each) {
      return exact ? each == name : equal_ignoring_case(each, name);
    };
    const auto found = std::ranges::find_if(all, matches);
    if (name.empty() || found == all.end()) return std::nullopt;
    expect_one_column(std::ranges::count_if(all, matches), name);
    return column_at(found - all.begin());
  }

  Table column_at(size_t index) const {
    Table one = *this;
    one.first_ = index;
    one.end_ = index + 1;
    return one;
  }

  bool is_words() const {
    return !any_cell([](auto cell) { return is_number(cell); }) && any_cell(is_label);
  }

  void expect_shape(const Wanted& wanted) const {
    if (shape(wanted)) return;
    fail(ErrorKind::invalid, "it has {} rows and {} columns of numbers, but the shape must be [{}]", rows_.size(),
         columns(), fmt::join(*wanted.shape, ","));
  }

  /// Whether these may be lines such as "1,5", each of which is one number.
  bool may_be_decimals() const {
    const auto is_decimal = [&](const Row& row) {
      if (row.size != 2) return row.size == 1;
      return parse_integer(cell(row, 0)) && is_fraction(cell(row, 1));
    };
    return cells_.delimiter() == ',' && end_ == 2 && (header_ == nullptr ? names().empty() : header_->size == 1) &&
           std::ranges::all_of(rows_, is_decimal);
  }

  bool first_column_is_index() const {
    const int64_t start = parse_integer(cell(rows_[0], 0)).value_or(-1);
    int64_t next = start;
    const auto counts = [&](const Row& row) { return parse_integer(cell(row, 0)) == next++; };
    return first_column_is_labels() || ((start == 0 || start == 1) && std::ranges::all_of(rows_, counts));
  }

  int64_t rows() const { return std::ssize(rows_); }
  std::optional<Shape> shape(const Wanted& wanted) const { return fitting_shape(rows(), columns(), wanted); }

  Array read(const Wanted& wanted) const {
    expect_no_thousands(cells_, rows_, first_, end_);
    Array array{{wanted.dtype ? *wanted.dtype : natural_dtype(), *shape(wanted)}};
    array.data.reserve(array.type.bytes());
    for (const Row& row : rows_) {
      for (size_t column = first_; column < end_; ++column) {
        try {
          append_number(array, cell(row, column));
        } catch (const Error& error) {
          fail(error.kind(), "line {}, column {}: {}", row.line, column + 1,
               is_missing(cell(row, column)) ? "the value is missing; write nan for NaN" : error.what());
        }
      }
    }
    return array;
  }

 private:
  std::string_view cell(const Row& row, size_t column) const { return cells_.at(row, column); }
  int64_t columns() const { return static_cast<int64_t>(end_ - first_); }

  size_t count_from(size_t first, const Row& row, const auto& test) const {
    size_t count = 0;
    for (size_t column = first; column < row.size; ++column) count += test(cell(row, column));
    return count;
  }

  /// In a single column, that is how spreadsheets write a missing value. Some files have one after every line.
  void expect_no_blank_cell() const {
    if (rows_[0].size != 1) return;
    const std::span<const Row> later = rows_.subspan(header_ != nullptr && header_->size == 1 ? 0 : 1);
    const auto found = std::ranges::find_if(later, [](const Row& row) { return row.blank_lines > 0; });
    if (found == later.end()) return;
    const auto is_spaced = [&](const Row& row) { return row.blank_lines == found->blank_lines; };
    require(later.size() > 1 && std::ranges::all_of(later, is_spaced),
            "line {} may be blank or a missing value; delete it, write nan for NaN, or give the shape",
            found->line - 1);
  }

  /// How many cells start each row of a printed table and have no name. The index's own name may have a line below.
  size_t printed_labels() const {
    if (cells_.delimiter() != ' ' || header_ == nullptr) return 0;
    const auto under = [&](const Row& heading) {
      const auto count = [&](const Row& row) { return words_under_blanks(heading.text, row.text); };
      return std::min(count(rows_.front()), count(rows_.back()));
    };
    return std::max(under(*header_), header_ != cells_.rows().data() ? under(header_[-1]) : 0);
  }

  /// Each row has a word that may be half of a cell, in this column or a later one. Gives 0 if a row has none.
  size_t last_split_cell() const {
    const bool is_marked = empty_names() == 1;  // Then "run 1" would have quotes.
    size_t least = end_;
    for (const Row& row : rows_) {
      size_t last = has(row.text, '"') ? 0 : end_ - 2;
      while (last > 0 && !(is_label(cell(row, last)) && (!is_marked || is_label(cell(row, last + 1))))) --last;
      least = std::min(least, last);
      if (least == 0) break;
    }
    return least;
  }

  /// How many empty names start the header, if single spaces part the cells as in pandas' `to_csv(sep=" ")`.
  size_t empty_names() const {
    if (cells_.delimiter() != ' ' || header_ == nullptr || printed_labels() == 1) return 0;
    const size_t indent = header_->text.find_first_not_of(' '), spaces = unquoted_spaces(header_->text);
    const auto fits = [&](const Row& row) { return !row.is_indented() && unquoted_spaces(row.text) == spaces; };
    return indent > 0 && indent + header_->size == spaces + 1 && std::ranges::all_of(rows_, fits) ? indent : 0;
  }

  /// A first column that counts up is no index if a comment names it, or if it holds the thousands of the second.
  void expect_no_other_reading() const {
    require(names_in_comment().empty(), "line {} may be a title or a header; start a title with `# `", header_->line);
    const auto is_one_number = [&](const Row& row) {
      const std::string_view second = cell(row, 1);
      return cell(row, 0) != "0" && second.substr(0, second.find('.')).size() == 3 && is_adorned_number(row.text);
    };
    require(cells_.delimiter() != ',' || !std::ranges::all_of(rows_, is_one_number),
            "line {}: its comma may follow an index or mark thousands; name each column, or leave the commas out",
            rows_[0].line);
  }

  /// Whether all lines are padded to one width, and words or an index may have upset the count of cells.
  bool may_be_printed_askew() const {
    if (cells_.delimiter() != ' ' || header_ == nullptr) return false;
    const Layout heading(header_->text);
    const auto fits = [&](const Row& row) {
      const Layout line(row.text);
      return line.width == heading.width && line.ends.size() == row.size;
    };
    if (!fits(*header_) || !std::ranges::all_of(rows_, fits)) return false;
    return (count_from(0, rows_[0], is_label) > 0 || Layout(rows_[0].text).ends[0] <= heading.starts[0]) &&
           (has_padding(*header_) || std::ranges::any_of(rows_, has_padding) ||
            std::ranges::any_of(rows_, &Row::is_indented));
  }

  /// A single column has no delimiter, but its header may still be several names.
  bool has_spaced_header() const {
    return header_ != nullptr && (cells_.delimiter() == ' ' || cells_.delimiter() == kNoDelimiter);
  }

  bool has_no_name(size_t column) const {
    return cell(*header_, column).empty() || cell(*header_, column).starts_with(kPandasIndex);
  }

  /// Spaces cut up a title, but R quotes its names.
  bool may_be_title() const {
    if (header_->is_quoted && rows_[0].is_quoted) return filled(*header_) == 1 && header_->size + 1 != end_;
    return cells_.delimiter() == ' ' ||
           count_from(0, *header_, std::mem_fn(&std::string_view::empty)) + 1 == header_->size;
  }

  bool has_unnamed_index() const { return header_ != nullptr && filled(*header_) == end_ && has_no_name(0); }

  /// An earlier line that names the columns. This one may then be a row of data.
  const Row* header_above(const Row* line) const {
    const std::span<const Row> before(cells_.rows().data(), line);
    const auto names_columns = [&](const Row& row) {
      return filled(row) == end_ || (filled(row) + 1 == end_ && row.size + 1 == end_ && (row.is_quoted || end_ > 2));
    };
    const auto found = std::find_if(before.rbegin(), before.rend(), names_columns);
    return found == before.rend() ? nullptr : &*found;
  }

  /// A spreadsheet's error, or a label such as #1, starts a row as it would a comment.
  bool may_be_row(size_t number, std::string_view comment) const {
    const Cells line(comment, cells_.delimiter(), 1, /*skips_comments=*/false);
    if (line.rows().empty() || line.rows()[0].size != rows_[0].size) return false;
    const Row& row = line.rows()[0];
    const std::string_view start = line.at(row, 0);
    if (row.size == 1) return is_missing(start);
    bool has_value = false;
    for (size_t column = 1; column < row.size; ++column) {
      const std::string_view text = line.at(row, column);
      has_value |= !is_label(text) || text == "?";
    }
    const bool is_below_header = number > (header_ != nullptr ? header_ : rows_.data())->line;
    const bool is_tight = start.size() > 1 && start[1] != ' ';
    if (is_below_header && is_missing(start)) return true;
    if (!has_value || start == "#") return false;
    if (is_label(cell(rows_[0], 0))) return is_tight || is_below_header;
    return is_missing(start) ||
           (is_tight && is_below_header && cells_.delimiter() != ' ' && !is_number(start.substr(1)));
  }

  size_t filled(const Row& row) const {
    size_t size = row.size;
    while (size > 0 && cell(row, size - 1).empty()) --size;
    return size;
  }

  /// `numpy.savetxt` writes its header as a comment, just above the numbers.
  std::vector<std::string> names_in_comment() const {
    const auto above = std::ranges::find(cells_.comments(), rows_[0].line - 1, &Cells::Comment::line);
    if (above == cells_.comments().end()) return {};
    const Cells comment(trimmed(above->text.substr(1)), cells_.delimiter());
    std::vector<std::string> names;
    if (comment.rows().empty() || comment.rows()[0].size != end_) return names;
    for (size_t column = 0; column < end_; ++column) names.emplace_back(comment.at(comment.rows()[0], column));
    return names;
  }

  bool is_padding(const Row& row) const { return row.size > 1 && filled(row) == 0; }

  /// A line with no numbers, and a word that can't be a damaged one.
  bool is_heading(const Row& row) const {
    bool worded = false;
    for (size_t column = 0; column < row.size; ++column) {
      const std::string_view text = cell(row, column);
      // Spaces also cut up a title, which may well have a number in it.
      if (is_number(text) && !(cells_.delimiter() == ' ' && column > 0 && !is_number(cell(row, filled(row) - 1)))) {
        return false;
      }
      worded = worded || is_word(text);
    }
    return worded;
  }

  /// Unlike "?", "1.5x", "$5", or "-5" with a typeset minus.
  static bool is_word(std::string_view text) {
    if (!is_label(text)) return false;
    const auto first = std::ranges::find_if(text, absl::ascii_isalnum);
    if (first == text.end()) return !std::ranges::all_of(text, absl::ascii_isascii);
    return !absl::ascii_isdigit(*first) && !has("+-.", text[0]);
  }

  /// An empty row that follows a header, and not a mere title, stays: that is how pandas writes a row of NaN.
  void drop_headings() {
    const std::span<const Row> all = rows_;
    for (size_t i = 0; i < all.size() && (filled(all[i]) == 0 || is_heading(all[i])); ++i) {
      if (filled(all[i]) > 0) header_ = &all[i];
      const bool has_names = header_ != nullptr && !(filled(*header_) == 1 && header_->size > 1);
      if (header_ == &all[i] || (!has_names && is_padding(all[i]))) rows_ = all.subspan(i + 1);
    }
  }

  void drop_header() {
    header_ = rows_.data();
    rows_ = rows_.subspan(1);
  }

  /// Whether the first row goes 0, 1, 2... from this column on.
  bool counts_columns(size_t first) const {
    for (size_t column = first; column < end_; ++column) {
      if (parse_integer(cell(rows_[0], column)) != static_cast<int64_t>(column - first)) return false;
    }
    return true;
  }

  bool first_column_is_labels() const {
    return std::ranges::all_of(rows_, [&](const Row& row) { return is_label(cell(row, 0)); }) &&
           !std::ranges::all_of(rows_, [&](const Row& row) { return is_adorned_number(cell(row, 0)); });
  }

  /// Whether most cells are numbers with a unit or a currency. Single letters that differ make labels, as in 1a, 1b.
  bool first_column_is_quantities() const {
    constexpr std::string_view kTimesAndSizes = "smhdwykKMGTB";
    const std::span<const Row> sample = rows_.first(std::min<size_t>(rows_.size(), 1000));
    size_t count = 0;
    std::set<std::string_view> units;
    for (const Row& row : sample) {
      const std::string_view text = cell(row, 0);
      const auto unit = unit_of(text);
      if (unit) units.insert(*unit);
      count += unit || is_adorned_number(text);
    }
    const auto is_letter = [](std::string_view unit) { return unit.size() == 1; };
    const auto is_no_unit = [&](std::string_view unit) { return !has(kTimesAndSizes, unit[0]); };
    const bool are_letters =
        units.size() > 1 && std::ranges::all_of(units, is_letter) && std::ranges::any_of(units, is_no_unit);
    return 2 * count > sample.size() && !are_letters;
  }

  bool any_cell(const auto& test) const {
    for (const Row& row : rows_) {
      for (size_t column = first_; column < end_; ++column) {
        if (test(cell(row, column))) return true;
      }
    }
    return false;
  }

  DType natural_dtype() const {
    if (!any_cell([](auto cell) { return !parse_bool(cell); })) return DType::boolean;
    return any_cell([](auto cell) { return !parse_integer(cell); }) ? DType::float64 : DType::int64;
  }

  const Cells& cells_;
  std::span<const Row> rows_;
  const Row* header_ = nullptr;  ///< The last line before the numbers.
  size_t first_ = 0, end_ = 0;   ///< Columns.
};

Array read_column(const Table& column, const Wanted& wanted) {
  const std::string extents = wanted.shape ? fmt::to_string(fmt::join(*wanted.shape, ",")) : "";
  require(column.shape(wanted).has_value(), "its column {} has {} rows, but the shape must be [{}]",
          excerpt(wanted.name), column.rows(), extents);
  return column.read(wanted);
}

Array parse_with(std::string_view text, char delimiter, const Wanted& wanted) {
  const Cells cells(text, delimiter);
  Table table(cells);
  const bool wants_floats = wanted.shape && is_inexact(wanted.dtype.value_or(DType::float64));
  if (wants_floats && fitting_shape(table.rows(), 1, wanted) && table.may_be_decimals()) {
    require(!table.first_column_is_index(), "its lines may be an index and a value, or decimal commas; add a header");
    return parse_with(text, kNoDelimiter, wanted);
  }
  table.expect_rectangle();
  table.expect_no_cut_number();
  const bool wants_column = wanted.shape && fitting_shape(table.rows(), 1, wanted);
  table.drop_names(wanted, /*by_name=*/wants_column);
  if (wants_column || !wanted.shape || !table.has_index()) table.expect_no_lost_cell();
  table.expect_no_lost_row();
  if (wants_column) {
    const auto is_wanted = [&](const std::string& name) { return equal_ignoring_case(name, wanted.name); };
    table.expect_names_in_place(is_wanted);
    table.expect_spare_cell_first(is_wanted);
    table.expect_one_header(is_wanted);
    const auto column = table.column(wanted.name);
    if (column || !table.shape(wanted) || !table.ends_with_name_and_unit(wanted.name)) {
      if (!column && table.starts_with_name(wanted.name)) table.expect_aligned_names();
      table.expect_no_gap(wanted.name);
      if (column) return read_column(*column, wanted);
      if (table.shape(wanted)) {
        table.expect_not_among_names(wanted.name);
        table.expect_one_delimiter(wanted.name);
      }
    }
  } else {
    table.expect_no_gap("");
  }
  table.expect_one_index();
  if (!wanted.shape) {
    table.expect_clear_rows();
    table.expect_clear_columns();
    if (table.has_labels_left()) table.expect_aligned_names();
    if (table.has_name_for_each()) table.expect_names_in_place([](const std::string& /*name*/) { return true; });
  }
  table.expect_shape(wanted);
  return table.read(wanted);
}

}  // namespace

Array parse_table(std::string_view text, const Wanted& wanted) {
  return parse_with(text, find_delimiter(text), wanted);
}

Arrays parse_columns(std::string_view text, const InputTypes& types) {
  const Cells cells(text, find_delimiter(text));
  Table table(cells);
  table.expect_rectangle();
  table.expect_no_cut_number();
  table.expect_no_lost_cell();
  table.drop_names({}, /*by_name=*/true);
  table.expect_no_lost_row();
  if (types.empty()) table.expect_clear_rows();
  table.expect_aligned_names();
  const auto is_wanted = [&](const std::string& name) { return types.empty() || types.contains(name); };
  table.expect_names_in_place(is_wanted);
  table.expect_spare_cell_first(is_wanted);
  table.expect_one_header(is_wanted);
  table.expect_no_gap("");
  const std::vector<std::string> names = table.names();
  const std::multiset<std::string_view> sorted_names(names.begin(), names.end());
  Arrays columns;
  for (size_t index = 0; index < names.size(); ++index) {
    const std::string& name = names[index];
    if (name.empty() || (!types.empty() && !types.contains(name))) continue;
    expect_one_column(sorted_names.count(name), name);
    const Table column = table.column_at(index);
    if (types.empty() && (column.is_words() || name == kPandasIndex)) continue;
    const Wanted wanted = types.empty() ? Wanted{{}, Shape{table.rows()}, name}
                                        : Wanted{types.at(name).dtype, types.at(name).shape, name};
    columns.emplace(name, read_column(column, wanted));
  }
  require(!columns.empty() || !types.empty(), "it has no header that names its columns of numbers");
  require(!columns.empty(), "neither it nor a column of it is named after an input; give it as NAME=FILE");
  return columns;
}

}  // namespace loomsplit::arrays
