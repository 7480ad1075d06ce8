#include "tape/far_arrays.h"

#include <unistd.h>

#include <span>

#include "tape/stretches.h"

namespace loomsplit::tape {
namespace {

/// A store bypasses the caches even though the loops around it read this share of its bytes, such as a halo's.
constexpr int64_t kRereadShare = 8;
constexpr int32_t kAheadBytes = 2048;
/// In shorter rows, fetching ahead costs more than it gains.
constexpr int64_t kLeastFetchedRowBytes = 8 << 10;

int64_t bytes_of(const Touch& touch) { return touch.end - touch.begin; }

/// Of reads that lie near each other, as a stencil's neighbours do, the foremost fetches for all.
bool leads(const Touch& one, const Touch& other) {
  constexpr int64_t kNearBytes = 4096;
  return !one.writes && one.buffer == other.buffer && 2 * bytes_of(one) > bytes_of(other) &&
         one.begin - other.begin < kNearBytes &&
         std::pair(one.begin, one.argument) > std::pair(other.begin, other.argument);
}

class Finder {
 public:
  Finder(const Tape& tape, int64_t cache_bytes)
      : tape_(tape), cache_bytes_(cache_bytes), votes_(tape.formulas.size()) {}

  std::vector<FarArguments> run() && {
    const std::vector<Turn> turns = whole_turns(tape_);
    const auto is_loop = [&](const Turn& turn) {
      return tape_.statements[turn.statement].kind == Statement::Kind::formula;
    };
    for (auto end = turns.begin(); end != turns.end();) {
      const auto first = std::find_if(end, turns.end(), is_loop);
      end = std::find_if_not(first, turns.end(), is_loop);
      add_sweep({first, end});
    }
    std::vector<FarArguments> far(votes_.size());
    for (size_t formula = 0; formula < far.size(); ++formula) {
      const bool is_long =
          tape_.formulas[formula].length * tape_.formulas[formula].widest_item() >= kLeastFetchedRowBytes;
      for (uint16_t argument = 0; const auto [fetched, bypassing] : votes_[formula]) {
        if (fetched > 0 && is_long) far[formula].fetched[argument] = kAheadBytes;
        if (bypassing > 0) far[formula].bypassing.push_back(argument);
        ++argument;
      }
    }
    return far;
  }

 private:
  /// Statements share a formula, so their bytes count for a choice or against it.
  struct Votes {
    int64_t fetched = 0, bypassing = 0;
  };

  /// It is quick, and rules out nearly all tapes.
  int64_t most_bytes(std::span<const Turn> loops) const {
    int64_t bytes = 0;
    for (const Turn& turn : loops) {
      const Statement& statement = tape_.statements[turn.statement];
      const auto [planes, rows, lines] = statement.rows ? tape_.rows[*statement.rows].counts : PerRowAxis{1, 1, 1};
      const Formula& formula = tape_.formulas[statement.target];
      bytes += planes * rows * lines * formula.length * formula.widest_item() * statement.arguments;
    }
    return bytes;
  }

  /// These loops take turns, so what one writes is still in the cache when another reads it.
  void add_sweep(std::span<const Turn> loops) {
    if (most_bytes(loops) < cache_bytes_) return;
    is_read_.clear();
    int64_t read = 0;
    for (const Turn& turn : loops) {
      footprints_.for_each(turn, [&](const Touch& touch) {
        if (touch.writes) return;
        is_read_[touch.buffer].for_each(
            touch, [&](bool& is_read, int64_t bytes) { read += std::exchange(is_read, true) ? 0 : bytes; });
      });
    }
    if (read < cache_bytes_) return;
    for (const Turn& turn : loops) add_votes(turn);
  }

  void add_votes(const Turn& turn) {
    const Statement& statement = tape_.statements[turn.statement];
    std::vector<Votes>& votes = votes_[statement.target];
    votes.resize(std::max<size_t>(votes.size(), statement.arguments));
    std::vector<Touch> touches;
    footprints_.for_each(turn, [&](const Touch& touch) { touches.push_back(touch); });
    for (const Touch& touch : touches) {
      const auto weigh = [&](bool is_for) { return is_for ? bytes_of(touch) : -bytes_of(touch); };
      const auto leads_it = [&](const Touch& other) { return leads(other, touch); };
      Votes& vote = votes[touch.argument - turn.first_argument];
      vote.bypassing += weigh(touch.writes && read_bytes(touch) * kRereadShare <= bytes_of(touch));
      vote.fetched += weigh(!touch.writes && std::ranges::none_of(touches, leads_it));
    }
  }

  int64_t read_bytes(const Touch& touch) {
    int64_t read = 0;
    is_read_[touch.buffer].for_each(touch, [&](bool is_read, int64_t bytes) { read += is_read ? bytes : 0; });
    return read;
  }

  const Tape& tape_;
  const int64_t cache_bytes_;
  Footprints footprints_{tape_};
  std::map<uint32_t, Stretches<bool>> is_read_;  ///< In the latest sweep, by buffer.
  std::vector<std::vector<Votes>> votes_;        ///< By formula and argument.
};

}  // namespace

std::vector<FarArguments> find_far_arguments(const Tape& tape, int64_t cache_bytes) {
  return Finder(tape, cache_bytes).run();
}

int64_t cache_bytes_here(int64_t team, int64_t neighbours) {
  const int64_t own = sysconf(_SC_LEVEL2_CACHE_SIZE), shared = sysconf(_SC_LEVEL3_CACHE_SIZE);
  const int64_t most = most_cache_bytes(team, neighbours);
  return own <= 0 || shared <= 0 ? most : std::min(most, team * (own + shared / neighbours));
}

/// A virtual machine is told of its host's whole cache, which it shares with others.
int64_t most_cache_bytes(int64_t team, int64_t neighbours) {
  constexpr int64_t kOfACore = 10 << 20, kOfAFewCores = 96 << 20;
  return team * std::max(kOfACore, kOfAFewCores / neighbours);
}

}  // namespace loomsplit::tape
