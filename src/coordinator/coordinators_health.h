#pragma once

#include <string>
#include <vector>

namespace loomsplit::coordinator {

/// Followed by a coordinator's name, the key in etcd of its objection to collecting the store: it has other records,
/// which may yet be chosen, or the present ones may yet be given up.
inline constexpr char kCollectionHolds[] = "keeper/holds/";

/// What is known of all coordinators' machines, this one included, without etcd.
struct CoordinatorsHealth {
  std::vector<std::string> troubles;  ///< For an operator, such as why one waits.
  std::vector<std::string> advice;    ///< The same, but no cause of any failure.
  bool most_have_this_build = false;
  bool most_have_another_build = false;     ///< One and the same, as far as is known.
  bool may_be_replaced = false;             ///< By another machine of this one's name.
  std::string against_changes;              ///< Why none may be acknowledged just now, if so.
  std::vector<std::string> waiting_stores;  ///< The storage nodes that have yet to be admitted.
  bool awaits_stores = false;               ///< Some haven't served since a recovery.
  double longest_retention = 0;             ///< In seconds, of any that has been heard.
  bool admin_token_is_disputed = false;     ///< Unless most of those have this one's.

  void serialize(auto& archive) {
    archive(troubles, most_have_this_build, most_have_another_build, may_be_replaced, against_changes, waiting_stores,
            awaits_stores, longest_retention, admin_token_is_disputed, advice);
  }
};

}  // namespace loomsplit::coordinator
