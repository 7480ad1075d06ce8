// The loads and stores of `X86Vectors`.
#ifdef __x86_64__

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <vector>

#include "tape/x86_vectors.h"

namespace loomsplit::tape {
namespace {

/// Single elements go in and out of a vector through its parts of this size.
constexpr int kPartBytes = 16;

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

/// A whole vector's worth of memory, from element `first` on, and the lanes whose elements it holds.
struct Span {
  int first = 0;
  std::vector<int> lanes;
};

/// None reaches beyond the lowest or the highest element.
std::vector<Span> spans_of(int step, int width) {
  const int highest = std::max(0, (width - 1) * step);
  std::vector<Span> spans;
  for (int count = 0; count < width; ++count) {
    const int lane = step > 0 ? count : width - 1 - count;
    if (spans.empty() || lane * step >= spans.back().first + width)
      spans.push_back({std::min(lane * step, highest + 1 - width)});
    spans.back().lanes.push_back(lane);
  }
  return spans;
}

}  // namespace

void X86Vectors::set_mask(LaneRange lanes) {
  if (avx512_) {
    mov(edx, (1U << lanes.end) - (1U << lanes.first));
    kmovw(k1, edx);
  } else {
    mov(rdx, reinterpret_cast<uintptr_t>(kMasks[lanes.first * lane_bytes_ / 4][lanes.end * lane_bytes_ / 4].data()));
    vmovups(temporary(), ptr[rdx]);
  }
}

void X86Vectors::blend(const Vector& to, const Vector& from, LaneRange lanes) {
  set_mask(lanes);
  if (!avx512_) return vblendvps(to, to, from, temporary());
  lane_bytes_ == 8 ? vmovapd(to | k1, from) : vmovaps(to | k1, from);
}

void X86Vectors::spread(const Vector& to, const Xbyak::Operand& from, int bytes) {
  if (bytes == 4) return vpmovzxdq(to, from);
  if (bytes == 2) return lane_bytes_ == 8 ? vpmovzxwq(to, from) : vpmovzxwd(to, from);
  lane_bytes_ == 8 ? vpmovzxbq(to, from) : vpmovzxbd(to, from);
}

void X86Vectors::truncate(const Xbyak::Operand& to, const Vector& lanes, int bytes) {
  if (bytes == 4) return vpmovqd(to, lanes);
  if (bytes == 2) return lane_bytes_ == 8 ? vpmovqw(to, lanes) : vpmovdw(to, lanes);
  lane_bytes_ == 8 ? vpmovqb(to, lanes) : vpmovdb(to, lanes);
}

X86Vectors::Vector X86Vectors::packed(const Vector& lanes, int bytes) {
  const int total = width() * bytes;
  const Vector run = total > kPartBytes ? half(temporary()) : Vector(temporary().getIdx());
  if (avx512_) return truncate(run, lanes, bytes), run;
  // Each part packs its own lanes into its first words. Those are then brought together.
  std::array<uint8_t, sizeof(Words)> picks{};
  for (size_t i = 0; i < picks.size(); ++i) picks[i] = i % (total / 2) / bytes * lane_bytes_ + i % bytes;
  vpshufb(temporary(), lanes, constant(std::bit_cast<Words>(picks)));
  constexpr uint8_t kFirstAndThird = 0x08;
  vpermq(full(temporary()), temporary(), kFirstAndThird);
  if (total == kPartBytes) return run;
  for (int i = 0; i < total; ++i) picks[i] = i < total / 2 ? i : 8 + i - total / 2;
  vpshufb(run, run, ptr[rip + constants_[std::bit_cast<Words>(picks)]]);
  return run;
}

void X86Vectors::repeat(const Vector& to, const Elements& from) {
  if (size_of(from.dtype) == 1) return vpbroadcastb(to, ptr[from.start]);
  if (size_of(from.dtype) == 2) return vpbroadcastw(to, ptr[from.start]);
  is_wide(from.dtype) ? vbroadcastsd(full(to), ptr[from.start]) : vbroadcastss(to, ptr[from.start]);
}

void X86Vectors::load_run(const Vector& to, const Elements& from, LaneRange lanes) {
  if (!is_whole(lanes)) set_mask(lanes);
  if (!is_whole(lanes) && !avx512_) return vmaskmovps(to, temporary(), ptr[from.start]);
  const Vector masked = is_whole(lanes) ? to : to | k1 | T_z;
  if (fills_a_lane(from.dtype))
    return is_wide(from.dtype) ? vmovupd(masked, ptr[from.start]) : vmovups(masked, ptr[from.start]);
  spread(masked, ptr[from.start], size_of(from.dtype));
}

bool X86Vectors::is_closely_spaced(const Elements& elements, LaneRange lanes) const {
  return avx512_ && is_whole(lanes) && fills_a_lane(elements.dtype) && 2 * std::abs(elements.step) <= width();
}

void X86Vectors::load_spaced(const Vector& to, const Elements& from) {
  const std::vector<Span> spans = spans_of(from.step, width());
  const int words = lane_bytes_ / 4;
  Words picks;
  for (const Span& span : spans) {
    const Xbyak::Address memory = ptr[from.start + span.first * lane_bytes_];
    const bool is_first = &span == spans.data();
    // The first two spans share a permutation. Later ones keep the lanes that are done.
    if (&span != spans.data() + 1) std::iota(picks.begin(), picks.end(), 0);
    for (const int lane : span.lanes)
      std::iota(&picks[lane * words], &picks[lane * words] + words,
                (lane * from.step - span.first + (is_first ? 0 : width())) * words);
    if (!is_first) {
      vpermt2d(to, constant(picks), memory);
    } else {
      spans.size() == 1 ? vpermd(full(to), full(constant(picks)), memory) : vmovups(to, memory);
    }
  }
}

void X86Vectors::interleave(const Elements& to, absl::FunctionRef<Vector(int)> part) {
  const int words = lane_bytes_ / 4;
  for (int out = 0; out < to.step; ++out) {
    vmovaps(spare(), part(0));
    for (int next = 1; next < to.step; ++next) {
      Words picks;
      for (int lane = 0; lane < width(); ++lane) {
        const auto [source, place] = std::pair((out * width() + lane) % to.step, (out * width() + lane) / to.step);
        const int64_t pick = source == next ? width() + place : next == 1 ? place : lane;
        std::iota(&picks[lane * words], &picks[lane * words] + words, pick * words);
      }
      const Vector added = part(next);
      vpermt2d(spare(), constant(picks), added);
    }
    vmovups(ptr[to.start + out * vector_bytes()], spare());
  }
}

/// As quick as the gather instructions, which some processors' microcode makes many times slower.
void X86Vectors::load_each(const Vector& to, const Elements& from, LaneRange lanes) {
  const int in_a_part = kPartBytes / lane_bytes_;
  for (int index = 0; index * in_a_part < lanes.end; ++index) {
    const Vector part((index == 0 ? to : temporary()).getIdx());
    const int first = index * in_a_part;
    if (first < lanes.first || size_of(from.dtype) < 4) vxorps(part, part, part);
    for (int lane = std::max(first, lanes.first); lane < std::min(first + in_a_part, lanes.end); ++lane) {
      const Xbyak::Address element = ptr[from.at(lane)];
      const int byte = (lane - first) * lane_bytes_;
      if (size_of(from.dtype) < 4) {
        size_of(from.dtype) == 1 ? vpinsrb(part, part, element, byte) : vpinsrw(part, part, element, byte / 2);
      } else if (is_wide(from.dtype)) {
        byte == 0 ? vmovsd(part, element) : vmovhps(part, part, element);
      } else {
        byte == 0 ? vmovss(part, element) : vpinsrd(part, part, element, byte / 4);
      }
    }
    const Xbyak::Ymm whole = full(to);
    if (index > 0) avx512_ ? vinsertf32x4(whole, whole, part, index) : vinsertf128(whole, whole, part, index);
  }
}

void X86Vectors::load(const Vector& to, const Elements& from, LaneRange lanes) {
  const Vector loaded = lanes.first == 0 ? to : spare();
  if (from.step == 0) {
    repeat(loaded, from);
  } else if (from.step == 1 && (avx512_ || is_whole(lanes) || fills_a_lane(from.dtype))) {
    load_run(loaded, from, lanes);
  } else if (is_closely_spaced(from, lanes)) {
    load_spaced(loaded, from);
  } else {
    load_each(loaded, from, lanes);
  }
  if (from.dtype == DType::boolean) {
    vxorps(temporary(), temporary(), temporary());
    if (from.step == 0) {
      vpsubb(loaded, temporary(), loaded);
    } else {
      compute_integers(Op::sub, from.dtype, loaded, temporary(), loaded);
    }
  }
  if (lanes.first > 0) blend(to, loaded, lanes);
}

void X86Vectors::store_run(const Elements& to, const Vector& from, LaneRange lanes) {
  if (!is_whole(lanes)) set_mask(lanes);
  if (!is_whole(lanes) && !avx512_) return vmaskmovps(ptr[to.start], temporary(), from);
  const Xbyak::Address masked = is_whole(lanes) ? ptr[to.start] : ptr[to.start] | k1;
  if (fills_a_lane(to.dtype)) return is_wide(to.dtype) ? vmovupd(masked, from) : vmovups(masked, from);
  if (avx512_) return truncate(masked, from, size_of(to.dtype));
  const Vector run = packed(from, size_of(to.dtype));
  const int64_t bytes = width() * size_of(to.dtype);
  bytes == 16 ? vmovups(masked, run) : bytes == 8 ? vmovq(masked, run) : vmovd(masked, run);
}

void X86Vectors::store_each(const Elements& to, const Vector& from, LaneRange lanes) {
  const int in_a_part = kPartBytes / lane_bytes_;
  for (int lane = 0; lane < lanes.end; ++lane) {
    const int index = lane / in_a_part, byte = lane % in_a_part * lane_bytes_;
    const Vector part((index == 0 ? from : temporary()).getIdx());
    const Xbyak::Ymm whole = full(from);
    if (index > 0 && byte == 0) avx512_ ? vextractf32x4(part, whole, index) : vextractf128(part, whole, index);
    const Xbyak::Address element = ptr[to.at(lane)];
    if (size_of(to.dtype) < 4) {
      size_of(to.dtype) == 1 ? vpextrb(element, part, byte) : vpextrw(element, part, byte / 2);
    } else if (is_wide(to.dtype)) {
      byte == 0 ? vmovsd(element, part) : vmovhps(element, part);
    } else {
      byte == 0 ? vmovss(element, part) : vextractps(element, part, byte / 4);
    }
  }
}

void X86Vectors::store(const Elements& to, const Vector& from, LaneRange lanes) {
  const bool is_boolean = to.dtype == DType::boolean;
  if (is_boolean) vpabsb(spare(), from);
  const bool has_instruction = avx512_ || fills_a_lane(to.dtype) || is_whole(lanes);
  // Unlike a masked store, a plain one is forwarded to the next load.
  if (to.step == 1 && lanes.end > 1 && has_instruction) return store_run(to, is_boolean ? spare() : from, lanes);
  store_each(to, is_boolean ? spare() : from, lanes);
}

/// Only aligned vectors can bypass the caches. Others are laid side by side in the room, and read from there with a
/// shift, so each store starts with the end of the vector before. A row's first and last vectors are stored as usual.
void X86Vectors::store_past_caches(const Run& to, absl::FunctionRef<Vector(int)> part) {
  const int size = vector_bytes(), last = to.vectors - 1;
  const auto store_shifted = [&](int index) {
    vmovups(spare(), ptr[to.room + rdx + (index + 1) * size]);
    vmovntps(ptr[rax + rdx + index * size], spare());
  };
  Xbyak::Label unaligned, within_row, begun, done;
  lea(rax, ptr[to.start]);
  mov(edx, eax);
  and_(edx, size - 1);
  jnz(unaligned, T_NEAR);
  for (int index = 0; index <= last; ++index) vmovntps(ptr[rax + index * size], part(index));
  jmp(done, T_NEAR);

  L(unaligned);
  if (!to.may_shift) {
    for (int index = 0; index <= last; ++index) vmovups(ptr[rax + index * size], part(index));
    return L(done);
  }
  neg(rdx);
  for (int index = 0; index <= last; ++index) vmovaps(ptr[to.room + (index + 1) * size], part(index));
  to.unless_first(within_row);
  vmovups(ptr[rax], part(0));
  jmp(begun, T_NEAR);
  L(within_row);
  store_shifted(0);
  L(begun);
  for (int index = 1; index <= last; ++index) store_shifted(index);
  const Vector carried = part(last);
  vmovaps(ptr[to.room], carried);
  to.unless_last(done);
  vmovups(ptr[rax + last * size], carried);
  L(done);
}

}  // namespace loomsplit::tape

#endif
