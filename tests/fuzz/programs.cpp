// Targets that go on to run what they have parsed: graph files, packets and checkpoints.
#include <algorithm>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/codec.h"
#include "fuzz/rehearsal.h"
#include "fuzz/targets.h"
#include "graph/builder.h"
#include "graph/file.h"
#include "graph/prune.h"
#include "graph/text.h"
#include "sim/truth.h"

namespace loomsplit::fuzz {
namespace {

constexpr size_t kSamples = 64;
constexpr uint64_t kMaxOperations = 1000;
constexpr int64_t kMaxValueBytes = 16 << 10;
constexpr size_t kRoundsAfterDamage = 200;
/// A graph file starts with its magic and version, and then has the size and checksum of the rest.
constexpr size_t kPreambleBytes = 16;
constexpr size_t kHeaderBytes = 32;

std::vector<Bytes> inputs_of(const sim::Program& program) {
  std::vector<Bytes> inputs;
  for (const NamedValue& input : program.graph.inputs) inputs.push_back(program.inputs.at(input.name).data);
  return inputs;
}

struct Sample {
  Graph graph;
  Split split;
  std::vector<Bytes> inputs;
};

/// The simulator's programs, those that are short and succeed.
const std::vector<Sample>& samples() {
  static const std::vector<Sample> all = [] {
    std::vector<Sample> made;
    for (sim::Random random(1); made.size() < kSamples;) {
      const sim::Program program = sim::generate(random);
      const auto truth = sim::find_truth(program, kMaxOperations);
      if (truth && !truth->fault) made.push_back({program.graph, Split(program.graph), inputs_of(program)});
    }
    return made;
  }();
  return all;
}

/// Plans any graph, and also runs one whose values are small. Each input repeats its pattern, if it has one.
void compare_with_reference(const Graph& graph, const std::vector<Bytes>& patterns = {}) {
  const Split split(graph);
  if (std::ranges::any_of(graph.nodes, [](const Node& node) { return node.type.bytes() > kMaxValueBytes; })) return;
  sim::Program program{graph};
  for (const auto& [name, node] : graph.inputs) {
    const Type& type = graph[node].type;
    const ByteView pattern = patterns.empty() ? ByteView() : patterns[program.inputs.size()];
    Bytes data(type.bytes(), '\0');
    for (size_t at = 0; at < data.size() && !pattern.empty(); ++at) {
      data[at] = static_cast<char>(pattern[at % pattern.size()] & (type.dtype == DType::boolean ? 1 : 0xff));
    }
    program.inputs[name] = {type, std::move(data)};
  }
  const auto truth = sim::find_truth(program, kMaxOperations);
  if (!truth || truth->fault) return;
  const std::vector<Bytes> inputs = inputs_of(program);
  Rehearsal rehearsal(split, inputs);
  ensure(rehearsal.play(SIZE_MAX), "the split run hangs");
  for (const auto& linked : split.workers) {
    const plan::WorkerPlan& plan = runtime::plan_of(*linked);
    for (size_t index = 0; index < plan.outputs.size(); ++index) {
      const plan::ArrayRange& range = plan.outputs[index];
      const Bytes& whole = truth->outputs.at(program.graph.outputs[range.array].name).data;
      ensure(rehearsal.executor(plan.rank).outputs()[index] == whole.substr(range.offset, range.bytes),
             "the split run has other bits than the reference");
    }
  }
}

void parse_graph(ByteView contents) {
  const std::array<uint64_t, 2> seal{contents.size(), XXH3_64bits(contents.data(), contents.size())};
  const Bytes file = save_graph({}).substr(0, kPreambleBytes) + codec::encode(seal) + Bytes(contents);
  const Graph graph = prune(load_graph(file));
  std::ignore = to_string(graph);
  compare_with_reference(graph);
}

std::vector<Bytes> graph_seeds() {
  std::vector<Bytes> seeds;
  for (const Sample& sample : samples()) seeds.push_back(save_graph(sample.graph).substr(kHeaderBytes));
  return seeds;
}

/// A damaged graph file seldom has an operation with new attributes and the right type. Here the builder finds the
/// type.
struct Operation {
  uint8_t op = 0;
  Attrs attrs;
  std::vector<Type> operands;
  std::vector<Bytes> patterns;  ///< What each operand's bytes repeat.

  void serialize(auto& archive) { archive(op, attrs, operands, patterns); }
};

void parse_operation(ByteView input) {
  const auto [number, attrs, types, patterns] = codec::decode<Operation>(input);
  const auto op = static_cast<Op>(number % kOpCount);
  require(has_kernel(op) && op != Op::check && patterns.size() == types.size(), "this is no operation");
  GraphBuilder builder;
  Operands operands;
  for (const Type& type : types) operands.push_back(builder.input(fmt::format("x{}", operands.size()), type));
  builder.output("y", builder.op(op, operands, attrs));
  compare_with_reference(prune(load_graph(save_graph(builder.finish()))), patterns);
}

std::vector<Bytes> operation_seeds() {
  std::map<Op, Operation> operations;
  for (const Sample& sample : samples()) {
    for (const Node& node : sample.graph.nodes) {
      if (!has_kernel(node.op) || node.op == Op::check) continue;
      Operation& operation = operations[node.op] = {static_cast<uint8_t>(node.op), node.attrs};
      for (const NodeId operand : node.operands) operation.operands.push_back(sample.graph[operand].type);
      operation.patterns.assign(node.operands.size(), codec::encode(std::array<int64_t, 2>{0, 1}));
    }
  }
  const Type matrix{DType::float64, {3, 3}};
  const Type indices{DType::int64, {3}};
  const auto add = [&](Op op, const Attrs& attrs, const std::vector<Type>& types) {
    operations[op] = {static_cast<uint8_t>(op), attrs, types, {types.size(), codec::encode(int64_t{1})}};
  };
  add(Op::matmul, {}, {matrix, matrix});
  add(Op::transpose, {1, 0}, {matrix});
  add(Op::top_k, {2}, {matrix});
  add(Op::segment_sum, {2}, {matrix, indices});
  add(Op::take_along_axis, {0}, {indices, indices});
  add(Op::spmv, {}, {indices, indices, {DType::float64, {3}}, {DType::float64, {3}}});
  std::vector<Bytes> seeds;
  for (const auto& [op, operation] : operations) seeds.push_back(codec::encode(operation));
  return seeds;
}

/// Damage may end the attempt with any error. It must not touch memory that isn't the executor's.
void survive(const auto& play) {
  try {
    play();
  } catch (const Error& error) {
    fail(ErrorKind::run_failed, "{}", error.what());
  }
}

/// A sample, a round, a sender, a receiver, and a packet.
void parse_packet(ByteView input) {
  const Sample& sample = samples()[take_byte(input) % kSamples];
  Rehearsal rehearsal(sample.split, sample.inputs);
  rehearsal.play(take_byte(input));
  survive([&] {
    rehearsal.deliver({take_byte(input), take_byte(input), Bytes(input)});
    rehearsal.play(kRoundsAfterDamage);
  });
}

std::vector<Bytes> packet_seeds() {
  std::vector<Bytes> seeds;
  for (size_t index = 0; index < kSamples; ++index) {
    Rehearsal rehearsal(samples()[index].split, samples()[index].inputs);
    for (char round = 1; round < 40 && !rehearsal.play(1); ++round) {
      for (const auto& [from, to, bytes] : rehearsal.in_flight) {
        seeds.push_back(Bytes{char(index), round, char(from), char(to)} + bytes);
      }
    }
  }
  return seeds;
}

/// A sample, and a checkpoint to resume it from.
void parse_resume(ByteView input) {
  const Sample& sample = samples()[take_byte(input) % kSamples];
  const auto checkpoint = codec::decode<Checkpoint>(input);
  survive([&] { Rehearsal(sample.split, sample.inputs, &checkpoint).play(kRoundsAfterDamage); });
}

std::vector<Bytes> resume_seeds() {
  std::vector<Bytes> seeds;
  for (size_t index = 0; index < kSamples; ++index) {
    Rehearsal rehearsal(samples()[index].split, samples()[index].inputs);
    rehearsal.play(SIZE_MAX);
    for (const auto& [name, checkpoint] : rehearsal.checkpoints) {
      seeds.push_back(char(index) + codec::encode(checkpoint));
    }
  }
  return seeds;
}

}  // namespace

const Target kGraph{"graph", parse_graph, graph_seeds};
const Target kOperation{"operation", parse_operation, operation_seeds};
const Target kPackets{"packets", parse_packet, packet_seeds};
const Target kResume{"resume", parse_resume, resume_seeds};

}  // namespace loomsplit::fuzz
