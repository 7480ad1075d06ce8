#include "launch/kept_data.h"

#include <set>

#include "base/file.h"
#include "coordinator/coordinators_health.h"
#include "launch/etcd_command.h"

namespace loomsplit::launch {
namespace {

namespace fs = std::filesystem;

constexpr char kDiffering[] = "differed";

std::set<fs::path> differing_in(const fs::path& folder) {
  std::set<fs::path> found;
  if (!fs::exists(folder)) return found;
  for (const fs::path& path : fs::directory_iterator(folder)) {
    if (path.filename().string().starts_with(kDiffering)) found.insert(path);
  }
  return found;
}

void move_durably(const fs::path& from, const fs::path& to) {
  fs::rename(from, to);
  sync_directory(to.parent_path());
}

fs::path free_place_for_differing(const Config& config) {
  fs::path place = etcd_data(config).replace_filename(kDiffering);
  for (int number = 2; fs::exists(place); ++number) place.replace_filename(fmt::format("{}-{}", kDiffering, number));
  return place;
}

/// An operator may have moved some into the data, and then not recovered.
void rescue_differing(const Config& config) {
  for (const fs::path& path : differing_in(etcd_data(config))) move_durably(path, free_place_for_differing(config));
}

void make_it_the_replaced(const fs::path& data) {
  const fs::path place = data.parent_path() / "replaced";
  fs::remove_all(place);
  move_durably(data, place);
}

Bytes hold_key(const Config& config) { return coordinator::kCollectionHolds + config.name; }

}  // namespace

void set_aside_replaced(const Config& config) {
  rescue_differing(config);
  if (fs::exists(etcd_data(config))) make_it_the_replaced(etcd_data(config));
}

void set_aside_differing(const Config& config) {
  rescue_differing(config);
  if (fs::exists(etcd_data(config))) move_durably(etcd_data(config), free_place_for_differing(config));
}

std::optional<fs::path> differing_data(const Config& config) {
  for (const fs::path& folder : {etcd_data(config).parent_path(), etcd_data(config)}) {
    if (const std::set<fs::path> found = differing_in(folder); !found.empty()) return *found.begin();
  }
  return std::nullopt;
}

std::optional<fs::path> data_to_go_back_to(const Config& config) {
  const std::set<fs::path> moved = differing_in(etcd_data(config));
  require(moved.size() <= 1, "{} has several sets of records in it; leave only the one to go back to",
          etcd_data(config).string());
  return moved.empty() ? std::nullopt : std::optional(*moved.begin());
}

void finish_going_back(const Config& config) {
  const std::optional<fs::path> moved = data_to_go_back_to(config);
  if (!moved) return;
  // In this order, an interruption leaves either the same choice or no data, and never the other records.
  const fs::path replaced = etcd_data(config).replace_filename("replaced");
  make_it_the_replaced(etcd_data(config));
  move_durably(replaced / moved->filename(), etcd_data(config));
}

fs::path recovery_folder(const Config& config) { return etcd_data(config) / "recovery"; }

void discard_unfinished_recovery(const Config& config) {
  std::error_code ignored;
  fs::remove_all(recovery_folder(config), ignored);
}

void forbid_collection(const Config& config, state::Etcd& etcd) { etcd.put(hold_key(config), ""); }

void allow_collection(const Config& config, state::Etcd& etcd) {
  etcd.commit({.then = {state::TransactionOp::erase(hold_key(config))}});
}

}  // namespace loomsplit::launch
