// Holds the graph file to its version. If one of these fails, raise `kGraphFileVersion`, keep reading the old one, and
// record the new figures. Until a release has written the version, recording them is enough.
#include <xxhash.h>

#include "graph/file.h"
#include "unit/graph/example.h"

namespace loomsplit {
namespace {

static_assert(kGraphFileVersion == 3, "record the new version's figures");

uint32_t hash_of(std::string_view bytes) { return XXH32(bytes.data(), bytes.size(), 0); }

TEST(GraphFormat, HasTheLayoutOfItsVersion) { EXPECT_EQ(hash_of(save_graph(example_graph())), 2613669216U); }

TEST(GraphFormat, NeedsVersion3OnlyForStorageDTypes) {
  for (uint8_t number = 0; number < kDTypeCount; ++number) {
    GraphBuilder builder;
    builder.output("y", builder.input("x", {DType{number}, {2}}));
    Bytes file = save_graph(builder.finish());
    char& version = file[8];
    EXPECT_EQ(version, number < 5 ? 2 : 3);
    EXPECT_EQ(load_graph(file).nodes[0].type.dtype, DType{number});
    version = 2;
    if (number < 5) continue;
    EXPECT_THROW(load_graph(file), Error);
  }
  std::string names;
  for (const DTypeTraits& dtype : kDTypeTraits) names += fmt::format("{} ", dtype.name);
  EXPECT_EQ(names,
            "float64 float32 int64 int32 bool float16 bfloat16 int16 int8 uint64 uint32 uint16 uint8 complex128 "
            "complex64 ");
}

TEST(GraphFormat, GivesStructureNoMoreAttributesThanItsVersionDoes) {
  const Graph example = example_graph();
  for (NodeId id = 0; id < example.nodes.size(); ++id) {
    if (has_kernel(example[id].op)) continue;
    for (const int64_t extra : {0, 1, 2}) {
      Graph graph = example;
      graph[id].attrs.push_back(extra);
      if (graph[id].op == Op::emit && extra == 1) graph[id].attrs.push_back(0);  // The 1 makes it a save.
      EXPECT_THROW(load_graph(save_graph(graph)), Error) << name_of(graph[id].op);
    }
  }
}

/// Every list of up to `longest` items.
template <class List>
std::vector<List> lists_of(const List& items, size_t longest) {
  std::vector<List> lists{{}};
  for (size_t i = 0; lists[i].size() < longest; ++i) {
    for (const auto& item : items) lists.emplace_back(List(lists[i])).push_back(item);
  }
  return lists;
}

/// Which of over a thousand small nodes a file may hold, and their types.
uint32_t fingerprint_of(Op op) {
  const std::vector<Type> types{{DType::float64, {}}, {DType::float64, {2}}, {DType::float64, {2, 2}},
                                {DType::int64, {}},   {DType::int64, {2}},   {DType::boolean, {2}},
                                {DType::int32, {2}},  {DType::float32, {2}}};
  std::vector<Operands> operand_lists = lists_of(Operands{0, 1, 2, 3, 4, 5, 6, 7}, 2);
  operand_lists.insert(operand_lists.end(),
                       {{5, 1, 1}, {1, 1, 3}, {1, 4, 1}, {1, 6, 1}, {4, 4, 1}, {1, 1, 1}, {4, 4, 1, 1}});
  std::vector<Attrs> attr_lists = lists_of(Attrs{0, 1, 2}, 2);
  attr_lists.insert(attr_lists.end(), {{0, 1, 1}, {1, 0, 1}, {1, 1, 1, 1}, {0, 0, 0, 2}, {0, 1, 1, 0, 1, 1}});
  std::string accepted;
  for (const Operands& operands : operand_lists) {
    for (const Attrs& attrs : attr_lists) {
      GraphBuilder builder;
      for (size_t i = 0; i < types.size(); ++i) builder.input(std::to_string(i), types[i]);
      try {
        const Type type = builder.type_of(builder.op(op, operands, attrs));
        builder.finish();
        accepted += to_string(type);
      } catch (const Error&) {
        accepted += "-";
      }
    }
  }
  return hash_of(accepted);
}

/// The operations that tracing makes. A new one needs no new version, but belongs here before it is released.
constexpr std::pair<std::string_view, uint32_t> kFingerprints[] = {
    // clang-format off
    {"neg", 0x4d0a504a}, {"abs", 0x4d0a504a}, {"sign", 0x4d0a504a}, {"sqrt", 0xe56a694a}, {"exp", 0xe56a694a},
    {"expm1", 0xe56a694a}, {"log", 0xe56a694a}, {"log1p", 0xe56a694a}, {"log2", 0xe56a694a}, {"log10", 0xe56a694a},
    {"tanh", 0xe56a694a}, {"sin", 0xe56a694a}, {"cos", 0xe56a694a}, {"floor", 0xe56a694a}, {"is_nan", 0xc4b688f2},
    {"is_finite", 0xc4b688f2}, {"bit_not", 0x58fac8c2}, {"cast", 0xf49f1ee0}, {"add", 0x898c48c1}, {"sub", 0x898c48c1},
    {"mul", 0x898c48c1}, {"div", 0x46b59484}, {"floor_div", 0x898c48c1}, {"mod", 0x898c48c1}, {"pow", 0x898c48c1},
    {"minimum", 0x231c2e1f}, {"maximum", 0x231c2e1f}, {"bit_and", 0xb573a8b2}, {"bit_or", 0xb573a8b2},
    {"bit_xor", 0xb573a8b2}, {"shift_left", 0x2c80e158}, {"shift_right", 0x2c80e158}, {"threefry", 0x38caf032},
    {"less", 0xcb2ff33d}, {"less_equal", 0xcb2ff33d}, {"greater", 0xcb2ff33d}, {"greater_equal", 0xcb2ff33d},
    {"equal", 0xcb2ff33d}, {"not_equal", 0xcb2ff33d}, {"where", 0x124b0af9}, {"add_n", 0xf4b7da32}, {"sum", 0x2ebcb750},
    {"max", 0x7bcbc810}, {"min", 0x7bcbc810}, {"any", 0xcaffa330}, {"all", 0xcaffa330}, {"argmax", 0x5436c78f},
    {"argmin", 0x5436c78f}, {"cumsum", 0xc182544e}, {"matmul", 0xb46643d7}, {"reshape", 0x487c5f50},
    {"shard", 0x7171fcb6}, {"transpose", 0x1ed3234e}, {"broadcast", 0x2342794d}, {"slice", 0x5be7918c},
    {"concatenate", 0x6fbdc729}, {"pad", 0xf1e48d51}, {"iota", 0x895ec788}, {"take", 0xec5c84b7},
    {"take_along_axis", 0x3ddac232}, {"dynamic_slice", 0x6bfb3f01}, {"dynamic_update_slice", 0xb65830ef},
    {"segment_sum", 0xfa34b92e}, {"segment_max", 0xfa34b92e}, {"spmv", 0x574f17ee}, {"sparse_diagonal", 0xaf8778ea},
    {"sort", 0x0e4462ae}, {"argsort", 0xed5e825c}, {"top_k", 0x8aa93cd0}, {"ravel_index", 0x6fc00765},
    {"scatter", 0xc8c62d50}, {"scatter_add", 0xc8c62d50}, {"scatter_mul", 0xc8c62d50}, {"scatter_min", 0xc8c62d50},
    {"scatter_max", 0xc8c62d50}, {"lu", 0x5f6c2731}, {"cholesky", 0x6f130c44}, {"solve_triangular", 0x066264bf},
    {"check", 0xdea9402e}, {"spmv_transposed", 0x4880e839}, {"tally", 0xced15a10},
    {"tan", 0xe56a694a}, {"asin", 0xe56a694a}, {"acos", 0xe56a694a}, {"atan", 0xe56a694a}, {"cbrt", 0xe56a694a},
    {"erf", 0xe56a694a}, {"erfc", 0xe56a694a}, {"lgamma", 0xe56a694a}, {"atan2", 0x46b59484}, {"eigh", 0x5f6c2731},
    {"svd", 0x5f6c2731}, {"qr", 0xb7754633}, {"bitcast", 0x8c2e6d06}, {"complex", 0x67dd9bdd},
    // clang-format on
};

TEST(GraphFormat, TakesTheOperandsAndAttributesOfItsVersion) {
  for (const auto& [name, recorded] : kFingerprints) {
    const uint32_t found = fingerprint_of(parse_op(name));
    EXPECT_EQ(found, recorded) << fmt::format("{{\"{}\", {:#010x}}}", name, found);
  }
}

TEST(GraphFormat, LaysOutBlockFactorsAsItsVersionDoes) {
  GraphBuilder builder;
  const auto input = [&](DType dtype, int64_t length) {
    return builder.input(fmt::format("{}{}", name_of(dtype), length), {dtype, {2, length}});
  };
  const NodeId diagonal = input(DType::float64, 3);
  const NodeId pattern = builder.op(Op::block_pattern, {input(DType::int32, 4), input(DType::int32, 5)});
  const NodeId factors = builder.op(Op::block_factors, {pattern, input(DType::float64, 5), diagonal}, {1});
  EXPECT_EQ(to_string(builder.type_of(pattern)), "int32[2,19]");
  EXPECT_EQ(to_string(builder.type_of(factors)), "float64[2,8]");
  EXPECT_EQ(to_string(builder.type_of(builder.op(Op::block_solve, {pattern, factors, diagonal}))), "float64[2,3]");
  EXPECT_THROW(builder.op(Op::block_solve, {pattern, diagonal, diagonal}), Error);
}

}  // namespace
}  // namespace loomsplit
