#include "arrays/separators.h"

#include <algorithm>
#include <regex>
#include <set>

#include "arrays/text.h"
#include "base/error.h"

namespace loomsplit::arrays {
namespace {

bool may_group_thousands(char mark, std::string_view cell) {
  static const std::regex grouped(R"([-+]?[1-9]\d{0,2}([,.]\d{3})+)");
  return has(cell, mark) && cell.size() <= 32 && std::regex_match(cell.begin(), cell.end(), grouped);
}

/// Some columns of the rows.
struct Block {
  struct Found {
    size_t line;
    std::string_view cell;
  };

  std::optional<Found> find(const auto& test) const {
    for (const Cells::Row& row : rows) {
      for (size_t column = first; column < std::min(end, row.size); ++column) {
        if (test(cells.at(row, column))) return Found{row.line, cells.at(row, column)};
      }
    }
    return std::nullopt;
  }

  bool shows_decimals(char mark) const {
    return find([&](auto cell) { return has(cell, mark) && !may_group_thousands(mark, cell) && is_number(cell); })
        .has_value();
  }

  /// A format that keeps the zeros of 12.500 would write 987 as 987.000.
  bool shows_thousands(char mark) const {
    for (size_t column = first; column < end; ++column) {
      const Block one{cells, rows, column, column + 1};
      if (one.find([&](auto cell) { return has(cell, mark) && cell.ends_with('0'); }) &&
          one.find([](auto cell) { return parse_integer(cell).has_value(); }))
        return true;
    }
    return false;
  }

  const Cells& cells;
  std::span<const Cells::Row> rows;
  size_t first, end;
};

}  // namespace

void expect_no_thousands(const Cells& cells, std::span<const Cells::Row> rows, size_t first, size_t end,
                         std::optional<char> decimal) {
  const Block own{cells, rows, first, end}, all{cells, rows, 0, SIZE_MAX};
  const auto comma = own.find([](auto cell) { return has(cell, ','); });
  const auto point = own.find([](auto cell) { return has(cell, '.'); });
  if (comma && point) {
    fail(ErrorKind::invalid,
         "line {}: it has numbers with points, and with commas as in {}; save it without separators of thousands",
         comma->line, excerpt(comma->cell));
  }
  const char mark = comma ? ',' : '.', other = comma ? '.' : ',';
  if (!comma && !point) return;
  const Block::Found found = comma ? *comma : *point;
  require(decimal != other, "line {}: {} doesn't fit decimal=\"{}\"; save it without separators of thousands",
          found.line, excerpt(found.cell), other);
  if (decimal || own.shows_decimals(mark)) return;
  const auto doubtful = own.find([&](auto cell) { return may_group_thousands(mark, cell); });
  if (!doubtful) return;
  const bool has_other = all.find([&](auto cell) {
                              const bool has_both =
                                  has(cell, mark) && cell.find_first_not_of("+-0123456789.,") == cell.npos;
                              return has(cell, other) && (has_both || is_number(cell));
                            })
                             .has_value();
  // Where semicolons part the cells, commas usually mark decimals. Elsewhere, points do.
  const bool is_usual = (mark == ',') == (cells.delimiter() == ';');
  require(!has_other && (all.shows_decimals(mark) || (is_usual && !own.shows_thousands(mark))),
          "line {}: the {} in {} may mark decimals or thousands; give decimal=\"{}\", or save it without separators of "
          "thousands",
          doubtful->line, comma ? "comma" : "point", excerpt(doubtful->cell), mark);
}

bool may_be_one_column(std::span<const Cells::Row> rows, const Wanted& wanted) {
  std::set<size_t> lengths;
  bool keeps_zeros = false, has_no_integers = false;
  for (const Cells::Row& row : rows) {
    const std::string_view cell = trimmed(row.text);
    if (row.is_quoted || !has(cell, ',')) continue;
    if (wanted.table.decimal) return wanted.table.decimal == ',';
    if (!is_number(cell) || wanted.is_matrix || !is_inexact(wanted.dtype.value_or(DType::float64))) return false;
    const std::string_view decimals = cell.substr(cell.find(',') + 1);
    lengths.insert(decimals.size());
    keeps_zeros |= decimals.size() > 1 && decimals.ends_with('0');
    has_no_integers |=
        cell.starts_with("-0") || (decimals.size() > 1 && decimals[0] == '0') || !parse_integer(decimals);
  }
  // A format that keeps the zero of 3,10 would write 4,7 as 4,70.
  return wanted.shape || has_no_integers || !keeps_zeros || lengths.size() == 1;
}

bool starts_with_thousands(std::string_view line) {
  static const std::regex start(R"(^[1-9]\d{0,2} \d{3}(?!\d))");
  const std::string_view text = trimmed(line).substr(0, 8);
  return std::regex_search(text.begin(), text.end(), start);
}

bool has_spaced_thousands(std::string_view line) {
  static const std::regex amount(R"((^| )[-+]?[1-9]\d{0,2} 0\d\d(?!\d))");
  const std::string_view text = line.substr(0, 1000);
  return std::regex_search(text.begin(), text.end(), amount);
}

bool has_comma_in_amount(std::string_view line) {
  static const std::regex amount(R"((^| )[^\d ,"]*(\d+,\d+|\d{1,3}(,\d{3})+\.\d+|\d{1,3}(\.\d{3})+,\d+)[^\d ,]*( |$))");
  return line.size() < 1000 && !is_number(trimmed(line)) && !has(line, '"') &&
         std::regex_search(line.begin(), line.end(), amount);
}

}  // namespace loomsplit::arrays
