#include "coordinator/service/metrics.h"

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

namespace loomsplit::coordinator {
namespace {

class Sheet {
 public:
  void gauge(const std::string& name, const std::string& help, auto value, const prometheus::Labels& labels = {}) {
    auto& family = prometheus::BuildGauge().Name("loomsplit_" + name).Help(help).Register(registry_);
    family.Add(labels).Set(static_cast<double>(value));
  }

  void counter(const std::string& name, const std::string& help, auto value, const prometheus::Labels& labels = {}) {
    auto& family = prometheus::BuildCounter().Name("loomsplit_" + name + "_total").Help(help).Register(registry_);
    family.Add(labels).Increment(static_cast<double>(value));
  }

  std::string text() const { return prometheus::TextSerializer().Serialize(registry_.Collect()); }

 private:
  prometheus::Registry registry_;
};

void add_census(Sheet& sheet, Census census) {
  sheet.gauge("runs_queued", "Runs waiting for their turn", census.waiting);
  sheet.gauge("runs_running", "Runs that have left the queue and haven't ended", census.unfinished - census.waiting);
  sheet.gauge("runs_retained", "Runs on record", census.retained);
  for (const char* state : {"idle", "busy", "draining", "drained", "lost"}) {
    sheet.gauge("workers", "Workers, by state", census.workers[state], {{"state", state}});
  }
  Counters& counters = census.counters;
  sheet.counter("runs_submitted", "Submissions accepted", counters.submitted);
  sheet.counter("runs_refused", "Submissions refused", counters.refused);
  for (const RunState state : {RunState::succeeded, RunState::failed, RunState::cancelled}) {
    sheet.counter("runs_ended", "Runs that ended, by state", counters.ended[state],
                  {{"state", std::string(name_of(state))}});
  }
  const auto& [queued, compile, execute] = counters.seconds;
  for (const auto& [phase, seconds] : {std::pair{"queued", queued}, {"compile", compile}, {"execute", execute}}) {
    sheet.counter("run_seconds", "Time that ended runs spent, by phase", seconds, {{"phase", phase}});
  }
  sheet.counter("attempts", "Attempts started", counters.attempts);
  sheet.counter("attempts_failed", "Attempts that were given up", counters.attempts_failed);
  sheet.counter("checkpoints", "Checkpoints recorded", counters.checkpoints);
  sheet.counter("compiles", "Plans compiled", counters.compiles);
  sheet.counter("workers_lost", "Times that a worker crashed or went silent", counters.workers_lost);
}

void add_store(Sheet& sheet, const store::MaintenanceReport& report) {
  sheet.gauge("store_live_bytes", "Bytes in use, counting one copy", report.live_bytes);
  sheet.gauge("store_chunks_short_of_copies", "Chunks in use that lack a copy", report.short_of_copies);
  sheet.gauge("store_chunks_lost", "Chunks in use of which there is no copy", report.lost.size());
  sheet.gauge("store_nodes_unreachable", "Storage nodes that missed the last pass", report.unreachable_nodes.size());
}

}  // namespace

std::string metrics_text(const std::optional<Census>& census, const std::optional<store::MaintenanceReport>& store) {
  Sheet sheet;
  sheet.gauge("scheduler", "1 on the elected coordinator, while it reaches a majority", census.has_value());
  if (census) add_census(sheet, *census);
  if (census && store) add_store(sheet, *store);
  return sheet.text();
}

}  // namespace loomsplit::coordinator
