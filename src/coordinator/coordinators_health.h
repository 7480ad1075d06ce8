#pragma once

#include <string>
#include <vector>

namespace loomsplit::coordinator {

/// What is known of all coordinators' machines, this one included, without etcd.
struct CoordinatorsHealth {
  std::vector<std::string> troubles;  ///< For an operator, such as why one waits.
  bool most_have_this_build = false;

  void serialize(auto& archive) { archive(troubles, most_have_this_build); }
};

}  // namespace loomsplit::coordinator
