#include "files/outputs.h"

#include <fmt/format.h>

#include <set>

#include "arrays/inputs.h"
#include "s3/client.h"

namespace loomsplit::files {
namespace {

constexpr size_t kMostListedNames = 20;

}  // namespace

std::map<std::string, Destination> destinations_for(const std::map<std::string, std::string>& paths,
                                                    std::map<std::string, Type> types) {
  types.erase(arrays::kStructureOutput);
  std::vector<std::string> names;
  for (auto type = types.begin(); type != types.end() && names.size() < kMostListedNames; ++type)
    names.push_back(type->first);
  std::map<std::string, Destination> destinations;
  std::set<std::filesystem::path> taken;
  for (const auto& [name, path] : paths) {
    require(types.contains(name), "the graph has no output `{:.256}`, only: {}", name, fmt::join(names, ", "));
    validate_path(path);
    const Destination& destination = destinations[name] = {path, types[name], random_mark()};
    require(destination.is_zarr() || path.ends_with(".npy"), "can't write {}: its name must end in .npy or .zarr",
            path);
    require(!destination.is_zarr() || destination.type.dtype != DType::bfloat16, "can't write {}: Zarr has no bfloat16",
            path);
    require(!is_on_s3(path) || is_on_s3(folder_of(path)), "can't write {}: that is a bucket", path);
    require(taken.insert(std::filesystem::path(path).lexically_normal()).second, "two outputs go to {}", path);
  }
  return destinations;
}

Output::Output(const Machine& machine, const Access& access, const Destination& destination, size_t cores)
    : file_{destination.path}, drafts_(naming("write", file_, [&] {
        return is_on_s3(destination.path) ? drafts_on_s3(machine.s3(access), destination, cores)
                                          : drafts_in_folder(machine, access, destination, cores);
      })) {}

void Output::expect_room() const {
  naming("write", file_, [&] { drafts_->expect_room(); });
}

void Output::write(uint32_t attempt, const std::string& build, std::span<const Range> ranges,
                   const Check& check) const {
  naming("write", file_, [&] { drafts_->write(attempt, build, ranges, check); });
}

void Output::expect_publishable(uint32_t attempt, const std::string& build) const {
  naming("write", file_, [&] { drafts_->expect_publishable(attempt, build); });
}

void Output::publish(uint32_t attempt, const std::string& build) const {
  naming("write", file_, [&] { drafts_->publish(attempt, build); });
}

bool Output::is_half_published() const {
  return naming("write", file_, [&] { return drafts_->is_half_published(); });
}

void Output::finish_publishing(uint32_t attempt) const {
  naming("write", file_, [&] { drafts_->finish_publishing(attempt); });
}

void Output::lay_probe() const {
  naming("write", file_, [&] { drafts_->lay_probe(); });
}

Sight Output::look(uint32_t attempt) const {
  return naming("write", file_, [&] { return drafts_->look(attempt); });
}

void Output::discard(uint32_t attempt, bool may_go_on) const {
  naming("write", file_, [&] { drafts_->discard(attempt, may_go_on); });
}

}  // namespace loomsplit::files
