#include "cli/run_logs.h"

#include <absl/strings/escaping.h>

#include <cstring>

#include "cli/run_display.h"
#include "graph/attributes.h"
#include "graph/text.h"

namespace loomsplit::cli {
namespace {

constexpr int64_t kShownElements = 8;

std::string format_log_entry(const Json& entry) {
  const Type type = api::type_from(entry);
  Bytes data;
  ensure(absl::Base64Unescape(api::field<std::string>(entry, "data"), &data), "a logged value is not base64");
  validate(type, data);
  std::string text;
  for (const Json& step : entry.at("path")) {
    text += fmt::format("{} {}  ", cell(step.at("loop")), cell(step.at("iteration")));
  }
  text += cell(entry.at("name")) + " =";
  for (int64_t i = 0; i < std::min(type.elements(), kShownElements); ++i) {
    text += " " + format_element(type.dtype, &data[i * size_of(type.dtype)]);
  }
  return text + (type.elements() > kShownElements ? " ... " + to_string(type) : "") + "\n";
}

}  // namespace

void print_logs(const Context& context, const std::string& run, bool follow, const std::stop_token& stop) {
  const std::chrono::seconds wait = follow ? client::kPollPeriod : std::chrono::seconds(0);
  for (uint64_t position = 0;;) {
    const std::string target = fmt::format("{}/logs?first={}&wait={}", client::run_path(run), position, wait.count());
    const Json page = api::parse_object(context.session.exchange({.target = target, .extra_time = wait, .stop = stop}));
    for (const Json& entry : page.at("entries")) context.print(entry, format_log_entry);
    std::fflush(stdout);
    position = page.at("next");
    if (page.at("complete") || (page.at("entries").empty() && !follow)) {
      if (page.at("truncated")) fmt::print(stderr, "loomsplit: the run logged more than the cluster keeps\n");
      return;
    }
  }
}

void LogPrinter::on_emit(NodeId id, const Path& path, ByteView value) {
  const Node& node = graph_[id];
  if (is_save(node)) return;
  Json entry = api::to_json(graph_[node.operands[0]].type);
  entry["name"] = graph_.strings[string_of(node)];
  entry["data"] = absl::Base64Escape({value.data(), value.size()});
  entry["path"] = Json::array();
  for (const auto& [loop, iteration] : path) {
    entry["path"].push_back({{"loop", graph_.loops[loop].name}, {"iteration", iteration}});
  }
  context_.print(entry, format_log_entry);
  std::fflush(stdout);
}

}  // namespace loomsplit::cli
