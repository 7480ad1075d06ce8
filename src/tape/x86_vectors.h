// Vector operations on any dtype, spelled for AVX2 or AVX-512.
#pragma once

#include <absl/functional/function_ref.h>
#include <xbyak/xbyak.h>

#include <array>
#include <map>

#include "tape/formula.h"

namespace loomsplit::tape {

/// Lanes `first` to `end` of a vector.
struct LaneRange {
  int first = 0, end = 0;
};

/// All lanes have one size, of 4 or 8 bytes. A narrower number lies in the low bytes of its lane, and a boolean is a
/// lane of all ones or all zeros. The operations use `rdx`, `k1` and the two spare registers.
class X86Vectors : public Xbyak::CodeGenerator {
 public:
  using Vector = Xbyak::Xmm;
  using Place = Xbyak::RegExp;
  static constexpr int kSpareRegisters = 2;

  /// The elements for a vector. Lane 0 would be at `start`.
  struct Elements {
    DType dtype;
    Place start;
    int64_t step = 1;

    Place at(int lane) const { return start + static_cast<int>(lane * step * size_of(dtype)); }
  };

  X86Vectors(uint8_t* buffer, size_t size, bool avx512, int lane_bytes)
      : CodeGenerator(size, buffer), avx512_(avx512), lane_bytes_(lane_bytes) {}

  int vector_bytes() const { return avx512_ ? 64 : 32; }
  int width() const { return vector_bytes() / lane_bytes_; }
  int registers() const { return avx512_ ? 32 : 16; }
  bool fills_a_lane(DType dtype) const { return size_of(dtype) == lane_bytes_; }
  LaneRange all_lanes() const { return {0, width()}; }
  Vector vector(int index) const { return {avx512_ ? Xbyak::Operand::ZMM : Xbyak::Operand::YMM, index}; }
  /// `compute` leaves this one alone.
  Vector spare() const { return vector(0); }

  // Memory outside `lanes` is not touched. Loading the first lane of a vector spoils the others.
  void load(const Vector& to, const Elements& from, LaneRange lanes);
  void store(const Elements& to, const Vector& from, LaneRange lanes);
  /// Whole vectors that go on along a row.
  struct Run {
    Place start;
    int vectors = 0;
    bool may_shift = false;  ///< Otherwise it is stored as usual unless it is aligned.
    Place room;              ///< For one more vector than that. Its first lasts from one run to the next.
    /// Each jumps to the label unless the run is the row's first, or its last.
    absl::FunctionRef<void(const Xbyak::Label&)> unless_first, unless_last;
  };
  /// Stores that bypass the caches. Other threads see them in order only after a fence. Uses `rax` too.
  void store_past_caches(const Run& to, absl::FunctionRef<Vector(int)> part);
  /// Whether `interleave` takes `step` whole vectors, which together fill the memory from `to` on.
  bool can_interleave(const Elements& to) const {
    return avx512_ && fills_a_lane(to.dtype) && to.step > 1 && to.step <= 4;
  }
  void interleave(const Elements& to, absl::FunctionRef<Vector(int)> part);

  /// Whether `compute` takes it.
  bool covers(const Instruction& step) const;
  void compute(const Instruction& step, const Vector& to, const Vector& a, const Vector& b, const Vector& c);
  // These three are for `sum`, `max` and `min`.
  void clear(Op reduction, DType dtype, const Vector& totals);
  void accumulate(Op reduction, DType dtype, const Vector& totals, const Vector& terms, LaneRange lanes);
  /// Combines the upper half with the lower until lane 0 has the total.
  void fold(Op reduction, DType dtype, const Vector& totals);

  /// Ends the code with the constants that it reads.
  void emit_constants();

 private:
  static bool is_wide(DType dtype) { return size_of(dtype) == 8; }
  /// A boolean is treated as an integer that fills its lane.
  bool is_wide_integer(DType dtype) const { return dtype == DType::boolean ? lane_bytes_ == 8 : is_wide(dtype); }
  Vector temporary() const { return vector(1); }
  /// Some instructions ask for this type, which can stand for the wider registers too.
  Xbyak::Ymm full(const Vector& vector) const {
    return Xbyak::Ymm(vector.getIdx(), avx512_ ? Xbyak::Operand::ZMM : Xbyak::Operand::YMM, 8 * vector_bytes());
  }
  Vector half(const Vector& whole) const {
    return {avx512_ ? Xbyak::Operand::YMM : Xbyak::Operand::XMM, whole.getIdx()};
  }
  bool is_whole(LaneRange lanes) const { return lanes.end - lanes.first == width(); }
  using Words = std::array<uint32_t, 16>;
  Vector constant(const Words& words);
  Vector constant(DType dtype, uint64_t bits);

  // In x86_memory.cpp.
  /// Sets `k1`, or with AVX2 the temporary.
  void set_mask(LaneRange lanes);
  void blend(const Vector& to, const Vector& from, LaneRange lanes);
  /// With AVX-512, what `packed` gives.
  void truncate(const Xbyak::Operand& to, const Vector& lanes, int bytes);
  void repeat(const Vector& to, const Elements& from);
  void load_run(const Vector& to, const Elements& from, LaneRange lanes);
  bool is_closely_spaced(const Elements& elements, LaneRange lanes) const;
  void load_spaced(const Vector& to, const Elements& from);
  void load_each(const Vector& to, const Elements& from, LaneRange lanes);
  void store_run(const Elements& to, const Vector& from, LaneRange lanes);
  void store_each(const Elements& to, const Vector& from, LaneRange lanes);

  void compare(Op op, DType dtype, const Vector& to, const Vector& a, const Vector& b);
  void compare_integers_by_avx2(Op op, bool wide, const Vector& to, const Vector& a, const Vector& b);
  void select(const Vector& to, const Vector& condition, const Vector& a, const Vector& b);
  void multiply_add(bool wide, const Vector& to, const Vector& a, const Vector& b, const Vector& c);
  void extreme(Op op, DType dtype, const Vector& to, const Vector& a, const Vector& b);
  /// The low `bytes` of each lane, next to each other. It is in the temporary.
  Vector packed(const Vector& lanes, int bytes = 4);
  /// The inverse, from a register or from memory.
  void spread(const Vector& to, const Xbyak::Operand& from, int bytes);
  void cast(DType in, DType out, const Vector& to, const Vector& a);
  void convert_storage(DType in, DType out, const Vector& to, const Vector& a);
  void compute_floats(Op op, DType dtype, const Vector& to, const Vector& a, const Vector& b);
  void compute_integers(Op op, DType dtype, const Vector& to, const Vector& a, const Vector& b);

  bool avx512_;
  int lane_bytes_;
  std::map<Words, Xbyak::Label> constants_;
};

}  // namespace loomsplit::tape
