#include "coordinator/scheduler/plan_cache.h"

namespace loomsplit::coordinator {

void PlanCache::graph(const store::Blob& blob, Done<GraphPtr> done) {
  graphs_.get(blob, std::move(done), [&](Done<GraphPtr> loaded) { host_.load_graph(blob, std::move(loaded)); });
}

void PlanCache::plan(const store::Blob& blob, const partition::Target& target, Done<PlanPtr> done) {
  plans_.get({blob, target}, std::move(done), [&](Done<PlanPtr> compiled) {
    graph(blob, [this, target, compiled = std::move(compiled)](const Result<GraphPtr>& loaded) {
      if (const auto* problem = std::get_if<Problem>(&loaded)) return compiled(*problem);
      ++compiles_;
      host_.compile(std::get<GraphPtr>(loaded), target, compiled);
    });
  });
}

struct PlanCache::Search {
  store::Blob blob;
  partition::CandidateSearch candidates;
  Done<ForecastPtr> done;
  size_t awaited = 0;
  std::optional<Problem> problem;
};

void PlanCache::forecast(const store::Blob& blob, const partition::Target& cluster, Done<ForecastPtr> done) {
  forecasts_.get({blob, cluster}, std::move(done), [&](Done<ForecastPtr> made) {
    advance(std::make_shared<Search>(Search{blob, partition::CandidateSearch(cluster), std::move(made)}));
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
    plan(search->blob, target, [this, search, index](const Result<PlanPtr>& result) {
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
