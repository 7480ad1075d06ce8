// Which diagonals of a matrix may stand for their mirror images too. See packed_pattern.h.
#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <memory>
#include <span>
#include <utility>

#include "kernels/packed_pattern.h"

namespace loomsplit::kernels {

/// Each common diagonal of the worker's own columns has a vector in the table. Diagonals that no row has
/// together share one, as those of blocks do. It comes from a sample of rows, which needn't be sound.
class MirrorTable {
 public:
  static constexpr int kMost = 256;

  template <class Index>
  MirrorTable(std::span<const Index> starts, std::span<const Index> indices, const PackedColumns& columns)
      : stride_(mirror_rows(std::ssize(starts) - 1)) {
    if (std::ssize(indices) < kLeastToCompress) return;
    const auto for_each_upper = [&](int64_t sample, auto visit) {
      const int64_t row = sample * 2654435761 % (std::ssize(starts) - 1), first = starts[row], end = starts[row + 1];
      if (first < 0 || end < first || end > std::ssize(indices) || end - first > kMost) return;
      for (const int64_t column : indices.subspan(first, end - first)) {
        if (column >= columns.own_begin + row && column < columns.own_end) visit(column - columns.own_begin - row);
      }
    };
    for (int64_t sample = 0; sample < kSamples && count_ < kMost; ++sample)
      for_each_upper(sample, [&](int64_t diagonal) { note(diagonal); });
    if (count_ == kMost) count_ = 0;
    count_ = std::ranges::remove_if(kept(), [](const Kept& each) { return 8 * each.rows < kSamples; }).begin() -
             kept().begin();
    std::array<std::bitset<kMost>, kMost> together;
    for (int64_t sample = 0; sample < kSamples && count_ > 0; ++sample) {
      std::bitset<kMost> of_row;
      for_each_upper(sample, [&](int64_t diagonal) { of_row.set(std::min<int>(index_of(diagonal), kMost - 1)); });
      for (int index = 0; index < count_; ++index) {
        if (of_row[index]) together[index] |= of_row;
      }
    }
    assign(together);
    if (vectors_ * stride_ > most_with_mirrors(std::ssize(indices))) count_ = vectors_ = 0;
  }

  int32_t vectors() const { return vectors_; }

  /// The middle of the farthest cluster of diagonals.
  int32_t plane() const {
    if (count_ == 0) return 0;
    const int32_t farthest = kept_[count_ - 1].diagonal;
    const std::span all = std::span(kept_).first(count_);
    return (std::ranges::lower_bound(all, farthest / 2, {}, &Kept::diagonal)->diagonal + farthest) / 2;
  }

  /// Gives places to a slice's steps. `shift` turns an offset into a diagonal, of which the main one is 0.
  void place(std::span<Diagonal> steps, int64_t shift) const {
    for (Diagonal& step : steps) step.place = Diagonal::kNoPlace;
    const auto is_disorder = [](const Diagonal& one, const Diagonal& next) { return one.offset > next.offset; };
    if (count_ == 0 || std::ranges::adjacent_find(steps, is_disorder) != steps.end()) return;
    std::array<uint8_t, kMost> taken{};
    for (Diagonal& step : steps) {
      const int64_t diagonal = step.offset + shift;
      const int index = index_of(std::abs(diagonal));
      if (step.part != 1 || index == kMost) continue;
      const int vector = kept_[index].vector;
      step.is_image = diagonal < 0;
      if (!step.is_image && (std::exchange(taken[vector], taken[vector] | step.mask) & step.mask) != 0) continue;
      step.place = static_cast<int32_t>(vector * stride_ + std::min<int64_t>(diagonal, 0));
    }
  }

 private:
  static constexpr int64_t kSamples = 256;

  struct Kept {
    int32_t diagonal;
    int16_t rows, vector;
  };

  std::span<Kept> kept() { return std::span(kept_).first(count_); }

  /// Or else `kMost`.
  int index_of(int64_t diagonal) const {
    const std::span all = std::span(kept_).first(count_);
    const auto found = std::ranges::lower_bound(all, diagonal, {}, &Kept::diagonal);
    return found != all.end() && found->diagonal == diagonal ? static_cast<int>(found - all.begin()) : kMost;
  }

  void note(int64_t diagonal) {
    if (count_ == kMost) return;
    const auto found = std::ranges::lower_bound(kept(), diagonal, {}, &Kept::diagonal);
    if (found == kept().end() || found->diagonal != diagonal) {
      std::shift_right(std::to_address(found), kept_.data() + ++count_, 1);
      *found = {static_cast<int32_t>(diagonal), 0, 0};
    }
    found->rows = static_cast<int16_t>(std::min<int>(found->rows + 1, kSamples));
  }

  void assign(const std::array<std::bitset<kMost>, kMost>& together) {
    for (int index = 0; index < count_; ++index) {
      std::bitset<kMost> in_use;
      for (int earlier = 0; earlier < index; ++earlier) {
        if (together[index][earlier]) in_use.set(kept_[earlier].vector);
      }
      int16_t& vector = kept_[index].vector;
      while (in_use[vector]) ++vector;
      vectors_ = std::max(vectors_, vector + 1);
    }
  }

  int64_t stride_;
  std::array<Kept, kMost> kept_{};  ///< In the order of their diagonals.
  int count_ = 0, vectors_ = 0;
};

}  // namespace loomsplit::kernels
