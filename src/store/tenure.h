// Keeps a replaced storage node from counting as a copy, though it runs on and clients are still connected to it.
//
// The records give each process that takes a node's place a higher *tenure*, and coordinators tell all nodes of all
// tenures. An answer that counts bears a *stamp*: its node's own tenure, and those that it has heard of. Every majority
// with a replaced node has another member, whose stamp gives it away. Repair counts only once all nodes have heard.
// A lone node has no such other: see `NodeSet::follow_name`.
#pragma once

#include <algorithm>
#include <map>
#include <optional>

#include "store/client.h"

namespace loomsplit::store {

struct Tenant {
  std::string process;  ///< Random. A disk's label won't do, since a successor may have a copy of the disk.
  uint64_t tenure = 0;

  bool operator==(const Tenant&) const = default;
  void serialize(auto& archive) { archive(process, tenure); }
};

/// By node.
using Tenants = std::map<std::string, Tenant>;

/// What a node has been told since it started.
struct Tenancy {
  Tenant own;
  Tenants latest;

  void hear(const Tenants& tenants);
  void serialize(auto& archive) { archive(own, latest); }
};

/// Ends a request that wants a stamp, and a reply that has one.
constexpr std::string_view kStampSign = "(tenure)";

void append_stamp(Bytes& reply, const Tenancy& tenancy);

/// What a client has gathered from stamps.
class KnownTenures {
 public:
  explicit KnownTenures(std::span<const NodeRef> nodes) : nodes_(nodes), known_(nodes.size()) {}

  /// Takes the stamp off a node's reply, and gives that node's tenure. Release 0.3.0 has neither.
  std::optional<uint64_t> take_stamp(size_t from, Bytes& reply, Instant now);
  uint64_t latest() const { return std::ranges::max(known_, {}, &Known::tenure).tenure; }
  bool has_ended(size_t node, std::optional<uint64_t> tenure) const { return tenure && *tenure < known_[node].tenure; }

 private:
  struct Known {
    uint64_t tenure = 0;
    Instant confirmed;
  };

  std::span<const NodeRef> nodes_;
  std::vector<Known> known_;
};

}  // namespace loomsplit::store
