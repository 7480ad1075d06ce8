#include "launch/roster.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/error.h"

namespace loomsplit::store {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tenant, process, tenure)
}  // namespace loomsplit::store

namespace loomsplit::launch {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Place, store, mark, on_trial, recovered, given_up, unseen, adopted, seals)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Roster, cluster, key, inherited, places)

namespace {

using store::Disk;

constexpr int kVersion = 1;

enum class Welcome : uint8_t { none, on_trial, full };

/// For a store that the roster doesn't name.
Welcome welcome_for(const Roster& roster, const std::string& node, const store::Standing& standing, size_t nodes) {
  const auto place = roster.places.find(node);
  if (standing.is_accepted) return Welcome::full;
  if (standing.disk.kind == Disk::empty && standing.has_had_a_store) return Welcome::none;
  if (place == roster.places.end()) {
    const bool is_older = standing.disk.kind == Disk::unlabelled || standing.has_chunks;
    if (!roster.inherited || is_older) return Welcome::full;
  } else if (place->second.given_up || (place->second.recovered && standing.has_chunks)) {
    return Welcome::full;
  }
  const auto is_in_the_way = [&](const auto& other) { return other.first != node && other.second.on_trial; };
  return nodes > 1 && std::ranges::none_of(roster.places, is_in_the_way) ? Welcome::on_trial : Welcome::none;
}

bool is_foreign(const Roster& roster, const std::string& node, const store::Standing& standing) {
  const auto place = roster.places.find(node);
  const bool has_place = place != roster.places.end();
  if (standing.disk.kind == Disk::unlabelled) {
    return has_place && (!roster.inherited || place->second.adopted) && !standing.is_accepted;
  }
  if (standing.disk.kind != Disk::labelled || standing.disk.label.cluster == roster.cluster) return false;
  if (!has_place || !place->second.recovered) return true;
  const bool awaits_renaming = place->second.unseen && place->second.store == standing.disk.label.store;
  return !awaits_renaming && !standing.is_accepted;
}

/// The stores that have been given the provisional id are renamed in their turn. The others must bear this one.
void take_back_id(Roster& roster, const store::Label& label) {
  roster.cluster = label.cluster;
  roster.is_provisional = false;
  for (auto& [node, place] : roster.places) {
    place.recovered = true;
    place.unseen = !place.unseen;
  }
}

/// A disk may have come from another node.
uint64_t highest_mark_of(const Roster& roster, const std::string& store) {
  const bool is_named = std::ranges::any_of(roster.places, [&](const auto& one) { return one.second.store == store; });
  uint64_t highest = 0;
  for (const auto& [node, place] : roster.places) {
    if (!is_named || place.store == store) highest = std::max(highest, place.mark);
  }
  return highest;
}

std::string refusal_of(const store::Standing& standing) {
  return fmt::format(
      "its store {}. Is the right disk mounted? To go on without the data of the last one, create the file "
      "`store.accept` in its data directory",
      standing.has_chunks ? "isn't the one that the records name" : "is empty");
}

}  // namespace

std::string to_json(const Roster& roster) {
  nlohmann::json json = roster;
  json["tenants"] = roster.tenants;
  json["has_site"] = roster.has_site;
  json["is_provisional"] = roster.is_provisional;
  json["version"] = kVersion;
  return json.dump();
}

Roster roster_from_json(std::string_view text) {
  const auto json = nlohmann::json::parse(text);
  require(json.at("version") <= kVersion, "the list of stores was written by a newer version of Loomsplit");
  auto roster = json.get<Roster>();
  roster.tenants = json.value("tenants", store::Tenants());  // Release 0.3.0 leaves them out.
  roster.has_site = json.value("has_site", false);
  roster.is_provisional = json.value("is_provisional", false);
  return roster;
}

bool has_lost_its_place(const Roster& roster, const std::string& node, const store::Tenancy& tenancy) {
  const auto tenant = roster.tenants.find(node);
  return tenancy.own.tenure > 0 && tenant != roster.tenants.end() && tenant->second.process != tenancy.own.process;
}

void grant_tenure(Roster& roster, const std::string& node, const store::Tenancy& tenancy, uint64_t date) {
  // The node may have heard of later records than these.
  store::Tenancy known{.latest = roster.tenants};
  known.hear(tenancy.latest);
  roster.tenants = known.latest;
  store::Tenant& tenant = roster.tenants[node];
  if (tenant.process != tenancy.own.process) tenant = {tenancy.own.process, std::max(tenant.tenure + 1, date)};
}

Judgement judge_store(Roster& roster, const std::string& node, const store::Standing& standing, size_t nodes,
                      const std::string& fresh_id) {
  const Disk& disk = standing.disk;
  if (roster.is_provisional && disk.kind == Disk::labelled && disk.label.cluster != roster.cluster) {
    if (!standing.is_accepted) {
      return {fmt::format(
          "the recovered records lack the cluster's id, and its store bears {}. If the right disk is mounted, create "
          "the file `store.accept` in its data directory",
          disk.label.cluster)};
    }
    take_back_id(roster, disk.label);
  }
  const bool foreign = is_foreign(roster, node, standing);
  if (foreign && standing.has_chunks) {
    return {fmt::format(
        "its store seems to hold another cluster's data, and is left alone. Are the right disks mounted? If it is this "
        "cluster's, {}create the file `store.accept` in its data directory",
        disk.kind == Disk::labelled ? "the records have gone back in time: see `loomsplit recover --help`, and then "
                                    : "")};
  }
  const Welcome welcome = welcome_for(roster, node, standing, nodes);
  if (foreign || disk.kind == Disk::empty) {
    if (welcome == Welcome::none) return {refusal_of(standing)};
    return {"its store is being made", store::Label{roster.cluster, fresh_id}};
  }

  const auto found = roster.places.find(node);
  const bool has_place = found != roster.places.end();
  const Place before = has_place ? found->second : Place{};
  if (disk.label.mark > highest_mark_of(roster, disk.label.store) && !before.recovered) {
    return {.refusal = "its store has seen later records than the coordinator has", .knows_later_records = true};
  }
  std::string id = disk.label.store;
  if (disk.kind != Disk::labelled) id = disk.kind == Disk::unlabelled ? kInheritedStore : before.store;
  const bool is_named =
      has_place && (id == before.store || (before.store == kInheritedStore && id.starts_with(kInheritedStore)));
  if (!is_named && welcome == Welcome::none) return {refusal_of(standing)};

  roster.inherited |= disk.kind == Disk::unlabelled;
  const store::Label label{roster.cluster, id == kInheritedStore ? id + fresh_id : id,
                           std::max(before.mark, disk.label.mark)};
  // Until it bears the cluster's name, only the recovery tells it from a foreign one.
  const bool is_renamed = disk.kind == Disk::labelled && disk.label.cluster != roster.cluster;
  roster.places[node] = {.store = id,
                         .mark = label.mark,
                         .on_trial = is_named ? before.on_trial : welcome == Welcome::on_trial,
                         .recovered = is_renamed,
                         .unseen = is_renamed,
                         .adopted = before.adopted || (disk.kind == Disk::labelled && id.starts_with(kInheritedStore)),
                         .seals = before.seals || (!standing.key.empty() && standing.key == roster.key)};
  roster.is_provisional &= std::ranges::any_of(roster.places, [](const auto& one) { return one.second.unseen; });
  return {"", disk.kind == Disk::labelled && disk.label == label ? std::nullopt : std::optional(label)};
}

}  // namespace loomsplit::launch
