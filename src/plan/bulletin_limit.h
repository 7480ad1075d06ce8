#pragma once

#include <cstddef>

namespace loomsplit::plan {

/// A bulletin has a place for each pair of its members.
constexpr size_t kMostBulletinMembers = 256;

}  // namespace loomsplit::plan
