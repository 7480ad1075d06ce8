// Why the bits stay: a stage passes only such as write nothing that it touches. Values have no places yet, so none
// is overwritten.
#include "tape/pipeline_finder.h"

#include <numeric>
#include <set>
#include <span>

#include "tape/columns.h"
#include "tape/footprint.h"
#include "tape/pipeline_draft.h"

namespace loomsplit::tape {
namespace {

using Draft = PipelineDraft;

/// A loop that would need wider rims starts another pipeline.
constexpr int64_t kFurthest = 16, kFurthestInACube = 8;
constexpr size_t kMostLoops = 64;
/// Work on so much less than a pipeline's arrays may change places with it.
constexpr int64_t kSmallShare = 16;

Point last_three(const Extents& extents) { return {extents[1], extents[2], extents[3]}; }

class Finder {
 public:
  Finder(Tape& tape, MemoryPlanner& memory, const Thresholds& thresholds)
      : tape_(tape),
        memory_(memory),
        thresholds_(thresholds),
        turns_(whole_turns(tape)),
        stages_(memory.take_stages()) {
    for (size_t stage = 0; stage < stages_.size(); ++stage) {
      for_each_argument(stage, [&](StorageId storage) { users_[storage].insert(stage); });
      for (const MemoryPlanner::Write& write : stages_[stage].writes) writers_.insert(write.storage);
    }
  }

  void run() && {
    for (size_t stage = 0; stage < stages_.size(); ++stage) {
      if (!members_.empty() && (join(stage) || pass(stage))) continue;
      close();
      if (bytes_of(stage) < thresholds_.far_bytes || !join(stage)) write(stage);
    }
    close();
    tape_.statements = std::move(statements_);
    tape_.arguments = std::move(arguments_);
  }

 private:
  std::span<const Turn> turns_of(size_t stage) const {
    return std::span(turns_).first(stages_[stage].end).subspan(stage == 0 ? 0 : stages_[stage - 1].end);
  }
  std::span<const Location> arguments_of(const Turn& turn) const {
    return std::span(tape_.arguments).subspan(turn.first_argument, tape_.statements[turn.statement].arguments);
  }
  void for_each_argument(size_t stage, absl::FunctionRef<void(StorageId)> visit) const {
    for (const Turn& turn : turns_of(stage)) {
      for (const Location& argument : arguments_of(turn)) visit(argument.base);
    }
  }
  bool reads_any(size_t stage, const std::set<StorageId>& storages) const {
    bool does = false;
    for_each_argument(stage, [&](StorageId storage) { does |= storages.contains(storage); });
    return does;
  }
  void note_results(size_t stage, std::set<StorageId>& storages) const {
    for (const MemoryPlanner::Write& write : stages_[stage].writes) storages.insert(write.storage);
  }

  /// Those of the largest array that it goes through.
  int64_t bytes_of(size_t stage) const {
    int64_t bytes = 0;
    for (const Turn& turn : turns_of(stage)) {
      const Statement& statement = tape_.statements[turn.statement];
      if (statement.kind != Statement::Kind::formula) {
        for (const Location& argument : arguments_of(turn))
          bytes = std::max<int64_t>(bytes, memory_.bytes(argument.base));
        continue;
      }
      const auto [planes, rows, lines] = statement.rows ? tape_.rows[*statement.rows].counts : PerRowAxis{1, 1, 1};
      const Formula& formula = tape_.formulas[statement.target];
      bytes += planes * rows * lines * formula.length * formula.widest_item();
    }
    return bytes;
  }

  bool is_small(size_t stage) const {
    return !members_.empty() && kSmallShare * bytes_of(stage) <= bytes_of(members_[0]);
  }

  /// Small work goes before the open pipeline if it can, and otherwise after it. What can fail keeps its order.
  bool pass(size_t stage) {
    if (!is_small(stage)) return false;
    bool may_fail = false;
    for (const Turn& turn : turns_of(stage)) {
      const Statement& statement = tape_.statements[turn.statement];
      if (statement.kind == Statement::Kind::strips) return false;
      if (statement.kind != Statement::Kind::call) continue;
      const kernels::Signature& call = tape_.calls[statement.target].signature;
      if (call.op == Op::map) return false;
      may_fail = can_fail(call.op, call.result.dtype);
    }
    if (!reads_any(stage, made_) && !reads_any(stage, made_later_) && !(may_fail && later_may_fail_)) {
      write(stage);
      return true;
    }
    later_.push_back(stage);
    later_may_fail_ |= may_fail;
    note_results(stage, made_later_);
    return true;
  }

  /// Where in its array the argument starts, if the box goes through that in step with its own axes.
  std::optional<Point> corner_of(const Draft::Box& box, const Draft::Use& use, const Run& run) const {
    const Extents& shape = memory_.shape(use.at.base);
    const int64_t item = size_of(run.dtype), element = static_cast<int64_t>(use.at.offset) / item;
    if (shape[0] != 1 || (run.count > 1 && run.step != 1)) return std::nullopt;
    const Point extents = last_three(shape), dense{shape[2] * shape[3], shape[3], 1};
    Point corner{};
    for (size_t axis = 0; axis < corner.size(); ++axis) {
      const int64_t count = axis == kColumns ? run.count : box.end[axis] - box.begin[axis];
      corner[axis] = element / dense[axis] % extents[axis];
      if (corner[axis] + count > extents[axis]) return std::nullopt;
      if (axis != kColumns && count > 1 && use.strides[axis] != dense[axis] * item) return std::nullopt;
    }
    return corner;
  }

  /// As if its loop started at 0. Its results tell where it lies in the loop.
  std::optional<Draft::Box> box_of(const Turn& turn, std::map<StorageId, Draft::Array>& results) const {
    const Statement& statement = tape_.statements[turn.statement];
    const Rows* rows = statement.rows ? &tape_.rows[*statement.rows] : nullptr;
    if (statement.kind != Statement::Kind::formula || (rows != nullptr && rows->counts[0] > 1)) return std::nullopt;
    Draft::Box box{tape_.formulas[statement.target]};
    box.end = {rows == nullptr ? 1 : rows->counts[1], rows == nullptr ? 1 : rows->counts[2], box.formula.length};
    for (size_t k = 0; const Location& argument : arguments_of(turn)) {
      box.uses.push_back({argument, rows == nullptr ? Point{} : Point{rows->strides[k][1], rows->strides[k][2]}});
      ++k;
    }
    std::set<Point> places;
    bool suits = true;
    for_each_run(box.formula, [&](const Run& run) {
      Draft::Use& use = box.uses[run.argument];
      use.writes = run.writes, use.column = run.column;
      if (!run.writes && !made_.contains(use.at.base)) return;
      const std::optional<Point> corner = corner_of(box, use, run);
      const auto array = draft_.arrays.find(use.at.base);
      suits &= corner && (run.writes || (array != draft_.arrays.end() && array->second.dtype == run.dtype));
      if (!suits) return;
      if (!run.writes) {
        use.shift = corner;
        for (size_t axis = 0; axis < corner->size(); ++axis) (*use.shift)[axis] += array->second.begin[axis];
        (*use.shift)[kColumns] -= run.column;
        return;
      }
      places.insert(*corner);
      if (run.argument == box.formula.totals) return;
      use.shift = Point{};
      results[use.at.base] = {draft_.loops.size(), run.dtype, {}, last_three(memory_.shape(use.at.base))};
    });
    if (!suits || places.size() != 1) return std::nullopt;
    for (size_t axis = 0; axis < box.end.size(); ++axis) move(box, axis, (*places.begin())[axis]);
    return box;
  }

  static void move(Draft::Box& box, size_t axis, int64_t by) {
    box.begin[axis] += by, box.end[axis] += by;
    for (Draft::Use& use : box.uses) {
      if (use.shift && !use.writes) (*use.shift)[axis] -= by;
    }
  }

  /// Where the loop starts along the axis: in line with an array of its own extent, or else amid what it reads.
  int64_t start_of(const Draft::Loop& loop, size_t axis, int64_t extent) const {
    std::map<int64_t, int64_t> points_by_shift;
    int64_t points = 0;
    for (const Draft::Box& box : loop.boxes) {
      const int64_t rows = (box.end[kPlanes] - box.begin[kPlanes]) * (box.end[kRows] - box.begin[kRows]);
      for_each_run(box.formula, [&](const Run& run) {
        const Draft::Use& use = box.uses[run.argument];
        if (!use.shift || use.writes) return;
        const Draft::Array& array = draft_.arrays.at(use.at.base);
        const bool is_alike = array.end[axis] - array.begin[axis] == extent;
        points_by_shift[is_alike ? array.begin[axis] : (*use.shift)[axis]] += rows * run.count;
        points += rows * run.count;
      });
    }
    for (int64_t passed = 0; const auto& [shift, count] : points_by_shift) {
      if (2 * (passed += count) >= points) return shift;
    }
    return 0;
  }

  /// How far along the axis the loop depends on the pipeline's first ones. A shift may take it round to the other end.
  int64_t reach_of(const Draft::Loop& loop, size_t axis) const {
    int64_t reach = 0;
    for (const Draft::Box& box : loop.boxes) {
      reach = std::max({reach, -box.begin[axis], box.end[axis] - extents_[axis]});
      for (const Draft::Use& use : box.uses) {
        if (!use.shift || use.writes) continue;
        const int64_t shift = std::abs((*use.shift)[axis]);
        reach = std::max(reach, reaches_[draft_.arrays.at(use.at.base).loop][axis] +
                                    std::min(shift, std::abs(shift - extents_[axis])));
      }
    }
    return reach;
  }

  bool join(size_t stage) {
    const bool is_fed = reads_any(stage, made_);
    if (members_.size() == kMostLoops || reads_any(stage, made_later_) || (!is_fed && is_small(stage))) return false;
    Draft::Loop loop{.writes = stages_[stage].writes};
    if (std::ranges::any_of(loop.writes, [&](const auto& write) { return writers_.count(write.storage) > 1; }))
      return false;
    std::map<StorageId, Draft::Array> results;
    Point extents{};
    for (const Turn& turn : turns_of(stage)) {
      std::optional<Draft::Box> box = box_of(turn, results);
      if (!box) return false;
      for (size_t axis = 0; axis < extents.size(); ++axis) extents[axis] = std::max(extents[axis], box->end[axis]);
      loop.boxes.push_back(std::move(*box));
    }
    if (members_.empty()) extents_ = extents;
    const int64_t furthest = extents_[kPlanes] > 1 && extents_[kRows] > 1 ? kFurthestInACube : kFurthest;
    Point reach{};
    for (size_t axis = 0; axis < extents.size(); ++axis) {
      const int64_t start = start_of(loop, axis, extents[axis]);
      for (Draft::Box& box : loop.boxes) move(box, axis, start);
      for (auto& [storage, array] : results) array.begin[axis] += start, array.end[axis] += start;
      reach[axis] = reach_of(loop, axis);
      if (reach[axis] > furthest || (!is_fed && extents[axis] < extents_[axis] - 2 * furthest)) return false;
    }
    for_each_argument(stage, [&](StorageId storage) {
      if (made_.contains(storage)) draft_.arrays.at(storage).is_passed_on = true;
    });
    draft_.loops.push_back(std::move(loop));
    draft_.arrays.merge(results);
    members_.push_back(stage);
    reaches_.push_back(reach);
    note_results(stage, made_);
    return true;
  }

  void close() {
    if (members_.size() == 1) write(members_[0]);
    if (members_.size() > 1) write_pipeline();
    for (const size_t stage : later_) write(stage);
    draft_ = {};
    reaches_.clear(), members_.clear(), later_.clear(), made_.clear(), made_later_.clear();
    later_may_fail_ = false;
  }

  void write(size_t stage) {
    for (const Turn& turn : turns_of(stage)) {
      statements_.push_back(tape_.statements[turn.statement]);
      std::ranges::copy(arguments_of(turn), std::back_inserter(arguments_));
    }
    for_each_argument(stage, [&](StorageId storage) { memory_.read(storage); });
    end_stage(stages_[stage].writes);
  }

  void write_pipeline() {
    for (auto& [storage, array] : draft_.arrays)
      array.is_wanted = memory_.is_output(storage) || !std::ranges::includes(members_, users_.at(storage));
    auto [pipeline, arrays, writes] = finish_pipeline(std::move(draft_), memory_, thresholds_);
    std::vector<int64_t> numbers(pipeline.tiles());
    std::iota(numbers.begin(), numbers.end(), 0);
    arrays.insert(arrays.begin(), memory_.add_constant({reinterpret_cast<const char*>(numbers.data()),
                                                        numbers.size() * sizeof(int64_t)}));
    Statement& statement = statements_.emplace_back(tape_.statements[turns_of(members_[0])[0].statement]);
    statement.kind = Statement::Kind::pipeline;
    statement.target = tape_.pipelines.size();
    statement.arguments = arrays.size();
    statement.rows = tape_.rows.size();
    statement.from = 0, statement.to = 1;
    tape_.rows.push_back({{1, 1, pipeline.tiles()}, std::vector<PerRowAxis>(arrays.size())});
    tape_.rows.back().strides[0].back() = sizeof(int64_t);
    tape_.pipelines.push_back(std::move(pipeline));
    for (const StorageId storage : arrays) memory_.read(storage), arguments_.push_back({storage});
    end_stage(writes);
  }

  void end_stage(const std::vector<MemoryPlanner::Write>& writes) {
    for (const MemoryPlanner::Write& write : writes) memory_.write(write.storage, write.overwritable);
    memory_.end_stage(statements_.size());
  }

  Tape& tape_;
  MemoryPlanner& memory_;
  const Thresholds& thresholds_;
  const std::vector<Turn> turns_;
  const std::vector<MemoryPlanner::Stage> stages_;
  std::map<StorageId, std::set<size_t>> users_;
  std::multiset<StorageId> writers_;  ///< A concatenation may take a stage for each part.
  std::vector<Statement> statements_;
  std::vector<Location> arguments_;

  // The open pipeline, and the stages that wait for it.
  Draft draft_;
  Point extents_{};             ///< Of its first loop.
  std::vector<Point> reaches_;  ///< By loop.
  std::vector<size_t> members_, later_;
  std::set<StorageId> made_, made_later_;
  bool later_may_fail_ = false;
};

}  // namespace

void form_pipelines(Tape& tape, MemoryPlanner& memory, const Thresholds& thresholds) {
  Finder(tape, memory, thresholds).run();
}

}  // namespace loomsplit::tape
