#include "arrays/inputs.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <variant>

#include "arrays/matrix_market.h"
#include "arrays/npz.h"
#include "arrays/petsc.h"
#include "arrays/table.h"
#include "base/error.h"
#include "base/float_environment.h"

namespace loomsplit::arrays {
namespace {

namespace fs = std::filesystem;

/// After a matrix's prefix, it names the input with the place of each entry as the caller lists them.
constexpr const char* kOrderSuffix = "data.order";

using Contents = std::variant<Array, Arrays, Sparse>;

fs::path without_gz(const fs::path& path) { return path.extension() == ".gz" ? path.stem() : path.filename(); }

/// Runs `read`, and gives its errors the file's name.
auto reading(const fs::path& path, const auto& read) {
  const StandardFloatEnvironment environment;  // Reading rounds numbers, adds them and tests them for zero.
  try {
    return read();
  } catch (const Error& error) {
    if (std::string_view(error.what()).starts_with("can't ")) throw;
    fail(error.kind(), "can't read {}: {}", path.string(), error.what());
  } catch (const std::bad_alloc&) {
    fail(ErrorKind::invalid, "can't read {}: it doesn't fit in this machine's memory", path.string());
  }
}

/// The archive's arrays that the graph takes, or the one that is asked for by name. Nothing means all.
std::optional<std::set<std::string>> arrays_to_read(const fs::path& path, const Wanted& wanted,
                                                    const InputTypes* inputs) {
  std::set<std::string> names = names_in_npz(path);
  if (inputs == nullptr) return names.contains(wanted.name) ? std::optional(std::set{wanted.name}) : std::nullopt;
  const std::string held =
      fmt::to_string(fmt::join(names | std::views::take(20) | std::views::transform(excerpt), ", "));
  std::erase_if(names, [&](const std::string& name) { return !inputs->contains(name); });
  require(!names.empty(), "the graph has no input with the name of any of its arrays: {}", held);
  return names;
}

Contents read_archive(const fs::path& path, const Wanted& wanted, const InputTypes* inputs) {
  if (const auto format = sparse_format_of(path)) {
    return from_scipy(*format, load_npz(path, {{"shape", "data", "indptr", "indices", "row", "col"}}));
  }
  return load_npz(path, arrays_to_read(path, wanted, inputs));
}

/// Its third line starts with a type such as RUA, and its fourth with a Fortran format. Rutherford-Boeing's do too.
bool is_harwell_boeing(std::string_view text) {
  take_line(text), take_line(text);
  const std::string_view type = take_line(text), formats = trimmed(take_line(text));
  return type.size() > 3 && has("RCPIQrcpiq", type[0]) && has("SUHZRsuhzr", type[1]) && has("AEae", type[2]) &&
         type[3] == ' ' && formats.starts_with('(');
}

void refuse_formats_of_others(const fs::path& path, std::string_view bytes) {
  constexpr std::string_view kThen = "and pass the matrix, or save it with scipy.sparse.save_npz";
  require(!bytes.starts_with("MATLAB 7.3 MAT-file"),
          "it is a MATLAB 7.3 file; save it with -v7, load that with scipy.io.loadmat, {}", kThen);
  // Version 4 has no signature.
  require(!bytes.starts_with("MATLAB 5.0 MAT-file") && !(without_gz(path).extension() == ".mat" && has(bytes, '\0')),
          "it is a MATLAB file; load it with scipy.io.loadmat, {}", kThen);
  require(!is_harwell_boeing(bytes), "it is a Harwell-Boeing file; load it with scipy.io.hb_read, {}", kThen);
}

/// As a table, such a file would give its size and its entries' places for values.
void refuse_late_banner(std::string_view text) {
  for (size_t number = 1; !text.empty(); ++number) {
    const std::string_view line = trimmed(take_line(text));
    if (!line.empty() && !has("%#", line[0])) return;
    require(!line.starts_with("%%MatrixMarket"), "line {} begins with %%MatrixMarket, which must come first", number);
  }
}

/// With `columns`, a table gives those of its columns. With `members`, an archive gives those of its arrays.
Contents read_contents(const fs::path& path, const Wanted& wanted, const InputTypes* columns = nullptr,
                       const InputTypes* members = nullptr) {
  require(!fs::is_directory(path), "it is a directory");
  if (path.extension() == ".npy") return load_npy(path);
  if (path.extension() == ".npz") return read_archive(path, wanted, members);
  Bytes bytes = read_unpacked(path);
  if (bytes.starts_with("\xff\xfe") || bytes.starts_with("\xfe\xff")) bytes = from_utf16(std::move(bytes));
  std::string_view rest = bytes;
  if (rest.starts_with("PK\3\4")) return read_archive(path, wanted, members);
  if (rest.starts_with(kNpyMagic)) {
    return read_npy([&](std::span<char> buffer) {
      const size_t count = rest.copy(buffer.data(), buffer.size());
      rest.remove_prefix(count);
      return count;
    });
  }
  if (is_petsc_binary(rest)) {
    return std::visit([](auto object) { return Contents(std::move(object)); }, parse_petsc_binary(rest));
  }
  refuse_formats_of_others(path, rest);
  require(rest.find('\0') == rest.npos, "it is neither .npy, .npz nor UTF-8 text; if it is an archive, unpack it");
  if (constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf"; rest.starts_with(kByteOrderMark)) {
    rest.remove_prefix(kByteOrderMark.size());
  }
  if (!is_matrix_market(rest)) {
    require(without_gz(path).extension() != ".mtx", "its first line must begin with %%MatrixMarket");
    refuse_late_banner(rest);
    if (columns != nullptr) return parse_columns(rest, *columns, wanted.table);
    return parse_table(rest, wanted);
  }
  auto [matrix, is_dense] = parse_matrix_market(rest, wanted.dtype);
  if (is_dense) return to_dense(matrix, wanted);
  return std::move(matrix);
}

Array one_array(Contents contents, const Wanted& wanted) {
  if (const auto* matrix = std::get_if<Sparse>(&contents)) return to_dense(*matrix, wanted);
  if (auto* arrays = std::get_if<Arrays>(&contents)) {
    require(arrays->size() == 1, "it holds {} arrays, where one is needed", arrays->size());
    return std::move(arrays->begin()->second);
  }
  return std::get<Array>(std::move(contents));
}

Wanted wanted_for(const std::string& name, const InputTypes& types) {
  const auto found = types.find(name);
  return found == types.end() ? Wanted{} : Wanted{found->second.dtype, found->second.shape, name};
}

Arrays one_input(const std::string& name, Array array) {
  Arrays inputs;
  inputs.emplace(name, std::move(array));
  return inputs;
}

/// The number of one of the graph's notes on a matrix. python/loomsplit/_sparse/origin.py writes them.
std::optional<int64_t> note(const InputSignature& signature, const std::string& prefix, std::string_view name) {
  const auto found = signature.matrices.find(fmt::format("{}data.{}", prefix, name));
  return found == signature.matrices.end() ? std::nullopt : std::optional(found->second.columns);
}

void expect_notes(const Sparse& matrix, const std::string& prefix, const InputSignature& signature) {
  const auto excludes = [&](const std::string& trait) { return note(signature, prefix, "not_" + trait).has_value(); };
  const int64_t nnz = std::max(std::ssize(matrix.listed), std::ssize(matrix.column));
  const int64_t traced_nnz = note(signature, prefix, "nnz").value_or(nnz);
  require(!excludes(matrix.format), "the graph would not give SciPy's result for a matrix in the format {}; {}",
          matrix.format, "trace with the file's format");
  const bool is_unsorted = matrix.format == "csc" && !has_rising_columns(matrix);
  const bool repeats = nnz > std::ssize(matrix.column);
  require(!(is_unsorted && excludes("unsorted")) && !(repeats && excludes("repeats")) &&
              !(matrix.cancels && excludes("cancelling")),
          "its matrix has unsorted or repeated entries, which would give other values here; save it after "
          "sum_duplicates()");
  require(!(matrix.format == "coo" && matrix.stores_zeros && excludes("stored_zeros")),
          "its matrix stores zeros as COO, which SciPy would not multiply by an infinity; save its tocsr() with "
          "save_npz, or trace with the file's matrix");
  require(nnz == traced_nnz, "the graph takes the traced matrix's nnz, {}, but this one's is {}", traced_nnz, nnz);
}

Arrays sparse_inputs(Sparse matrix, const std::string& prefix, const InputSignature& signature) {
  const InputTypes& types = signature.types;
  const int64_t count = std::ssize(matrix.column);
  const Wanted indptr = wanted_for(prefix + "indptr", types), indices = wanted_for(prefix + "indices", types);
  const auto length = [](const Wanted& wanted, int64_t found) {
    return wanted.shape ? Type{{}, *wanted.shape}.elements() : found;
  };
  const int64_t rows = length(indptr, matrix.rows + 1) - 1, entries = length(indices, count);
  const bool has_spares = entries > count && note(signature, prefix, "spares");
  require(rows == matrix.rows && (entries == count || has_spares),
          "its matrix has {} rows and {} entries, but the graph's has {} and {}", matrix.rows, count, rows, entries);
  const auto described = signature.matrices.find(prefix + "indices");
  const MatrixInput traced =
      described != signature.matrices.end() ? described->second : MatrixInput{{}, matrix.columns};
  // SciPy leaves out empty columns at the end, unless it is given a shape.
  require(matrix.columns <= traced.columns, "its matrix has {} columns, but the graph's has {}", matrix.columns,
          traced.columns);
  const bool has_order = types.contains(prefix + kOrderSuffix);
  require(matrix.listed.size() <= matrix.column.size() ||
              !(has_order || traced.order_matters || matrix.data.type.dtype == DType::boolean),
          "its matrix has repeated entries, whose sum would give other values here; save it after sum_duplicates()");
  require(has_order || !traced.order_matters || std::ranges::is_sorted(matrix.listed),
          "the graph takes the entries row by row, but this file lists them in another order; save the matrix's "
          "tocsr(), or trace with the file's format");
  expect_notes(matrix, prefix, signature);
  if (has_spares) add_spares(matrix, entries);
  Arrays inputs = one_input(prefix + "indptr", row_starts(matrix, indptr.dtype));
  inputs[prefix + "indices"] = column_indices(matrix, indices.dtype);
  if (has_order) inputs[prefix + kOrderSuffix] = places_as_listed(matrix);
  inputs[prefix + "data"] = std::move(matrix.data);
  return inputs;
}

}  // namespace

std::string input_name(const fs::path& path) { return without_gz(path).stem(); }

Array read_array(const fs::path& path, const Wanted& wanted) {
  return reading(path, [&] {
    Array array = one_array(read_contents(path, wanted), wanted);
    const Type type{wanted.dtype.value_or(array.type.dtype), wanted.shape.value_or(array.type.shape)};
    require(array.type == type, "it holds {}, not {}", to_string(array.type), to_string(type));
    return array;
  });
}

Arrays read_columns(const fs::path& path, const TableOptions& options) {
  return reading(path, [&] {
    const InputTypes all;
    Contents contents = read_contents(path, {.table = options}, &all);
    require(std::holds_alternative<Arrays>(contents), "it has no named columns");
    return std::get<Arrays>(std::move(contents));
  });
}

InputSignature signature_of(const Graph& graph) {
  InputSignature signature;
  for (const auto& [name, id] : graph.inputs) signature.types.emplace(name, graph[id].type);
  for (const MatrixInput& matrix : graph.matrices) signature.matrices.emplace(matrix.indices, matrix);
  // A matrix that was traced as three arrays is as wide as the vector that it multiplies.
  for (const Node& node : graph.nodes) {
    if (node.op != Op::spmv || graph[node.operands[1]].op != Op::input) continue;
    const std::string& name = graph.inputs[graph[node.operands[1]].attrs[0]].name;
    signature.matrices.emplace(name, MatrixInput{name, graph[node.operands[3]].type.shape[0]});
  }
  return signature;
}

Arrays read_inputs(const fs::path& path, const std::optional<std::string>& given_name, const InputSignature& signature,
                   const TableOptions& options) {
  const InputTypes& types = signature.types;
  const std::string name = given_name.value_or(input_name(path));
  const bool is_input = types.contains(name);
  const bool unprefixed = !types.contains(name + "_indptr") && types.contains("indptr");
  const std::string prefix = unprefixed ? "" : name + "_";
  Wanted wanted = is_input ? wanted_for(name, types) : Wanted{wanted_for(prefix + "data", types).dtype};
  wanted.table = options;
  wanted.is_matrix = !is_input && types.contains(name + "_indptr");
  const bool by_columns = !given_name && !types.empty() && !is_input && !wanted.is_matrix;
  return reading(path, [&] {
    Contents contents =
        read_contents(path, wanted, by_columns ? &types : nullptr, given_name || types.empty() ? nullptr : &types);
    if (auto* arrays = std::get_if<Arrays>(&contents); arrays != nullptr && !given_name) {
      arrays->erase(kStructureOutput);
      return std::move(*arrays);
    }
    if (auto* matrix = std::get_if<Sparse>(&contents); matrix != nullptr && !is_input) {
      return sparse_inputs(std::move(*matrix), prefix, signature);
    }
    Array array = one_array(std::move(contents), wanted);
    if (wanted.is_matrix) return sparse_inputs(without_zeros(array), prefix, signature);
    return one_input(name, std::move(array));
  });
}

}  // namespace loomsplit::arrays
