#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <tuple>
#include <utility>

namespace loomsplit::coordinator {

/// Who has accused whom of being out of reach.
template <class Party>
class Complaints {
 public:
  void add(const Party& reporter, const Party& accused) {
    if (reporter == accused) return;
    evidence_[reporter].partners.insert(accused);
    evidence_[accused].partners.insert(reporter);
    evidence_[accused].accusers.insert(reporter);
  }
  bool empty() const { return evidence_.empty(); }

  /// Takes out whoever is cut off from the most others, and says from whom. Those that are `known_to_be_faulty` come
  /// first, and a tie goes against the more accused.
  std::pair<Party, std::set<Party>> take_most_to_blame(const auto& known_to_be_faulty) {
    const auto weight = [&](const auto& item) {
      return std::tuple(known_to_be_faulty(item.first), item.second.partners.size(), item.second.accusers.size());
    };
    auto worst = evidence_.extract(std::ranges::max_element(evidence_, {}, weight));
    for (const Party& partner : worst.mapped().partners) {
      Evidence& other = evidence_.at(partner);
      other.accusers.erase(worst.key());
      other.partners.erase(worst.key());
      if (other.partners.empty()) evidence_.erase(partner);
    }
    return {std::move(worst.key()), std::move(worst.mapped().partners)};
  }

 private:
  struct Evidence {
    std::set<Party> partners;
    std::set<Party> accusers;
  };

  std::map<Party, Evidence> evidence_;
};

}  // namespace loomsplit::coordinator
