#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <utility>
#include <vector>

namespace loomsplit::coordinator {

/// Given at least one (reporter, accused) pair, finds who is cut off from the most others, and from whom. A tie goes
/// against the more accused.
template <class Party>
std::pair<Party, std::set<Party>> most_to_blame(const std::vector<std::pair<Party, Party>>& complaints) {
  struct Evidence {
    std::set<Party> partners;
    size_t accusations = 0;
  };
  std::map<Party, Evidence> evidence;
  for (const auto& [reporter, accused] : complaints) {
    evidence[reporter].partners.insert(accused);
    evidence[accused].partners.insert(reporter);
    ++evidence[accused].accusations;
  }
  const auto weight = [](const auto& item) { return std::pair(item.second.partners.size(), item.second.accusations); };
  const auto worst = std::ranges::max_element(evidence, {}, weight);
  return {worst->first, worst->second.partners};
}

}  // namespace loomsplit::coordinator
