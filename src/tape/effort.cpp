#include "tape/effort.h"

#include "tape/element_times.h"
#include "tape/stretches.h"
#include "tape/tiling.h"

namespace loomsplit::tape {
namespace {

constexpr double kOfARow = 4;
/// For each byte of a column, since the operands aren't in the nearest cache.
constexpr double kOfAFartherByte = 0.012;
/// Each loop of a sweep lags some whole rows behind the last, so a longer one outgrows the cache.
constexpr int kMostLoopsInTheCache = 8;

class Meter {
 public:
  Meter(const Tape& tape, const Thresholds& thresholds) : tape_(tape), thresholds_(thresholds) {}

  double run() && {
    for (const Turn& turn : whole_turns(tape_)) {
      const Statement& statement = tape_.statements[turn.statement];
      const bool is_swept = statement.kind == Statement::Kind::formula;
      if (!is_swept || !std::exchange(was_swept_, true) ||
          (is_large_loop(statement) && ++loops_ > kMostLoopsInTheCache))
        sweep_.clear(), loops_ = 0;
      was_swept_ = is_swept;
      if (statement.kind == Statement::Kind::pipeline) {
        effort_ += static_cast<double>(tape_.pipelines[statement.target].effort);
        continue;
      }
      effort_ += thresholds_.bytes_a_nanosecond * arithmetic_of(tape_, statement);
      for (const bool writes : {false, true}) {
        footprints_.for_each(turn, [&](const Touch& touch) {
          if (touch.writes == writes) add(touch, is_swept);
        });
      }
    }
    return effort_;
  }

 private:
  struct Bytes {
    bool is_cached = false, is_written = false;
  };

  bool is_large_loop(const Statement& statement) const {
    return 2 * bytes_to_tile(tape_, statement) > thresholds_.far_bytes;
  }

  static double arithmetic_of(const Tape& tape, const Statement& statement) {
    const auto [planes, rows, lines] = statement.rows ? tape.rows[*statement.rows].counts : PerRowAxis{1, 1, 1};
    const auto count = static_cast<double>(planes * rows * lines);
    if (statement.kind == Statement::Kind::formula) {
      const Formula& formula = tape.formulas[statement.target];
      return nanoseconds_of(formula, count, static_cast<double>(formula.length));
    }
    if (statement.kind != Statement::Kind::strips) return 0;
    double of_a_strip = 0;
    const Tape& inner = tape.inner[statement.target];
    for (const Statement& part : inner.statements) of_a_strip += arithmetic_of(inner, part);
    return count * of_a_strip;
  }

  /// A line is read before it is written, unless a loop's store bypasses the caches: see far_arrays.h.
  void add(const Touch& touch, bool may_bypass) {
    sweep_[touch.buffer].for_each(touch, [&](Bytes& bytes, int64_t count) {
      if (touch.writes && !std::exchange(bytes.is_written, true)) effort_ += static_cast<double>(count);
      if ((!touch.writes || !may_bypass) && !std::exchange(bytes.is_cached, true))
        effort_ += static_cast<double>(count);
    });
  }

  const Tape& tape_;
  const Thresholds& thresholds_;
  Footprints footprints_{tape_};
  std::map<uint32_t, Stretches<Bytes>> sweep_;  ///< By buffer, for loops that take turns.
  bool was_swept_ = false;
  int loops_ = 0;
  double effort_ = 0;
};

}  // namespace

double nanoseconds_of(const Formula& formula, double rows, double columns) {
  const double of_a_column =
      nanoseconds_a_column(formula) + kOfAFartherByte * static_cast<double>(formula.widest_item());
  return rows * (kOfARow + of_a_column * columns);
}

double effort_of(const Tape& tape, const Thresholds& thresholds) { return Meter(tape, thresholds).run(); }

}  // namespace loomsplit::tape
