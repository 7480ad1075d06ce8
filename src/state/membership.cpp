#include "state/membership.h"

#include <absl/strings/escaping.h>

#include "state/gateway.h"

namespace loomsplit::state {
namespace {

std::vector<Member> members_of(const Json& reply) {
  std::vector<Member> members;
  for (const Json& member : reply.at("members")) {
    members.push_back({integer_at(member, "ID"), member.at("peerURLs").at(0), member.value("isLearner", false)});
  }
  return members;
}

}  // namespace

Membership::Membership(const EtcdOptions& options)
    : timeout_(options.timeout), gateway_(std::make_unique<Gateway>(options)) {}

Membership::~Membership() = default;

std::vector<Member> Membership::list() {
  return members_of(gateway_->read("/v3/cluster/member/list", Json::object(), Clock::now() + timeout_));
}

std::vector<Member> Membership::add_learner(const std::string& peer_url) {
  const Json request = {{"peerURLs", Json::array({peer_url})}, {"isLearner", true}};
  return members_of(gateway_->write("/v3/cluster/member/add", request, Clock::now() + timeout_).reply);
}

void Membership::promote(uint64_t id) {
  gateway_->write("/v3/cluster/member/promote", {{"ID", std::to_string(id)}}, Clock::now() + timeout_);
}

void Membership::remove(uint64_t id) {
  gateway_->write("/v3/cluster/member/remove", {{"ID", std::to_string(id)}}, Clock::now() + timeout_);
}

void Membership::commit_idle_entry() {
  gateway_->write("/v3/kv/deleterange", {{"key", absl::Base64Escape("keeper/barrier")}}, Clock::now() + timeout_);
}

uint64_t Membership::leader() {
  return integer_at(gateway_->read("/v3/maintenance/status", Json::object(), Clock::now() + timeout_), "leader");
}

void Membership::hand_leadership_to(uint64_t id) {
  gateway_->write("/v3/maintenance/transfer-leadership", {{"targetID", std::to_string(id)}}, Clock::now() + timeout_);
}

}  // namespace loomsplit::state
