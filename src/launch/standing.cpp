#include "launch/standing.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/error.h"

namespace loomsplit::launch {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Standing, name, disk, founders, marks, old, learner, recovering, has_log, running,
                                   has_started)

namespace {

constexpr int kVersion = 1;

using Founders = std::map<std::string, std::string>;

size_t count(std::span<const Standing> peers, auto predicate) { return std::ranges::count_if(peers, predicate); }

bool is_blank(const Standing& standing) { return standing.founders.empty() && !standing.has_log; }

bool all_answer(const Situation& now) { return now.peers.size() + 1 == now.coordinators; }

bool others_work(const Situation& now, size_t at_least) {
  return count(now.peers, &Standing::running) >= at_least && now.others_commit();
}

Decision rejoin(const Situation& now, std::string reason) {
  const auto supporters = [&](const Standing& one) {
    return count(now.peers, [&](const Standing& other) { return other.running && other.founders == one.founders; });
  };
  return {Decision::rejoin, std::move(reason), std::ranges::max(now.peers, {}, supporters).founders};
}

/// The founders of a cluster that counts on this very disk, which has never voted, and whose members are as at first.
const Founders* awaited_by(const Standing& self, const Standing& witness) {
  const auto own = witness.founders.find(self.name);
  const bool unchanged = std::ranges::all_of(witness.marks, [](const auto& mark) { return mark.second < kRejoinLeap; });
  const bool awaited = own != witness.founders.end() && own->second == self.disk && witness.mark_of(self.name) == 0;
  return awaited && unchanged ? &witness.founders : nullptr;
}

std::optional<Founders> founders_to_start_with(const Situation& now) {
  if (now.self.has_log || now.self.old) return std::nullopt;
  if (now.proposer && all_answer(now) && is_blank(now.self) && count(now.peers, is_blank) == now.peers.size()) {
    Founders founders{{now.self.name, now.self.disk}};
    for (const Standing& peer : now.peers) founders[peer.name] = peer.disk;
    return founders;
  }
  const Founders* founders = awaited_by(now.self, now.self);
  if (!founders && !is_blank(now.self)) return std::nullopt;
  for (const Standing& peer : now.peers) {
    if (is_blank(peer)) continue;
    founders = awaited_by(now.self, peer);
    if (!founders) return std::nullopt;
  }
  return founders ? std::optional(*founders) : std::nullopt;
}

Decision decide_without_usable_data(const Situation& now) {
  const bool all_blank = is_blank(now.self) && count(now.peers, is_blank) == now.peers.size();
  if (all_blank && (now.self.has_started || count(now.peers, &Standing::has_started) > 0)) {
    return {Decision::wait, kAllDataIsGone};
  }
  if (std::optional<Founders> founders = founders_to_start_with(now)) return {Decision::found, "", *founders};
  if (all_blank) {
    return {Decision::wait, fmt::format("a new cluster starts once all {} coordinators answer, since a silent one may "
                                        "hold data; {} do",
                                        now.coordinators, now.peers.size() + 1)};
  }
  const std::string cause = now.self.has_log ? "this disk is out of date" : "this disk is empty";
  if (others_work(now, 1)) return rejoin(now, cause);
  return {Decision::wait, cause +
                              ", and it can catch up only from a majority of the others. If their disks are lost "
                              "for good, see `loomsplit recover --help`"};
}

}  // namespace

uint64_t Standing::mark_of(const std::string& coordinator) const {
  const auto found = marks.find(coordinator);
  return found == marks.end() ? 0 : found->second;
}

void Standing::hear(const Standing& witness) {
  if (founders.empty() || witness.founders != founders) return;
  for (const auto& [coordinator, mark] : witness.marks) {
    if (mark <= mark_of(coordinator)) continue;
    if (coordinator == name) {
      old = true;
    } else {
      marks[coordinator] = mark;
    }
  }
}

std::string to_json(const Standing& standing) {
  nlohmann::json json = standing;
  json["version"] = kVersion;
  return json.dump();
}

Standing standing_from_json(std::string_view text) {
  try {
    const auto json = nlohmann::json::parse(text);
    if (json.at("version") > kVersion) fail(ErrorKind::refused, "it was written by a newer version of Loomsplit");
    return json.get<Standing>();
  } catch (const nlohmann::json::exception& error) {
    fail(ErrorKind::invalid, "it is damaged: {}", error.what());
  }
}

bool is_superseded(const Standing& self, std::span<const Standing> peers, size_t coordinators) {
  const auto foreign = [&](const Standing& peer) { return !peer.founders.empty() && peer.founders != self.founders; };
  return self.old || count(peers, foreign) > coordinators / 2;
}

Decision decide(const Situation& now) {
  const Standing& self = now.self;
  const size_t majority = now.coordinators / 2 + 1;
  if (self.recovering && self.has_log) {
    if (others_work(now, 1)) return rejoin(now, "there is nothing to recover, since the others work");
    if (all_answer(now) || now.waited) return {Decision::recover, "making this disk the cluster's only source"};
    return {Decision::wait, "asking the other coordinators before a recovery"};
  }
  if (!self.has_log || is_superseded(self, now.peers, now.coordinators)) return decide_without_usable_data(now);

  // After a write without this member, a majority holds all that it ever promised. That makes it safe even if it has
  // forgotten its last moments, of which no witness had heard yet.
  if (others_work(now, majority)) {
    return now.keeps_crashing ? rejoin(now, "etcd keeps failing on this data") : Decision{Decision::resume};
  }
  const size_t witnesses = count(now.peers, [&](const Standing& peer) {
    return peer.has_log && peer.founders == self.founders && !peer.old &&
           peer.mark_of(peer.name) >= self.mark_of(peer.name);
  });
  if (all_answer(now) || (now.waited && witnesses + 1 >= majority)) return {Decision::resume};
  return {Decision::wait, fmt::format("{} of {} coordinators with current data must answer, and {} do", majority,
                                      now.coordinators, witnesses + 1)};
}

}  // namespace loomsplit::launch
