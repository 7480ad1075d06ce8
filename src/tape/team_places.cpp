// Work that is too small to share goes to the member that has its operands. If those are spread over the team, or
// everyone has them, every member does it. So a total costs one meeting, and the scalars that follow it none.
// Tiles are too many for that, and long beside a second meeting.
//
// Why the bits stay: no statement changes. A value moves only if each read of its bytes reads nothing else, and those
// reads move with it.
#include <absl/container/flat_hash_map.h>

#include "tape/piece_writer.h"
#include "tape/stretches.h"

namespace loomsplit::tape {
namespace {

/// What everyone does may read and write so much: a few numbers for each member of the largest team.
constexpr int64_t kMostBytesForAll = 8 << 10;
constexpr int64_t kMostMovedBytes = 512;
constexpr uint64_t kMostOwnBytes = 64 << 10;
/// Operands that lie with fewer members only straddle a cut.
constexpr size_t kSpread = 3;

class Placer {
 public:
  Placer(PieceWriter& writer, TeamTape& cut, uint32_t members)
      : writer_(writer), cut_(cut), posted_(members, sizeof(uint64_t)) {}

  void run() && {
    std::vector<std::vector<Touch>> loops;
    std::vector<uint32_t> starts;
    for (Footprints footprints(cut_.tape); const Turn& turn : whole_turns(cut_.tape)) {
      const auto is_small = [&](uint32_t statement) { return cut_.members[statement] == TeamTape::kAnyone; };
      if (!cut_.tape.statements[turn.statement].continues_loop || !is_small(turn.statement) ||
          !is_small(turn.statement - 1)) {
        loops.emplace_back();
        starts.push_back(turn.statement);
      }
      footprints.for_each(turn, [&](const Touch& touch) { loops.back().push_back(touch); });
    }
    starts.push_back(cut_.members.size());
    // What a member works on later in the block is most likely where the last iteration left it.
    for (size_t loop = 0; loop < loops.size(); ++loop) note(loops[loop], cut_.members[starts[loop]]);
    for (size_t loop = 0; loop < loops.size(); ++loop) {
      const uint32_t member = place(loops[loop], cut_.members[starts[loop]]);
      std::fill(cut_.members.begin() + starts[loop], cut_.members.begin() + starts[loop + 1], member);
      makers_.resize(values_.size(), loop);
    }
    settle(starts);
  }

 private:
  static constexpr uint32_t kNone = TeamTape::kEveryone;

  struct Bytes {
    uint32_t home = kNone;   ///< The member whose cache has them.
    uint32_t value = kNone;  ///< In `values_`.
  };
  /// Adjacent bytes that one member or everyone writes, all of them and whatever they were.
  struct Value {
    Touch whole;
    std::vector<uint32_t> arguments;
    std::vector<uint32_t> readers;  ///< Loops.
    bool is_fixed = false;
  };

  void note(const std::vector<Touch>& uses, uint32_t member) {
    const uint32_t home = member < posted_.size() ? member : kNone;
    for (const Touch& touch : uses) {
      if (!touch.writes && (home == kNone || touch.end - touch.begin <= TeamTape::kTinyBytes)) continue;
      bytes_[touch.buffer].for_each(touch, [&](Bytes& bytes, int64_t /*count*/) {
        if (touch.writes) bytes = {home};
        if (bytes.home == kNone && bytes.value == kNone) bytes.home = home;
      });
    }
  }

  void read(const Touch& touch) {
    bytes_[touch.buffer].for_each(touch, [&, first = std::optional<uint32_t>()](Bytes& bytes, int64_t) mutable {
      if (!first && bytes.value != kNone) {
        values_[bytes.value].arguments.push_back(touch.argument);
        values_[bytes.value].readers.push_back(loops_seen_);
      }
      first = first.value_or(bytes.value);
      if (bytes.value == first && !touch.writes) return;
      for (const uint32_t value : {*first, bytes.value}) {
        if (value != kNone) values_[value].is_fixed = true;
      }
    });
  }

  static std::vector<Value> values_written(std::vector<Touch> uses) {
    std::ranges::sort(uses, {}, [](const Touch& touch) { return std::pair(touch.buffer, touch.begin); });
    std::vector<Value> values;
    for (const Touch& touch : uses) {
      if (!touch.writes) continue;
      if (values.empty() || values.back().whole.buffer != touch.buffer || values.back().whole.end < touch.begin) {
        values.push_back({touch});
      } else {
        values.back().whole.end = std::max(values.back().whole.end, touch.end);
        values.back().whole.replaced += touch.replaced;
      }
      values.back().arguments.push_back(touch.argument);
    }
    return values;
  }

  uint32_t choose(const std::vector<Touch>& uses) {
    std::map<uint32_t, int64_t> homes;
    int64_t all = 0, written = 0, made_here = 0;
    bool reads_an_array = false;
    for (const Touch& touch : uses) {
      all += touch.end - touch.begin;
      if (touch.writes) {
        written += touch.end - touch.begin;
        continue;
      }
      bytes_[touch.buffer].for_each(touch, [&](const Bytes& bytes, int64_t count) {
        if (bytes.home != kNone) homes[bytes.home] += count;
        if (bytes.value != kNone) made_here += count;
        reads_an_array |= bytes.value == kNone && count > TeamTape::kTinyBytes;
      });
    }
    const bool is_for_all = homes.empty() ? !reads_an_array && written <= std::max(made_here, TeamTape::kTinyBytes)
                                          : homes.size() >= std::min(kSpread, posted_.size());
    if (is_for_all && all <= kMostBytesForAll && !cut_.has_tiles()) return TeamTape::kEveryone;
    return homes.empty() ? 0 : std::ranges::max_element(homes, {}, [](const auto& home) { return home.second; })->first;
  }

  uint32_t place(const std::vector<Touch>& uses, uint32_t member) {
    std::vector<Value> written = values_written(uses);
    for (const Touch& touch : uses) {
      if (!touch.writes) read(touch);
    }
    const bool all_can_move =
        std::erase_if(written, [&](const Value& value) {
          const Touch& whole = value.whole;
          const bool replaces_all = whole.replaced == whole.end - whole.begin;
          if (!replaces_all) read(whole);
          return !replaces_all || (whole.buffer != Location::kScratch && whole.buffer != cut_.memory());
        }) == 0;
    if (member == TeamTape::kAnyone && (member = choose(uses)) == TeamTape::kEveryone && !all_can_move) member = 0;
    note(uses, member);
    for (Value& value : written) {
      bytes_[value.whole.buffer].for_each(value.whole, [&](Bytes& bytes, int64_t) { bytes.value = values_.size(); });
      values_.push_back(std::move(value));
    }
    ++loops_seen_;
    return member;
  }

  /// Only now is it known which values can move.
  void settle(const std::vector<uint32_t>& starts) {
    for (size_t first = 0, end = 0; first < values_.size(); first = end) {
      const uint32_t loop = makers_[first];
      while (end < values_.size() && makers_[end] == loop) ++end;
      const std::span made(values_.begin() + first, values_.begin() + end);
      const uint32_t& member = cut_.members[starts[loop]];
      if (member == TeamTape::kEveryone &&
          (cut_.own_bytes > kMostOwnBytes || std::ranges::any_of(made, &Value::is_fixed)))
        std::fill(cut_.members.begin() + starts[loop], cut_.members.begin() + starts[loop + 1], 0);
      const auto is_other = [&](uint32_t reader) { return cut_.members[starts[reader]] != member; };
      for (const Value& value : made) {
        if (!value.is_fixed) move(value, member, std::ranges::any_of(value.readers, is_other));
      }
    }
  }

  /// A small value leaves the scratch in any case, or its member would wait for whoever had those bytes before.
  void move(const Value& value, uint32_t member, bool is_for_others) {
    const int64_t begin = value.whole.begin / 8 * 8, bytes = round_up(value.whole.end - begin, 8);
    if (member != TeamTape::kEveryone && bytes > kMostMovedBytes) return;
    Location to;
    if (member == TeamTape::kEveryone) {
      to = writer_.allocate_own(bytes);
    } else if (is_for_others && posted_[member] + bytes <= TeamTape::kBoardBytes) {
      to = {cut_.boards(), member * TeamTape::kBoardBytes + std::exchange(posted_[member], posted_[member] + bytes)};
    } else {
      to = writer_.allocate(bytes);
    }
    for (const uint32_t index : value.arguments) {
      Location& argument = cut_.tape.arguments[index];
      argument = to + (static_cast<int64_t>(argument.offset) - begin);
    }
  }

  PieceWriter& writer_;
  TeamTape& cut_;
  absl::flat_hash_map<uint32_t, Stretches<Bytes>> bytes_;  ///< By buffer.
  std::vector<Value> values_;
  std::vector<uint32_t> makers_;  ///< For each value, its loop.
  std::vector<uint64_t> posted_;  ///< For each member, the bytes in use on its board.
  uint32_t loops_seen_ = 0;
};

}  // namespace

void PieceWriter::finish() {
  Placer(*this, out_, members_ * out_.tiling.each).run();
  reserve_workspace(tape());
}

}  // namespace loomsplit::tape
