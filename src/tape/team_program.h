// A tape as a team runs it. docs/contributors/correctness.md shows that it has the same bits and the same failure.
#pragma once

#include <atomic>

#include "tape/program.h"
#include "tape/team_order.h"

namespace loomsplit::tape {

class TeamProgram {
 public:
  struct Terms {
    kernels::Cutoff* cutoff = nullptr;
    bool is_long = false;  ///< See `Team::claim`.
    int64_t most_rounds = 1;
  };
  struct Result {
    int64_t rounds = 0;
    bool goes_on = false;
    Program::Outcome outcome;  ///< Of the last round.
  };

  /// Null if no part of the tape is worth sharing, or if that takes more memory than the engine has.
  static std::unique_ptr<TeamProgram> make(TeamTape cut, const Engine& engine);
  /// In tiles, if those pay and fit.
  static std::unique_ptr<TeamProgram> of_block(const Tape& tape, const Engine& engine);

  TeamProgram(TeamTape cut, const Engine& engine);

  /// As `Program::run`, and again while the tape's predicate holds. Nothing is done if the team can't be had.
  std::optional<Result> run(char* const* buffers, char* scratch, const Terms& terms);

  const TeamTape& cut() const { return cut_; }

 private:
  static constexpr size_t kApart = TeamTape::kApart;
  /// Added to the progress of a member that will make no more.
  static constexpr int64_t kGaveUp = int64_t{1} << 62;

  struct alignas(kApart) Board {
    std::atomic<int64_t> turns = 0;  ///< Counted from `Call::start`, so that nobody has to clear it.
    std::array<char, TeamTape::kBoardBytes - sizeof turns> posts{};
  };
  struct alignas(kApart) Member {
    bool has_begun = false;
    bool is_closing = false;  ///< It does only the late statements.
    size_t leg = 0;
    int64_t start = 0;  ///< Of its period, as its progress counts.
    Result result;
    std::exception_ptr error;
  };
  struct Call {
    char* const* buffers;
    char *scratch, *memory;
    const kernels::Cutoff::Watch* watch;
    int64_t start, most_rounds;
  };
  /// A member's part of the team's memory.
  struct Room {
    char *workspace, *own;
    char** buffers;
  };

  Room room_of(uint32_t member, const Call& call) const;
  void begin(const Room& room, const Call& call);
  Team::Step step(uint32_t member, const Room& room, const Call& call);
  void step_tile(uint32_t tile, uint32_t member, const Call& call);
  void run_leg(std::span<const Turn> turns, uint32_t member, const Room& room, const Call& call);
  void stop_later_work(uint32_t member, const Call& call) const;
  Team::Step give_up(uint32_t member);
  Result sort_out_trouble();

  const std::shared_ptr<Team> team_;
  const TeamTape cut_;
  const Program pieces_;
  const Period period_;
  const std::vector<Route> routes_;
  const std::vector<uint64_t> rooms_;

  // These belong to whoever has claimed the team.
  TileOrder tiles_;
  std::vector<Board> boards_;
  std::vector<Member> members_;
  std::atomic<bool> is_troubled_ = false;
  alignas(kApart) int64_t next_start_ = 0;
  std::atomic<uint32_t> maps_begun_ = 0;
};

}  // namespace loomsplit::tape
