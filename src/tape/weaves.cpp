#include "tape/weaves.h"

#include <ranges>
#include <set>

#include "tape/columns.h"

namespace loomsplit::tape {
namespace {

/// A longer loop outgrows the processor's cache of decoded instructions.
constexpr size_t kMostInstructions = 160;
/// Each has several rows in use, and the processor fetches ahead in only so many.
constexpr int kMostStencils = 2;

void for_each_ring_use(const Pipeline::Step& step, auto visit) {
  for_each_run(step.formula, [&](const Run& run) {
    if (const Pipeline::Argument& argument = step.arguments[run.argument]; argument.ring_planes > 0)
      visit(run, argument);
  });
}

bool covers_most(const Pipeline& pipeline, const Pipeline::Step& step) {
  return std::ranges::all_of(std::array{kPlanes, kRows, kColumns}, [&](size_t axis) {
    return 2 * (step.end[axis] - step.begin[axis]) > pipeline.axes[axis].extent;
  });
}

/// Whether it reads several planes of a ring.
bool is_stencil(const Pipeline::Step& step) {
  return std::ranges::any_of(step.arguments, [](const auto& argument) { return argument.shift != 0; });
}

bool has_result(const Instruction& one) { return one.op != Instruction::kStore && one.op != kAddToTotal; }

/// Instructions whose results and operands number values, each of which is made once.
class Splicer {
 public:
  using Value = uint16_t;

  Value add(Instruction one) {
    one.result = static_cast<Value>(values_.size());
    values_.push_back({one});
    return one.result;
  }

  /// Unless it waits for its turn, it comes straight after the value, whose register is then free the sooner.
  void add_exit(Op op, Value value, uint16_t argument, bool waits) {
    const DType dtype = values_[value][0].out;
    (waits ? values_.back() : values_[value])
        .push_back({op, dtype, dtype, 1, Instruction::kNone, {value}, Instruction::kNone, argument});
  }

  /// Leaves out the stores to those arguments, and gives the values registers.
  void finish(const std::set<uint16_t>& unread, Formula& formula) && {
    std::vector<size_t> last_use(values_.size());
    for (const Instruction& one : values_ | std::views::join) {
      if (one.op == Instruction::kStore && unread.contains(one.store)) continue;
      if (has_result(one)) last_use[one.result] = formula.instructions.size();
      for_each_operand(one, [&](Value value) { last_use[value] = formula.instructions.size(); });
      formula.instructions.push_back(one);
    }
    std::vector<uint16_t> registers(values_.size());
    std::set<uint16_t> free;
    for (size_t index = 0; Instruction & one : formula.instructions) {
      std::vector<uint16_t> freed_after;
      for_each_operand(one, [&](Value& operand) {
        const Value value = std::exchange(operand, registers[operand]);
        if (last_use[value] != index) return;
        if (size_of(values_[value][0].out) == size_of(one.out)) {
          free.insert(operand);
        } else {
          freed_after.push_back(operand);
        }
      });
      if (has_result(one)) {
        const Value value = one.result;
        one.result = registers[value] = free.empty() ? formula.registers++ : free.extract(free.begin()).value();
        if (last_use[value] == index) freed_after.push_back(one.result);
      }
      free.insert(freed_after.begin(), freed_after.end());
      ++index;
    }
  }

  static void for_each_operand(auto& one, auto visit) {
    for (int k = 0; k < one.arity; ++k) {
      if (k != one.uniform) visit(one.operands[k]);
    }
  }

 private:
  std::vector<std::vector<Instruction>> values_;  ///< Each with its exits.
};

}  // namespace

Weaver::Weaver(const Pipeline& pipeline) : pipeline_(pipeline) {
  find_rings();
  find_groups();
}

void Weaver::find_rings() {
  for (uint32_t index = 0; const Pipeline::Step& step : pipeline_.steps) {
    int64_t soonest = INT64_MAX;
    bool only_empties = true;
    for_each_run(step.formula, [&](const Run& run) {
      const Pipeline::Argument& argument = step.arguments[run.argument];
      only_empties &= run.writes == (argument.ring_planes == 0);
      if (argument.ring_planes == 0) return;
      Ring& ring = rings_[argument.array];
      if (run.writes) ring.offset = argument.offset, ring.lead = step.after[kPlanes], ring.last_writer = index;
      if (!run.writes) soonest = std::min(soonest, ring.lead - argument.shift);
    });
    leads_.push_back(only_empties && soonest != INT64_MAX ? soonest : step.after[kPlanes]);
    for_each_ring_use(step, [&](const Run& run, const Pipeline::Argument& argument) {
      if (run.writes) return;
      Ring& ring = rings_.at(argument.array);
      ring.last_reader = index;
      ring.has_late_readers |= !is_fresh(index, argument);
    });
    ++index;
  }
}

/// Whether the step reads the plane that has just been written.
bool Weaver::is_fresh(uint32_t step, const Pipeline::Argument& argument) const {
  return argument.ring_planes > 0 && leads_[step] + argument.shift == rings_.at(argument.array).lead;
}

/// Whether it reads a fresh result of the group at another point than its own.
bool Weaver::needs_neighbours(uint32_t step, const Group& group) const {
  bool does = false;
  for_each_ring_use(pipeline_.steps[step], [&](const Run& run, const Pipeline::Argument& argument) {
    const Ring& ring = rings_.at(argument.array);
    does |= !run.writes && is_fresh(step, argument) && ring.last_writer >= group.first &&
            argument.offset - run.column * argument.strides[kColumns] != ring.offset;
  });
  return does;
}

bool Weaver::matches(const Formula& formula, const Group& group) const {
  const auto totals_of = [](const Formula& one) {
    return std::tuple(one.reduction, one.leaf, one.instructions.back().out);
  };
  size_t instructions = formula.instructions.size();
  return std::ranges::all_of(group.strands, [&](uint32_t strand) {
    const Formula& other = pipeline_.steps[strand].formula;
    return (instructions += other.instructions.size()) <= kMostInstructions &&
           other.widest_item() == formula.widest_item() &&
           (!other.reduces() || !formula.reduces() || totals_of(other) == totals_of(formula));
  });
}

void Weaver::find_groups() {
  groups_.emplace_back();
  for (uint32_t index = 0; const Pipeline::Step& step : pipeline_.steps) {
    const bool is_strand = covers_most(pipeline_, step);
    const Group& open = groups_.back();
    const auto stencils =
        std::ranges::count_if(open.strands, [&](uint32_t at) { return is_stencil(pipeline_.steps[at]); });
    const bool fits = (stencils < kMostStencils || !is_stencil(step)) && matches(step.formula, open);
    if (needs_neighbours(index, open) || (is_strand && !fits)) groups_.push_back({.first = index});
    if (is_strand) groups_.back().strands.push_back(index);
    groups_.back().end = ++index;
  }
  std::erase_if(groups_, [](const Group& group) { return group.strands.size() < 2; });
}

Weaver::Woven Weaver::weave(const Group& group, std::span<const Woven> strands) const {
  Woven woven{{.length = strands[0].formula.length}};
  Formula& whole = woven.formula;
  Splicer splicer;
  struct Stored {
    Splicer::Value value = 0;
    uint16_t argument = 0;
  };
  std::map<uint32_t, Stored> stored;  // By ring.
  std::set<uint16_t> unread;
  uint16_t base = 0;
  for (size_t index = 0; index < strands.size(); ++index) {
    const uint32_t step = group.strands[index];
    const std::vector<Pipeline::Argument>& arguments = pipeline_.steps[step].arguments;
    const auto& [formula, far] = strands[index];
    const auto stored_at = [&](const Segment& segment) {
      const Pipeline::Argument& argument = arguments[segment.argument];
      return is_fresh(step, argument) ? stored.find(argument.array) : stored.end();
    };
    const auto load = [&](Instruction one) {
      const auto segments = std::span(formula.segments).first(one.operands[1]).subspan(one.operands[0]);
      if (segments.size() == 1 && stored_at(segments[0]) != stored.end()) return stored_at(segments[0])->second.value;
      one.operands[0] = whole.segments.size();
      for (Segment segment : segments) {
        if (const auto store = stored_at(segment); store != stored.end()) unread.erase(store->second.argument);
        segment.argument += base;
        whole.segments.push_back(segment);
      }
      one.operands[1] = whole.segments.size();
      return splicer.add(one);
    };
    std::vector<Splicer::Value> values(formula.registers);
    Splicer::Value latest = 0;
    for (Instruction one : formula.instructions) {
      const uint16_t store = std::exchange(one.store, Instruction::kNone);
      Splicer::for_each_operand(one, [&](uint16_t& operand) { operand = values[operand]; });
      if (one.uniform != Instruction::kNone) one.operands[one.uniform] += base;
      if (has_result(one)) values[one.result] = one.op == Instruction::kLoad ? load(one) : splicer.add(one);
      latest = has_result(one) ? values[one.result] : one.operands[0];
      if (store == Instruction::kNone) continue;
      const auto argument = static_cast<uint16_t>(base + store);
      const Pipeline::Argument& to = arguments[store];
      // What an update replaces may still have to be read.
      const bool is_update = to.ring_planes == 0 && pipeline_.arrays[to.array].is_updated;
      splicer.add_exit(Instruction::kStore, latest, argument, is_update);
      if (to.ring_planes == 0) continue;
      stored[to.array] = {latest, argument};
      const Ring& ring = rings_.at(to.array);
      if (!ring.has_late_readers && ring.last_reader < group.end) unread.insert(argument);
    }
    if (formula.reduces()) {
      whole.leaf = formula.leaf, whole.reduction = formula.reduction, whole.totals = base + formula.totals;
      splicer.add_exit(kAddToTotal, latest, whole.totals, false);
    }
    for (const uint16_t argument : formula.streams) whole.streams.push_back(base + argument);
    for (const auto& [argument, ahead] : far.fetched) woven.far.fetched[base + argument] = ahead;
    for (const uint16_t argument : far.bypassing) woven.far.bypassing.push_back(base + argument);
    base += arguments.size();
  }
  std::move(splicer).finish(unread, whole);
  return woven;
}

}  // namespace loomsplit::tape
