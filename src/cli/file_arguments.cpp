#include "cli/file_arguments.h"

#include <absl/cleanup/cleanup.h>

#include "files/inputs.h"
#include "files/outputs.h"

namespace loomsplit::cli {

std::optional<Json> parse_file_input(std::string_view text) {
  const bool copies = text.starts_with("copy:");
  const bool has_prefix = copies || text.starts_with("file:");
  if (!has_prefix && !files::is_on_s3(std::string(text))) {
    files::refuse_url(std::string(text));
    return std::nullopt;
  }
  const std::string rest(has_prefix ? text.substr(text.find(':') + 1) : text);
  // A file's own name may hold a `#`.
  std::error_code ignored;
  const size_t mark = std::filesystem::exists(rest, ignored) ? rest.npos : rest.rfind('#');
  Json input = api::to_json(
      files::Reference{files::full_path(rest.substr(0, mark)), mark == rest.npos ? "" : rest.substr(mark + 1)});
  input["copy"] = copies;
  return input;
}

arrays::Arrays read_file_inputs(const std::map<std::string, files::Reference>& inputs, const std::stop_token& stop) {
  const auto machine = files::Machine::of_client();
  const auto check = [&] {
    if (stop.stop_requested()) throw client::Stopped();
  };
  arrays::Arrays arrays;
  std::map<std::string, std::string> stamps, of_whole_files;
  for (const auto& [name, reference] : inputs) {
    const Type& type = arrays[name].type = files::Reader(machine, files::kOwnRights, reference).tiling().type;
    const auto [stamp, is_whole] = stamp_of(machine, files::kOwnRights, reference, type, Box::whole(type.shape), check);
    stamps[name] = is_whole ? of_whole_files.try_emplace(reference.path, stamp).first->second : stamp;
  }
  for (const auto& [name, reference] : inputs) {
    arrays::Array& array = arrays[name];
    array.data.resize(array.type.bytes());
    files::read_box(machine, files::kOwnRights, reference, array.type, Box::whole(array.type.shape), array.data.data(),
                    check, stamps[name]);
  }
  return arrays;
}

Json parse_file_outputs(const std::vector<std::string>& specifications) {
  Json paths = Json::object();
  for (const std::string& text : specifications) {
    const size_t equals = text.find('=');
    require(equals != text.npos, "write --write NAME=PATH, not {}", text);
    const std::string name = text.substr(0, equals);
    require(!paths.contains(name), "the output `{}` is given twice", name);
    paths[name] = files::full_path(text.substr(equals + 1));
  }
  return paths;
}

LocalFileOutputs::LocalFileOutputs(const Json& paths, const Graph& graph) {
  std::map<std::string, Type> types;
  for (const auto& [name, node] : graph.outputs) types[name] = graph[node].type;
  destinations_ = files::destinations_for(paths, types);
  for (const auto& [name, destination] : destinations_)
    files::Output(files::Machine::of_client(), files::kOwnRights, destination).expect_room();
}

Json LocalFileOutputs::write(arrays::Arrays& outputs) const {
  constexpr uint32_t kAttempt = 1;
  std::map<std::string, files::Output> drafts;
  bool has_succeeded = false;
  const absl::Cleanup tidy = [&] {
    for (const auto& [name, draft] : drafts) {
      try {
        if (!has_succeeded) draft.withdraw(kAttempt);
        draft.discard(kAttempt);
      } catch (const std::exception& error) {
        fmt::print(stderr, "warning: unfinished files may be left: {}\n", error.what());
      }
    }
  };
  for (const auto& [name, destination] : destinations_) {
    drafts.try_emplace(name, files::Machine::of_client(), files::kOwnRights, destination)
        .first->second.write(kAttempt, /*build=*/"", std::array{files::Range{0, outputs.at(name).data}}, [] {});
  }
  for (const auto& [name, draft] : drafts) draft.expect_publishable(kAttempt, /*build=*/"");
  for (const auto& [name, draft] : drafts) draft.publish(kAttempt, /*build=*/"");
  has_succeeded = true;
  Json written = Json::array();
  for (const auto& [name, destination] : destinations_) {
    outputs.erase(name);
    written.push_back(api::to_json(destination.type));
    written.back().update({{"name", name}, {"file", destination.path}});
  }
  return written;
}

}  // namespace loomsplit::cli
