#include "coordinator/scheduler/plan_cache.h"

namespace loomsplit::coordinator {

Source Source::of(const Submission& submission, const PreparedGraph& prepared) {
  Source source{submission.graph};
  for (const uint32_t input : prepared.inputs_worth_knowing) {
    source.indices[input] = submission.inputs.at(prepared.graph.inputs[input].name).blob;
  }
  return source;
}

void PlanCache::graph(const store::Blob& blob, Done<GraphPtr> done) {
  graphs_.get(blob, std::move(done), [&](Done<GraphPtr> loaded) { host_.load_graph(blob, std::move(loaded)); });
}

void PlanCache::plan(const Source& source, const partition::Target& target, Done<PlanPtr> done) {
  plans_.get({source, target}, std::move(done), [&](Done<PlanPtr> compiled) {
    graph(source.graph, [this, source, target, compiled = std::move(compiled)](const Result<GraphPtr>& loaded) {
      if (const auto* problem = std::get_if<Problem>(&loaded)) return compiled(*problem);
      compile(std::get<GraphPtr>(loaded), source.indices, target, compiled);
    });
  });
}

void PlanCache::compile(const GraphPtr& graph, const IndexInputs& indices, const partition::Target& target,
                        const Done<PlanPtr>& done) {
  const auto with_data = [=, this](const Result<IndexDataPtr>& data) {
    if (const auto* problem = std::get_if<Problem>(&data)) return done(*problem);
    ++compiles_;
    host_.compile(graph, std::get<IndexDataPtr>(data), target, done);
  };
  if (indices.empty() || target.machines.size() == 1) return with_data(std::make_shared<IndexData>());
  indices_.get(indices, with_data, [&](Done<IndexDataPtr> loaded) { host_.load_indices(indices, std::move(loaded)); });
}

struct PlanCache::Search {
  Source source;
  partition::CandidateSearch candidates;
  Done<ForecastPtr> done;
  size_t awaited = 0;
  std::optional<Problem> problem;
};

void PlanCache::forecast(const Source& source, const partition::Target& cluster, Done<ForecastPtr> done) {
  forecasts_.get({source, cluster}, std::move(done), [&](Done<ForecastPtr> made) {
    advance(std::make_shared<Search>(Search{source, partition::CandidateSearch(cluster), std::move(made)}));
  });
}

void PlanCache::advance(const std::shared_ptr<Search>& search) {
  if (search->problem) return search->done(*search->problem);
  const std::vector<size_t> round = search->candidates.next();
  if (round.empty()) {
    Forecast forecast{search->candidates.candidates()};
    for (const partition::Candidate& candidate : forecast.candidates) {
      forecast.footprint += sizeof candidate + candidate.width() * sizeof(partition::MachineSpeed);
    }
    return search->done(std::make_shared<Forecast>(std::move(forecast)));
  }
  search->awaited = round.size();
  for (const size_t index : round) {
    const partition::Target target = search->candidates.candidates()[index].target;
    plan(search->source, target, [this, search, index](const Result<PlanPtr>& result) {
      if (const auto* compiled = std::get_if<PlanPtr>(&result)) {
        search->candidates.learn(index, (*compiled)->placement.chosen.prediction, (*compiled)->graph.nodes.size());
      } else {
        search->problem = std::get<Problem>(result);
      }
      if (--search->awaited == 0) advance(search);
    });
  }
}

void PlanCache::doubt(const PlanPtr& plan) {
  if (!plan->annex.chunks.empty()) plans_.forget(plan);
}

void PlanCache::append_chunks(std::vector<store::ChunkRef>& chunks) const {
  plans_.for_each([&](const CompiledPlan& plan) { coordinator::append_chunks(plan.annex, chunks); });
}

}  // namespace loomsplit::coordinator
