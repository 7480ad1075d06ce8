#include "store/site/repair.h"

#include "base/codec.h"
#include "store/requests.h"

namespace loomsplit::store {
namespace {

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

PointerCopy copy_pointer(NodeSet& nodes, const Digest& digest, size_t home, std::span<const size_t> holders,
                         const std::stop_token& stop) {
  bool has_answered = false;
  try {
    const auto reservation =
        codec::decode<Reservation>(call(nodes, home, encode_request(ReserveRequest{{digest}}), stop));
    const std::optional<SiteObject> object = object_to_copy(nodes, digest, holders, stop);
    if (!object) return PointerCopy::needs_bytes;
    has_answered = true;
    call(nodes, home, encode_request(PointRequest{*object, Grace::brief, kNoClaim, reservation.id}), stop);
    return PointerCopy::made;
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::invalid) return PointerCopy::needs_bytes;
    if (error.kind() == ErrorKind::unavailable && has_answered && !stop.stop_requested())
      return PointerCopy::lacks_site;
    throw;
  }
}

}  // namespace loomsplit::store
