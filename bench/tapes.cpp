// Times blocks as tapes, on each engine: `ninja -C build/release tape_bench && build/release/tape_bench [name]`.
// Each figure is the best of many batches, in microseconds. Outputs overwrite inputs wherever the tape allows.
#include <algorithm>
#include <cstdlib>
#include <functional>
#include <numeric>
#include <random>

#include "base/error.h"
#include "base/time.h"
#include "graph/builder.h"
#include "tape/program.h"

namespace loomsplit {
namespace {

/// Records the one block that is being built.
struct Recorder {
  GraphBuilder builder;
  tape::Block block;
  DType dtype = DType::float64;
} recorder;

struct Array {
  Array(NodeId node) : id(node) {}
  Array(double value)
      : id(recorder.dtype == DType::float64 ? recorder.builder.scalar(value) : recorder.builder.scalar(float(value))) {}
  NodeId id;
};

Array input(const Shape& shape, bool disposable = false) {
  recorder.block.disposable.push_back(disposable);
  const std::string name = fmt::format("x{}", recorder.block.inputs.size());
  return recorder.block.inputs.emplace_back(recorder.builder.input(name, {recorder.dtype, shape}));
}

Array output(Array x) { return recorder.block.outputs.emplace_back(x.id); }

Array op(Op op, const std::vector<Array>& arrays, const Attrs& attrs = {}) {
  Operands operands;
  for (const Array array : arrays) operands.push_back(array.id);
  return recorder.block.ops.emplace_back(recorder.builder.op(op, operands, attrs));
}

Array operator+(Array a, Array b) { return op(Op::add, {a, b}); }
Array operator-(Array a, Array b) { return op(Op::sub, {a, b}); }
Array operator*(Array a, Array b) { return op(Op::mul, {a, b}); }
Array operator/(Array a, Array b) { return op(Op::div, {a, b}); }

Array window(Array x, const Shape& start, const Shape& shape) {
  Attrs attrs;
  for (size_t axis = 0; axis < shape.size(); ++axis) attrs.insert(attrs.end(), {start[axis], 1, shape[axis]});
  return op(Op::slice, {x}, attrs);
}

/// The vector updates of one conjugate gradient iteration, given `q = A p`.
void update(const Shape& shape, const std::vector<Array>& p, const std::vector<Array>& q) {
  const Attrs axes = shape.size() == 1 ? Attrs{0} : Attrs{0, 1};
  const auto dot = [&](const std::vector<Array>& a, const std::vector<Array>& b) {
    std::vector<Array> parts;
    for (size_t i = 0; i < a.size(); ++i) parts.push_back(op(Op::sum, {a[i] * b[i]}, axes));
    return output(op(Op::add_n, parts));
  };
  // The factors are tiny but not constant, so the values stay ordinary however often the block runs.
  const Array alpha = dot(p, q) * 1e-30;
  std::vector<Array> r;
  for (const Array row : p) output(input(shape, true) + alpha * row);
  for (const Array row : q) r.push_back(output(input(shape, true) - alpha * row));
  const Array beta = dot(r, r) * 1e-30;
  for (size_t i = 0; i < p.size(); ++i) output(r[i] + beta * p[i]);
}

void tidewell(int64_t n) {
  std::vector<Array> p, q;
  for (int i = 0; i < 34; ++i) p.push_back(input({n}, true));
  for (int i = 1; i <= 32; ++i) {
    const Array wide = op(Op::pad, {p[i], 0.0}, {1, 1});
    const Array around = window(wide, {0}, {n}) + window(wide, {2}, {n}) + p[i - 1] + p[i + 1];
    q.push_back(input({n}) * p[i] - 1000.0 * around);
  }
  update({n}, {p.begin() + 1, p.end() - 1}, q);
}

void cg() {
  const Shape shape = {16, 1024};
  const Array p = input(shape, true), wide = op(Op::pad, {p, 0.0}, {0, 0, 1, 1});
  const Array tall = op(Op::concatenate, {input({1, 1024}), p, input({1, 1024})}, {0});
  const Array sides = window(wide, {0, 0}, shape) + window(wide, {0, 2}, shape);
  update(shape, {p}, {4.0 * p - (sides + window(tall, {0, 0}, shape) + window(tall, {2, 0}, shape))});
}

/// Two of the passes of the main job on one worker of 32, once its rows are stacked.
void stencil_and_dot() {
  const Shape shape = {64, 128};
  const Array p = input(shape), wide = op(Op::pad, {p, 0.0}, {0, 0, 1, 1});
  const Array tall = op(Op::concatenate, {input({1, 128}), p, input({1, 128})}, {0});
  const Array sides = window(wide, {0, 0}, shape) + window(wide, {0, 2}, shape);
  const Array q = input(shape) * p - 1000.0 * (sides + window(tall, {0, 0}, shape) + window(tall, {2, 0}, shape));
  output(op(Op::sum, {p * output(q)}, {1}));
}

void update_and_dot() {
  const Array r = output(input({64, 128}, true) - 1e-30 * input({64, 128}));
  output(op(Op::sum, {r * r}, {1}));
}

void ising() {
  recorder.dtype = DType::float32;
  const Shape shape = {128, 1024};
  const Array s = input(shape), wide = op(Op::pad, {s, 0.0}, {1, 1, 1, 1});
  const Array around = window(wide, {0, 1}, shape) + window(wide, {2, 1}, shape) + window(wide, {1, 0}, shape) +
                       window(wide, {1, 2}, shape);
  const Array flips = op(Op::less, {input(shape), op(Op::exp, {-0.8 * s * around})});
  output(op(Op::where, {flips, op(Op::neg, {s}), s}));
}

void refine() {
  const Array target = 0.25 * (input({64}) + input({64}) + input({64}) + input({64})) + input({64});
  Array y = input({64}, true);
  for (int round = 0; round < 124; ++round) y = y + 4e-6 * (target - y * y * y);
  output(y);
}

void nested() { output(0.25 * (input({64}) + input({64})) + 0.5 * input({64}, true) + input({64})); }

void heat_3d() {
  const Shape shape = {20, 30, 50};
  const Array u = input(shape), wide = op(Op::pad, {u, 0.0}, {1, 1, 1, 1, 1, 1});
  Array around = -6.0 * u;
  for (const Shape& at : {Shape{0, 1, 1}, {2, 1, 1}, {1, 0, 1}, {1, 2, 1}, {1, 1, 0}, {1, 1, 2}})
    around = around + window(wide, at, shape);
  output(u + 0.1 * around);
}

void adam_float32() {
  recorder.dtype = DType::float32;
  const Shape shape = {1'000'003};
  const Array g = input(shape), m = output(0.9 * input(shape, true) + 0.1 * g);
  const Array v = output(0.999 * input(shape, true) + 0.001 * g * g);
  output(input(shape, true) - 1e-3 * m / (op(Op::sqrt, {v}) + 1e-8));
}

void softmax() {
  const Array x = input({37, 333});
  const Array e = op(Op::exp, {x - op(Op::reshape, {op(Op::max, {x}, {1})}, {37, 1})});
  output(e / op(Op::reshape, {op(Op::sum, {e}, {1})}, {37, 1}));
}

Array log_sum_exp(Array x, int64_t axis, const Shape& kept) {
  const Array top = op(Op::max, {x}, {axis}), shift = op(Op::where, {op(Op::is_finite, {top}), top, 0.0});
  return op(Op::log, {op(Op::sum, {op(Op::exp, {x - op(Op::reshape, {shift}, kept)})}, {axis})}) + shift;
}

Array top_eight(Array x, int64_t axis) {
  return output(op(Op::take_along_axis, {x, output(op(Op::top_k, {x}, {8}))}, {axis}));
}

void beam_worker() {
  const Array logits = op(Op::matmul, {input({8, 64}), input({64, 512})});
  top_eight(logits, 1);
  output(log_sum_exp(logits, 1, {8, 1}));
}

void beam_leader() {
  std::vector<Array> best, norms;
  for (int i = 0; i < 64; ++i) best.push_back(input({8, 8}));
  for (int i = 0; i < 64; ++i) norms.push_back(op(Op::reshape, {input({8})}, {1, 8}));
  const Array norm = log_sum_exp(op(Op::concatenate, norms, {0}), 0, {1, 8});
  const Array total = input({8, 1}) + (op(Op::concatenate, best, {1}) - op(Op::reshape, {norm}, {8, 1}));
  top_eight(op(Op::reshape, {total}, {4096}), 0);
  output(op(Op::tanh, {op(Op::matmul, {input({8, 64}), input({64, 64})}) + input({8, 64})}));
}

void gelu(int64_t n) {
  const Array x = input({n});
  output(0.5 * x * (1.0 + op(Op::tanh, {0.8 * (x + 0.045 * x * x * x)})));
}

void reaction() {
  const Array u = input({16384}), wide = op(Op::pad, {u, 0.0}, {1, 1});
  const Array around = window(wide, {0}, {16384}) + window(wide, {2}, {16384});
  const Array change = output(around - 2.0 * u + 0.01 * op(Op::exp, {u}));
  output(op(Op::sum, {change * change}, {0}));
}

void short_rows() {
  const Array d = input({1000, 3}) - input({3});
  output(op(Op::sum, {d * d}, {1}));
}

void gravity() {
  const Array x = input({400, 3}), d = op(Op::reshape, {x}, {1, 400, 3}) - op(Op::reshape, {x}, {400, 1, 3});
  const Array squared = op(Op::sum, {d * d}, {2}) + 0.01;
  output(op(Op::sum, {d / op(Op::reshape, {squared * op(Op::sqrt, {squared})}, {400, 400, 1})}, {1}));
}

void tiny_products() { output(op(Op::matmul, {input({2000, 3, 3}), input({2000, 3, 1})})); }

void nearest() {
  output(op(Op::argmin, {input({8000, 1}) - op(Op::matmul, {input({8000, 8}), input({8, 24})}) + input({24})}, {1}));
}

void product(int64_t n) { output(op(Op::matmul, {input({n, n}), input({n, n})})); }

void dot(const Shape& shape) {
  Attrs axes(shape.size());
  std::iota(axes.begin(), axes.end(), 0);
  output(op(Op::sum, {input(shape) * input(shape)}, axes));
}

void matrix_vector() { output(op(Op::matmul, {input({16, 4096}), input({4096, 1})})); }

void scalars() {
  Array x = input({});
  for (int i = 0; i < 20; ++i) x = output(x * 0.5 + input({}));
}

double best_microseconds(const std::function<void()>& work) {
  double best = 1e30;
  int64_t repeats = 1;
  for (const Instant end = Clock::now() + std::chrono::milliseconds(150); Clock::now() < end;) {
    const Instant start = Clock::now();
    for (int64_t i = 0; i < repeats; ++i) work();
    const double taken = to_seconds(Clock::now() - start) * 1e6;
    best = std::min(best, taken / repeats);
    if (taken < 200) repeats *= 2;
  }
  return best;
}

void measure(std::string_view name) {
  recorder.builder.output("first", recorder.block.outputs[0]);
  const Graph graph = recorder.builder.finish();
  const tape::Block& block = recorder.block;
  const tape::Tape tape = tape::lower(graph, block);
  std::vector<std::unique_ptr<char, decltype(&std::free)>> memory;
  std::mt19937 random;
  const auto allocate = [&](size_t bytes) {
    const size_t size = (bytes / 64 + 1) * 64;
    char* data = memory.emplace_back(static_cast<char*>(std::aligned_alloc(64, size)), std::free).get();
    // Ordinary numbers in both float types, which differ so that orderings have work to do.
    std::generate_n(reinterpret_cast<uint32_t*>(data), size / 4, [&] { return 0x3f800000 | random() >> 9; });
    return data;
  };
  std::vector<char*> buffers;
  for (const NodeId input : block.inputs) buffers.push_back(allocate(graph[input].type.bytes()));
  for (size_t k = 0; k < block.outputs.size(); ++k) {
    buffers.push_back(tape.overwrites[k] ? buffers[*tape.overwrites[k]]
                                         : allocate(graph[block.outputs[k]].type.bytes()));
  }
  char* scratch = allocate(tape.scratch_bytes);
  fmt::print("{:14} {:5} {:8.1f} {:8.1f}", name, block.ops.size(),
             best_microseconds([&] { tape::lower(graph, block); }), best_microseconds([&] { tape::Program{tape}; }));
  for (const bool generates_code : {true, false}) {
    const tape::Program program(tape, {.generates_code = generates_code});
    fmt::print(" {:11.3f}", best_microseconds([&] { program.run(buffers.data(), scratch); }));
  }
  fmt::print("\n");
}

}  // namespace
}  // namespace loomsplit

int main(int argc, char** argv) {
  using namespace loomsplit;
  const std::pair<std::string_view, void (*)()> blocks[] = {{"tidewell", [] { tidewell(128); }},
                                                            {"tidewell_2048", [] { tidewell(2048); }},
                                                            {"cg", cg},
                                                            {"refine", refine},
                                                            {"stencil_and_dot", stencil_and_dot},
                                                            {"update_and_dot", update_and_dot},
                                                            {"ising", ising},
                                                            {"nested", nested},
                                                            {"heat_3d", heat_3d},
                                                            {"adam_float32", adam_float32},
                                                            {"softmax", softmax},
                                                            {"beam_worker", beam_worker},
                                                            {"beam_leader", beam_leader},
                                                            {"gelu", [] { gelu(128); }},
                                                            {"gelu_16384", [] { gelu(16384); }},
                                                            {"reaction", reaction},
                                                            {"short_rows", short_rows},
                                                            {"dot", [] { dot({8192}); }},
                                                            {"dot_3d",
                                                             [] {
                                                               dot({4, 100, 100});
                                                             }},
                                                            {"dot_points",
                                                             [] {
                                                               dot({10'000, 3});
                                                             }},
                                                            {"dot_rows",
                                                             [] {
                                                               dot({1000, 32});
                                                             }},
                                                            {"gravity", gravity},
                                                            {"tiny_products", tiny_products},
                                                            {"nearest", nearest},
                                                            {"product_512", [] { product(512); }},
                                                            {"product_2048", [] { product(2048); }},
                                                            {"matrix_vector", matrix_vector},
                                                            {"scalars", scalars}};
  fmt::print("{:14} {:>5} {:>8} {:>8} {:>11} {:>11}\n", "block", "ops", "lower", "bind", "generated", "interpreted");
  for (const auto& [name, build] : blocks) {
    if (argc > 1 && name != argv[1]) continue;
    recorder = {};
    build();
    measure(name);
  }
}
