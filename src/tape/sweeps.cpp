// Each turn gets a time: how far through its arrays it lies, or the latest time of an earlier loop's turn that it must
// follow. Sorting by time keeps all that must be kept.
#include "tape/sweeps.h"

#include <algorithm>
#include <map>
#include <span>

#include "base/rounding.h"
#include "tape/footprint.h"

namespace loomsplit::tape {
namespace {

/// An array of fewer turns than this stays in the cache anyway.
constexpr int64_t kLeastTurns = 8;
/// A round has all of an iteration, whose arrays crowd one another out sooner. Its turns are half as long too.
constexpr int64_t kLeastTurnsOfARound = 4;
/// Memory is tracked in pages, this many to a turn.
constexpr int64_t kPagesATurn = 4;

class Sweeper {
 public:
  Sweeper(const Tape& tape, int64_t turn_bytes, bool backwards, bool is_round)
      : tape_(tape), turn_bytes_(turn_bytes), backwards_(backwards), is_round_(is_round) {}

  std::vector<Turn> run() && {
    std::vector<Turn> order, loops;
    order.reserve(tape_.statements.size());
    for (const Turn& turn : whole_turns(tape_)) {
      if (tape_.statements[turn.statement].kind == Statement::Kind::formula) {
        loops.push_back(turn);
        continue;
      }
      sweep(loops, order);
      loops.clear();
      order.push_back(turn);
    }
    sweep(loops, order);
    return order;
  }

 private:
  /// The turns are whole statements, all of formulas.
  void sweep(std::span<const Turn> statements, std::vector<Turn>& order) {
    const auto is_large = [&](const Turn& whole) {
      return turns_in(whole) >= (is_round_ ? kLeastTurnsOfARound : kLeastTurns);
    };
    const bool has_choice = backwards_ || statements.size() > 1;
    if (!has_choice || std::ranges::none_of(statements, is_large)) {
      order.insert(order.end(), statements.begin(), statements.end());
      return;
    }
    timed_.clear();
    pages_.clear();
    for (size_t noted = 0; const Turn& whole : statements) {
      // The statements of one loop never need an order among themselves.
      for (; !tape_.statements[whole.statement].continues_loop && noted < timed_.size(); ++noted) note(timed_[noted]);
      add_turns(whole, noted);
    }
    std::ranges::stable_sort(timed_, {},
                             [](const Timed& timed) { return std::tie(timed.time, timed.loop, timed.is_left_behind); });
    for (const Timed& timed : timed_) order.push_back(timed.turn);
    backwards_ ^= is_round_;
  }

  struct Timed {
    Turn turn;
    float time = 0;
    size_t loop = 0;
    /// A member's first rows may need its neighbour's last ones. They go after the loop's others of that time.
    bool is_left_behind = false;
  };
  /// The latest times so far.
  struct Page {
    float written = 0, touched = 0;
  };

  int64_t turns_in(const Turn& whole) const {
    const std::optional<uint32_t> rows = tape_.statements[whole.statement].rows;
    if (!rows) return 1;
    int64_t stride = 0;
    for (const PerRowAxis& strides : tape_.rows[*rows].strides)
      stride = std::max(stride, std::abs(strides[whole.axis]));
    return std::clamp<int64_t>(stride * whole.count / turn_bytes_, 1, whole.count);
  }

  void for_each_page(const Turn& turn, auto visit) {
    const int64_t page_bytes = std::max<int64_t>(turn_bytes_ / kPagesATurn, 1);
    footprints_.for_each(turn, [&](const Touch& touch) {
      std::vector<Page>& pages = pages_[touch.buffer];
      const size_t end = (touch.end - 1) / page_bytes + 1;
      pages.resize(std::max(pages.size(), end));
      for (size_t page = touch.begin / page_bytes; page < end; ++page) visit(pages[page], touch.writes);
    });
  }

  void add_turns(const Turn& whole, size_t loop) {
    const Statement& statement = tape_.statements[whole.statement];
    const int64_t turns = turns_in(whole);
    for (int64_t count = 0; count < turns; ++count) {
      const int64_t index = backwards_ ? turns - 1 - count : count;
      Turn turn = whole;
      turn.first = whole.count * index / turns;
      turn.count = whole.count * (index + 1) / turns - turn.first;
      const float place = statement.from + (statement.to - statement.from) * (static_cast<float>(index) + 0.5F) /
                                               static_cast<float>(turns);
      const float due = backwards_ ? 1 - place : place;
      float time = due;
      for_each_page(turn,
                    [&](Page& page, bool writes) { time = std::max(time, writes ? page.touched : page.written); });
      timed_.push_back({turn, time, loop, time - due > 0.5F});
    }
  }

  void note(const Timed& timed) {
    for_each_page(timed.turn, [&](Page& page, bool writes) {
      page.touched = std::max(page.touched, timed.time);
      if (writes) page.written = std::max(page.written, timed.time);
    });
  }

  const Tape& tape_;
  int64_t turn_bytes_;
  bool backwards_, is_round_;
  Footprints footprints_{tape_};
  std::map<uint32_t, std::vector<Page>> pages_;  ///< By buffer.
  std::vector<Timed> timed_;
};

}  // namespace

std::vector<Turn> plan_turns(const Tape& tape, int64_t turn_bytes) {
  return Sweeper(tape, turn_bytes, tape.runs_backwards, /*is_round=*/false).run();
}

std::vector<Turn> plan_round(const Tape& tape, int64_t turn_bytes, bool backwards) {
  return Sweeper(tape, divide_up(turn_bytes, int64_t{2}), backwards, /*is_round=*/true).run();
}

}  // namespace loomsplit::tape
