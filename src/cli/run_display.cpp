#include "cli/run_display.h"

#include <absl/strings/ascii.h>
#include <fmt/chrono.h>
#include <sys/ioctl.h>
#include <unistd.h>

namespace loomsplit::cli {
namespace {

using api::object_field;
using client::Json;

constexpr uint64_t kBarWidth = 30;

std::string count_of(size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

size_t worker_count(const Json& status) {
  const Json& workers = status.at("workers");
  return workers.is_number() ? workers.get<size_t>() : workers.size();
}

std::string format_resumption(const Json& checkpoint) {
  std::string text;
  for (const Json& step : checkpoint.at("path")) {
    text += fmt::format("{} iteration {} > ", cell(step.at("loop")), cell(step.at("iteration")));
  }
  return fmt::format("{}{} iteration {}", text, cell(checkpoint.at("loop")), cell(checkpoint.at("iteration")));
}

/// What a status and a report have in common.
Table summarize(const Json& status) {
  const Json& seconds = object_field(status, "seconds");
  const auto time = [&](const char* name) { return api::optional_field<double>(seconds, name).value_or(0); };
  std::vector<std::string> phases;
  for (const char* phase : {"upload", "queued", "compile", "load", "execute", "store"})
    phases.push_back(fmt::format("{} {:.3f}", phase, time(phase)));
  Table rows{{"run", cell(status.at("id"))},
             {"state", cell(status.at("state"))},
             {"user", cell(status.at("user"))},
             {"submitted", format_date(status.at("submitted_at"))},
             {"workers", std::to_string(worker_count(status))},
             {"attempts", cell(status.at("attempts"))},
             {"seconds", fmt::format("{:.3f} ({})", time("total"), fmt::join(phases, ", "))}};
  if (const Json* queue = api::find_field(status, "queue")) {
    rows.push_back({"queue", fmt::format("place {}: {}", cell(queue->at("place")), cell(queue->at("reason")))});
  }
  for (const Json& failure : status.value("failures", Json::array())) {
    const Json* worker = api::find_field(failure, "worker");
    rows.push_back({"failure", fmt::format("attempt {}{}: {}", cell(failure.at("attempt")),
                                           worker ? ", worker " + cell(*worker) : "", cell(failure.at("cause")))});
  }
  for (const Json& move : status.value("moves", Json::array())) {
    rows.push_back({move.at("set_aside") == true ? "set aside" : "moved",
                    fmt::format("after attempt {}: {}", cell(move.at("attempt")), cell(move.at("reason")))});
  }
  for (const Json& checkpoint : status.value("checkpoints_given_up", Json::array())) {
    rows.push_back({"checkpoint given up", format_resumption(checkpoint) + ": " + cell(checkpoint.at("reason"))});
  }
  for (const Json& checkpoint : status.value("resumed_from", Json::array())) {
    rows.push_back({"resumed from", format_resumption(checkpoint)});
  }
  if (const Json checkpoints = status.value("checkpoints", Json::array()); !checkpoints.empty()) {
    rows.push_back({"last checkpoint", format_resumption(checkpoints.back())});
  }
  if (const Json* worker = api::find_field(status, "waiting_for")) {
    const double share = status.at("computing").at(worker->get<std::string>());
    rows.push_back({"others wait for",
                    fmt::format("{}, which computes or is frozen {:.0f}% of the time", cell(*worker), 100 * share)});
  }
  if (const Json* error = api::find_field(status, "error")) rows.push_back({"error", cell(*error)});
  if (status.value("resumable", false)) rows.push_back({"to carry on", "loomsplit resume " + cell(status.at("id"))});
  return rows;
}

}  // namespace

ProgressLine::ProgressLine() : visible_(::isatty(STDERR_FILENO) == 1) {}

void ProgressLine::show(const std::string& text) {
  if (!visible_) return;
  winsize window{};
  ::ioctl(STDERR_FILENO, TIOCGWINSZ, &window);
  // Unlike fmt::print, this doesn't throw once the terminal has gone.
  std::fputs(fmt::format("\r{:.{}}\033[K", text, window.ws_col > 1 ? window.ws_col - 1 : 79).c_str(), stderr);
}

client::TransferOptions ProgressLine::follow(std::string verb, std::stop_token stop) {
  const auto draw = [this, verb = std::move(verb)](uint64_t done, uint64_t total) {
    show(fmt::format("{} [{:{}}] {} of {}", verb, std::string(kBarWidth * done / std::max<uint64_t>(total, 1), '#'),
                     kBarWidth, format_bytes(done), format_bytes(total)));
  };
  return {.on_progress = draw, .stop = std::move(stop)};
}

std::string cell(const Json& value) {
  std::string text = value.is_null() ? "-" : value.is_string() ? value.get<std::string>() : api::to_text(value);
  std::ranges::replace_if(text, absl::ascii_iscntrl, ' ');
  return text;
}

std::string format_bytes(uint64_t bytes) {
  constexpr std::array kUnits{"KiB", "MiB", "GiB", "TiB"};
  if (bytes < 1024) return fmt::format("{} B", bytes);
  double amount = static_cast<double>(bytes) / 1024;
  size_t unit = 0;
  for (; amount >= 1024 && unit + 1 < kUnits.size(); ++unit) amount /= 1024;
  return fmt::format("{:.1f} {}", amount, kUnits[unit]);
}

std::string format_date(const Json& seconds_since_1970) {
  return fmt::format("{:%Y-%m-%d %H:%M:%S}", fmt::localtime(seconds_since_1970.get<std::time_t>()));
}

std::string format_table(const Table& rows) {
  std::vector<size_t> widths(rows.front().size());
  for (const auto& row : rows) {
    for (size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  std::string text;
  for (const auto& row : rows) {
    for (size_t i = 0; i < row.size(); ++i) text += fmt::format("{:{}}  ", row[i], widths[i]);
    absl::StripTrailingAsciiWhitespace(&text);
    text += '\n';
  }
  return text;
}

std::string status_line(const Json& status) {
  std::string text = fmt::format("run {} {}", cell(status.at("id")), cell(status.at("state")));
  if (const Json* queue = api::find_field(status, "queue")) {
    return fmt::format("{} at place {}: {}", text, cell(queue->at("place")), cell(queue->at("reason")));
  }
  text += fmt::format(" on {}, {:.1f} s", count_of(worker_count(status), "worker"),
                      api::optional_field<double>(object_field(status, "seconds"), "total").value_or(0));
  if (status.at("attempts") > 1) text += ", attempt " + cell(status.at("attempts"));
  for (const auto& [name, loop] : object_field(status, "loops").items()) {
    text += fmt::format(" | {} {}", cell(name), cell(loop.at("iterations")));
  }
  return text;
}

std::string format_status(const Json& status) {
  Table rows = summarize(status);
  for (const auto& [name, loop] : object_field(status, "loops").items()) {
    rows.push_back({"loop " + cell(name), fmt::format("at iteration {}; {} in {}", cell(loop.at("iteration")),
                                                      count_of(loop.at("iterations"), "iteration"),
                                                      count_of(loop.at("instances"), "instance"))});
  }
  return format_table(rows);
}

std::string format_report(const Json& report) {
  Table rows = summarize(report);
  const Json& messages = object_field(report, "messages");
  rows.push_back({"messages", fmt::format("{} with data, {} with only control", messages.value("data", uint64_t{0}),
                                          messages.value("control", uint64_t{0}))});
  uint64_t peak = 0;
  for (const Json& bytes : object_field(report, "peak_memory_bytes")) peak = std::max(peak, bytes.get<uint64_t>());
  rows.push_back({"peak memory", format_bytes(peak) + " on the fullest worker"});

  // Workers that agree share a row, so each loop has exactly one.
  Table loops{{"LOOP", "WINDOW", "MOST IN FLIGHT", "WORKERS", "INSTANCES", "ITERATIONS", "DIGEST"}};
  for (const auto& [name, loop] : object_field(report, "loops").items()) {
    std::map<Json, size_t> alike;
    for (const Json& counts : object_field(loop, "workers")) ++alike[counts];
    for (const auto& [counts, workers] : alike) {
      loops.push_back({cell(name), cell(loop.at("window")), cell(loop.at("max_in_flight")), std::to_string(workers),
                       cell(counts.at("instances")), cell(counts.at("iterations")), cell(counts.at("digest"))});
    }
  }
  return format_table(rows) + (loops.size() > 1 ? "\n" + format_table(loops) : "");
}

}  // namespace loomsplit::cli
