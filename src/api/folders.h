#pragma once

#include <set>

#include "api/users.h"
#include "coordinator/ticket.h"
#include "files/manifest.h"
#include "state/etcd.h"

namespace loomsplit::api {

/// The folders that admins have listed for each user. They belong to an account, and so pass to no later user of its
/// name.
class Folders {
 public:
  /// Without tokens, the only user is the cluster's owner.
  Folders(state::Etcd& etcd, bool has_tokens) : etcd_(etcd), has_tokens_(has_tokens) {}

  files::Access of(const std::string& user, const std::string& account) const;
  /// Those of every present user.
  std::set<std::string> all_writable(const Users& users) const;
  /// Throws `invalid`.
  coordinator::Write replacement(const std::string& user, const std::string& account,
                                 const files::Access& access) const;

 private:
  state::Etcd& etcd_;
  const bool has_tokens_;
};

}  // namespace loomsplit::api
