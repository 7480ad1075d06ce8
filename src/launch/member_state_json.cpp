#include <absl/strings/escaping.h>
#include <zlib.h>

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "launch/member_state.h"

namespace loomsplit::launch {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LogPosition, term, index)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LogSeal, file, bytes, crc)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(History, id, ancestors, marks_before, tentative, overruled, parent,
                                                last_work_before, marks_since, later_from, logs_before,
                                                last_change_before, overruled_changes, awaits_disks, changes_before)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ExtraVoter, name, host, ports, authority)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MemberState, name, disk, founders, marks, old, learner, recovering, etcd, seal,
                                   history, worked_at, has_log, running, has_started, has_voted, failing, leaving,
                                   shielded, now, log_end, build, process, reached, trouble, joined_at, extra_voter,
                                   builds, expects_voter, term, voters, followed, trustee, vouched, clock_leads,
                                   retention, admin_token_hash, worked_mark, went_on_without, rival_marks, is_stuck,
                                   most_voters, settled_voters, last_change, rival_changes, change_sums,
                                   is_settled_on_disk)

namespace {

constexpr int kVersion = 1;
constexpr char kExtraVoterKey[] = "fourth";  // As every release knows it.

/// A trouble may quote a path, which needn't be UTF-8.
std::string text_of(const nlohmann::json& json) {
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

uint32_t checksum_of(const nlohmann::json& json) {
  const std::string text = text_of(json);
  return crc32_z(0, reinterpret_cast<const Bytef*>(text.data()), text.size());
}

}  // namespace

std::string to_json(const MemberState& state) {
  nlohmann::json json = state;
  json["version"] = kVersion;
  json["history"].update({{"first_mark", 0}, {"commanded_at", 0}});  // Release 0.3.0 requires the keys.
  json[kExtraVoterKey] = json.at("extra_voter");
  json.erase("extra_voter");
  json["checksum"] = checksum_of(json);
  return text_of(json);
}

MemberState member_state_from_json(std::string_view text) {
  try {
    auto json = nlohmann::json::parse(text);
    // Release 0.1.0 wrote neither.
    if (json.contains("checksum") || json.contains("seal")) {
      const nlohmann::json checksum = json.at("checksum");
      json.erase("checksum");
      require(checksum == checksum_of(json), "it is damaged: its checksum is wrong");
    }
    nlohmann::json whole = MemberState{};
    if (json.at("version") > kVersion) fail(ErrorKind::refused, "it was written by a newer version of Loomsplit");
    require(json.contains("marks"), "it is damaged: it has no marks");
    whole.update(json);
    if (json.contains(kExtraVoterKey)) whole["extra_voter"] = json.at(kExtraVoterKey);
    return whole.get<MemberState>();
  } catch (const nlohmann::json::exception& error) {
    fail(ErrorKind::invalid, "it is damaged: {}", absl::CEscape(error.what()));
  }
}

}  // namespace loomsplit::launch
