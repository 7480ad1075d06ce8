#include "store/site/repair.h"

#include <absl/cleanup/cleanup.h>

#include "base/codec.h"
#include "store/requests.h"

namespace loomsplit::store {
namespace {

/// Nothing if the node has no site's store.
std::optional<uint64_t> reserve(NodeSet& nodes, const Digest& digest, size_t home, const std::stop_token& stop) {
  try {
    return codec::decode<Reservation>(call(nodes, home, encode_request(ReserveRequest{{digest}}), stop)).id;
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::invalid) throw;
    return std::nullopt;
  }
}

/// Hashing every object would make a new disk wait for all the site's data. So one on which all holders agree goes
/// unread: they have nothing better.
std::optional<SiteObject> object_to_copy(NodeSet& nodes, const Digest& digest, std::span<const size_t> holders,
                                         const std::stop_token& stop) {
  const Bytes request = encode_request(LocateRequest{{digest}});
  Inquiry inquiry(nodes, stop);
  for (const size_t holder : holders) inquiry.ask(holder, request);
  std::map<size_t, SiteObject> objects;
  while (const std::optional<Answer> answer = inquiry.next()) {
    if (!answer->error) objects[answer->node] = codec::decode<Whereabouts>(answer->reply).object;
  }
  const auto is_the_first = [&](const auto& entry) { return entry.second == objects.begin()->second; };
  const bool all_agree = objects.size() == holders.size() && std::ranges::all_of(objects, is_the_first);
  for (const auto& [holder, object] : objects) {
    if (all_agree || vouches_for(nodes, holder, object, Scrutiny::afresh, stop)) return object;
  }
  return std::nullopt;
}

}  // namespace

bool vouches_for(NodeSet& nodes, size_t node, const SiteObject& object, Scrutiny scrutiny,
                 const std::stop_token& stop) {
  try {
    const Bytes reply = call(nodes, node, encode_request(JudgeRequest{object, scrutiny}), stop);
    return codec::decode<Verdict::Kind>(reply) == Verdict::good;
  } catch (const Error&) {
    if (stop.stop_requested()) throw;
    return false;
  }
}

void expect_one_location(NodeSet& nodes) {
  const auto probe = [&, name = random_nonce()](size_t node, ProbeStep step) -> std::optional<bool> {
    try {
      return codec::decode<bool>(call(nodes, node, encode_request(ProbeRequest{name, step}), {}));
    } catch (const Error& error) {
      // Release 0.4.0 knows no probes.
      if (step == ProbeStep::look && error.kind() != ErrorKind::invalid) throw;
      return std::nullopt;
    }
  };
  for (size_t maker = 0; maker < nodes.refs().size(); ++maker) {
    const absl::Cleanup tidy = [&] { probe(maker, ProbeStep::remove); };
    if (probe(maker, ProbeStep::make) != true) continue;
    for (size_t node = 0; node < nodes.refs().size(); ++node) {
      if (probe(node, ProbeStep::look) != false) continue;
      fail(ErrorKind::unavailable,
           "the storage nodes {} and {} use different sites' stores: compare their `location`, server and mount",
           nodes.refs()[maker].name, nodes.refs()[node].name);
    }
    return;
  }
}

PointerCopy copy_pointer(NodeSet& nodes, const Digest& digest, size_t home, std::span<const size_t> holders,
                         const std::stop_token& stop) {
  const std::optional<uint64_t> reservation = reserve(nodes, digest, home, stop);
  const std::optional<SiteObject> object = object_to_copy(nodes, digest, holders, stop);
  if (!object) return PointerCopy::needs_bytes;
  if (!reservation) return PointerCopy::lacks_site;
  try {
    call(nodes, home, encode_request(PointRequest{*object, Grace::brief, kNoClaim, *reservation}), stop);
    return PointerCopy::made;
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::invalid) return PointerCopy::needs_bytes;
    if (error.kind() != ErrorKind::unavailable || stop.stop_requested()) throw;
    return PointerCopy::lacks_site;
  }
}

}  // namespace loomsplit::store
