#include "tape/x86_generator.h"

#ifdef __x86_64__

#include <algorithm>
#include <bit>
#include <memory>
#include <numeric>
#include <ranges>
#include <span>

#include "base/rounding.h"
#include "graph/sum_order.h"
#include "kernels/loops.h"
#include "tape/tape.h"
#include "tape/weaves.h"
#include "tape/x86_vectors.h"

namespace loomsplit::tape {
namespace {

/// A formula that needs more code than this is better interpreted.
constexpr size_t kMostCodeBytes = 256 << 10;
/// Enough independent vectors to hide the latency of a chain of operations.
constexpr unsigned kMostChains = 8;
/// Offsets within a row, and between the elements of a stride, are 32-bit displacements.
constexpr int64_t kLongestRow = 1 << 27, kLongestStep = 1 << 20;

/// A call must have this many elements to work on. The interpreter gives it more, by packing short rows together.
constexpr int64_t kFewestInACall = 16;
constexpr unsigned kFewestChainsInACall = 4;
/// One for each operand that may be in the frame.
constexpr int kStagingRegisters = 3;

bool is_exit(const Instruction& step) { return step.op == Instruction::kStore || step.op == kAddToTotal; }

/// Their arguments.
std::vector<uint16_t> totals_of(const Formula& formula) {
  std::vector<uint16_t> totals;
  for (const Instruction& step : formula.instructions) {
    if (step.op == kAddToTotal) totals.push_back(step.store);
  }
  if (totals.empty() && formula.reduces()) totals.push_back(formula.totals);
  return totals;
}

DType reduced_dtype(const Formula& formula) {
  const auto adding = std::ranges::find(formula.instructions, kAddToTotal, &Instruction::op);
  return (adding == formula.instructions.end() ? formula.instructions.back() : *adding).out;
}

bool has_short_offsets(const Formula& formula) {
  const auto is_short = [](int64_t step) { return std::abs(step) <= kLongestStep; };
  return formula.length <= kLongestRow && std::ranges::all_of(formula.segments, is_short, &Segment::step) &&
         std::ranges::all_of(formula.instructions, is_short, &Instruction::store_step);
}

/// The row is done in strides of several vectors. Strides in which no segment ends share the code of a loop.
/// `rdi` points at the arguments, `rcx` is the stride's first column, `rsi` is the offset of the next total, and
/// `r9` is the column at which its leaf ends. `r10` points at the strides, and `r11` counts the rows that are left.
///
/// Each of the formula's registers has a home in the frame, for a vector of each chain. The busiest live in the
/// processor's registers instead, and go home only for a call.
class Generator : X86Vectors {
 public:
  Generator(const Formula& formula, const FarArguments& far, uint8_t* buffer, kernels::Isa isa)
      : X86Vectors(buffer, kMostCodeBytes, isa == kernels::Isa::avx512, formula.widest_item()),
        formula_(formula),
        far_(far),
        loops_(kernels::loops_for(isa)),
        totals_(totals_of(formula)),
        reduced_(reduced_dtype(formula)),
        calls_(std::ranges::count_if(formula.instructions, [&](const Instruction& step) { return needs_call(step); })),
        accumulators_(formula.reduces() ? kLaneBytes / size_of(reduced_) / width() : 0),
        are_totals_held_(totals_.size() == 1 || 4 * all_accumulators() <= registers()),
        chains_(count_chains()),
        stride_(std::max(chains_, accumulators_) * width()) {
    for (const Instruction& step : formula_.instructions) {
      if (step.op != kAddToTotal && can_bypass(step) && std::ranges::binary_search(far_.bypassing, step.store))
        bypassing_.push_back(step.store);
    }
    allocate_registers();
    if (calls_ == 0 && formula_.length > stride_) hold_arguments();
  }

  Bytes generate() {
    if (calls_ > 0 && (formula_.length < kFewestInACall || 3 * calls_ > std::ssize(formula_.instructions))) return {};
    if (calls_ > 0 && is_woven()) return {};
    for (const auto& [index, pointer] : pointers_) push(pointer);
    if (has_frame()) {
      push(rbp);
      mov(rbp, rsp);
      sub(rsp, room_offset(bypassing_.size()));
      and_(rsp, -64);
    }
    mov(r10, rsi);
    mov(r11, rdx);
    for (const auto& [index, pointer] : pointers_) mov(pointer, argument(index));
    Xbyak::Label next_row, done;
    L(next_row);
    emit_row();
    dec(r11);
    jz(done, T_NEAR);
    advance_arguments();
    jmp(next_row, T_NEAR);
    L(done);
    for (const auto& [index, pointer] : pointers_) mov(argument(index), pointer);
    if (!bypassing_.empty()) sfence();  // Whoever is then told that the rows are done must find them.
    vzeroupper();
    if (has_frame()) leave();
    for (const auto& [index, pointer] : pointers_ | std::views::reverse) pop(pointer);
    ret();
    emit_constants();
    return {getCode<const char*>(), getSize()};
  }

 private:
  static constexpr int kInFrame = -1;

  bool needs_call(const Instruction& step) const { return !is_exit(step) && has_kernel(step.op) && !covers(step); }
  bool is_woven() const { return std::ranges::count(formula_.instructions, kAddToTotal, &Instruction::op) > 0; }
  bool can_bypass(const Instruction& step) const {
    return step.store_step == 1 && fills_a_lane(step.out) && may_bypass_caches(formula_.length * size_of(step.out));
  }
  bool uses_homes() const { return calls_ > 0 || std::ranges::count(physical_, kInFrame) > 0; }
  bool has_frame() const { return uses_homes() || !bypassing_.empty() || !are_totals_held_; }
  int all_accumulators() const { return accumulators_ * static_cast<int>(totals_.size()); }
  /// Accumulators that are in the frame pass through two registers.
  int first_free_register() const { return kSpareRegisters + (are_totals_held_ ? all_accumulators() : 2); }
  int free_registers() const { return registers() - first_free_register(); }

  /// A leaf must be a whole number of strides.
  int count_chains() const {
    const unsigned most = formula_.has_leaves() ? std::gcd(kMostChains, formula_.leaf / width()) : kMostChains;
    const unsigned fitting = free_registers() / formula_.registers, fewest = calls_ > 0 ? kFewestChainsInACall : 1;
    return std::bit_floor(std::min(most, std::max(fitting, fewest)));
  }

  void allocate_registers() {
    std::vector<int> uses(formula_.registers), busiest(formula_.registers);
    for (const Instruction& step : formula_.instructions) {
      if (!is_exit(step)) ++uses[step.result];
      for (int k = 0; k < step.arity; ++k) {
        if (k != step.uniform) ++uses[step.operands[k]];
      }
    }
    std::iota(busiest.begin(), busiest.end(), 0);
    std::ranges::stable_sort(busiest, std::greater{}, [&](int reg) { return uses[reg]; });
    if (formula_.registers * chains_ > free_registers())
      busiest.resize((free_registers() - kStagingRegisters) / chains_);
    physical_.assign(formula_.registers, kInFrame);
    for (int next_free = first_free_register(); const int reg : busiest)
      physical_[reg] = std::exchange(next_free, next_free + chains_);
  }

  /// Registers that are left over hold the first pointers and single values through a row.
  void hold_arguments() {
    std::vector general{r15, r14, r13, r12, rbx, r8};
    if (!has_frame()) general.push_back(rbp);
    if (!formula_.has_leaves()) general.push_back(r9);
    if (!formula_.reduces()) general.push_back(rsi);
    const auto hold = [&](int index) {
      if (!general.empty() && pointers_.emplace(index, general.back()).second) general.pop_back();
    };
    int next_vector = uses_homes() ? registers() : std::ranges::max(physical_) + chains_;
    for (const Instruction& step : formula_.instructions) {
      for (int index = step.operands[0]; step.op == Instruction::kLoad && index < step.operands[1]; ++index) {
        if (formula_.segments[index].step == 1) hold(formula_.segments[index].argument);
      }
      if (step.store != Instruction::kNone && step.op != kAddToTotal && step.store_step == 1) hold(step.store);
      if (step.uniform != Instruction::kNone && next_vector < registers())
        uniforms_.emplace(&step, vector(next_vector++));
    }
  }

  void load_uniform(const Vector& to, const Instruction& step) {
    load(to, locate(step.operands[step.uniform], step.dtype_of(step.uniform), 0, 0), all_lanes());
  }

  void emit_row() {
    for (const auto& [step, held] : uniforms_) load_uniform(held, *step);
    xor_(ecx, ecx);
    if (formula_.reduces()) {
      xor_(esi, esi);
      if (formula_.has_leaves()) mov(r9d, formula_.leaf);
      clear_totals();
    }
    for (int64_t column = 0; column < formula_.length;) {
      const int64_t end = column + std::max<int64_t>((next_edge(column) - column) / stride_, 1) * stride_;
      emit_strides(column, end);
      column = end;
    }
    if (formula_.reduces() && !(formula_.has_leaves() && whole_strides(formula_.length) % formula_.leaf == 0))
      finish_leaf();
  }

  void advance_arguments() {
    int arguments = formula_.reduces() ? formula_.totals + 1 : 0;
    for (const Segment& segment : formula_.segments) arguments = std::max(arguments, segment.argument + 1);
    for (const Instruction& step : formula_.instructions) {
      if (step.store != Instruction::kNone) arguments = std::max(arguments, step.store + 1);
    }
    for (int index = 0; index < arguments; ++index) {
      const Xbyak::Address stride = ptr[r10 + (index + 1) * sizeof(PerRowAxis) - sizeof(int64_t)];
      if (const auto held = pointers_.find(index); held != pointers_.end()) {
        add(held->second, stride);
        continue;
      }
      mov(rax, stride);
      add(argument(index), rax);
    }
  }

  Xbyak::Address argument(int index) const { return ptr[rdi + index * sizeof(char*)]; }
  Vector accumulator(int index, int staging = 0) const {
    return vector(kSpareRegisters + (are_totals_held_ ? index : staging));
  }
  Vector fetch_accumulator(int index, int staging = 0) {
    if (!are_totals_held_) vmovaps(accumulator(index, staging), ptr[rsp + saved_offset(index)]);
    return accumulator(index, staging);
  }
  void keep_accumulator(int index) {
    if (!are_totals_held_) vmovaps(ptr[rsp + saved_offset(index)], accumulator(index));
  }
  int64_t whole_strides(int64_t columns) const { return round_up(columns, stride_); }

  // After the homes come a call's narrow operands and result, the accumulators, six general registers, and the room
  // of each store that bypasses the caches.
  Place home(int reg, int chain) const { return rsp + (reg * chains_ + chain) * vector_bytes(); }
  Place narrow_buffer(int index) const { return home(formula_.registers + index, 0); }
  int saved_offset(int index) const { return ((formula_.registers + 4) * chains_ + index) * vector_bytes(); }
  int room_offset(int index) const { return saved_offset(all_accumulators() + 2 + index * (chains_ + 1)); }

  /// Where an instruction finds or leaves a register's value, which `fetch` and `keep` bring from and to the frame.
  Vector value(int reg, int chain, int staging = 0) const {
    return vector(physical_[reg] == kInFrame ? registers() - 1 - staging : physical_[reg] + chain);
  }
  Vector fetch(int reg, int chain, int staging = 0) {
    if (physical_[reg] == kInFrame) vmovaps(value(reg, chain, staging), ptr[home(reg, chain)]);
    return value(reg, chain, staging);
  }
  void keep(int reg, int chain) {
    if (physical_[reg] == kInFrame) vmovaps(ptr[home(reg, chain)], value(reg, chain));
  }

  int64_t next_edge(int64_t column) const {
    int64_t edge = formula_.length;
    for (const Segment& segment : formula_.segments) {
      if (segment.end > column) edge = std::min(edge, segment.end);
    }
    return edge;
  }

  /// The lanes of the vector at `column` that lie from `begin` to `end`.
  LaneRange lanes_of(int64_t column, int64_t begin, int64_t end) const {
    return {static_cast<int>(std::clamp<int64_t>(begin - column, 0, width())),
            static_cast<int>(std::clamp<int64_t>(end - column, 0, width()))};
  }

  /// Gives the elements from `column` on, in a row whose column `first` is at an argument. They are found by `rax`.
  Elements locate(int index, DType dtype, int64_t step, int64_t column, int64_t first = 0) {
    const int item = size_of(dtype), ahead = column - stride_begin_ - first;
    if (step == 0 || step == 1) {
      const auto held = pointers_.find(index);
      const Xbyak::Reg64 row = held == pointers_.end() ? rax : held->second;
      if (held == pointers_.end()) mov(rax, argument(index));
      return {dtype, step == 0 ? Place(row) : row + rcx * item + ahead * item, step};
    }
    lea(rax, ptr[rcx + ahead]);
    imul(rax, rax, step * item);
    add(rax, argument(index));
    return {dtype, rax, step};
  }
  Elements of_chain(const Elements& first, int chain) const {
    return {first.dtype, first.at(chain * width()), first.step};
  }

  void fetch_ahead(int index, const Elements& row, int chains) {
    constexpr int kLineBytes = 64, kAheadBytes = 1024;
    const int64_t spacing = row.step * size_of(row.dtype);
    if (row.step == 0 || spacing > 4 * kLineBytes) return;
    const int bytes = chains * width() * spacing;
    if (std::ranges::binary_search(formula_.streams, index)) {
      for (int at = 0; at < bytes; at += kLineBytes) prefetcht0(ptr[row.start + std::max(kAheadBytes, bytes) + at]);
    } else if (const auto far = far_.fetched.find(index); row.step == 1 && far != far_.fetched.end()) {
      for (int at = 0; at < bytes; at += kLineBytes) prefetcht1(ptr[row.start + far->second + at]);
    }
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
      clear_totals();
      L(within_leaf);
    }
    if (end == begin + stride_) return;
    cmp(ecx, end);
    jb(again);
  }

  void emit_chains(int64_t column) {
    const int chains = std::min<int64_t>(chains_, divide_up(formula_.length - column, width()));
    for (std::span rest(formula_.instructions); !rest.empty(); rest = rest.subspan(1)) {
      const Instruction& step = rest[0];
      if (column + chains * width() <= formula_.length && are_interleaved(rest)) {
        emit_interleaved(rest, column, chains);
        rest = rest.subspan(step.store_step - 1);
        continue;
      }
      if (step.op == kAddToTotal) {
        emit_reduction(std::ranges::find(totals_, step.store) - totals_.begin(), step.operands[0], column, chains);
        continue;
      }
      if (const Segment* segment = folded_into_next(rest, column, chains)) {
        rest = rest.subspan(1);
        emit_with_memory(rest[0], step.result, *segment, column, chains);
      } else if (step.op == Instruction::kLoad) {
        emit_load(step, column, chains);
      } else if (step.op != Instruction::kStore) {
        needs_call(step) ? emit_call(step, column, chains) : emit_operation(step, chains);
      }
      if (rest[0].store != Instruction::kNone) emit_store(rest[0], column, chains);
    }
    if (formula_.reduces() && !is_woven()) emit_reduction(0, formula_.instructions.back().result, column, chains);
  }

  void emit_load(const Instruction& step, int64_t column, int chains) {
    for (int index = step.operands[0]; index < step.operands[1]; ++index) {
      const Segment& segment = formula_.segments[index];
      if (segment.end <= column || segment.begin >= column + chains * width()) continue;
      const Elements row = locate(segment.argument, step.out, segment.step, column, segment.begin);
      fetch_ahead(segment.argument, row, chains);
      for (int chain = 0; chain < chains; ++chain) {
        const LaneRange lanes = lanes_of(column + chain * width(), segment.begin, segment.end);
        if (lanes.first == lanes.end) continue;
        load(lanes.first == 0 ? value(step.result, chain) : fetch(step.result, chain), of_chain(row, chain), lanes);
        keep(step.result, chain);
      }
    }
  }

  Vector uniform_of(const Instruction& step) {
    if (const auto held = uniforms_.find(&step); held != uniforms_.end()) return held->second;
    if (step.uniform != Instruction::kNone) load_uniform(spare(), step);
    return spare();
  }

  /// The segment, if they start with a load of whole vectors that only the next one reads, as it can from memory.
  const Segment* folded_into_next(std::span<const Instruction> steps, int64_t column, int chains) const {
    if (steps.size() < 2 || steps[0].op != Instruction::kLoad || steps[0].store != Instruction::kNone) return nullptr;
    const Instruction &load = steps[0], &next = steps[1];
    const auto reads = [&](int k) { return k != next.uniform && next.operands[k] == load.result; };
    const bool suits = (next.op == Op::add || next.op == Op::mul || (next.op == Op::sub && reads(1))) &&
                       reads(0) != reads(1) && is_float(load.out) && fills_a_lane(load.out);
    if (!suits || (next.result != load.result && is_live(load.result, &next + 1))) return nullptr;
    for (const Segment& segment : std::span(formula_.segments).first(load.operands[1]).subspan(load.operands[0])) {
      if (segment.step == 1 && segment.begin <= column && column + chains * width() <= segment.end &&
          !std::ranges::binary_search(formula_.streams, segment.argument))
        return &segment;
    }
    return nullptr;
  }

  void emit_with_memory(const Instruction& step, int loaded, const Segment& segment, int64_t column, int chains) {
    const Vector uniform = uniform_of(step);
    const Elements row = locate(segment.argument, step.in, 1, column, segment.begin);
    fetch_ahead(segment.argument, row, chains);
    const int other = step.operands[step.operands[0] == loaded ? 1 : 0];
    const bool wide = step.in == DType::float64;
    for (int chain = 0; chain < chains; ++chain) {
      const Vector to = value(step.result, chain),
                   a = step.uniform == Instruction::kNone ? fetch(other, chain) : uniform;
      const Xbyak::Address b = ptr[of_chain(row, chain).start];
      if (step.op == Op::add) wide ? vaddpd(to, a, b) : vaddps(to, a, b);
      if (step.op == Op::sub) wide ? vsubpd(to, a, b) : vsubps(to, a, b);
      if (step.op == Op::mul) wide ? vmulpd(to, a, b) : vmulps(to, a, b);
      keep(step.result, chain);
    }
  }

  void emit_operation(const Instruction& step, int chains) {
    const Vector uniform = uniform_of(step);
    for (int chain = 0; chain < chains; ++chain) {
      std::array<Vector, 3> operands;
      for (int k = 0; k < step.arity; ++k)
        operands[k] = k == step.uniform ? uniform : fetch(step.operands[k], chain, k);
      compute(step, value(step.result, chain), operands[0], operands[1], operands[2]);
      keep(step.result, chain);
    }
  }

  /// Whether an instruction from `next` on reads what the register holds before it.
  bool is_live(int reg, const Instruction* next) const {
    for (const Instruction& step : std::span(next, std::to_address(formula_.instructions.end()))) {
      for (int k = 0; k < step.arity; ++k) {
        if (k != step.uniform && step.operands[k] == reg) return true;
      }
      if (step.result == reg) break;
    }
    return false;
  }

  /// A register's chains are neighbours in the frame, so the kernel's loop takes them as one array.
  void emit_call(const Instruction& step, int64_t column, int chains) {
    const auto for_each_held = [&](auto is_held, auto visit) {
      for (int i = 0; i < accumulators_; ++i) visit(accumulator(i), rsp + saved_offset(i));
      for (int reg = 0; reg < formula_.registers; ++reg) {
        if (physical_[reg] == kInFrame || !is_held(reg)) continue;
        for (int chain = 0; chain < chains; ++chain) visit(value(reg, chain), home(reg, chain));
      }
    };
    const Xbyak::Reg64 general[] = {rdi, rsi, rcx, r9, r10, r11}, operands[] = {rsi, rdx, rcx};
    const auto saved = [&](size_t i) { return ptr[rsp + saved_offset(accumulators_) + 8 * i]; };
    for_each_held([&](int reg) { return is_live(reg, &step); },
                  [&](const Vector& reg, const Place& place) { vmovaps(ptr[place], reg); });
    for (int k = 0; k < step.arity; ++k) {
      for (int chain = 0; chain < chains && k != step.uniform && !fills_a_lane(step.dtype_of(k)); ++chain)
        store(of_chain({step.dtype_of(k), narrow_buffer(k)}, chain), fetch(step.operands[k], chain), all_lanes());
    }
    for (size_t i = 0; i < std::size(general); ++i) mov(saved(i), general[i]);
    for (int k = 0; k < step.arity; ++k) {
      k == step.uniform
          ? mov(operands[k], argument(step.operands[k]))
          : lea(operands[k], ptr[fills_a_lane(step.dtype_of(k)) ? home(step.operands[k], 0) : narrow_buffer(k)]);
    }
    const Elements result{step.out, fills_a_lane(step.out) ? home(step.result, 0) : narrow_buffer(3)};
    lea(rdi, ptr[result.start]);
    mov(r8d, std::min<int64_t>(chains * width(), formula_.length - column));
    mov(rax, reinterpret_cast<uintptr_t>(kernels::map_loop(loops_, step.op, step.in, step.out, step.repeated())));
    call(rax);
    for (size_t i = 0; i < std::size(general); ++i) mov(general[i], saved(i));
    for_each_held([&](int reg) { return reg != step.result && is_live(reg, &step + 1); },
                  [&](const Vector& reg, const Place& place) { vmovaps(reg, ptr[place]); });
    for (int chain = 0; chain < chains; ++chain) {
      load(value(step.result, chain), of_chain(result, chain), all_lanes());
      keep(step.result, chain);
    }
  }

  void emit_store(const Instruction& step, int64_t column, int chains) {
    const Elements row = locate(step.store, step.out, step.store_step, column);
    const auto stored = [&](int chain) {
      return fetch(step.op == Instruction::kStore ? step.operands[0] : step.result, chain);
    };
    const size_t index = std::ranges::find(bypassing_, step.store) - bypassing_.begin();
    const int past = index < bypassing_.size() ? std::min<int64_t>(chains, (formula_.length - column) / width()) : 0;
    if (past == 0) fetch_ahead(step.store, row, chains);
    for (int chain = past; chain < chains; ++chain)
      store(of_chain(row, chain), stored(chain), lanes_of(column + chain * width(), 0, formula_.length));
    if (past == 0) return;
    const auto unless_first = [&](const Xbyak::Label& label) {
      cmp(ecx, stride_begin_ - column);
      jg(label, T_NEAR);
    };
    const auto unless_last = [&](const Xbyak::Label& label) {
      cmp(ecx, stride_begin_ - column + formula_.length - (past + 1) * width());
      jle(label, T_NEAR);
    };
    const bool may_shift = formula_.length * size_of(step.out) >= kLeastUnalignedRowBytes;
    store_past_caches({row.start, past, may_shift, rsp + room_offset(index), unless_first, unless_last}, stored);
  }

  /// Whether they start with the stores of all the components at a point: see `Instruction::kStore`.
  bool are_interleaved(std::span<const Instruction> steps) const {
    const auto is_store = [](const Instruction& step) { return step.op == Instruction::kStore; };
    const int64_t parts = steps[0].store_step;
    return is_store(steps[0]) && can_interleave({steps[0].out, rax, parts}) &&
           std::ranges::count_if(steps, is_store) % parts == 0 && std::ranges::all_of(steps.first(parts), is_store);
  }

  void emit_interleaved(std::span<const Instruction> stores, int64_t column, int chains) {
    const Elements row = locate(stores[0].store, stores[0].out, stores[0].store_step, column);
    for (const Instruction& store : stores.first(row.step)) fetch_ahead(store.store, row, chains);
    for (int chain = 0; chain < chains; ++chain)
      interleave(of_chain(row, chain), [&](int part) { return fetch(stores[part].operands[0], chain); });
  }

  void emit_reduction(int total, int terms, int64_t column, int chains) {
    for (int chain = 0; chain < chains; ++chain, column += width()) {
      const int index = total * accumulators_ + column / width() % accumulators_;
      accumulate(formula_.reduction, reduced_, fetch_accumulator(index), fetch(terms, chain),
                 lanes_of(column, 0, formula_.length));
      keep_accumulator(index);
    }
  }

  void clear_totals() {
    for (int i = 0; i < all_accumulators(); ++i) {
      clear(formula_.reduction, reduced_, accumulator(i));
      keep_accumulator(i);
    }
  }

  void finish_leaf() {
    for (int first = 0; const uint16_t totals : totals_) {
      for (int half = accumulators_ / 2; half > 0; half /= 2) {
        for (int i = first; i < first + half; ++i) {
          accumulate(formula_.reduction, reduced_, fetch_accumulator(i), fetch_accumulator(i + half, 1), all_lanes());
          keep_accumulator(i);
        }
      }
      fold(formula_.reduction, reduced_, fetch_accumulator(first));
      mov(rax, argument(totals));
      store({reduced_, rax + rsi}, accumulator(first), {0, 1});
      first += accumulators_;
    }
    add(rsi, size_of(reduced_));
  }

  const Formula& formula_;
  const FarArguments& far_;
  const kernels::Loops& loops_;
  const std::vector<uint16_t> totals_;
  const DType reduced_;
  const int calls_, accumulators_;  ///< Of each total.
  const bool are_totals_held_;      ///< In registers. Otherwise they are in the frame.
  const int chains_, stride_;
  std::vector<uint16_t> bypassing_;       ///< Those of `far_` that can.
  std::vector<int> physical_;             ///< For each of the formula's registers, the processor's for its first chain.
  std::map<int, Xbyak::Reg64> pointers_;  ///< By argument.
  std::map<const Instruction*, Vector> uniforms_;
  int64_t stride_begin_ = 0;
};

}  // namespace

Bytes generate_x86(const Formula& formula, const FarArguments& far, kernels::Isa isa) {
  // The kernels' loops take four times as many booleans at once.
  const int64_t lane_bytes = formula.widest_item();
  if (isa == kernels::Isa::baseline || lane_bytes < 4 || lane_bytes > 8 || !has_short_offsets(formula)) return {};
  const auto buffer = std::make_unique_for_overwrite<uint8_t[]>(kMostCodeBytes);
  try {
    return Generator(formula, far, buffer.get(), isa).generate();
  } catch (const Xbyak::Error& error) {
    if (error != Xbyak::ERR_CODE_IS_TOO_BIG) throw;
    return {};
  }
}

}  // namespace loomsplit::tape

#else

loomsplit::Bytes loomsplit::tape::generate_x86(const Formula&, const FarArguments&, kernels::Isa) { return {}; }

#endif
