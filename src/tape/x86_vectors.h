// Vector operations on lanes of 4 or 8 bytes, spelled for AVX2 or AVX-512.
#pragma once

#include <xbyak/xbyak.h>

#include "tape/formula.h"

namespace loomsplit::tape {

/// Lanes `first` to `end` of a vector.
struct Lanes {
  int first = 0, end = 0;
};

/// A boolean is a lane of all ones or all zeros. The operations use `rdx`, `k1` and the two spare registers.
class X86Vectors : public Xbyak::CodeGenerator {
 public:
  using Vector = Xbyak::Xmm;
  using Place = Xbyak::RegExp;
  static constexpr int kSpareRegisters = 2;

  static bool covers(const Instruction& step);

  X86Vectors(uint8_t* buffer, size_t size, bool avx512, int item)
      : CodeGenerator(size, buffer), avx512_(avx512), item_(item) {}

  int item() const { return item_; }
  int width() const { return (avx512_ ? 64 : 32) / item_; }
  int registers() const { return avx512_ ? 32 : 16; }
  Vector vector(int index) const { return {avx512_ ? Xbyak::Operand::ZMM : Xbyak::Operand::YMM, index}; }
  /// `compute` leaves this one alone.
  Vector spare() const { return vector(0); }

  // Memory outside `lanes` is not touched. The first segment of a vector spoils the others' lanes.
  void load(const Vector& to, const Place& from, Lanes lanes);
  void repeat(const Vector& to, const Place& from, Lanes lanes);
  void store(const Place& to, const Vector& from, Lanes lanes);

  void compute(const Instruction& step, const Vector& to, const Vector& a, const Vector& b, const Vector& c);
  void accumulate(const Vector& sums, const Vector& terms, Lanes lanes);
  /// Adds the upper half to the lower until lane 0 has the sum. The register is one of the first 16.
  void fold(const Vector& sums);

 private:
  Vector temporary() const { return vector(1); }
  bool is_double() const { return item_ == 8; }
  bool is_whole(Lanes lanes) const { return lanes.end - lanes.first == width(); }

  void broadcast(const Vector& to, const Place& from);
  void add_lanes(const Vector& to, const Vector& a, const Vector& b) {
    is_double() ? vaddpd(to, a, b) : vaddps(to, a, b);
  }
  /// Sets `k1`, or with AVX2 the temporary.
  void set_mask(Lanes lanes);
  Vector constant(uint64_t bits);
  void compare(const Vector& to, const Vector& a, const Vector& b, uint8_t predicate);
  void select(const Vector& to, const Vector& condition, const Vector& a, const Vector& b);
  void compute_integers(Op op, const Vector& to, const Vector& a, const Vector& b);
  void extreme(Op op, const Vector& to, const Vector& a, const Vector& b);

  bool avx512_;
  int item_;
};

}  // namespace loomsplit::tape
