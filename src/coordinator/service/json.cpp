#include "coordinator/service/json.h"

#include <absl/strings/numbers.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "coordinator/scheduler/plans/effort.h"

namespace loomsplit::coordinator {
namespace {

using Json = nlohmann::ordered_json;

/// A worker's message may have been cut inside a character.
JsonText text_of(const Json& json) { return json.dump(-1, ' ', false, Json::error_handler_t::replace); }

Json or_null(const std::string& text) { return text.empty() ? Json() : Json(text); }

/// For a key that is known to be new. Looking for it first would be quadratic in a run's workers.
Json& append(Json& object, const std::string& key) {
  return object.get_ref<Json::object_t&>().emplace_back(key, Json()).second;
}

Json summary(const RunRecord& run) {
  Json inputs = Json::array();
  uint64_t left_out = 0;
  for (const auto& [name, value] : run.small_inputs) {
    if (!name.empty() || !absl::SimpleAtoi(value, &left_out)) inputs.push_back({{"name", name}, {"value", value}});
  }
  const double total = run.transfers.upload + run.seconds.queued + run.seconds.compile + run.seconds.execute;
  return {{"id", std::to_string(run.id)},      {"user", run.user},
          {"state", name_of(run.state)},       {"priority", run.priority},
          {"attempts", run.attempts},          {"workers", run.workers},
          {"submitted_at", run.submitted_at},  {"ended_at", has_ended(run.state) ? Json(run.ended_at) : Json()},
          {"error", or_null(run.error)},       {"key", or_null(run.key)},
          {"small_inputs", std::move(inputs)}, {"executed_seconds", run.seconds.execute},
          {"small_inputs_left_out", left_out}, {"total_seconds", total}};
}

Json seconds(const RunView& view) {
  const RunRecord& run = view.record;
  const bool still_queued = view.waiting && !has_ended(run.state);
  const double queued = still_queued ? run.queued_by(view.date) : run.seconds.queued;
  // Workers have clocks of their own.
  const double load = std::min(run.transfers.load, run.seconds.execute);
  const double store = std::min(run.transfers.store, run.seconds.execute - load);
  return {{"upload", run.transfers.upload},
          {"queued", queued},
          {"compile", run.seconds.compile},
          {"load", load},
          {"execute", run.seconds.execute - load - store},
          {"store", store},
          {"total", run.transfers.upload + queued + run.seconds.compile + run.seconds.execute}};
}

Json point_of(const ResumedFrom& point) {
  Json path = Json::array();
  for (const auto& [loop, iteration] : point.path) path.push_back({{"loop", loop}, {"iteration", iteration}});
  return {{"loop", point.loop}, {"path", path}, {"iteration", point.iteration}};
}

Json resumed_from(const Report& report) {
  Json list = Json::array();
  for (const ResumedFrom& point : report.resumed_from) list.push_back(point_of(point));
  return list;
}

Json counts(const Messages& messages) { return {{"data", messages.data}, {"control", messages.control}}; }

Json place_of(const Waiting& waiting) { return {{"place", waiting.place}, {"reason", waiting.reason}}; }

/// Of the first so many ranks. After a loss, a worker may have several.
std::vector<std::pair<std::string, std::vector<size_t>>> ranks_by_worker(const Report& report, size_t ranks) {
  std::vector<std::pair<std::string, std::vector<size_t>>> workers;
  std::map<std::string, size_t> places;
  for (size_t rank = 0; rank < ranks; ++rank) {
    for (const std::string& id : report.team(rank)) {
      const auto [place, is_new] = places.try_emplace(id, workers.size());
      if (is_new) workers.emplace_back().first = id;
      workers[place->second].second.push_back(rank);
    }
  }
  return workers;
}

Json activity(const Report& report) {
  const auto& [shares, notes] = report.activity;
  Json checkpoints = Json::array();
  for (const CheckpointNote& note : notes) {
    checkpoints.push_back(point_of(note.point));
    checkpoints.back().update(
        {{"attempt", note.attempt}, {"bytes", note.bytes}, {"at", note.date}, {"durable", note.durable}});
  }
  Json computing = Json::object();
  for (const auto& [id, ranks] : ranks_by_worker(report, shares.size())) {
    double share = 0;
    for (const size_t rank : ranks) share += shares[rank];
    append(computing, id) = std::round(std::min(share, 1.0) * 1000) / 1000;
  }
  const std::optional<size_t> bottleneck = find_bottleneck(shares);
  return {{"checkpoints", std::move(checkpoints)},
          {"computing", std::move(computing)},
          {"waiting_for", bottleneck ? Json(report.workers[*bottleneck]) : Json()}};
}

Json option_of(const partition::PlacementOption& option) {
  return {{"workers", option.workers},
          {"machines", option.machines},
          {"team", option.team > 0 ? Json(option.team) : Json()},
          {"iteration_seconds", option.prediction.iteration},
          {"limit", name_of(option.prediction.limit)}};
}

Json placement_of(const partition::PlacementReport& placement) {
  if (placement.chosen.workers == 0) return {};
  Json json = option_of(placement.chosen), alternatives = Json::array(), gathers = Json::array();
  for (const partition::PlacementOption& option : placement.alternatives) {
    alternatives.push_back(option_of(option));
    alternatives.back().update({{"compiled", option.compiled}, {"fits", option.fits}});
  }
  for (const partition::GatherNote& gather : placement.gathers) {
    gathers.push_back({{"line", gather.line},
                       {"operation", gather.operation},
                       {"loop", or_null(gather.loop)},
                       {"bytes", gather.bytes},
                       {"by_every_worker", gather.by_every_worker}});
  }
  json.update({{"loop", or_null(placement.chosen.prediction.loop)},
               {"requested", placement.requested},
               {"alternatives", std::move(alternatives)},
               {"gathers", std::move(gathers)}});
  return json;
}

Json common(const RunView& view) {
  Json json = summary(view.record);
  json["seconds"] = seconds(view);
  json["resumable"] = view.record.resumable;
  json["failures"] = Json::array();
  for (const Failure& failure : view.record.failures) {
    json["failures"].push_back({{"attempt", failure.attempt},
                                {"worker", or_null(failure.worker)},
                                {"cause", failure.cause},
                                {"at", failure.date}});
  }
  json["moves"] = Json::array();
  for (const auto& [attempt, set_aside, reason, date] : view.record.moves) {
    json["moves"].push_back({{"attempt", attempt}, {"set_aside", set_aside}, {"reason", reason}, {"at", date}});
  }
  json["checkpoints_given_up"] = Json::array();
  for (const auto& [attempt, point, reason, date] : view.record.given_up) {
    json["checkpoints_given_up"].push_back(point_of(point));
    json["checkpoints_given_up"].back().update({{"attempt", attempt}, {"reason", reason}, {"at", date}});
  }
  json["pauses"] = Json::array();
  for (const auto& [attempt, state, error, ended_at, resumed_at] : view.record.pauses) {
    json["pauses"].push_back({{"attempt", attempt},
                              {"state", name_of(state)},
                              {"error", error},
                              {"ended_at", ended_at},
                              {"resumed_at", resumed_at}});
  }
  json["resumed_from"] = resumed_from(*view.report);
  json.update(activity(*view.report));
  if (const auto& risk = view.work_at_risk)
    json["work_at_risk"] = {{"seconds", risk->any}, {"durable_seconds", risk->durable}};
  json["placement"] = placement_of(view.report->placement);
  if (view.waiting) json["queue"] = place_of(*view.waiting);
  return json;
}

}  // namespace

JsonText status_json(const RunView& view) {
  Json json = common(view);
  if (view.record.state != RunState::running) return text_of(json);
  json["loops"] = Json::object();
  for (const LoopReport& loop : *view.report->loops) {
    json["loops"][loop.name] = {{"iteration", loop.leader.iteration},
                                {"iterations", loop.leader.iterations},
                                {"instances", loop.leader.instances}};
  }
  return text_of(json);
}

JsonText report_json(const RunView& view) {
  const Report& report = *view.report;
  Json json = common(view);
  Json ids = Json::array(), teams = Json::array();
  std::map<std::string_view, size_t> ranks;
  for (size_t rank = 0; rank < report.workers.size(); ++rank) {
    ranks[report.workers[rank]] = rank;
    teams.emplace_back(report.team(rank));
  }
  const auto by_worker = ranks_by_worker(report, report.workers.size());
  for (const auto& [id, own] : by_worker) ids.push_back(id);
  json["workers"] = std::move(ids);
  json["teams"] = std::move(teams);
  json["loops"] = Json::object();
  for (const LoopReport& loop : *report.loops) {
    Json workers = Json::object();
    for (const auto& [head, stats] : loop.workers) {
      const Json executed = {{"instances", stats.instances},
                             {"iterations", stats.iterations},
                             {"digest", fmt::format("{:016x}", stats.digest)}};
      for (const std::string& id : report.team(ranks.at(head))) append(workers, id) = executed;
    }
    json["loops"][loop.name] = {{"window", loop.window},
                                {"iteration", loop.leader.iteration},
                                {"max_in_flight", loop.leader.max_in_flight},
                                {"workers", std::move(workers)}};
  }
  Messages total;
  Json sent = Json::object(), memory = Json::object();
  for (const auto& [id, own] : by_worker) {
    Messages messages;
    uint64_t bytes = 0;
    for (const size_t rank : own) {
      bytes += report.peak_memory_bytes[rank] / json["teams"][rank].size();
      if (id != report.workers[rank]) continue;
      for (Messages* sum : {&messages, &total}) {
        sum->data += report.messages[rank].data;
        sum->control += report.messages[rank].control;
      }
    }
    append(sent, id) = counts(messages);
    append(memory, id) = bytes;
  }
  json["messages"] = counts(total);
  json["messages_by_worker"] = std::move(sent);
  json["peak_memory_bytes"] = std::move(memory);
  return text_of(json);
}

JsonText placement_json(const partition::PlacementReport& placement) { return text_of(placement_of(placement)); }

JsonText partition_json(const RunLayout& layout, const Report& report) {
  Json workers = Json::array();
  for (size_t rank = 0; rank < layout.operations.size(); ++rank) {
    workers.push_back(
        {{"id", report.workers.at(rank)}, {"team", report.team(rank)}, {"operations", layout.operations[rank]}});
  }
  std::vector<Json> links(1 + layout.loops.size(), Json::array());
  for (const LinkTraffic& link : layout.links) links.at(link.frame).push_back({link.from, link.to, link.bytes});
  Json loops = Json::array();
  for (const LoopLayout& loop : layout.loops) {
    const bool nested = loop.parent != plan::kRootFrame;
    loops.push_back({{"name", loop.name},
                     {"parent", nested ? Json(layout.loops.at(plan::loop_of(loop.parent)).name) : Json()},
                     {"leader", loop.leader},
                     {"participants", loop.participants},
                     {"links", std::move(links[plan::frame_of(loops.size())])}});
  }
  return text_of({{"workers", std::move(workers)},
                  {"loops", std::move(loops)},
                  {"links", std::move(links[plan::kRootFrame])},
                  {"links_left_out", layout.links_left_out}});
}

JsonText to_json(const QueueView& queue) {
  Json runs = Json::array();
  for (const auto& [run, waiting] : queue.runs) {
    runs.push_back(summary(run));
    runs.back()["queue"] = place_of(waiting);
  }
  return text_of({{"runs", std::move(runs)}, {"total", queue.total}});
}

JsonText to_json(const RunPage& page) {
  Json runs = Json::array();
  for (const RunRecord& run : page.runs) runs.push_back(summary(run));
  return text_of({{"runs", std::move(runs)}, {"next", page.next ? Json(std::to_string(*page.next)) : Json()}});
}

JsonText to_json(const std::vector<WorkerView>& workers) {
  Json list = Json::array();
  for (const WorkerView& worker : workers) {
    list.push_back({{"id", worker.id},
                    {"host", worker.machine},
                    {"rack", worker.rack},
                    {"pid", worker.pid},
                    {"address", worker.address},
                    {"state", worker.state},
                    {"runs", worker.runs},
                    {"memory_bytes", worker.memory_bytes},
                    {"planned_bytes", worker.planned_bytes}});
  }
  return text_of(list);
}

}  // namespace loomsplit::coordinator
