// Decides which stores are the cluster's. No I/O.
//
// Each store has a label that names its cluster and itself, and the records name one store for each node. No other
// store takes writes, counts as a copy, is collected, or says that a chunk is missing.
//
// A bare mount point looks like a new disk, and what is written there vanishes under the mount. So a store that takes
// another's place is *on trial* until all nodes serve at once, and only one may be. Every write then reaches a store
// that isn't. Anything more takes an operator's word.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "store/requests.h"

namespace loomsplit::launch {

/// The id of a store that an earlier release made, until it is labelled with one that begins so.
inline constexpr char kInheritedStore[] = "inherited";

/// What the records say of one node's store.
struct Place {
  std::string store = kInheritedStore;
  uint64_t mark = 0;  ///< A store hears of it only once it is durable, so one with a higher mark knows later records.
  bool on_trial = false;
  bool recovered = false;  ///< The records may be older or newer than the store, and name another.
  bool given_up = false;   ///< An operator has declared its disk lost.

  bool unseen = false;   ///< They have yet to see a store here that bears the cluster's id.
  bool adopted = false;  ///< The store that an earlier release made here has its label, so no other lacks one.
  bool seals = false;    ///< Its node has been seen with the key.

  bool operator==(const Place&) const = default;
};

struct Roster {
  std::string cluster;
  std::string key;                      ///< For the chunks' seals.
  bool inherited = false;               ///< The cluster has had stores without labels.
  std::map<std::string, Place> places;  ///< By node.
  store::Tenants tenants;
  bool has_site = false;  ///< The site's store has been labelled, so one without the label is the wrong one.
  /// A recovery has lost `cluster`, which names its part of the site's store. An accepted store brings it back.
  bool is_provisional = false;

  bool operator==(const Roster&) const = default;
};

inline constexpr char kRosterKey[] = "stores/roster";

std::string to_json(const Roster& roster);
Roster roster_from_json(std::string_view text);

/// Whether that process has held the node's place, and the records name another.
bool has_lost_its_place(const Roster& roster, const std::string& node, const store::Tenancy& tenancy);
/// Gives it the place. Tenures start from the `date`, so as to pass those of records that were lost.
void grant_tenure(Roster& roster, const std::string& node, const store::Tenancy& tenancy, uint64_t date);

struct Judgement {
  std::string refusal;                ///< Empty if the node may serve the disk as it is.
  std::optional<store::Label> label;  ///< To be written, after which the disk is judged again.
  bool knows_later_records = false;
};

/// It holds only once the changes to `roster` are durable. `fresh_id` is for a store that has to be made.
Judgement judge_store(Roster& roster, const std::string& node, const store::Standing& standing, size_t nodes,
                      const std::string& fresh_id);

}  // namespace loomsplit::launch
