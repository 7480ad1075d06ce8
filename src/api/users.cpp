#include "api/users.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <set>
#include <thread>

#include "api/stored_record.h"
#include "api/token.h"
#include "coordinator/user_records.h"
#include "net/credentials.h"
#include "store/digest.h"

namespace loomsplit::api {
namespace {

using coordinator::Caller;
using coordinator::Write;
using state::TransactionOp;

constexpr size_t kMaxNameBytes = 64;
constexpr size_t kAccountBytes = 16;
constexpr Duration kTrustedFor = std::chrono::milliseconds(250);
constexpr Duration kRememberedFor = std::chrono::minutes(5);
constexpr size_t kVersionBytes = 16;

// The same record lies under both keys. A user who has only the first is suspended.
Bytes user_key(const std::string& name) { return coordinator::kUsersPrefix + name; }
Bytes token_key(const std::string& token_hash) { return coordinator::kTokensPrefix + token_hash; }
/// Tells a name's leftovers from limits that were set ahead for a new user.
Bytes removal_key(const std::string& name) { return "api/removed/" + name; }
/// The name's limits were set since its last removal.
Bytes limits_key(const std::string& name) { return "api/limited/" + name; }
const Bytes kUnusedKey = "api/unused";

Identity identity_in(ByteView stored) {
  const Json record = decode_record(stored);
  const auto name = field<std::string>(record, "name");
  return {{name, field<bool>(record, "admin")}, optional_field<std::string>(record, "account").value_or(name)};
}

std::string token_hash_in(ByteView stored) { return field<std::string>(decode_record(stored), "token_hash"); }

void grant(Write& write, const Caller& user, const std::string& hash, const std::string& account) {
  write.values[user_key(user.user)] = write.values[token_key(hash)] =
      encode_record({{"name", user.user}, {"admin", user.admin}, {"token_hash", hash}, {"account", account}});
}

std::string new_account(const std::string& name) {
  return name + "/" + absl::BytesToHexString(net::random_bytes(kAccountBytes));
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

std::map<Bytes, Bytes> marks_of_limits(const std::string& name) {
  return {{limits_key(name), encode_record(Json::object())}};
}

size_t suspend_tokens(state::Etcd& etcd) {
  std::vector<Bytes> tokens;
  for (const state::Entry& token : etcd.range(state::KeyRange::with_prefix(token_key("")))) tokens.push_back(token.key);
  etcd.erase(tokens);
  etcd.put(coordinator::kUsersVersionKey, net::random_bytes(kVersionBytes));
  return etcd.count(state::KeyRange::with_prefix(user_key("")));
}

Users::Users(state::Etcd& etcd, coordinator::RunService& runs, std::string admin_token_hash)
    : etcd_(etcd),
      runs_(runs),
      admin_token_hash_(std::move(admin_token_hash)),
      version_(etcd, kTrustedFor),
      trusted_(kRememberedFor) {}

Identity Users::authenticate(const net::HttpHeaders& headers) const {
  if (admin_token_hash_.empty()) {
    const auto named = headers.find("loomsplit-user");
    const std::string name(named == headers.end() ? kFirstAdmin : named->second);
    validate_user_name(name);
    return {{name, name == kFirstAdmin}, name};
  }
  // The time that comparing hashes takes says nothing useful about the token.
  const std::string hash = hash_token(bearer_token(headers));
  if (hash == admin_token_hash_) return {{std::string(kFirstAdmin), true}, std::string(kFirstAdmin)};
  // The version comes first, so that a change during the reads below ends the trust in them.
  const std::pair key(hash, version_.current());
  if (std::optional<Identity> known = trusted_.find(key)) return *std::move(known);
  const auto entry = tokens_.get(token_key(hash));
  // Revoking finds a token through its user's record. If that was dropped as damaged, the token goes with it.
  const auto user = entry ? tokens_.get(user_key(identity_in(entry->value).caller.user)) : std::nullopt;
  if (!user || token_hash_in(user->value) != hash) {
    fail(ErrorKind::denied,
         "the token is wrong, or has been revoked. After a recovery, an admin must confirm or replace it");
  }
  Identity identity = identity_in(user->value);
  trusted_.add(key, identity);
  return identity;
}

std::string Users::account_of(const std::string& name) const {
  validate_user_name(name);
  if (admin_token_hash_.empty() || name == kFirstAdmin) return name;
  const auto user = tokens_.get(user_key(name));
  if (!user) fail(ErrorKind::not_found, "there is no user `{}`", name);
  return identity_in(user->value).account;
}

std::set<std::string> Users::accounts() const {
  std::set<std::string> accounts{std::string(kFirstAdmin)};
  for (const state::Entry& entry : etcd_.range(state::KeyRange::with_prefix(user_key(""))))
    accounts.insert(identity_in(entry.value).account);
  return accounts;
}

void Users::expect_changeable(const std::string& name) const {
  require(!admin_token_hash_.empty(), "this cluster has no tokens: each client names its own user");
  validate_user_name(name);
  require(name != kFirstAdmin, "the token of `{}` is set in the cluster's configuration", kFirstAdmin);
}

/// Notes the values as those that `write` expects. The transaction counts as a write, since etcd before 3.4.42 can
/// answer a read with old data, and a token that was overlooked would never be revoked.
std::vector<std::optional<Bytes>> Users::read(const std::vector<Bytes>& keys, Write& write) {
  state::Transaction transaction{.then = {TransactionOp::erase(kUnusedKey)}};
  for (const Bytes& key : keys) transaction.then.push_back(TransactionOp::get(key));
  const state::Outcome outcome = etcd_.commit(transaction);
  std::vector<std::optional<Bytes>> values;
  for (size_t i = 0; i < keys.size(); ++i) {
    const std::optional<state::Entry>& entry = outcome.reads.at(i);
    values.push_back(write.expected[keys[i]] = entry ? std::optional(entry->value) : std::nullopt);
  }
  return values;
}

/// Afterwards no coordinator trusts the user's earlier tokens, and no request that they let in can take effect.
void Users::complete_revocation(const std::string& name) {
  std::this_thread::sleep_for(kTrustedFor + kTrustedFor / 5);  // Clocks' rates differ a little.
  runs_.void_leases(name);
}

void Users::add(const coordinator::Change& change, const Caller& user, const std::string& token_hash, bool replace,
                const std::function<bool()>& has_data) {
  const std::string& name = user.user;
  expect_changeable(name);
  const std::string hash = store::to_hex(store::digest_from_hex(token_hash));
  runs_.write(change, [&] {
    Write write;
    const auto values = read({user_key(name), token_key(hash), removal_key(name)}, write);
    const std::optional<Bytes>&old = values[0], &token_holder = values[1];
    const bool was_removed = values[2].has_value();
    if (old && token_holder && token_hash_in(*old) == hash && identity_in(*old).caller.admin == user.admin)
      return write;
    if (old && !replace) fail(ErrorKind::refused, "there is a user `{}` already", name);
    require(!token_holder || identity_in(*token_holder).caller.user == name, "that token is another user's");
    if (was_removed) {
      complete_revocation(name);  // The removal's coordinator may not have got that far.
      write.newcomer = name;
      write.keeps_limits = read({limits_key(name)}, write).front().has_value();
      write.values[removal_key(name)] = std::nullopt;
    }
    if (!replace && has_data()) {
      fail(ErrorKind::refused,
           "a removed user `{}` still has runs or uploads: choose another name, or hand them over with the option "
           "`replace`",
           name);
    }
    const std::string account = old ? identity_in(*old).account : new_account(name);
    if (old) write.values[token_key(token_hash_in(*old))] = std::nullopt;
    grant(write, user, hash, account);
    return write;
  });
  if (replace) complete_revocation(name);
}

void Users::remove(const coordinator::Change& change, const std::string& name) {
  expect_changeable(name);
  runs_.write(change, [&] {
    Write write;
    if (const std::optional<Bytes> old = read({user_key(name)}, write).front()) {
      write.values = {{user_key(name), std::nullopt},
                      {token_key(token_hash_in(*old)), std::nullopt},
                      {limits_key(name), std::nullopt},
                      {removal_key(name), encode_record(Json::object())}};
    }
    return write;
  });
  complete_revocation(name);
}

void Users::confirm(const coordinator::Change& change, const Caller& user) {
  expect_changeable(user.user);
  runs_.write(change, [&] {
    Write write;
    const std::optional<Bytes> old = read({user_key(user.user)}, write).front();
    if (!old) fail(ErrorKind::not_found, "there is no user `{}`", user.user);
    const std::string hash = token_hash_in(*old);
    if (const std::optional<Bytes> in_force = read({token_key(hash)}, write).front()) {
      const Caller holder = identity_in(*in_force).caller;
      require(holder.user == user.user, "that token is another user's");
      require(holder.admin == user.admin, "`{}` isn't suspended, so another role takes a new token", user.user);
    } else {
      grant(write, user, hash, identity_in(*old).account);
    }
    return write;
  });
}

std::vector<Users::Listed> Users::list() const {
  std::set<std::string> with_token;
  for (const state::Entry& entry : etcd_.range(state::KeyRange::with_prefix(token_key("")))) {
    with_token.insert(identity_in(entry.value).caller.user);
  }
  std::vector<Listed> users{{{std::string(kFirstAdmin), true}}};
  for (const state::Entry& entry : etcd_.range(state::KeyRange::with_prefix(user_key("")))) {
    const Caller user = identity_in(entry.value).caller;
    users.push_back({user, !with_token.contains(user.user)});
  }
  return users;
}

}  // namespace loomsplit::api
