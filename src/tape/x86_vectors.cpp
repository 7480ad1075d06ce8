#ifdef __x86_64__

#include "tape/x86_vectors.h"

#include <array>
#include <bit>

#include "base/error.h"

namespace loomsplit::tape {
namespace {

// The predicates of `vcmpps`. Only the last two hold for NaN.
constexpr uint8_t kEqual = 0, kLess = 1, kLessEqual = 2, kGreaterEqual = 13, kGreater = 14, kUnordered = 3,
                  kNotEqual = 4;
constexpr uint8_t kRoundDownQuietly = 9;

/// AVX2 masks, by the first word that they select and the end of those words.
alignas(32) constexpr auto kMasks = [] {
  std::array<std::array<std::array<int32_t, 8>, 9>, 8> masks{};
  for (int first = 0; first < 8; ++first) {
    for (int end = first; end <= 8; ++end) {
      for (int word = first; word < end; ++word) masks[first][end][word] = -1;
    }
  }
  return masks;
}();

}  // namespace

/// Names each operation that `compute` has a case for, so that a new one is left to its kernel.
bool X86Vectors::covers(const Instruction& step) {
  switch (step.op) {
    case Op::cast:
      return step.in == DType::boolean;
    case Op::add:
    case Op::sub:
    case Op::where:
    case Op::bit_not:
    case Op::bit_and:
    case Op::bit_or:
    case Op::bit_xor:
      return true;
    case Op::neg:
    case Op::abs:
    case Op::sqrt:
    case Op::floor:
    case Op::is_nan:
    case Op::is_finite:
    case Op::mul:
    case Op::div:
    case Op::minimum:
    case Op::maximum:
    case Op::less:
    case Op::less_equal:
    case Op::greater:
    case Op::greater_equal:
    case Op::equal:
    case Op::not_equal:
      return is_float(step.in);
    default:
      return false;
  }
}

void X86Vectors::set_mask(Lanes lanes) {
  if (avx512_) {
    mov(edx, (1U << lanes.end) - (1U << lanes.first));
    kmovw(k1, edx);
  } else {
    mov(rdx, reinterpret_cast<uintptr_t>(kMasks[lanes.first * item_ / 4][lanes.end * item_ / 4].data()));
    vmovups(temporary(), ptr[rdx]);
  }
}

void X86Vectors::broadcast(const Vector& to, const Place& from) {
  is_double() ? vbroadcastsd(static_cast<const Xbyak::Ymm&>(to), ptr[from]) : vbroadcastss(to, ptr[from]);
}

void X86Vectors::load(const Vector& to, const Place& from, Lanes lanes) {
  if (is_whole(lanes)) return vmovups(to, ptr[from]);
  set_mask(lanes);
  if (avx512_) {
    const Vector masked = lanes.first == 0 ? to | k1 | T_z : to | k1;
    is_double() ? vmovupd(masked, ptr[from]) : vmovups(masked, ptr[from]);
  } else {
    vmaskmovps(lanes.first == 0 ? to : spare(), temporary(), ptr[from]);
    if (lanes.first > 0) vblendvps(to, to, spare(), temporary());
  }
}

void X86Vectors::repeat(const Vector& to, const Place& from, Lanes lanes) {
  if (lanes.first == 0) return broadcast(to, from);
  set_mask(lanes);
  broadcast(avx512_ ? to | k1 : spare(), from);
  if (!avx512_) vblendvps(to, to, spare(), temporary());
}

void X86Vectors::store(const Place& to, const Vector& from, Lanes lanes) {
  if (is_whole(lanes)) return vmovups(ptr[to], from);
  // Unlike a masked store, a plain one is forwarded to the next load.
  if (lanes.end == 1)
    return is_double() ? vmovsd(ptr[to], Vector(from.getIdx())) : vmovss(ptr[to], Vector(from.getIdx()));
  set_mask(lanes);
  if (!avx512_) return vmaskmovps(ptr[to], temporary(), from);
  is_double() ? vmovupd(ptr[to] | k1, from) : vmovups(ptr[to] | k1, from);
}

X86Vectors::Vector X86Vectors::constant(uint64_t bits) {
  const Vector low(temporary().getIdx());
  mov(rdx, bits);
  vmovq(low, rdx);
  is_double() ? vpbroadcastq(temporary(), low) : vpbroadcastd(temporary(), low);
  return temporary();
}

void X86Vectors::compare(const Vector& to, const Vector& a, const Vector& b, uint8_t predicate) {
  if (!avx512_) return is_double() ? vcmppd(to, a, b, predicate) : vcmpps(to, a, b, predicate);
  is_double() ? vcmppd(k1, a, b, predicate) : vcmpps(k1, a, b, predicate);
  is_double() ? vpmovm2q(to, k1) : vpmovm2d(to, k1);
}

void X86Vectors::select(const Vector& to, const Vector& condition, const Vector& a, const Vector& b) {
  if (!avx512_) return vblendvps(to, b, a, condition);
  vpmovd2m(k1, condition);
  vblendmps(to | k1, b, a);
}

/// The instructions give `b` if either operand is NaN. Where `a` is, a lane of all ones makes the result NaN too.
void X86Vectors::extreme(Op op, const Vector& to, const Vector& a, const Vector& b) {
  compare(temporary(), a, a, kUnordered);
  if (op == Op::minimum) {
    is_double() ? vminpd(to, a, b) : vminps(to, a, b);
  } else {
    is_double() ? vmaxpd(to, a, b) : vmaxps(to, a, b);
  }
  vorps(to, to, temporary());
}

void X86Vectors::compute_integers(Op op, const Vector& to, const Vector& a, const Vector& b) {
  if (op == Op::add) return is_double() ? vpaddq(to, a, b) : vpaddd(to, a, b);
  is_double() ? vpsubq(to, a, b) : vpsubd(to, a, b);
}

void X86Vectors::compute(const Instruction& step, const Vector& to, const Vector& a, const Vector& b, const Vector& c) {
  const Op op = step.op;
  if ((op == Op::add || op == Op::sub) && !is_float(step.in)) return compute_integers(op, to, a, b);
  const uint64_t one = is_double() ? std::bit_cast<uint64_t>(1.0) : std::bit_cast<uint32_t>(1.0F);
  const uint64_t sign = uint64_t{1} << (8 * item_ - 1);
  switch (op) {
    case Op::add:
      return add_lanes(to, a, b);
    case Op::sub:
      return is_double() ? vsubpd(to, a, b) : vsubps(to, a, b);
    case Op::mul:
      return is_double() ? vmulpd(to, a, b) : vmulps(to, a, b);
    case Op::div:
      return is_double() ? vdivpd(to, a, b) : vdivps(to, a, b);
    case Op::sqrt:
      return is_double() ? vsqrtpd(to, a) : vsqrtps(to, a);
    case Op::floor:
      if (avx512_) return is_double() ? vrndscalepd(to, a, kRoundDownQuietly) : vrndscaleps(to, a, kRoundDownQuietly);
      return is_double() ? vroundpd(to, a, kRoundDownQuietly) : vroundps(to, a, kRoundDownQuietly);
    case Op::neg:
      return vxorps(to, a, constant(sign));
    case Op::abs:
      return vandps(to, a, constant(sign - 1));
    case Op::bit_not:
      return vxorps(to, a, constant(UINT64_MAX));
    case Op::bit_and:
      return vandps(to, a, b);
    case Op::bit_or:
      return vorps(to, a, b);
    case Op::bit_xor:
      return vxorps(to, a, b);
    case Op::cast:
      return vandps(to, a, constant(is_float(step.out) ? one : step.out == DType::boolean ? UINT64_MAX : 1));
    case Op::is_finite:
      is_double() ? vsubpd(to, a, a) : vsubps(to, a, a);
      return compare(to, to, to, kEqual);
    case Op::is_nan:
      return compare(to, a, a, kUnordered);
    case Op::less:
      return compare(to, a, b, kLess);
    case Op::less_equal:
      return compare(to, a, b, kLessEqual);
    case Op::greater:
      return compare(to, a, b, kGreater);
    case Op::greater_equal:
      return compare(to, a, b, kGreaterEqual);
    case Op::equal:
      return compare(to, a, b, kEqual);
    case Op::not_equal:
      return compare(to, a, b, kNotEqual);
    case Op::where:
      return select(to, a, b, c);
    case Op::minimum:
    case Op::maximum:
      return extreme(op, to, a, b);
    default:
      fail(ErrorKind::internal, "{} has no machine code", name_of(op));
  }
}

void X86Vectors::accumulate(const Vector& sums, const Vector& terms, Lanes lanes) {
  if (is_whole(lanes)) return add_lanes(sums, sums, terms);
  set_mask(lanes);
  if (avx512_) return add_lanes(sums | k1, sums, terms);
  vandps(temporary(), temporary(), terms);
  add_lanes(sums, sums, temporary());
}

void X86Vectors::fold(const Vector& sums) {
  const int low = sums.getIdx(), high = temporary().getIdx();
  if (avx512_) {
    vextractf64x4(Xbyak::Ymm(high), Xbyak::Zmm(low), 1);
    add_lanes(Xbyak::Ymm(low), Xbyak::Ymm(low), Xbyak::Ymm(high));
  }
  vextractf128(Vector(high), Xbyak::Ymm(low), 1);
  add_lanes(Vector(low), Vector(low), Vector(high));
  for (int half = 8; half >= item_; half /= 2) {
    vpsrldq(Vector(high), Vector(low), half);
    add_lanes(Vector(low), Vector(low), Vector(high));
  }
}

}  // namespace loomsplit::tape

#endif
