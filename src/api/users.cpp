#include "api/users.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <thread>

#include "api/stored_record.h"
#include "api/token.h"
#include "store/digest.h"

namespace loomsplit::api {
namespace {

using coordinator::Caller;
using state::Compare;
using state::Operation;

constexpr size_t kMaxNameBytes = 64;
constexpr Duration kTrustedFor = std::chrono::milliseconds(250);

/// A repeated request waits too, since the first may have taken effect only just now. Clocks' rates differ a little.
void wait_out_trust() { std::this_thread::sleep_for(kTrustedFor + kTrustedFor / 5); }

// The same record lies under both keys.
Bytes user_key(const std::string& name) { return "api/users/" + name; }
Bytes token_key(const std::string& token_hash) { return "api/tokens/" + token_hash; }

Caller caller_in(const state::Entry& entry) {
  const Json record = decode_record(entry.value);
  return {field<std::string>(record, "name"), field<bool>(record, "admin")};
}

std::string token_hash_in(const state::Entry& entry) {
  return field<std::string>(decode_record(entry.value), "token_hash");
}

std::string bearer_token(const net::HttpHeaders& headers) {
  constexpr char kScheme[] = "Bearer ";
  const auto header = headers.find("authorization");
  if (header == headers.end() || !absl::StartsWithIgnoreCase(header->second, kScheme)) {
    fail(ErrorKind::denied, "this cluster needs a token: set LOOMSPLIT_TOKEN to the one that an admin gave you");
  }
  return header->second.substr(std::size(kScheme) - 1);
}

}  // namespace

void validate_user_name(std::string_view name) {
  const auto is_plain = [](char c) { return absl::ascii_isalnum(c) || absl::StrContains("._@-", c); };
  require(!name.empty() && name.size() <= kMaxNameBytes && absl::ascii_isalnum(name.front()) &&
              std::ranges::all_of(name, is_plain),
          "a user's name has 1 to {} letters, digits and `._@-`, and starts with a letter or digit", kMaxNameBytes);
}

Users::Users(state::Etcd& etcd, std::string admin_token_hash)
    : etcd_(etcd), admin_token_hash_(std::move(admin_token_hash)), trusted_(kTrustedFor) {}

Caller Users::authenticate(const net::HttpHeaders& headers) const {
  if (admin_token_hash_.empty()) {
    const auto named = headers.find("loomsplit-user");
    const std::string name(named == headers.end() ? kFirstAdmin : named->second);
    validate_user_name(name);
    return {name, name == kFirstAdmin};
  }
  // The time that comparing hashes takes says nothing useful about the token.
  const std::string hash = hash_token(bearer_token(headers));
  if (hash == admin_token_hash_) return {std::string(kFirstAdmin), true};
  const Instant asked = Clock::now();
  if (const auto known = trusted_.find(hash); known && asked < known->second) return known->first;
  const auto entry = etcd_.get(token_key(hash));
  if (!entry) fail(ErrorKind::denied, "the token is wrong, or has been revoked");
  const Caller caller = caller_in(*entry);
  trusted_.add(hash, {caller, asked + kTrustedFor});
  return caller;
}

void Users::expect_changeable(const std::string& name) const {
  require(!admin_token_hash_.empty(), "this cluster has no tokens: each client names its own user");
  validate_user_name(name);
  require(name != kFirstAdmin, "the token of `{}` is set in the cluster's configuration", kFirstAdmin);
}

void Users::add(const Caller& user, const std::string& token_hash, bool replace,
                const std::function<bool()>& has_data) {
  expect_changeable(user.user);
  const std::string hash = store::to_hex(store::digest_from_hex(token_hash));
  const Bytes record = encode_record({{"name", user.user}, {"admin", user.admin}, {"token_hash", hash}});
  const auto old = etcd_.get(user_key(user.user));
  if (old && old->value == record) return wait_out_trust();
  if (old && !replace) fail(ErrorKind::refused, "there is a user `{}` already", user.user);
  if (!replace && has_data()) {
    fail(ErrorKind::refused,
         "a removed user `{}` still has runs or uploads: choose another name, or hand them over with the option "
         "`replace`",
         user.user);
  }

  state::Transaction change{
      .when = {Compare::modified_at(user_key(user.user), old ? old->modified : 0)},
      .then = {Operation::put(user_key(user.user), record), Operation::put(token_key(hash), record)},
      .otherwise = {Operation::get(token_key(hash))}};
  if (!old || token_hash_in(*old) != hash) {
    change.when.push_back(Compare::absent(token_key(hash)));
    if (old) change.then.push_back(Operation::erase(token_key(token_hash_in(*old))));
  }
  const state::Outcome outcome = etcd_.commit(change);
  if (outcome.succeeded && old) wait_out_trust();
  if (outcome.succeeded) return;
  require(!outcome.reads[0] || caller_in(*outcome.reads[0]).user == user.user, "that token is another user's");
  fail(ErrorKind::unavailable, "the user `{}` was being changed at the same time", user.user);
}

void Users::remove(const std::string& name) {
  expect_changeable(name);
  const auto old = etcd_.get(user_key(name));
  if (!old) return wait_out_trust();
  const state::Outcome outcome =
      etcd_.commit({.when = {Compare::modified_at(old->key, old->modified)},
                    .then = {Operation::erase(old->key), Operation::erase(token_key(token_hash_in(*old)))}});
  if (!outcome.succeeded) fail(ErrorKind::unavailable, "the user `{}` was being changed at the same time", name);
  wait_out_trust();
}

std::vector<Caller> Users::list() const {
  std::vector<Caller> users{{std::string(kFirstAdmin), true}};
  for (const state::Entry& entry : etcd_.range(state::KeyRange::with_prefix(user_key("")))) {
    users.push_back(caller_in(entry));
  }
  return users;
}

}  // namespace loomsplit::api
