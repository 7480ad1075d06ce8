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

void PlanCache::doubt(const PlanPtr& plan) {
  if (!plan->annex.chunks.empty()) plans_.forget(plan);
}

void PlanCache::append_chunks(std::vector<store::ChunkRef>& chunks) const {
  plans_.for_each([&](const CompiledPlan& plan) { coordinator::append_chunks(plan.annex, chunks); });
}

}  // namespace loomsplit::coordinator
