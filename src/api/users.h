#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "api/recent.h"
#include "api/users_version.h"
#include "coordinator/run_service.h"
#include "net/http.h"
#include "state/shared_reads.h"

namespace loomsplit::api {

/// Always exists, and its token comes from the server's options.
constexpr std::string_view kFirstAdmin = "admin";

/// Names appear in keys, logs and metrics, so they are plain: letters, digits and `._@-`.
void validate_user_name(std::string_view name);
/// What is written with a name's limits, so that a newcomer keeps those that were set after its last holder's removal.
std::map<Bytes, Bytes> marks_of_limits(const std::string& name);

/// For records from the past, which lack later revocations, before anyone serves them. Gives the number of users.
size_t suspend_tokens(state::Etcd& etcd);

struct Identity {
  coordinator::Caller caller;
  /// Unlike the name, this never passes to someone else. It is the name alone for the first admin, without tokens, and
  /// for a user whose record has no `account`.
  std::string account;
};

/// Who may use the cluster. Only tokens' hashes are stored. A token that etcd has confirmed is trusted while the
/// users' version stays the same. That may be a moment old, and revoking waits the moment out, so a revocation counts
/// on every coordinator once it is answered.
class Users {
 public:
  /// With no `admin_token_hash` there are no tokens, and a request names its own user.
  Users(state::Etcd& etcd, coordinator::RunService& runs, std::string admin_token_hash);

  /// Throws `denied`.
  Identity authenticate(const net::HttpHeaders& headers) const;

  /// Throws `not_found`.
  std::string account_of(const std::string& name) const;
  std::set<std::string> accounts() const;

  /// Unless `replace`, it throws `refused` if the user has another token, or if the name is free but
  /// `has_data`: runs and uploads belong to a name, and a newcomer may happen to have that of a user who has left.
  /// Either way, a newcomer starts without that user's limits and usage.
  void add(const coordinator::Change& change, const coordinator::Caller& user, const std::string& token_hash,
           bool replace, const std::function<bool()>& has_data);
  /// Revokes the token, if there is one. The user's runs and data stay until they expire.
  void remove(const coordinator::Change& change, const std::string& name);
  /// Ends a suspension. The role is the one given here, since the stored one may be from the past.
  void confirm(const coordinator::Change& change, const coordinator::Caller& user);

  struct Listed {
    coordinator::Caller user;
    bool is_suspended = false;
  };
  std::vector<Listed> list() const;

 private:
  void expect_changeable(const std::string& name) const;
  std::vector<std::optional<Bytes>> read(const std::vector<Bytes>& keys, coordinator::Write& write);
  void complete_revocation(const std::string& name);

  state::Etcd& etcd_;
  coordinator::RunService& runs_;
  const std::string admin_token_hash_;
  mutable state::SharedReads tokens_{etcd_};
  mutable UsersVersion version_;
  mutable Recent<std::pair<std::string, Bytes>, Identity> trusted_;  ///< By hash and version.
};

}  // namespace loomsplit::api
