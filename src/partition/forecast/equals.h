#pragma once

#include "partition/forecast/survey.h"

namespace loomsplit::partition::forecast {

/// Numbers a loop's totals and scalars so that those with one number have the same bits in every iteration. Each hub
/// of a sum works out its own copies of them.
class Equals {
 public:
  explicit Equals(const Survey& survey) : survey_(survey) {}

  uint32_t number_of(NodeId id);

 private:
  using Numbers = std::vector<uint32_t>;

  uint32_t find_number(NodeId id);
  uint32_t number_of_merged(const Numbers& parts);
  uint32_t number_of_pairs(Numbers terms);
  uint32_t number_of_form(Op op, Attrs attrs, Numbers operands);

  const Survey& survey_;
  absl::flat_hash_map<NodeId, uint32_t> numbers_;
  absl::flat_hash_map<std::tuple<Op, Attrs, Numbers>, uint32_t> forms_;
  absl::flat_hash_map<uint32_t, Numbers> merged_;  ///< The pieces whose accumulators a number has in it.
};

}  // namespace loomsplit::partition::forecast
