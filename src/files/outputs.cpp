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

Output::Output(const Machine& machine, const Access& access, const Destination& destination, size_t cores,
               const Check& check)
    : machine_{.own = machine.own},
      access_(access),
      destination_(destination),
      cores_(cores),
      storage_(naming("write", {destination.path}, [&] {
        return Storage(machine, access, is_on_s3(destination.path) ? destination.path : folder_of(destination.path),
                       check);
      })) {
  naming("write", {destination.path}, [&] {
    if (is_on_s3(destination.path)) {
      direct_ = drafts_on_s3(machine.s3(access), destination, cores);
    } else if (!machine.lanes) {
      direct_ = storage_.blame([&] { return drafts_in_folder(machine, access, destination, cores, direct_visit()); });
    }
  });
}

template <class Step>
auto Output::with_drafts(const Storage& storage, Step step) const {
  return naming("write", {destination_.path}, [&] {
    if (direct_) return storage.blame([&] { return step(*direct_, storage.check()); });
    return storage.visit([machine = machine_, access = access_, destination = destination_, cores = cores_, step,
                          &storage](Lane::Visit& visit) {
      const auto check = [&] { visit.borrow([&] { storage.check()(); }); };
      return step(*drafts_in_folder(machine, access, destination, cores, visit), check);
    });
  });
}

template <class Step>
auto Output::with_drafts(Step step) const {
  return with_drafts(storage_, [step](const Drafts& drafts, const Check& /*check*/) { return step(drafts); });
}

void Output::expect_room() const {
  with_drafts([](const Drafts& drafts) { drafts.expect_room(); });
}

void Output::write(uint32_t attempt, const std::string& build, std::span<const Range> ranges,
                   const Check& check) const {
  with_drafts(storage_.checked_by(check),
              [=, own = std::vector(ranges.begin(), ranges.end())](const Drafts& drafts, const Check& wanted) {
                drafts.write(attempt, build, own, wanted);
              });
}

void Output::expect_publishable(uint32_t attempt, const std::string& build) const {
  with_drafts([=](const Drafts& drafts) { drafts.expect_publishable(attempt, build); });
}

void Output::publish(uint32_t attempt, const std::string& build) const {
  with_drafts([=](const Drafts& drafts) { drafts.publish(attempt, build); });
}

void Output::withdraw(uint32_t attempt) const {
  with_drafts([=](const Drafts& drafts) { drafts.withdraw(attempt); });
}

void Output::lay_probe() const {
  with_drafts([](const Drafts& drafts) { drafts.lay_probe(); });
}

Sight Output::look(uint32_t attempt) const {
  return with_drafts([=](const Drafts& drafts) { return drafts.look(attempt); });
}

void Output::discard(uint32_t attempt, bool may_go_on) const {
  with_drafts([=](const Drafts& drafts) { drafts.discard(attempt, may_go_on); });
}

}  // namespace loomsplit::files
