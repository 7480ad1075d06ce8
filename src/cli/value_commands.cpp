// The subcommands that fetch a run's saved values and its loops' states.
#include <fcntl.h>
#include <sys/file.h>

#include <functional>
#include <set>

#include "arrays/npz.h"
#include "arrays/text.h"
#include "base/file.h"
#include "cli/run_display.h"
#include "cli/run_files.h"

namespace loomsplit::cli {
namespace {

/// A run that goes on can replace a checkpoint while it is being read.
constexpr int kStateTries = 3;

struct Arguments {
  std::string run;
  std::string name;
  std::string build;
  std::filesystem::path out;

  std::string path(std::string_view rest) const { return client::run_path(run) + std::string(rest); }
};

std::string format_place(const Json& path) {
  std::string text;
  for (const Json& step : path) text += fmt::format("{}={} ", cell(step.at("loop")), cell(step.at("iteration")));
  return text;
}

arrays::Arrays download_state(const Context& context, const Arguments& arguments, const Json& state) {
  arrays::Arrays arrays;
  for (size_t position = 0; position < state.at("values").size(); ++position) {
    const Json& value = state.at("values")[position];
    if (!value.at("missing").is_null()) continue;
    const std::string query = fmt::format("/state/data?checkpoint={}&position={}",
                                          net::url_encode(api::field<std::string>(state, "checkpoint")), position);
    arrays[api::field<std::string>(value, "name")] =
        client::download_array(context.session, arguments.path(query), api::type_from(value));
  }
  return arrays;
}

std::string format_state(const Json& state) {
  std::string text = fmt::format("{}before iteration {} of {}: saved {}\n", format_place(state.at("path")),
                                 cell(state.at("iteration")), cell(state.at("loop")), cell(state.at("out")));
  for (const Json& value : state.at("values")) {
    text += fmt::format("  {}: {}{}\n", cell(value.at("name")), to_string(api::type_from(value)),
                        value.at("missing").is_null() ? "" : " is missing: " + cell(value.at("missing")));
  }
  return text;
}

void state(const Context& context, const Arguments& arguments) {
  check_result_path(arguments.out);
  for (int tries = 1;; ++tries) {
    Json state = context.session.get(arguments.path("/state?loop=" + net::url_encode(arguments.name))).at("loops")[0];
    arrays::Arrays arrays;
    try {
      arrays = download_state(context, arguments, state);
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::not_found) throw;
      if (tries < kStateTries) continue;
      fail(error.kind(), "{}; cancel the run, read its state, and resume it", error.what());
    }
    arrays::save_npz(arguments.out, arrays);
    state["out"] = arguments.out.string();
    return context.print(state, format_state);
  }
}

std::string format_saved(const Json& values) {
  Table rows{{"NAME", "ITERATIONS", "TYPE", "FILE"}};
  for (const Json& value : values) {
    rows.push_back({cell(value.at("name")), format_place(value.at("path")), to_string(api::type_from(value)),
                    cell(value.value("out", Json()))});
  }
  return format_table(rows);
}

std::filesystem::path file_of_value(const std::filesystem::path& folder, size_t number) {
  return folder / fmt::format("{:06}.npy", number);
}

/// Files past the end of this series would read as part of it.
void expect_no_longer_series(const std::filesystem::path& folder, size_t count) {
  for (const std::filesystem::path& file : std::filesystem::directory_iterator(folder)) {
    const std::optional<int64_t> number = arrays::parse_integer(file.stem().string());
    require(!number || std::cmp_less(*number, count) || file != file_of_value(folder, *number),
            "{} is left from a longer series than these {} values; remove those files, or choose another folder",
            file.string(), count);
  }
}

/// An earlier series stays whole until all that replaces it is here, and is emptied before any of that is put in place.
/// So wherever this is stopped, the folder holds values of one series alone.
void fetch_series(const Context& context, const Arguments& arguments, Json& values) {
  const Descriptor folder = open_file(arguments.out, O_RDONLY);
  ::flock(folder.get(), LOCK_EX);  // Fetches take turns, where the file system has locks.
  expect_no_longer_series(arguments.out, values.size());
  const auto file = std::bind_front(file_of_value, arguments.out);
  const auto aside = [&](size_t number) { return file(number) += kUnfinishedSuffix; };
  const auto download = [&](size_t number) {
    const std::string target = arguments.path("/saved/data?index=" + cell(values[number].at("index")));
    arrays::Array array = client::download_array(context.session, target, api::type_from(values[number]));
    return std::move(array.data.insert(0, arrays::npy_header(array.type)));
  };
  std::set<size_t> replaced, unchanged;
  for (size_t number = 0; number < values.size(); ++number) {
    if (!std::filesystem::is_regular_file(file(number))) continue;
    if (const Bytes contents = download(number); contents == read_file(file(number))) {
      unchanged.insert(number);
    } else {
      write_file_durably(aside(number), contents, 0600);
      replaced.insert(number);
    }
  }
  for (const size_t number : replaced) save_file(file(number), ByteView());
  for (size_t number = 0; number < values.size(); ++number) {
    if (!unchanged.contains(number))
      save_file(file(number), replaced.contains(number) ? read_file(aside(number)) : download(number));
    std::filesystem::remove(aside(number));
    values[number]["out"] = file(number).string();
  }
}

void saved(const Context& context, const Arguments& arguments) {
  if (!arguments.out.empty()) {
    require(!std::filesystem::exists(arguments.out) || std::filesystem::is_directory(arguments.out),
            "{} is not a folder", arguments.out.string());
    std::filesystem::create_directories(arguments.out);
  }
  std::string filter = arguments.name.empty() ? "" : "&name=" + net::url_encode(arguments.name);
  if (!arguments.build.empty()) filter += "&build=" + net::url_encode(arguments.build);
  Json values = Json::array();
  for (Json next = 0; !next.is_null();) {
    const Json page = context.session.get(arguments.path(fmt::format("/saved?first={}{}", cell(next), filter)));
    for (const Json& value : page.at("values")) values.push_back(value);
    next = page.at("next");
  }
  if (!arguments.out.empty()) fetch_series(context, arguments, values);
  context.print(values, format_saved);
}

}  // namespace

void add_value_commands(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  const auto add = [&](const char* name, const char* help, void (*action)(const Context&, const Arguments&)) {
    CLI::App* command =
        &add_remote_command(app, name, help, [=](const Context& context) { action(context, *arguments); });
    command->add_option("run", arguments->run, "The run's id")->required();
    return command;
  };

  CLI::App* command = add("state", "Save a loop's state at its latest durable checkpoint", state);
  command->add_option("loop", arguments->name, "The loop's name")->required();
  command->add_option("-o,--out", arguments->out, "Where to save it")->required()->type_name("FILE.npz");

  command = add("saved", "List or fetch the values that a run has saved", saved);
  CLI::Option* name = command->add_option("name", arguments->name, "Only those of this name");
  command->add_option("--build", arguments->build, "Those that this build saved, before an upgrade");
  command->add_option("-o,--out", arguments->out, "Fetch them into this folder, as 000000.npy and on")
      ->needs(name)
      ->type_name("DIR");
}

}  // namespace loomsplit::cli
