#include "arrays/readings.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "arrays/separators.h"
#include "base/error.h"

namespace loomsplit::arrays {
namespace {

using Row = Cells::Row;
using std::ranges::all_of, std::ranges::any_of, std::ranges::count_if, std::ranges::none_of;

bool is_whole(std::string_view cell) { return parse_integer(cell).has_value(); }
bool is_year(std::string_view cell) { return parse_integer(cell) >= 1800 && parse_integer(cell) <= 2200; }
bool is_unnamed(std::string_view name) { return name.empty() || name.starts_with(kPandasIndex); }
bool is_indented(const Row& row) { return row.text.starts_with(' '); }
bool is_padded(const Row& row) { return is_indented(row) || row.text.ends_with(' ') || has(row.text, "  "); }

std::string doubt_of_title(size_t line) {
  return fmt::format(
      "line {0} may be a title above a header of numbers; give skip={0}, or header=True if it is the header", line);
}

/// A line of words above the rows: a title or a header.
struct Heading : Row {
  Heading(const Cells& cells, const Row& row) : Row(row) {
    for (const std::string_view name : cells.of(row) | std::views::take(cells.filled(row))) names.emplace_back(name);
  }

  std::vector<std::string> names;
  bool is_comment = false;
};

/// By another delimiter, such a line is one word.
bool may_be_missing_values(const Heading& line) {
  return !line.is_comment && !line.is_quoted && line.size == 1 &&
         any_of(std::string{',', kSpaces}, [&](char delimiter) {
           const Cells cut(line.text, delimiter);
           return !cut.rows().empty() && cut.rows()[0].size > 1 && none_of(cut.of(cut.rows()[0]), is_label);
         });
}

class Grammar {
 public:
  Grammar(const Cells& cells, const Wanted& wanted)
      : cells_(cells), wanted_(wanted), options_(wanted.table), delimiter_(cells.delimiter()), rows_(cells.rows()) {
    require(cells.unclosed_line() == 0, "line {}: a quote is never closed", cells.unclosed_line());
    while (!rows_.empty() && is_empty(rows_.back())) rows_ = rows_.first(rows_.size() - 1);
    require(any_of(rows_, [&](const Row& row) { return holds(row, is_number); }), "it has no line of numbers");
    take_headings();
    for (const Row& row : rows_) width_ = std::max(width_, cells.filled(row));
    take_header_with_numbers();
    for (const Row& row : rows_) {
      if (std::min(row.size, width_) == std::min(rows_[0].size, width_)) continue;
      fail(ErrorKind::invalid, "line {} has {} cells, but line {} has {}{}", row.line, row.size, rows_[0].line,
           rows_[0].size, &row == &rows_[1] ? "; if that is no row, give skip or header" : "");
    }
    sample_ = rows_.first(std::min<size_t>(rows_.size(), 100));
    has_labels_ = width_ > 1 && all_in(0, is_label);
    has_words_ = has_labels_ && 2 * count_if(cells_.column(0, sample_), is_word_or_date) >= std::ssize(sample_);
  }

  std::vector<Reading> readings() const {
    std::vector<Reading> all;
    const Heading* lowest = nullptr;  // Of the possible headers.
    bool has_header = false, has_full_header = false;
    for (const Heading& line : above_ | std::views::reverse) {
      const size_t before = all.size();
      if (lacks_index(line) && (!has_header || marks_index(line))) add_with_unnamed_index(line, all);
      if (names_all(line) && !(lacks_index(line) && options_.index > 0U)) add_with_header(line, all);
      for (Reading& reading : std::span(all).subspan(before)) {
        reading.is_aside = is_rather_title(line, lowest) || (has_full_header && !names_all(line));
      }
      if (all.size() > before && lowest == nullptr) lowest = &line;
      has_full_header |= names_all(line);
      has_header |= has_full_header || (lacks_index(line) && options_.index.value_or(marks_index(line)) > 0);
    }
    doubt_rival_headers(all);
    if (!has_header) add_without_header(all);
    if (!has_header && !above_.empty()) add_rival_of_title(above_.back(), all);
    const bool is_header_open =
        !has_header || is_spaced() || (lowest != nullptr && lowest->is_comment && lowest != &above_.back());
    if (!above_.empty() && is_header_open) add_with_other_delimiter(above_.back(), all);
    const bool may_part = has_several_in_a_cell();
    if (!options_.delimiter && !has_own_cells(all, may_part)) return {};
    const std::string doubt = doubt_of_cells(all), doubt_of_count = wanted_.shape ? "" : doubt_of_rows(all);
    for (Reading& reading : all) {
      if (!wanted_.shape) reading.doubt_of_places = doubt_of_size(reading);
      reading.shows_delimiter &= !may_part;
      if (!doubt.empty() || reading.doubt.empty()) reading.doubt = doubt.empty() ? doubt_of_count : doubt;
    }
    return all;
  }

 private:
  // Which lines are rows.

  /// All down to the last line that could name the columns, and the titles after it.
  void take_headings() {
    const Row& last = rows_.back();
    size_t start = 0;
    for (size_t at = 0; at + 1 < rows_.size() && !is_like(rows_[at], last); ++at) {
      const Row& row = rows_[at];
      const bool may_have_label = cells_.filled(last) > 1 && !(is_spaced() && is_indented(row) && !is_indented(last));
      const bool has_names = any_of(cells_.of(row) | std::views::drop(may_have_label), is_word);
      if (has_names && row.size + 1 >= cells_.filled(last) && !holds(row, is_number)) start = at + 1;
    }
    const auto is_title = [&, is_below_header = start > 0](const Row& row) {
      if (cells_.filled(row) == 0) return row.size > 1;
      const bool is_as_wide = row.size == last.size;
      if (holds(row, is_number)) return !is_as_wide && is_word(cells_.at(row, 0)) && !holds(last, is_label);
      return holds(row, is_word) && !(is_as_wide && (is_below_header || is_label(cells_.at(last, 0))));
    };
    while (start + 1 < rows_.size() && is_title(rows_[start])) ++start;
    for (const Row& row : rows_.first(start)) {
      if (cells_.filled(row) > 0) above_.emplace_back(cells_, row);
    }
    rows_ = rows_.subspan(start);
    for (const auto& [line, text] : cells_.comments()) {
      if (line > rows_[0].line) break;
      // Above a lone column, `% change` is a name.
      const size_t signs = std::min(text.find_first_not_of(delimiter_ == kNoDelimiter ? '#' : text[0]), text.size());
      const Cells words(trimmed(text.substr(signs)), delimiter_, 0, /*skips_comments=*/text[0] == '#');
      if (words.rows().empty() || none_of(words.of(words.rows()[0]), is_word)) continue;
      Heading& comment = above_.emplace_back(words, words.rows()[0]);
      comment.line = line, comment.is_comment = true;
    }
    std::ranges::sort(above_, {}, &Heading::line);
  }

  bool is_like(const Row& row, const Row& last) const {
    const auto clashes = [&](size_t at) { return is_word(cells_.at(row, at)) && is_number(cells_.at(last, at)); };
    // Such as "Results, 2024" above a printed header.
    const bool is_above_names = &row != &last && is_indented((&row)[1]) && !is_indented(last);
    if (is_spaced() && is_above_names && has(row.text, ", ") && !has(last.text, ',')) return false;
    return holds(row, is_number) &&
           (!holds(row, is_word) || (row.size == last.size && none_of(std::views::iota(size_t{0}, row.size), clashes)));
  }

  /// Only the option, or the empty cell above an index, makes a header of numbers.
  void take_header_with_numbers() {
    const auto fits = [&](const Heading& line) {
      return names_all(line) || (&line == &above_.back() && cut_otherwise(line)) ||
             (lacks_index(line) && (line.size > 1 || options_.index > 0U || line.is_quoted));
    };

    const bool has_corner =
        width_ > 1 && rows_.size() > 1 && cells_.at(rows_[0], 0).empty() &&
        (counts_columns(1) || counts_rows(1) || all_of(cells_.column(0, rows_.subspan(1)), is_label));
    const auto take_row = [&] {
      require(rows_.size() > 1, "it has no line of numbers below its header");
      above_.emplace_back(cells_, rows_[0]);
      rows_ = rows_.subspan(1);
    };
    const auto is_header = [&](const Heading& line) {
      return !line.is_comment && names_all(line) && !(has_corner && is_prose(line));
    };
    if (options_.header > 1U) {
      const auto first = std::ranges::find_if(
          above_, [&](const Heading& line) { return fits(line) && above_.back().line - line.line < options_.header; });
      const size_t top = first != above_.end() ? first->line : rows_[0].line;
      while (rows_[0].line - top < options_.header) take_row();
      std::erase_if(above_, [&](const Heading& line) { return line.line != top; });
    } else if (options_.header != 0U && none_of(above_, is_header) &&
               (has_corner || (options_.header && (none_of(above_, fits) || counts_columns(0))))) {
      if (!above_.empty() && !has_corner && !counts_columns(0) && is_like(rows_[0], rows_.back())) {
        fail(ErrorKind::invalid,
             "line {0} doesn't name each column; give skip={0}, with header=False unless line {1} is one",
             above_.back().line, rows_[0].line);
      }
      above_.clear();
      take_row();
    }
  }

  /// A spreadsheet's error, or a label such as #1, starts a row as it would a comment. Gives its line, or 0.
  size_t row_in_comments() const {
    const auto header = std::ranges::find(above_, false, &Heading::is_comment);
    for (const auto& [number, text] : cells_.comments()) {
      if (text.starts_with('%')) continue;
      const Cells line(text, delimiter_, 0, /*skips_comments=*/false);
      if (line.rows().empty() || line.rows()[0].size != rows_[0].size) continue;
      const auto row = line.of(line.rows()[0]);
      const bool is_below = number > (header == above_.end() ? rows_[0].line : header->line);
      const bool is_tight = !text.starts_with("# ");
      const bool has_value = any_of(row | std::views::take(width_) | std::views::drop(1),
                                    [](auto cell) { return !is_label(cell) || cell == "?"; });
      const bool may_be_cell = is_label(cells_.at(rows_[0], 0))
                                   ? is_tight || is_below
                                   : is_tight && is_below && !is_spaced() && !is_number(row[0].substr(1));
      if (is_missing(row[0]) ? is_below || has_value || row.size() == 1 : has_value && row[0] != "#" && may_be_cell)
        return number;
    }
    return 0;
  }

  // The readings of each line above them.

  Reading under(const Heading& line, size_t index, size_t unnamed = 0) const {
    Reading reading{&cells_, rows_, index, std::max(width_, unnamed + line.names.size()), line.line, line.names};
    reading.names.insert(reading.names.begin(), unnamed, "");
    reading.shows_delimiter = line.size > 1 && !is_spaced() && !is_prose(line);
    if (options_.header == 0U && !line.is_comment && unnamed == 0) {
      reading.doubt = fmt::format("line {0} is no row of numbers; give skip={0} if it is no header either", line.line);
    }
    return reading;
  }

  /// Adds the reading, and where it may be mistaken about the first column, the opposite one.
  void add(Reading reading, bool is_index_open, std::vector<Reading>& all) const {
    all.push_back(reading);
    if (options_.index || !is_index_open) return;
    reading.index = 1 - reading.index;
    reading.doubt = "its first column may be an index or data; give index=1 or index=0";
    all.push_back(std::move(reading));
  }

  void add_without_header(std::vector<Reading>& all) const {
    add({&cells_, rows_, options_.index.value_or(has_labels_), width_}, has_labels_ && !has_words_, all);
    if (delimiter_ != kNoDelimiter || options_.decimal) return;
    const auto wholes =
        rows_ | std::views::transform([](const Row& row) { return row.text.substr(0, row.text.find(',')); });
    if (wanted_.shape && (rows_.size() == 1 || !(counts_from(0, wholes) || counts_from(1, wholes)))) return;
    const auto cut = std::ranges::find_if(rows_, [](const Row& row) { return !row.is_quoted && has(row.text, ','); });
    if (cut != rows_.end())
      all.back().doubt = fmt::format("line {} may have two cells; give decimal=\",\" if it has one", cut->line);
  }

  void add_with_header(const Heading& line, std::vector<Reading>& all) const {
    const bool has_corner = width_ > 1 && is_unnamed(line.names[0]), is_marked = has_corner && !line.is_comment;
    Reading reading = under(line, lacks_index(line) || !options_.index ? is_marked || has_labels_ : *options_.index);
    bool is_index_open = !is_marked && !has_words_ && (has_labels_ || has_corner);
    if (!options_.index && has_corner && line.names.size() > 2 && is_unnamed(line.names[1])) {
      all.push_back(under(line, 2));
      reading.doubt = "its first two columns have no name, so both may be an index; give index=2 or index=1";
    }
    if (delimiter_ == kSpaces && !line.is_comment && width_ > 1) {
      // A printed index stands at the margin, below blanks or below the name of the columns.
      const Layout names(line.text);
      const bool is_at_margin = none_of(sample_, is_indented);
      if (all_layouts([&](const Layout& row) { return row.ends[0] <= names.starts[0]; }) ||
          (is_indented(line) && is_at_margin && !is_aligned(line))) {
        if (options_.index > 0U) reading.names.clear();
        if (!options_.index) reading.doubt = doubt_of_index(line.line);
        if (!options_.index && wanted_.shape && width_ > 2 && (has_labels_ || counts_rows(0)))
          all.push_back({&cells_, rows_, 1, width_, line.line});
      }
      const auto is_flush_right = [&](const Layout& row) {
        return row.ends.back() == names.ends.back() || (row.width == names.width && row.starts != names.starts);
      };
      is_index_open |=
          !has_labels_ && is_at_margin && !is_indented(line) && has(line.text, "  ") &&
          (all_layouts(is_flush_right) || (is_distinct(0) && all_in(0, is_whole) && !has_equal_fields(line)));
    }
    add(std::move(reading), is_index_open, all);
  }

  /// As R writes it. Unless the file marks the index, the line may as well be a title, or lack its last name.
  void add_with_unnamed_index(const Heading& line, std::vector<Reading>& all) const {
    const bool is_sure = options_.index || marks_index(line);
    const bool is_likely = is_sure || has_labels_ || counts_rows(0) || (has_blank_corner(line) && all_in(0, is_whole));
    const bool is_set_off = is_sentence(line) || &line != &above_.back() || starts_after_gap();
    const bool is_possible = (line.size > 1 && (!is_spaced() || names_all(line))) ||
                             (is_indented(line) && !all_of(sample_, is_indented)) ||
                             ((!is_set_off || line.is_quoted || all_in(0, is_whole)) &&
                              !(are_decimals() && (wanted_.shape || !is_distinct(0))));
    if (!is_likely && !is_possible) return;
    if (const size_t index = options_.index.value_or(1); index > 0) {
      all.push_back(under(line, index, index));
      const bool is_askew = is_spaced() && has(line.text, "  ") && !is_aligned(line);
      if (!is_likely || (is_askew && !options_.index)) all.back().doubt = doubt_of_index(line.line);
      if (!is_sure && !has_blank_corner(line) && all_of(sample_, starts_with_thousands, &Row::text)) {
        all.back().doubt = fmt::format(
            "line {} may have a separator of thousands; save it without, or give index=1 if it starts with an index",
            rows_[0].line);
      }
    }
    if (!options_.index && has_numbered_labels(line)) {
      all.emplace_back(under(line, 2, 1)).doubt = "its labels may end in a number; give index=2 if so, or else index=1";
    }
    if (line.size > 1 && !names_all(line) && (options_.index == 0U || !(is_sure || has_blank_corner(line)))) {
      all.push_back(under(line, 0));
      if (!options_.index) all.back().doubt = doubt_of_index(line.line);
    }
  }

  /// A line that looks like a title, or like the name above decimal commas, may also name all columns but an index.
  /// The programs that write such a header pad nothing.
  void add_rival_of_title(const Heading& line, std::vector<Reading>& all) const {
    if (options_.index || options_.header == 0U || line.is_comment || line.size >= width_ || is_prose(line) ||
        ((options_.header || has_spare_delimiter(line)) && cut_otherwise(line)) || rows_[0].size > width_ ||
        any_of(sample_, is_padded) ||
        any_of(all, [&](const Reading& reading) { return reading.header_line == line.line; })) {
      return;
    }
    const size_t index = width_ - line.size;
    if (are_decimals() ? !are_pairs() : is_decorated(line) || !may_lack_index(line, index)) return;
    all.emplace_back(under(line, index, index)).doubt =
        fmt::format("line {0} may be a title, or a header with no name for the index; give skip={0} or index={1}",
                    line.line, index);
  }

  /// Whether decimal commas may all part two integers. No shape tells those readings apart, so only the cells count.
  bool are_pairs() const {
    return all_of(rows_, [&](const Row& row) {
      const std::string_view second = cells_.at(row, 1);
      return cells_.at(row, 0) != "-0" && !(second.size() > 1 && second[0] == '0');
    });
  }

  /// Several levels of an index are whole numbers or labels, or the first one groups the rows.
  bool may_lack_index(const Heading& line, size_t count) const {
    if (count == 1) return !(is_sentence(line) && starts_after_gap());
    const auto is_key = [&](size_t at) { return all_in(at, is_whole) || (at == 0 && has_labels_); };
    const auto first = cells_.column(0, sample_);
    return !starts_after_gap() &&
           (all_of(std::views::iota(size_t{0}, count), is_key) || std::ranges::adjacent_find(first) != first.end());
  }

  void add_with_other_delimiter(const Heading& line, std::vector<Reading>& all) const {
    const std::optional<Heading> names = cut_otherwise(line);
    if (!names) return;
    Reading& reading = all.emplace_back(under(*names, options_.index.value_or(has_labels_)));
    reading.header_line = line.line, reading.shows_delimiter = false;
    if (options_.header == 1U) return;
    reading.doubt = fmt::format(
        "line {0} has another delimiter than the rows; give header=True if it names their columns, or skip={0}",
        line.line);
  }

  std::optional<Heading> cut_otherwise(const Heading& line) const {
    for (const char other : {'\t', ';', '|', ',', kSpaces}) {
      const Cells cut(line.text, other);
      if (other == (is_spaced() ? kSpaces : delimiter_) || width_ == 1 || cut.rows().empty()) continue;
      if (cut.filled(cut.rows()[0]) == width_) return Heading(cut, cut.rows()[0]);
    }
    return std::nullopt;
  }

  bool names_all(const Heading& line) const {
    return !line.names.empty() && line.names.size() <= rows_[0].size && line.size >= width_ &&
           (line.names.size() >= width_ || count_if(line.names, is_word) > 1) && !(is_spaced() && cut_otherwise(line));
  }

  bool lacks_index(const Heading& line) const {
    const size_t index = std::max<size_t>(options_.index.value_or(1), 1);
    return !line.is_comment && line.size + index <= rows_[0].size &&
           (line.size + index == rows_[0].size || line.names.size() + index >= width_);
  }

  /// By words, by R's quotes, or by printing each name above one of the other columns.
  bool marks_index(const Heading& line) const {
    const size_t quoted = std::ranges::count(rows_[0].text, '"') / 2;
    return has_words_ || (line.is_quoted && rows_[0].is_quoted && quoted < rows_[0].size) ||
           (line.text.starts_with("  ") && is_aligned(line) && none_of(sample_, is_indented));
  }

  bool is_rather_title(const Heading& line, const Heading* lower) const {
    if (is_prose(line) || line.names.size() + 1 < width_ || (line.is_comment && any_of(line.names, is_number)))
      return true;
    const auto lacks = [&](const char* trait) { return has(lower->text, trait) && !has(line.text, trait); };
    return lower != nullptr &&
           ((line.is_comment && !lower->is_comment) || (&line)[1].blank_lines + lower->blank_lines > 0 ||
            (is_spaced() && (lacks("\"") || lacks("  "))));
  }

  // What no reading can tell.

  /// Names are sure only on the one possible header, right above the rows.
  void doubt_rival_headers(std::vector<Reading>& all) const {
    const bool are_all_aside = all_of(all, &Reading::is_aside);
    std::set<size_t> lines;
    for (Reading& reading : all) {
      reading.is_aside &= !are_all_aside;
      if (!reading.is_aside) lines.insert(reading.header_line);
    }
    const bool is_shown = any_of(all, &Reading::shows_delimiter);
    const Heading* header = nullptr;
    for (const Heading& line : above_) {
      if (header != nullptr && !(line.is_comment && is_shown) && !is_aligned(*header)) lines.insert(line.line);
      if (header == nullptr && lines.contains(line.line)) header = &line;
    }
    for (Reading& reading : all) {
      if (lines.size() == 1 && !reading.is_aside) continue;
      const size_t last = std::max(*lines.rbegin(), reading.header_line);
      reading.doubt_of_names = doubt_of_headers(std::min(*lines.begin(), reading.header_line), last);
    }
  }

  /// Whether the cells are whole. Where no header shows the delimiter, another may part them.
  bool has_own_cells(const std::vector<Reading>& all, bool may_part) const {
    if (delimiter_ == kNoDelimiter) return !may_part && may_be_one_column(rows_, wanted_);
    if (options_.decimal == delimiter_ && !has(rows_[0].text, '"') && none_of(all, &Reading::shows_delimiter))
      return false;
    if (delimiter_ == ' ') {  // It differs from `kSpaces` only by empty cells, and only a header can count those.
      const auto has_gap = [&](const Reading& reading) {
        return any_of(sample_, [&](const Row& row) {
          return any_of(cells_.of(row) | std::views::take(reading.names.size()) | std::views::drop(reading.index),
                        &std::string_view::empty);
        });
      };
      if (none_of(all, has_gap) || above_.back().is_comment || has(above_.back().text, "  ")) return false;
    }
    return rows_[0].size > 1 && (!may_part || any_of(all, &Reading::shows_delimiter));
  }

  bool has_several_in_a_cell() const {
    return any_of(sample_, [&](const Row& row) {
      return any_of(cells_.of(row), [&](auto cell) { return may_be_several(cell, is_spaced()) && is_bare(row, cell); });
    });
  }

  std::string doubt_of_cells(const std::vector<Reading>& all) const {
    if (const size_t line = row_in_comments(); line > 0) {
      return fmt::format("line {}, column 1: the value is missing, or has a `#`; quote a label, or delete a comment",
                         line);
    }
    if (!options_.delimiter && is_spaced() && may_have_cut_words()) {
      return fmt::format(
          "line {} has words between spaces; give delimiter=\"spaces\" if no cell or name has a space or "
          "is empty, or else save it with commas",
          rows_[0].line);
    }
    if (const auto row = std::ranges::find_if(sample_, has_spaced_thousands, &Row::text);
        !options_.delimiter && is_spaced() && row != sample_.end()) {
      return fmt::format("line {} may have spaces between thousands; save it without, or give delimiter=\"spaces\"",
                         row->line);
    }
    if (const auto line = std::ranges::find_if(above_, may_be_missing_values);
        !options_.header && line != above_.end()) {
      return fmt::format("line {} may be a row of missing values; write nan for NaN, or give header=True", line->line);
    }
    if (!options_.delimiter && delimiter_ == ',' && none_of(all, &Reading::shows_delimiter) &&
        !(wanted_.shape && fitting_shape(std::ssize(rows_), static_cast<int64_t>(width_), wanted_)) &&
        all_of(sample_, [](const Row& row) { return has_comma_in_amount(row.text); })) {
      return fmt::format("line {}: a comma may be part of a number; give delimiter=\",\" if it isn't", rows_[0].line);
    }
    for (const Heading& line : above_ | std::views::reverse) {
      if (line.is_comment) continue;
      const Cells cut(line.text, delimiter_ == kNoDelimiter ? kSpaces : delimiter_);
      if (cut.rows().empty()) break;
      const Heading words(cut, cut.rows()[0]);
      if (names_all(words) || lacks_index(words)) break;
      const bool is_named = any_of(words.names, [&](auto& name) { return equal_ignoring_case(name, wanted_.name); });
      // A printed index can make up for an empty column, even in a shape.
      const bool may_have_index = is_spaced() && words.size > width_ && has(line.text, "  ") && !options_.index &&
                                  !has_labels_ && none_of(sample_, is_indented);
      if ((!wanted_.shape || may_have_index || (is_named && !wanted_.name.empty() && width_ == 1U + has_labels_)) &&
          (cut.delimiter() == kSpaces ? is_laid_out(words) : count_if(words.names, is_word) > 1 && !is_prose(line))) {
        return fmt::format(
            "line {0} has {1} names, but line {2} has {3} cells; give skip={0} if no cell is empty, and "
            "index if it has one",
            line.line, words.names.size(), rows_[0].line, width_);
      }
    }
    return {};
  }

  /// With no shape to count them, lines at the ends may be rows or not.
  std::string doubt_of_rows(const std::vector<Reading>& all) const {
    const Row *first = rows_.data(), *end = first + rows_.size();
    std::set<size_t> headers;
    for (const Reading& reading : all) {
      if (!reading.is_aside && reading.doubt.empty()) headers.insert(reading.header_line);
    }
    const auto header = std::ranges::find_if(above_, [&](const Heading& line) {
      return !line.is_comment && headers.contains(line.line) &&
             (names_all(line) || line.names.size() > 1 || (line.is_quoted && line.size == 1) ||
              (has_words_ && !is_sentence(line) && !holds(*first, is_whole)) || is_indented(line));
    });
    const bool has_header = header != above_.end();
    const auto last = std::ranges::find(above_ | std::views::reverse, false, &Heading::is_comment);
    if (has_header && last->line > header->line && (last->size >= header->size || any_of(last->names, is_number))) {
      return doubt_of_headers(header->line, last->line);
    }
    const bool is_odd = cells_.at(*first, 0).empty() && !cells_.at(end[-1], 0).empty() && all[0].index > 0;
    const bool may_be_names =
        counts_columns(0) || (first->is_quoted && !end[-1].is_quoted && !has_labels_) ||
        (has_labels_ && none_of(above_, [&](auto& line) { return names_all(line) && line.is_comment; }) && !has_header);
    if (!options_.header && rows_.size() > 1 && may_be_names && has_header &&
        (is_prose(*header) || is_sentence(*header) || (counts_columns(0) && first->is_quoted && !header->is_quoted) ||
         (counts_columns(0) && (starts_after_gap() || has_spare_delimiter(*header))) ||
         (is_spaced() && (first->blank_lines > 0 || has(header->text, ": ") || !holds(first[1], is_whole))))) {
      return doubt_of_title(header->line);
    }
    if (!options_.header && rows_.size() > 1 && (is_odd || (may_be_names && !has_header))) {
      return fmt::format("line {} may be a header or a row; give header={} or header={}", first->line,
                         is_odd ? "2" : "True", is_odd ? "True" : "False");
    }
    size_t gap = 0;
    if (all[0].index == 0 && end != std::to_address(cells_.rows().end())) gap = end->line;
    if (first != cells_.rows().data() && is_empty(first[-1]) && all[0].index == 0 &&
        (has_header || last.base() == above_.begin())) {
      gap = first[-1].line;
    }
    // In a single column, a spreadsheet writes a missing value as a blank line. Some files have one after every line.
    const std::span<const Row> later = first->size == 1 ? rows_.subspan(has_header ? 0 : 1) : rows_.first(0);
    const auto spaced = std::ranges::find_if(later, [](const Row& row) { return row.blank_lines > 0; });
    if (spaced != later.end() &&
        (later.size() == 1 || any_of(later, [&](const Row& row) { return row.blank_lines != spaced->blank_lines; }))) {
      gap = spaced->line - 1;
    }
    if (gap == 0) return {};
    return fmt::format("line {} may be blank or hold missing values; delete it, write nan for NaN, or give the shape",
                       gap);
  }

  /// What would give a matrix a row too many, or a column too few.
  std::string doubt_of_size(const Reading& reading) const {
    if (!options_.delimiter && reading.names.empty() && may_have_empty_cells()) {
      return fmt::format("line {} may have an empty cell between two spaces; give delimiter=\"spaces\" if it has none",
                         rows_[0].line);
    }
    // MATLAB pads its cells, and ends each with a tab.
    const bool is_matlabs = delimiter_ == '\t' && all_of(sample_, [](const Row& row) {
                              return is_indented(row) && has(row.text, 'e') && row.text.ends_with('\t');
                            });
    if (!options_.delimiter && reading.header_line == 0 && !is_spaced() && !is_matlabs &&
        all_of(rows_, [&](const Row& row) { return row.size > width_; })) {
      return fmt::format(
          "line {} may end in an empty cell or a spare delimiter; write nan for NaN, or give delimiter={} if it is "
          "spare",
          rows_[0].line, delimiter_ == '\t' ? "\"tab\"" : excerpt(std::string{delimiter_}));
    }
    if (options_.header || rows_.size() == 1) return {};
    const bool is_named =
        any_of(above_, [&](auto& line) { return line.line == reading.header_line && !line.is_comment; });
    if (!stands_out_as_header(reading.index, is_named)) return {};
    if (is_named) return doubt_of_title(reading.header_line);
    return fmt::format("line {} may be a header or a row; give header=True or header=False", rows_[0].line);
  }

  /// Whether the first row has distinct whole numbers, of a kind that the later rows lack.
  bool stands_out_as_header(size_t index, bool is_below_names) const {
    const auto data = [&](const Row& row) {
      return cells_.of(row) | std::views::take(width_) | std::views::drop(index);
    };
    const auto first = data(rows_[0]);
    const std::set<std::string_view> names(first.begin(), first.end());
    if (names.empty() || index + names.size() != width_ || !all_of(names, is_whole)) return false;
    const std::span<const Row> later = rows_.subspan(1);
    size_t whole = 0, fractional = 0;
    for (size_t at = index; at < width_; ++at) {
      whole += all_of(cells_.column(at, sample_.subspan(1)), is_whole);
      fractional += none_of(cells_.column(at, later), is_whole);
    }
    if (all_of(names, is_year)) return fractional > 0 || (names.size() > 1 && !all_of(data(later[0]), is_year));
    // pandas numbers its columns so, and writes each column's numbers in one way.
    if (counts_columns(index)) return fractional > 0 && whole + fractional == names.size();
    return !is_below_names && names.size() > 1 && fractional == names.size();
  }

  /// Whether single spaces cut all rows alike, and the wider gaps among them line nothing up.
  bool may_have_empty_cells() const {
    if (delimiter_ != kSpaces) return false;
    const Layout first(rows_[0].text);
    const auto spaces = [](const Row& row) { return std::ranges::count(row.text, ' '); };
    return all_of(sample_, [&](const Row& row) { return spaces(row) == spaces(rows_[0]); }) &&
           any_of(sample_, [](const Row& row) { return has(trimmed(row.text), "  "); }) &&
           !all_layouts([](const Layout& row) { return row.is_spread(); }) &&
           !all_layouts([&](const Layout& row) { return row.ends == first.ends; });
  }

  /// A word without quotes may be half of a cell such as "run 1" or "5 kg", unless it can only be a row's name.
  bool may_have_cut_words() const {
    const auto has_word = [&](size_t at) {
      return any_of(sample_,
                    [&](const Row& row) { return is_label(cells_.at(row, at)) && is_bare(row, cells_.at(row, at)); }) &&
             none_of(cells_.column(at, sample_), is_number);
    };
    const auto any_heading = [&](const auto& test) {
      return any_of(above_ | std::views::reverse | std::views::take(2), test);
    };
    if (any_heading([&](auto& line) { return is_aligned(line) && Layout(line.text).is_spread(); })) return false;
    if (any_of(std::views::iota(size_t{1}, width_), has_word)) return true;
    const auto is_date = [](std::string_view cell) { return !is_word(cell) && is_word_or_date(cell); };
    return has_word(0) && !all_of(cells_.column(0, sample_), is_date) &&
           (any_of(cells_.column(1, sample_), is_whole) || !is_distinct(0)) &&
           !any_heading([&](auto& line) { return lacks_index(line) && (has_blank_corner(line) || is_aligned(line)); });
  }

  // Traits of lines and columns.

  bool is_spaced() const { return delimiter_ == kSpaces || delimiter_ == ' '; }
  /// Some files have a blank line after every line.
  bool starts_after_gap() const { return rows_[0].blank_lines > (rows_.size() > 1 ? rows_[1].blank_lines : 0); }
  bool is_empty(const Row& row) const { return row.size > 1 && cells_.filled(row) == 0; }
  bool holds(const Row& row, bool (*test)(std::string_view)) const { return any_of(cells_.of(row), test); }
  bool all_in(size_t at, bool (*test)(std::string_view)) const { return all_of(cells_.column(at, rows_), test); }
  bool are_decimals() const {
    return all_of(sample_, [](const Row& row) { return is_number(trimmed(row.text)); }) &&
           may_be_one_column(sample_, {});
  }
  bool all_layouts(const auto& test) const {
    return all_of(sample_, [&](const Row& row) { return test(Layout(row.text)); });
  }

  static bool is_bare(const Row& row, std::string_view cell) {
    return !has(row.text, '"') || !has(row.text, fmt::format("\"{}\"", cell.substr(0, cell.find('"'))));
  }

  bool is_distinct(size_t at) const {
    const auto cells = cells_.column(at, sample_);
    return std::set(cells.begin(), cells.end()).size() == sample_.size();
  }

  static bool counts_from(int64_t next, const auto& cells) {
    return all_of(cells, [&](std::string_view cell) { return parse_integer(cell) == next++; });
  }
  bool counts_rows(size_t first) const {
    return counts_from(0, cells_.column(0, rows_.subspan(first))) ||
           counts_from(1, cells_.column(0, rows_.subspan(first)));
  }
  bool counts_columns(size_t first) const {
    return counts_from(0, cells_.of(rows_[0]) | std::views::take(width_) | std::views::drop(first));
  }

  /// A space follows its comma, and none follows the rows'.
  bool is_prose(const Heading& line) const {
    return (delimiter_ == ',' || is_spaced()) && has(line.text, ", ") && !has(line.text, '"') &&
           !has(rows_[0].text, ", ");
  }

  /// It is the one name of one column, and would be several by another delimiter.
  static bool has_spare_delimiter(const Heading& line) {
    return line.size == 1 && !line.is_quoted && line.text.find_first_of("\t;|,") != line.text.npos;
  }

  /// As an instrument announces its rows, and as no column is named.
  static bool is_decorated(const Heading& line) {
    const std::string_view text = trimmed(line.text);
    return text.ends_with(':') || (text.size() > 1 && text[0] == text[1] && has("<>=-*/%!", text[0]));
  }

  /// One cell of several words, besides a unit in brackets.
  static bool is_sentence(const Heading& line) {
    return line.names.size() == 1 && has(trimmed(line.text.substr(0, line.text.find_first_of("(["))), ' ');
  }

  /// Such as "run 1", where wider gaps part the columns.
  bool has_numbered_labels(const Heading& line) const {
    return delimiter_ == kSpaces && has_words_ && width_ > 2 && Layout(line.text).is_spread() && all_in(1, is_whole) &&
           all_layouts([](const Layout& row) { return std::ranges::binary_search(row.starts, row.ends[0] + 1); });
  }

  /// As a format such as %-16s writes them. A printed index is no wider than it must be.
  bool has_equal_fields(const Heading& line) const {
    const Layout names(line.text);
    const size_t count = names.starts.size(), field = count > 1 ? names.starts[1] : 0;
    const auto has_room = [&](const Layout& row) { return row.starts == names.starts && row.ends[0] + 3 < field; };
    return (count > 2 ? names.starts[2] : names.width) == 2 * field && has_room(names) && all_layouts(has_room);
  }

  /// As pandas writes it with one space for a delimiter.
  bool has_blank_corner(const Heading& line) const {
    return is_spaced() && is_indented(line) && !has(line.text, "  ") && none_of(sample_, is_padded);
  }

  /// Whether its words all end, or all start, where the last cells of each row do.
  bool is_aligned(const Heading& line) const {
    const Layout names(line.text);
    const auto is_flush = [&](const auto& words, const auto& cells) {
      return words.size() <= cells.size() && std::equal(words.rbegin(), words.rend(), cells.rbegin());
    };
    return is_spaced() && !line.is_comment && line.size + 1 >= width_ && all_layouts([&](const Layout& row) {
             return is_flush(names.ends, row.ends) || is_flush(names.starts, row.starts);
           });
  }

  /// Whether words of another number than the cells are placed as a header's are.
  bool is_laid_out(const Heading& line) const {
    const Layout names(line.text);
    if (is_indented(line) && names.starts[0] + line.size == width_ && none_of(sample_, is_indented)) return true;
    if (none_of(sample_, is_padded) && !line.text.starts_with("  ")) return false;
    return has(trimmed(line.text), "  ") || all_layouts([&](const Layout& row) {
             return row.width == names.width || std::ranges::includes(names.ends, row.ends) ||
                    std::ranges::includes(names.starts, row.starts);
           });
  }

  const Cells& cells_;
  const Wanted& wanted_;
  const TableOptions& options_;
  const char delimiter_;
  std::vector<Heading> above_;
  std::span<const Row> rows_, sample_;  ///< The sample shows how the rows are laid out.
  size_t width_ = 1;                    ///< Without the empty cells that end every row.
  bool has_labels_ = false;             ///< The first column has no number, and no missing value.
  bool has_words_ = false;              ///< Nor can it be one of quantities, such as 5kg.
};

}  // namespace

std::string doubt_of_index(size_t header) {
  return fmt::format(
      "line {} may lack a name for the first column; give index=1 if that is an index with no name, or else index=0",
      header);
}

std::string doubt_of_headers(size_t upper, size_t lower) {
  return fmt::format("lines {} and {} may both be headers; give header={} for the first one's names, or skip={}", upper,
                     lower, lower - upper + 1, lower - 1);
}

std::vector<Reading> list_readings(const Cells& cells, const Wanted& wanted) {
  return Grammar(cells, wanted).readings();
}

}  // namespace loomsplit::arrays
