// Changes to the set of etcd members.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "state/etcd.h"

namespace loomsplit::state {

struct Member {
  uint64_t id = 0;
  std::string peer_url;
  bool learner = false;  ///< It receives the log, and doesn't vote.
};

/// Throws as `Etcd` does, and `refused` if etcd won't make the change now.
class Membership {
 public:
  explicit Membership(const EtcdOptions& options);
  ~Membership();

  /// As one member knows them, which may be out of date.
  std::vector<Member> list();
  /// Returns all members, with the new one. etcd allows one learner at a time.
  std::vector<Member> add_learner(const std::string& peer_url);
  /// Refused until the learner has caught up.
  void promote(uint64_t id);
  void remove(uint64_t id);
  /// Has a majority commit an entry that changes nothing. Unlike a put, it also passes at etcd's quota.
  void commit_idle_entry();

  /// As one member knows it. 0 if there is none.
  uint64_t leader();
  /// The only endpoint must be the leader's.
  void hand_leadership_to(uint64_t id);

 private:
  Duration timeout_;
  std::unique_ptr<Gateway> gateway_;
};

}  // namespace loomsplit::state
