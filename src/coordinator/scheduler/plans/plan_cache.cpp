#include "coordinator/scheduler/plans/plan_cache.h"

namespace loomsplit::coordinator {
namespace {

/// Compiling a quicker one again adds little to an election.
constexpr double kSecondsWorthStoring = 0.5;
constexpr Duration kStoreAgainAfter = std::chrono::seconds(10);

/// One worker divides nothing, so its indices needn't be read.
Source needed_for(const Source& source, const partition::Target& target) {
  return {source.graph, target.machines.size() == 1 ? IndexInputs() : source.indices};
}

}  // namespace

bool has_only_drifted(const partition::Target& before, const partition::Target& now) {
  // A run that goes on for some seconds is compiled for the links as they are, and moves if that pays.
  constexpr double kMostDrift = 4;
  partition::Target same = now;
  const auto forgive = [](double was, double& is) {
    if (is <= kMostDrift * was && was <= kMostDrift * is) is = was;
  };
  forgive(before.between_machines.latency_us, same.between_machines.latency_us);
  forgive(before.between_machines.message_us, same.between_machines.message_us);
  forgive(before.between_machines.byte_ns, same.between_machines.byte_ns);
  forgive(before.stored_byte_ns, same.stored_byte_ns);
  same.links_at_once = before.links_at_once;
  return same == before;
}

partition::Target PlanCache::forecast_like(const Source& source, const partition::Target& cluster) const {
  const auto* earlier = forecasts_.find_key(
      [&](const auto& key) { return key.first == source && has_only_drifted(key.second, cluster); });
  return earlier != nullptr ? earlier->second : cluster;
}

partition::Target PlanCache::plan_like(const Source& source, const partition::Target& target) const {
  const auto is_alike = [&](const auto& key) {
    if (key.second.machines != target.machines || key.first != source) return false;
    partition::Target alike = target;
    alike.speeds = key.second.speeds;
    return has_only_drifted(key.second, alike);
  };
  // The latest may be cut to lags that are over, or that these machines never had.
  const auto* earlier =
      plans_.find_key([&](const auto& key) { return is_alike(key) && have_like_paces(key.second, target); });
  if (earlier == nullptr || !find_plan(source, earlier->second)) earlier = plans_.find_key(is_alike);
  return earlier != nullptr ? earlier->second : target;
}

void PlanCache::survey(const store::Blob& graph, const Requester& requester, Done<SurveyPtr> done) {
  surveys_.get(graph, requester, std::move(done), [&](Requester shared, Done<SurveyPtr> made) {
    host_.survey(graph, std::move(shared), std::move(made));
  });
}

void PlanCache::plan(const Source& source, const partition::Target& target, const Requester& requester,
                     Done<PlanPtr> done) {
  const Source needed = needed_for(source, target);
  const auto check = [this, needed, done = std::move(done)](const Result<PlanPtr>& result) {
    const auto* plan = std::get_if<PlanPtr>(&result);
    if (plan == nullptr || (*plan)->source == needed) return done(result);
    plans_.forget(*plan);
    done(Problem{ErrorKind::internal,
                 "the plan was made for another graph or other inputs: that is a bug in Loomsplit"});
  };
  plans_.get({source, target}, requester, check, [&](Requester shared, Done<PlanPtr> made) {
    ++compiles_;
    host_.compile(needed, target, std::move(shared), std::move(made));
  });
}

struct PlanCache::Search {
  Source source;
  partition::CandidateSearch candidates;
  Requester requester;
  Done<ForecastPtr> done;
  size_t awaited = 0;
};

void PlanCache::forecast(const Source& source, const partition::Target& cluster, const Requester& requester,
                         Done<ForecastPtr> done) {
  forecasts_.get({source, cluster}, requester, std::move(done), [&](Requester shared, Done<ForecastPtr> made) {
    advance(std::make_shared<Search>(
        Search{source, partition::CandidateSearch(cluster, source.uses_files), std::move(shared), std::move(made)}));
  });
}

void PlanCache::abandon_unwanted() {
  forecasts_.abandon_unwanted();
  plans_.abandon_unwanted();
  surveys_.abandon_unwanted();
  std::erase_if(stored_, [](const auto& entry) { return entry.first.expired(); });
}

void PlanCache::advance(const std::shared_ptr<Search>& search) {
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
    plan(search->source, target, search->requester, [this, search, index](const Result<PlanPtr>& result) {
      // That stops the request, and so the other plans of the round.
      if (const auto* problem = std::get_if<Problem>(&result)) return search->done(*problem);
      const CompiledPlan& compiled = *std::get<PlanPtr>(result);
      search->candidates.learn(index, compiled.placement.chosen.prediction, compiled.names.nodes);
      if (--search->awaited == 0) advance(search);
    });
  }
}

store::Blob PlanCache::stored_form(const PlanPtr& plan) {
  if (plan->seconds_to_compile < kSecondsWorthStoring) return {};
  StoredForm& form = stored_[plan];
  if (!form.blob.chunks.empty() || host_.now() < form.next_try) return form.blob;
  form.next_try = Instant::max();
  host_.save([plan] { return encode_plan(*plan); },
             [this, plan](const Result<store::Blob>& result) {
               const auto* blob = std::get_if<store::Blob>(&result);
               stored_[plan] = {blob != nullptr ? *blob : store::Blob(), host_.now() + kStoreAgainAfter};
             });
  return {};
}

void PlanCache::load(const Source& source, const store::Blob& blob, const Requester& requester,
                     std::function<void()> done) {
  host_.load_plan(blob, [=, this, done = std::move(done)](const Result<PlanPtr>& result) {
    if (requester.stop.stop_requested()) return;
    const auto* plan = std::get_if<PlanPtr>(&result);
    if (plan != nullptr && (*plan)->source == needed_for(source, (*plan)->target)) {
      stored_[*plan] = {blob};
      plans_.get(
          {source, (*plan)->target}, requester, [](const Result<PlanPtr>& /*kept*/) {},
          [&](const Requester& /*shared*/, const Done<PlanPtr>& made) { made(*plan); });
    }
    done();
  });
}

void PlanCache::doubt(const PlanPtr& plan) {
  if (!plan->annex.chunks.empty()) plans_.forget(plan);
}

void PlanCache::append_chunks(std::vector<store::ChunkRef>& chunks) const {
  plans_.for_each([&](const CompiledPlan& plan) { coordinator::append_chunks(plan.annex, chunks); });
  for (const auto& [plan, form] : stored_) coordinator::append_chunks(form.blob, chunks);
}

}  // namespace loomsplit::coordinator
