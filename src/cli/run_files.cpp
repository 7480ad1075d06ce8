#include "cli/run_files.h"

#include <cmath>

#include "arrays/inputs.h"
#include "arrays/npz.h"
#include "base/file.h"
#include "cli/file_arguments.h"
#include "cli/run_display.h"
#include "cli/run_logs.h"
#include "graph/file.h"
#include "graph/text.h"

namespace loomsplit::cli {
namespace {

constexpr double kRedrawSeconds = 0.2;

std::optional<Json> parse_handle(std::string_view text) {
  constexpr std::string_view kUpload = "upload:", kRun = "run:";
  if (text.starts_with(kUpload)) return Json{{"array", text.substr(kUpload.size())}};
  if (!text.starts_with(kRun)) return parse_file_input(text);
  text.remove_prefix(kRun.size());
  const size_t slash = text.find('/');
  require(slash != text.npos, "write another run's output as NAME=run:ID/OUTPUT");
  return Json{{"run", text.substr(0, slash)}, {"output", text.substr(slash + 1)}};
}

std::pair<std::optional<std::string>, std::string> name_and_source(const std::string& text) {
  // A file's own name may hold a `=`, as in "dt=0.1.npz".
  const size_t equals = std::filesystem::exists(text) ? text.npos : text.find('=');
  if (equals == text.npos) return {std::nullopt, text};
  return {text.substr(0, equals), text.substr(equals + 1)};
}

arrays::Array scalar_input(const std::string& name, std::string_view number, const arrays::InputTypes& types) {
  arrays::Array array{{types.contains(name) ? types.at(name).dtype : DType::float64}};
  try {
    require(number.find(',') == number.npos, "write one number, with no comma");
    arrays::append_number(array, number);
  } catch (const Error& error) {
    fail(error.kind(), "the input '{}': {}", name, error.what());
  }
  return array;
}

}  // namespace

void Inputs::read_files_here(const std::stop_token& stop) {
  std::map<std::string, files::Reference> references;
  for (auto handle = handles.begin(); handle != handles.end();) {
    const bool is_file = handle->contains("file");
    if (is_file) references[handle.key()] = api::reference_from(*handle);
    handle = is_file ? handles.erase(handle) : std::next(handle);
  }
  for (auto& [name, array] : read_file_inputs(references, stop)) arrays[name] = std::move(array);
}

GraphFile read_graph_file(const std::filesystem::path& path) {
  require(!std::filesystem::is_directory(path), "{} is a directory, not a graph file", path.string());
  GraphFile file{read_file(path)};
  try {
    file.graph = load_graph(file.bytes);
  } catch (const Error& error) {
    fail(error.kind(), "{}: {}", path.string(), error.what());
  }
  return file;
}

void TableArguments::add_to(CLI::App& command) {
  for (const auto& [name, meaning] : arrays::kTableOptions) {
    command.add_option(fmt::format("--{}", name), values_[name], fmt::format("Of a table: {}", meaning))
        ->type_name("[FILE=]VALUE")
        ->allow_extra_args(false);
  }
}

std::map<std::string, arrays::TableOptions> TableArguments::by_file(const std::vector<std::string>& files) const {
  std::map<std::string, arrays::TableOptions> options;
  for (const std::string& file : files) options[file] = {};
  const auto file_end = [](const std::string& text) {
    return text.size() < 2 ? text.npos : text.rfind('=', text.size() - 2);
  };
  for (auto [name, values] : values_) {
    std::ranges::stable_partition(values, [&](const std::string& text) { return file_end(text) == text.npos; });
    for (const std::string& text : values) {
      if (const size_t end = file_end(text); end != text.npos) {
        const std::string file = text.substr(0, end);
        require(options.contains(file), "--{} names {}, which is none of the input files", name, file);
        options[file].set(name, text.substr(end + 1));
      } else {
        for (auto& each : options) each.second.set(name, text);
      }
    }
  }
  return options;
}

Inputs read_inputs(const std::vector<std::string>& specifications, const TableArguments& tables, const Graph& graph) {
  Inputs inputs;
  const auto fresh = [&](const std::string& name) {
    require(!inputs.arrays.contains(name) && !inputs.handles.contains(name), "the input `{}` is given twice", name);
    return name;
  };
  const arrays::InputSignature signature = arrays::signature_of(graph);
  std::vector<std::string> sources;
  for (const std::string& text : specifications) sources.push_back(name_and_source(text).second);
  const auto options = tables.by_file(sources);
  for (const std::string& text : specifications) {
    const auto [name, source] = name_and_source(text);
    if (auto handle = name ? parse_handle(source) : std::nullopt) {
      inputs.handles[fresh(*name)] = *std::move(handle);
    } else if (name && arrays::is_number(source)) {
      inputs.arrays.emplace(fresh(*name), scalar_input(*name, source, signature.types));
    } else {
      for (auto& [key, array] : arrays::read_inputs(source, name, signature, options.at(source))) {
        inputs.arrays.emplace(fresh(key), std::move(array));
      }
    }
  }
  return inputs;
}

Json wait_for_run(client::Session& session, const std::string& run, std::optional<double> timeout,
                  const std::stop_token& stop) {
  require(!std::isnan(timeout.value_or(0)), "--timeout must be a number of seconds");
  ProgressLine progress;
  const Instant start = Clock::now();
  const auto seconds_left = [&] { return timeout.value_or(HUGE_VAL) - to_seconds(Clock::now() - start); };
  const double period = progress.is_visible() ? kRedrawSeconds : to_seconds(client::kPollPeriod);
  const bool only_looks = timeout && *timeout <= 0;  // Like a plain `status`, it may need a new scheduler for that.
  const auto time_out = [&](const std::string& what) {
    progress.show("");
    fmt::print(stderr, "loomsplit: {} after {} s\n", what, timeout.value());
    throw CLI::RuntimeError(kExitTimedOut);
  };
  while (true) {
    const double wait = std::clamp(seconds_left(), 0.0, period);
    const std::optional<Bytes> answer = session.exchange_within(
        {.target = fmt::format("{}?wait={:.3f}", client::run_path(run), wait),
         .extra_time = from_seconds(wait),
         .stop = stop},
        only_looks ? HUGE_VAL : std::max(seconds_left(), 0.0) + to_seconds(client::kLastAnswer));
    if (!answer) time_out(fmt::format("the cluster hasn't told of run {}", run));
    const Json status = api::parse_object(answer.value());
    const auto state = api::field<std::string>(status, "state");
    if (coordinator::has_ended(coordinator::parse_run_state(state))) return status;
    if (seconds_left() <= 0) time_out(fmt::format("run {} is still {}", run, state));
    if (progress.is_visible()) progress.show(status_line(status));
  }
}

void check_result_path(const std::filesystem::path& path) {
  for (const char* other : {".npy", ".csv", ".tsv", ".txt", ".mtx", ".mat", ".json", ".h5", ".gz"}) {
    require(!arrays::equal_ignoring_case(path.extension().string(), other),
            "can't save to {}: a result is NumPy's archive of all outputs, so name it {}.npz", path.string(),
            path.stem().string());
  }
  arrays::check_can_save(path);
}

void save_outputs(const Context& context, const arrays::Arrays& outputs, const std::filesystem::path& path,
                  Json summary, const Json& in_files) {
  arrays::save_npz(path, outputs);
  std::string text = fmt::format("saved {}\n", path.string());
  summary["out"] = path.string();
  summary["outputs"] = Json::object();
  for (const auto& [name, array] : outputs) {
    if (name == arrays::kStructureOutput) continue;
    summary["outputs"][name] = api::to_json(array.type);
    const std::string value =
        array.type.shape.empty() ? " = " + format_element(array.type.dtype, array.data.data()) : "";
    text += fmt::format("  {}: {}{}\n", cell(name), to_string(array.type), value);
  }
  for (const Json& output : in_files) {
    const Type type = api::type_from(output);
    const auto name = api::field<std::string>(output, "name");
    summary["outputs"][name] = api::to_json(type);
    summary["outputs"][name]["file"] = output.at("file");
    text += fmt::format("  {}: {} is in {}\n", cell(name), to_string(type), cell(output.at("file")));
  }
  context.print(summary, [&](const Json&) { return text; });
}

void save_result(const Context& context, const Json& status, const std::filesystem::path& path,
                 const std::stop_token& stop) {
  const auto run = api::field<std::string>(status, "id");
  if (status.at("state") != "succeeded" && context.json) context.print(status, {});
  Json in_files = Json::array();
  const arrays::Arrays outputs = [&] {
    ProgressLine progress;
    return client::download_outputs(context.session, run, progress.follow("downloading", stop), &in_files);
  }();
  if (!context.json) fmt::print("{}\n", status_line(status));
  try {
    save_outputs(context, outputs, path, status, in_files);
  } catch (const Error& error) {
    fail(error.kind(), "{}; the cluster still has the result: `loomsplit result {} --out FILE`", error.what(), run);
  }
}

}  // namespace loomsplit::cli
