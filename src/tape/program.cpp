#include "tape/program.h"

#include <algorithm>
#include <exception>

#include "base/error.h"
#include "tape/map_bodies.h"
#include "tape/stopwatch.h"
#include "tape/team_program.h"

namespace loomsplit::tape {

Program::Program(const Tape& tape, const Engine& engine)
    : tape_(&tape),
      turns_(plan_turns(tape, engine.turn_bytes)),
      code_(tape, engine.generates_code ? engine.isa : kernels::Isa::baseline, engine.cache_bytes) {
  kernels_.reserve(tape.calls.size());
  for (const KernelCall& call : tape.calls) kernels_.push_back(kernel_for(call, engine));
  for (const Tape& inner : tape.inner) inner_.emplace_back(inner, engine.alone());
  for (const Pipeline& pipeline : tape.pipelines)
    pipelines_.emplace_back(pipeline, engine.isa, engine.generates_code, engine.cache_bytes);
  interpreters_.reserve(tape.formulas.size());
  for (const Formula& formula : tape.formulas) interpreters_.emplace_back(formula, engine.isa);
  if (engine.team) team_ = TeamProgram::of_block(tape, engine);
}

/// Runs `count` rows along `axis`, and leaves the pointers as it found them.
void Program::run_rows(const Statement& statement, size_t axis, int64_t count, char** pointers, char* workspace) const {
  const Rows& rows = tape_->rows[*statement.rows];
  const auto advance = [&, strides = rows.strides.data(), arguments = statement.arguments](int64_t by) {
    for (uint32_t k = 0; k < arguments; ++k) pointers[k] += by * strides[k][axis];
  };
  if (axis + 1 < rows.counts.size()) {
    for (int64_t row = 0; row < count; ++row, advance(row < count ? 1 : 0))
      run_rows(statement, axis + 1, rows.counts[axis + 1], pointers, workspace);
  } else if (const MachineCode::Function function = code_.function(statement.target)) {
    function(pointers, rows.strides.data(), count);
  } else {
    return interpreters_[statement.target].run(pointers, rows.strides.data(), count, workspace);
  }
  advance(1 - count);
}

inline void Program::run_formula(const Turn& turn, char** pointers, char* workspace) const {
  const Statement& statement = tape_->statements[turn.statement];
  if (statement.rows) {
    const std::vector<PerRowAxis>& strides = tape_->rows[*statement.rows].strides;
    for (uint32_t k = 0; k < statement.arguments && turn.first > 0; ++k)
      pointers[k] += turn.first * strides[k][turn.axis];
    run_rows(statement, turn.axis, turn.count, pointers, workspace);
  } else if (const MachineCode::Function function = code_.function(statement.target)) {
    function(pointers, nullptr, 1);
  } else {
    interpreters_[statement.target].run(pointers, nullptr, 1, workspace);
  }
}

namespace {

constexpr auto kPerformAll = [](uint32_t /*position*/, const auto& work) {
  work();
  return true;
};

void insist(const auto& perform, const auto& work) {
  if (!perform(kernels::Cutoff::kAlwaysWanted, work)) fail(ErrorKind::unavailable, "the work was abandoned");
}

}  // namespace

void Program::run_call(const Statement& statement, char** pointers, char* workspace, const auto& perform,
                       Outcome& outcome) const {
  const KernelCall& call = tape_->calls[statement.target];
  const auto operands = reinterpret_cast<const void* const*>(pointers + 1);
  try {
    const auto work = [&] { kernels_[statement.target]->run(pointers[0], operands, workspace); };
    if (call.order < outcome.first_skipped && perform(call.position, work)) return;
    if (call.share && call.share->is_always_wanted()) return insist(perform, work);
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::run_failed) throw;
    outcome.failure = std::make_exception_ptr(Failure{call.node, call.position, error.what()});
    outcome.first_skipped = call.order;
  }
  // A scatter's whole result would be cleared again for each strip, and a share's is others' too.
  if ((outcome.in_strips && is_scatter(call.signature.op)) ||
      (call.share && call.share->stage != kernels::Share::Stage::uncopied))
    return;
  insist(perform, [&] { std::fill_n(pointers[0], call.signature.result.bytes(), 0); });
}

[[gnu::noinline]] void Program::run_pipeline(const Statement& statement, char** pointers, char* workspace,
                                             const auto& perform) const {
  const PipelineProgram& pipeline = pipelines_[statement.target];
  for (int64_t left = tape_->rows[*statement.rows].counts.back(); left > 0; --left, pointers[0] += sizeof(int64_t)) {
    PipelineProgram::Tile tile = pipeline.prepare(pointers, workspace);
    insist(perform, [&] { pipeline.run(tile, workspace); });
  }
}

/// `perform(position, work)` says whether it did the work.
void Program::run_statements(std::span<const Turn> turns, char* const* buffers, char* scratch, char* own,
                             const auto& perform, Outcome& outcome) const {
  // Constants are only read.
  char* const bases[] = {scratch, const_cast<char*>(reinterpret_cast<const char*>(tape_->constants.data()))};
  auto** pointers = reinterpret_cast<char**>(own);
  char* workspace = own + tape_->workspace;
  Stopwatch::Lane* const lane = Stopwatch::lane();
  for (const Turn& turn : turns) {
    const Statement& statement = tape_->statements[turn.statement];
    if (lane != nullptr && statement.kind != Statement::Kind::strips) [[unlikely]]
      lane->begin_lap(statement.kind == Statement::Kind::call ? tape_->calls[statement.target].node : statement.origin);
    const Location* argument = &tape_->arguments[turn.first_argument];
    for (uint32_t k = 0, count = statement.arguments; k < count; ++k, ++argument) {
      const uint32_t base = argument->base;
      pointers[k] = *(base < Location::kFirstBuffer ? bases + base : buffers + (base - Location::kFirstBuffer)) +
                    argument->offset;
    }
    if (statement.kind == Statement::Kind::formula) {
      insist(perform, [&] { run_formula(turn, pointers, workspace); });
    } else if (statement.kind == Statement::Kind::call) {
      run_call(statement, pointers, workspace, perform, outcome);
    } else if (statement.kind == Statement::Kind::pipeline) {
      run_pipeline(statement, pointers, workspace, perform);
    } else {
      const Rows& strips = tape_->rows[*statement.rows];
      const Program& inner = inner_[statement.target];
      outcome.in_strips = true;
      for (int64_t strip = 0; strip < strips.counts.back(); ++strip) {
        for (uint32_t k = 0; k < statement.arguments && strip > 0; ++k) pointers[k] += strips.strides[k].back();
        inner.run_statements(inner.turns_, pointers, workspace, workspace, perform, outcome);
      }
      outcome.in_strips = false;
    }
  }
  if (lane != nullptr) [[unlikely]]
    lane->begin_lap(kNoOrigin);
}

void Program::run_turns(std::span<const Turn> turns, char* const* buffers, char* scratch, char* own,
                        const kernels::Cutoff::Watch* watch, Outcome& outcome, uint32_t member) const {
  if (watch == nullptr) return run_statements(turns, buffers, scratch, own, kPerformAll, outcome);
  const auto perform = [&](uint32_t position, const auto& work) { return watch->run(position, work, member); };
  run_statements(turns, buffers, scratch, own, perform, outcome);
  insist(perform, [] {});  // A last scatter may have been left half done.
}

void Program::run(char* const* buffers, char* scratch) const {
  if (const auto shared = team_ ? team_->run(buffers, scratch, {}) : std::nullopt) return shared->outcome.report();
  Outcome outcome;
  run_statements(turns_, buffers, scratch, scratch, kPerformAll, outcome);
  outcome.report();
}

void Program::run(char* const* buffers, char* scratch, kernels::Cutoff& cutoff, bool is_long) const {
  if (const auto shared = team_ ? team_->run(buffers, scratch, {&cutoff, is_long}) : std::nullopt)
    return shared->outcome.report();
  const kernels::Cutoff::Watch watch(cutoff);
  Outcome outcome;
  run_turns(turns_, buffers, scratch, scratch, &watch, outcome);
  outcome.report();
}

}  // namespace loomsplit::tape
