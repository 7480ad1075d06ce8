#include "tape/x86_generator.h"

#ifdef __x86_64__

#include <algorithm>
#include <bit>
#include <memory>
#include <numeric>
#include <optional>
#include <span>

#include "graph/sum_order.h"
#include "kernels/loops.h"
#include "tape/tape.h"
#include "tape/x86_vectors.h"

namespace loomsplit::tape {
namespace {

/// A formula that needs more code than this is better interpreted.
constexpr size_t kMostCodeBytes = 256 << 10;
/// Enough independent vectors to hide the latency of a chain of operations.
constexpr unsigned kMostChains = 8;
/// Offsets within a row are 32-bit displacements.
constexpr int64_t kLongestRow = 1 << 27;

/// A call must have this many elements to work on. The interpreter gives it more, by packing short rows together.
constexpr int64_t kFewestInACall = 16;
/// A calling function's frame has a place for each vector register, and then for six general ones.
constexpr int kSpilledVectorBytes = 32 * 64;

bool needs_call(const Instruction& step) { return step.op != Instruction::kLoad && !X86Vectors::covers(step); }

/// The size of a lane that holds such a number. `X86Vectors` takes it for a float or a signed integer of that size.
std::optional<int> lane_bytes(DType dtype) {
  switch (dtype) {
    case DType::float64:
    case DType::int64:
      return 8;
    case DType::float32:
    case DType::int32:
      return 4;
    case DType::boolean:
      break;
  }
  return std::nullopt;
}

/// The one size of all the formula's numbers, if it has one and its booleans stay in registers.
std::optional<int> lane_bytes(const Formula& formula) {
  const std::optional<int> item = lane_bytes(formula.instructions[0].out);
  const auto fits = [item](const Instruction& step) {
    for (const DType dtype : {step.in, step.out}) {
      if (dtype == DType::boolean ? needs_call(step) : lane_bytes(dtype) != item) return false;
    }
    const bool uniform_is_boolean = step.uniform != Instruction::kNone &&
                                    (step.in == DType::boolean || (step.op == Op::where && step.uniform == 0));
    const bool touches_memory = step.op == Instruction::kLoad || step.store != Instruction::kNone;
    return !uniform_is_boolean && !(touches_memory && step.out == DType::boolean);
  };
  if (!std::ranges::all_of(formula.instructions, fits)) return std::nullopt;
  return item;
}

/// The row is done in strides of several vectors. Strides in which no segment ends share the code of a loop.
/// `rdi` points at the arguments, `rcx` is the stride's first column, `rsi` is where the next sum goes, and
/// `r9` is the column at which its leaf ends. `r10` points at the strides, and `r11` counts the rows that are left.
class Generator : X86Vectors {
 public:
  Generator(const Formula& formula, uint8_t* buffer, kernels::Isa isa, int item)
      : X86Vectors(buffer, kMostCodeBytes, isa == kernels::Isa::avx512, item),
        formula_(formula),
        loops_(kernels::loops_for(isa)),
        accumulators_(formula.has_sum() ? kLaneBytes / item / width() : 0),
        chains_(std::bit_floor(std::min<unsigned>(
            most_chains(formula), (registers() - kSpareRegisters - accumulators_) / formula.registers))),
        stride_(std::max(chains_, accumulators_) * width()) {}

  Bytes generate() {
    if (chains_ == 0) return {};
    const auto calls = std::ranges::count_if(formula_.instructions, needs_call);
    if (calls > 0) {
      const int64_t elements = std::min<int64_t>(chains_ * width(), formula_.length);
      if (elements < kFewestInACall || 3 * calls > std::ssize(formula_.instructions)) return {};
      push(rbp);
      mov(rbp, rsp);
      sub(rsp, kSpilledVectorBytes + 64);
      and_(rsp, -64);
    }
    mov(r10, rsi);
    mov(r11, rdx);
    Xbyak::Label next_row, done;
    L(next_row);
    emit_row();
    dec(r11);
    jz(done, T_NEAR);
    advance_arguments();
    jmp(next_row, T_NEAR);
    L(done);
    vzeroupper();
    if (calls > 0) leave();
    ret();
    return {getCode<const char*>(), getSize()};
  }

 private:
  void emit_row() {
    xor_(ecx, ecx);
    if (formula_.has_sum()) {
      mov(rsi, argument(formula_.sums));
      if (formula_.has_leaves()) mov(r9d, formula_.leaf);
      clear_sums();
    }
    for (int64_t column = 0; column < formula_.length;) {
      const int64_t end = column + std::max<int64_t>((next_edge(column) - column) / stride_, 1) * stride_;
      emit_strides(column, end);
      column = end;
    }
    if (formula_.has_sum() && !(formula_.has_leaves() && round_up(formula_.length) % formula_.leaf == 0)) finish_leaf();
  }

  void advance_arguments() {
    int arguments = formula_.has_sum() ? formula_.sums + 1 : 0;
    for (const Segment& segment : formula_.segments) arguments = std::max(arguments, segment.argument + 1);
    for (const Instruction& step : formula_.instructions) {
      if (step.store != Instruction::kNone) arguments = std::max(arguments, step.store + 1);
    }
    for (int index = 0; index < arguments; ++index) {
      mov(rax, ptr[r10 + (index + 1) * sizeof(PerRowAxis) - sizeof(int64_t)]);
      add(argument(index), rax);
    }
  }

  Xbyak::Address argument(int index) const { return ptr[rdi + index * sizeof(char*)]; }
  Vector accumulator(int index) const { return vector(kSpareRegisters + index); }
  Vector value(int reg, int chain) const { return vector(kSpareRegisters + accumulators_ + reg * chains_ + chain); }
  int64_t round_up(int64_t columns) const { return (columns + stride_ - 1) / stride_ * stride_; }

  /// A leaf must be a whole number of strides.
  unsigned most_chains(const Formula& formula) const {
    return formula.has_leaves() ? std::gcd(kMostChains, formula.leaf / width()) : kMostChains;
  }

  int64_t next_edge(int64_t column) const {
    int64_t edge = formula_.length;
    for (const Segment& segment : formula_.segments) {
      if (segment.end > column) edge = std::min(edge, segment.end);
    }
    return edge;
  }

  /// The lanes of the vector at `column` that lie from `begin` to `end`.
  Lanes lanes_of(int64_t column, int64_t begin, int64_t end) const {
    return {static_cast<int>(std::clamp<int64_t>(begin - column, 0, width())),
            static_cast<int>(std::clamp<int64_t>(end - column, 0, width()))};
  }

  /// Where `column` is, in a row whose column `first` is at `rax`.
  Place place(int64_t column, int64_t first = 0) const {
    return rax + rcx * item() + static_cast<int>((column - stride_begin_ - first) * item());
  }

  void emit_strides(int64_t begin, int64_t end) {
    Xbyak::Label again;
    L(again);
    stride_begin_ = begin;
    for (int64_t column = begin; column < std::min(begin + stride_, formula_.length); column += chains_ * width())
      emit_chains(column);
    add(ecx, stride_);
    if (formula_.has_leaves()) {
      Xbyak::Label within_leaf;
      cmp(ecx, r9d);
      jb(within_leaf, T_NEAR);
      add(r9d, formula_.leaf);
      finish_leaf();
      clear_sums();
      L(within_leaf);
    }
    if (end == begin + stride_) return;
    cmp(ecx, end);
    jb(again);
  }

  void emit_chains(int64_t column) {
    const int chains = std::min<int64_t>(chains_, (formula_.length - column + width() - 1) / width());
    for (const Instruction& step : formula_.instructions) {
      if (step.op == Instruction::kLoad) {
        emit_load(step, column, chains);
      } else {
        needs_call(step) ? emit_call(step, column, chains) : emit_operation(step, chains);
      }
      if (step.store != Instruction::kNone) emit_store(step, column, chains);
    }
    if (formula_.has_sum()) emit_sum(column, chains);
  }

  void emit_load(const Instruction& step, int64_t column, int chains) {
    for (int index = step.operands[0]; index < step.operands[1]; ++index) {
      const Segment& segment = formula_.segments[index];
      if (segment.end <= column || segment.begin >= column + chains * width()) continue;
      mov(rax, argument(segment.argument));
      for (int chain = 0; chain < chains; ++chain) {
        const int64_t at = column + chain * width();
        const Lanes lanes = lanes_of(at, segment.begin, segment.end);
        if (lanes.first == lanes.end) continue;
        segment.repeated ? repeat(value(step.result, chain), rax, lanes)
                         : load(value(step.result, chain), place(at, segment.begin), lanes);
      }
    }
  }

  void emit_operation(const Instruction& step, int chains) {
    if (step.uniform != Instruction::kNone) {
      mov(rax, argument(step.operands[step.uniform]));
      repeat(spare(), rax, {0, width()});
    }
    for (int chain = 0; chain < chains; ++chain) {
      const auto operand = [&](int k) { return k == step.uniform ? spare() : value(step.operands[k], chain); };
      compute(step, value(step.result, chain), operand(0), operand(1), operand(2));
    }
  }

  /// Whether an instruction from `next` on reads what the register holds before it.
  bool is_live(int reg, const Instruction* next) const {
    for (const Instruction& step : std::span(next, std::to_address(formula_.instructions.end()))) {
      for (int k = 0; k < step.arity && step.op != Instruction::kLoad; ++k) {
        if (k != step.uniform && step.operands[k] == reg) return true;
      }
      if (step.result == reg) break;
    }
    return false;
  }

  Place spilled(const Vector& reg) const { return rsp + reg.getIdx() * width() * item(); }

  /// A register's chains are neighbours in the frame, so the kernel's loop takes them as one array.
  void emit_call(const Instruction& step, int64_t column, int chains) {
    const auto for_each_held = [&](auto is_held, auto visit) {
      for (int i = 0; i < accumulators_; ++i) visit(accumulator(i));
      for (int reg = 0; reg < formula_.registers; ++reg) {
        if (!is_held(reg)) continue;
        for (int chain = 0; chain < chains; ++chain) visit(value(reg, chain));
      }
    };
    const Xbyak::Reg64 general[] = {rdi, rsi, rcx, r9, r10, r11}, operands[] = {rsi, rdx, rcx};
    for_each_held([&](int reg) { return is_live(reg, &step); },
                  [&](const Vector& reg) { vmovaps(ptr[spilled(reg)], reg); });
    for (size_t i = 0; i < std::size(general); ++i) mov(ptr[rsp + kSpilledVectorBytes + 8 * i], general[i]);
    for (int k = 0; k < step.arity; ++k) {
      k == step.uniform ? mov(operands[k], argument(step.operands[k]))
                        : lea(operands[k], ptr[spilled(value(step.operands[k], 0))]);
    }
    lea(rdi, ptr[spilled(value(step.result, 0))]);
    mov(r8d, std::min<int64_t>(chains * width(), formula_.length - column));
    mov(rax, reinterpret_cast<uintptr_t>(kernels::map_loop(loops_, step.op, step.in, step.out, step.repeated())));
    call(rax);
    for (size_t i = 0; i < std::size(general); ++i) mov(general[i], ptr[rsp + kSpilledVectorBytes + 8 * i]);
    for_each_held([&](int reg) { return reg == step.result || is_live(reg, &step + 1); },
                  [&](const Vector& reg) { vmovaps(reg, ptr[spilled(reg)]); });
  }

  void emit_store(const Instruction& step, int64_t column, int chains) {
    mov(rax, argument(step.store));
    for (int chain = 0; chain < chains; ++chain, column += width()) {
      store(place(column), value(step.result, chain), lanes_of(column, 0, formula_.length));
    }
  }

  void emit_sum(int64_t column, int chains) {
    for (int chain = 0; chain < chains; ++chain, column += width()) {
      accumulate(accumulator(column / width() % accumulators_), value(formula_.instructions.back().result, chain),
                 lanes_of(column, 0, formula_.length));
    }
  }

  void clear_sums() {
    for (int i = 0; i < accumulators_; ++i) vxorps(accumulator(i), accumulator(i), accumulator(i));
  }

  void finish_leaf() {
    for (int half = accumulators_ / 2; half > 0; half /= 2) {
      for (int i = 0; i < half; ++i) accumulate(accumulator(i), accumulator(i + half), {0, width()});
    }
    fold(accumulator(0));
    store(rsi, accumulator(0), {0, 1});
    add(rsi, item());
  }

  const Formula& formula_;
  const kernels::Loops& loops_;
  const int accumulators_, chains_, stride_;
  int64_t stride_begin_ = 0;
};

}  // namespace

Bytes generate_x86(const Formula& formula, kernels::Isa isa) {
  const std::optional<int> item = lane_bytes(formula);
  if (isa == kernels::Isa::baseline || !item || formula.length > kLongestRow) return {};
  const auto buffer = std::make_unique_for_overwrite<uint8_t[]>(kMostCodeBytes);
  try {
    return Generator(formula, buffer.get(), isa, *item).generate();
  } catch (const Xbyak::Error& error) {
    if (error != Xbyak::ERR_CODE_IS_TOO_BIG) throw;
    return {};
  }
}

}  // namespace loomsplit::tape

#else

loomsplit::Bytes loomsplit::tape::generate_x86(const Formula&, kernels::Isa) { return {}; }

#endif
