#include "tape/team_program.h"

#include <absl/cleanup/cleanup.h>

#include "tape/stopwatch.h"

namespace loomsplit::tape {
namespace {

/// Rounds go forwards and backwards by turns, so that each starts with the rows that are still in the cache.
Period period_of(const TeamTape& cut, const std::vector<Turn>& of_a_block, int64_t turn_bytes) {
  if (!cut.predicate) return {of_a_block, {static_cast<int32_t>(of_a_block.size())}};
  Period period;
  for (const bool backwards : {false, true}) {
    std::ranges::copy(plan_round(cut.tape, turn_bytes, backwards), std::back_inserter(period.turns));
    period.round_ends.push_back(period.turns.size());
  }
  return period;
}

/// Lines from another core's cache come slowly, and a loop asks for only a few at a time.
void fetch_lines(const Fetch& fetch, char* const* buffers, const char* scratch) {
  constexpr int64_t kLineBytes = 64;
  const char* buffer = fetch.buffer == Location::kScratch ? scratch : buffers[fetch.buffer - Location::kFirstBuffer];
  for (int64_t at = fetch.begin; at < fetch.end && buffer != nullptr; at += kLineBytes) {
#ifdef __x86_64__
    if (fetch.writes) {
      asm volatile("prefetchw (%0)" : : "r"(buffer + at));
      continue;
    }
#endif
    __builtin_prefetch(buffer + at);
  }
}

}  // namespace

std::unique_ptr<TeamProgram> TeamProgram::make(TeamTape cut, const Engine& engine) {
  if (!cut.is_shared() || cut.rooms(engine.team->size()).back() > engine.most_team_bytes) return nullptr;
  return std::make_unique<TeamProgram>(std::move(cut), engine);
}

std::unique_ptr<TeamProgram> TeamProgram::of_block(const Tape& tape, const Engine& engine) {
  const auto cut_in = [&](const Tiling& tiling) {
    return make(cut_for_team(tape, engine.team->size(), engine.least_shared_work, tiling), engine);
  };
  const Tiling tiling = Tiling::of(tape, engine.team->size(), engine.tile_bytes);
  std::unique_ptr<TeamProgram> program = cut_in(tiling);
  return program || tiling.each == 1 ? std::move(program) : cut_in({});
}

TeamProgram::TeamProgram(TeamTape cut, const Engine& engine)
    : team_(engine.team),
      cut_(std::move(cut)),
      pieces_(cut_.tape, engine.alone()),
      period_(period_of(cut_, pieces_.turns_, engine.turn_bytes)),
      routes_(plan_routes(cut_, period_, team_->size() * cut_.tiling.each)),
      rooms_(cut_.rooms(team_->size())),
      tiles_(cut_.has_tiles() ? order_tiles(cut_, routes_) : TileOrder()),
      boards_(routes_.size()),
      members_(routes_.size()) {}

auto TeamProgram::run(char* const* buffers, char* scratch, const Terms& terms) -> std::optional<Result> {
  const auto [cutoff, is_long, most_rounds] = terms;
  char* memory = team_->claim(rooms_.back(), is_long);
  if (memory == nullptr) return std::nullopt;
  const absl::Cleanup release = [&] { team_->release(); };
  std::optional<kernels::Cutoff::Watch> watch;
  if (cutoff != nullptr) watch.emplace(*cutoff, team_->threads());
  maps_begun_.store(0, std::memory_order_relaxed);
  const Call call{buffers, scratch, memory, watch ? &*watch : nullptr, next_start_, most_rounds};
  Stopwatch* const stopwatch = Stopwatch::in_use();
  if (cut_.has_tiles()) {
    team_->run_tiles(tiles_, [this, call, stopwatch](uint32_t tile, uint32_t member) {
      const Stopwatch::Use use(stopwatch, member);
      step_tile(tile, member, call);
    });
  } else {
    team_->run([this, call, stopwatch](uint32_t member) {
      const Stopwatch::Use use(stopwatch, member);
      return step(member, room_of(member, call), call);
    });
  }
  if (is_troubled_) return sort_out_trouble();
  for (const auto [buffer, offset, bytes] : cut_.copies) {
    if (buffers[buffer] != nullptr) std::copy_n(room_of(0, call).own + offset, bytes, buffers[buffer]);
  }
  next_start_ = std::max(next_start_, members_[0].start) + std::ssize(period_.turns);
  return members_[0].result;
}

TeamProgram::Room TeamProgram::room_of(uint32_t member, const Call& call) const {
  char* const own = call.memory + rooms_[member];
  return {own + cut_.workspace_in_a_room(), own, reinterpret_cast<char**>(own + cut_.own_bytes)};
}

void TeamProgram::begin(const Room& room, const Call& call) {
  std::ranges::copy(std::array{call.memory, reinterpret_cast<char*>(boards_.data()), room.own},
                    std::copy_n(call.buffers, cut_.memory() - Location::kFirstBuffer, room.buffers));
  for (const auto [buffer, offset, bytes] : cut_.copies) {
    if (call.buffers[buffer] != nullptr) std::copy_n(call.buffers[buffer], bytes, room.own + offset);
  }
}

/// The pool has seen to its waits, so it isn't blocked. The legs of one that has given up pass undone.
void TeamProgram::step_tile(uint32_t tile, uint32_t member, const Call& call) {
  if (boards_[tile].turns.load(std::memory_order_relaxed) >= kGaveUp) return;
  const auto bytes_of = [&](uint32_t room) { return rooms_[room + 1] - rooms_[room]; };
  const uint32_t of_member = routes_.size() + member;
  Room room = room_of(tile, call);
  if (bytes_of(tile) <= bytes_of(of_member)) room.workspace = room_of(of_member, call).workspace;
  step(tile, room, call);
}

Team::Step TeamProgram::step(uint32_t member, const Room& room, const Call& call) {
  const auto& [turns, legs] = routes_[member];
  Member& self = members_[member];
  Result& result = self.result;
  if (!self.has_begun) {
    result = {.rounds = legs.empty() ? 1 : 0};
    if (legs.empty()) return Team::Step::last;
    begin(room, call);
    self.has_begun = true, self.leg = 0, self.start = call.start;
  }
  const Leg& leg = legs[self.leg];
  const int64_t start = self.start;
  // It looks at all before it decides, so that their lines travel side by side.
  bool is_blocked = false, is_deserted = false;
  for (const auto [other, needed] : leg.waits) {
    const int64_t done = boards_[other].turns.load(std::memory_order_acquire);
    const bool is_behind = std::max(done & ~kGaveUp, call.start) < start + needed;
    is_blocked |= is_behind;
    is_deserted |= done >= kGaveUp && is_behind;
  }
  if (is_deserted) return give_up(member);
  if (is_blocked) return Team::Step::blocked;
  if (leg.earlier_maps) [[unlikely]] {
    // One that has given up begins no more.
    if (maps_begun_ < *leg.earlier_maps && !is_troubled_) return Team::Step::blocked;
    ++maps_begun_;
  }
  for (const Fetch& fetch : leg.fetches) fetch_lines(fetch, room.buffers, call.scratch);
  try {
    const uint32_t first_skipped = result.outcome.first_skipped;
    run_leg(std::span(turns).first(leg.end).subspan(self.leg == 0 ? 0 : legs[self.leg - 1].end), member, room, call);
    if (result.outcome.first_skipped < first_skipped) stop_later_work(member, call);
  } catch (...) {
    self.error = std::current_exception();
    return give_up(member);
  }
  if (leg.progress > 0) boards_[member].turns.store(start + leg.progress, std::memory_order_release);
  if (++self.leg == legs.size()) self.leg = 0, self.start += std::ssize(period_.turns);
  if (!leg.ends_round) return Team::Step::taken;

  if (result.outcome.failure) return give_up(member);
  if (std::exchange(self.is_closing, false)) return self.has_begun = false, Team::Step::last;
  ++result.rounds;
  result.goes_on = cut_.predicate && room.own[*cut_.predicate] != 0;
  cut_.swap_buffers(room.buffers);
  const bool is_over = !result.goes_on || result.rounds == call.most_rounds;
  self.is_closing = is_over && cut_.late > 0;
  self.has_begun = !is_over || self.is_closing;
  return self.has_begun ? Team::Step::taken : Team::Step::last;
}

void TeamProgram::run_leg(std::span<const Turn> turns, uint32_t member, const Room& room, const Call& call) {
  Member& self = members_[member];
  const auto run = [&](std::span<const Turn> some) {
    pieces_.run_turns(some, room.buffers, call.scratch, room.workspace, call.watch, self.result.outcome, member);
  };
  if (cut_.late == 0 || (self.result.rounds > 0 && !self.is_closing)) return run(turns);
  for (const Turn& turn : turns) {
    if ((turn.statement < cut_.late) == self.is_closing) run({&turn, 1});
  }
}

/// One thread would skip it, and it may take others very long. So may the later rows of a map.
void TeamProgram::stop_later_work(uint32_t member, const Call& call) const {
  if (call.watch == nullptr) return;
  try {
    members_[member].result.outcome.report();
  } catch (const Failure& failure) {
    uint32_t last_piece = kernels::Cutoff::kLastPiece;
    for_each_call(cut_.tape, [&](const KernelCall& each) {
      if (each.node == failure.node && each.signature.op == Op::map) last_piece = member;
    });
    call.watch->stop_after(failure.position, last_piece);
  }
}

Team::Step TeamProgram::give_up(uint32_t member) {
  is_troubled_ = true;
  boards_[member].turns |= kGaveUp;
  return Team::Step::last;
}

/// Of one call's failures, the first member's has the first rows.
TeamProgram::Result TeamProgram::sort_out_trouble() {
  const auto moment_of = [](const Result& result) { return std::pair(result.rounds, result.outcome.first_skipped); };
  std::exception_ptr error;
  Result first{.rounds = INT64_MAX};
  for (Member& member : members_) {
    if (!error) error = member.error;
    if (member.result.outcome.failure && moment_of(member.result) < moment_of(first)) first = member.result;
    member = {};
  }
  for (Board& board : boards_) board.turns = 0;
  is_troubled_ = false;
  if (error) std::rethrow_exception(error);
  return {first.rounds + 1, false, first.outcome};
}

}  // namespace loomsplit::tape
