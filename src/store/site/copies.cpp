#include "store/site/copies.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "base/sleep.h"
#include "store/requests.h"
#include "store/seals.h"

namespace loomsplit::store {
namespace {

constexpr Duration kShunnedFor = std::chrono::seconds(10), kKnockEvery = std::chrono::seconds(2);
constexpr int kMostRounds = 4;

/// By node.
struct Reservations : std::map<size_t, Reservation> {
  size_t without_site = 0;
};

/// Once `enough` have answered, the others get only a moment. Repair makes up for those.
Reservations reserve(NodeSet& nodes, ByteView request, std::span<const size_t> homes, size_t enough) {
  Inquiry inquiry(nodes);
  for (const size_t home : homes) inquiry.ask(home, request);
  std::vector<size_t> awaited(homes.begin(), homes.end());
  Reservations reservations;
  Instant deadline = Instant::max();
  while (const std::optional<Answer> answer = inquiry.next(deadline)) {
    std::erase(awaited, answer->node);
    if (!answer->error) reservations[answer->node] = codec::decode<Reservation>(answer->reply);
    if (answer->error && answer->error->kind() == ErrorKind::invalid) ++reservations.without_site;
    if (reservations.size() + awaited.size() < enough) break;
    if (reservations.size() < enough) continue;
    if (std::ranges::all_of(awaited, [&](size_t home) { return nodes.avoids(home); })) break;
    deadline = Clock::now() + nodes.options().hedge_after;
  }
  return reservations;
}

std::optional<Whereabouts> locate(NodeSet& nodes, const LocateRequest& wanted, std::span<const size_t> holders) {
  const Bytes request = encode_request(wanted);
  Inquiry inquiry(nodes);
  for (const size_t holder : holders) inquiry.ask(holder, request);
  while (const std::optional<Answer> answer = inquiry.next()) {
    if (!answer->error) return codec::decode<Whereabouts>(answer->reply);
  }
  return std::nullopt;
}

/// Gives the answers of those that have taken it. Once there are `enough`, the others get only a moment. Gives none if
/// a node speaks against the object: it may lie in a location that is being given up, or have failed to sync.
std::vector<Answer> point(NodeSet& nodes, PointRequest request, const Reservations& reservations, size_t enough) {
  std::deque<Bytes> requests;
  Inquiry inquiry(nodes);
  for (const auto& [home, reservation] : reservations) {
    request.reservation = reservation.id;
    inquiry.ask(home, requests.emplace_back(encode_request(request)));
  }
  std::vector<Answer> taken;
  Instant deadline = Instant::max();
  while (const std::optional<Answer> answer = inquiry.next(deadline)) {
    if (answer->error && answer->error->kind() == ErrorKind::invalid) return {};
    if (!answer->error) taken.push_back(*answer);
    inquiry.take_replaced(taken);
    deadline = taken.size() < enough ? Instant::max() : Clock::now() + nodes.options().hedge_after;
  }
  return taken;
}

void tell_homes(NodeSet& nodes, const ChunkRef& chunk, const Request& news) {
  const Bytes request = encode_request(news);
  Inquiry inquiry(nodes);
  for (const size_t home : nodes.homes(chunk.digest)) inquiry.ask(home, request);
  inquiry.flush();
}

}  // namespace

SiteCopies::SiteCopies(NodeSet& nodes, std::string machine)
    : nodes_(nodes),
      machine_(std::move(machine)),
      visitor_({.silence = nodes.options().timeout, .retrying = nodes.options().timeout, .lateness = {}}) {}

std::optional<ChunkRef> SiteCopies::write(ByteView bytes, Grace grace, Claim claim) {
  const uint64_t tenure = nodes_.latest_tenure();
  if (is_shunned() || absent_in_ == tenure) return std::nullopt;
  const Proof proof = proof_of(bytes);
  ChunkRef chunk = chunk_proved_by(proof);
  const Possession possession{chunk.digest, proof};
  const std::string checksum = is_folder_ ? "" : s3::checksum_of(bytes);
  const Bytes request = encode_request(ReserveRequest{possession}, checksum);
  const Reservations reservations = reserve(nodes_, request, nodes_.homes(chunk.digest), nodes_.majority());
  if (reservations.size() < nodes_.majority()) {
    if (reservations.without_site > 0) absent_in_ = tenure;
    return std::nullopt;
  }
  std::vector<size_t> holders;
  for (const auto& [home, reservation] : reservations) {
    if (reservation.copy == Copy::bytes) return std::nullopt;
    if (reservation.copy == Copy::pointer) holders.push_back(home);
  }

  const size_t namer = reservations.begin()->first;
  std::optional<Whereabouts> unspent = reservations.at(namer).fresh;
  is_folder_ = !unspent->pass.server;
  if (unspent->pass.server && checksum.empty()) return std::nullopt;

  std::optional<Whereabouts> place = locate(nodes_, {possession}, holders);
  const bool is_there = visit(chunk, reservations.at(namer).fresh.pass, [&] {
    if (place && holds(place->pass, bytes)) return;
    place.reset();
    if (!unspent) unspent = codec::decode<Reservation>(call(nodes_, namer, request, {})).fresh;
    const Whereabouts fresh = std::exchange(unspent, std::nullopt).value();
    visitor_.write(fresh.pass, bytes, checksum);
    place = fresh;
  });
  if (!is_there || !place) return std::nullopt;
  report_visit(chunk, place->pass);

  const std::vector<Answer> taken = point(nodes_, {place->object, grace, claim}, reservations, nodes_.majority());
  for (const Answer& answer : taken) chunk.seal = std::max(chunk.seal, seal_at(answer.reply, 0));
  return taken.size() >= nodes_.majority() ? std::optional(chunk) : std::nullopt;
}

bool SiteCopies::holds(const SitePass& pass, ByteView bytes) {
  const auto found = std::make_unique_for_overwrite<char[]>(bytes.size());
  return visitor_.read(pass, {found.get(), bytes.size()}, Caching::bypass) &&
         ByteView(found.get(), bytes.size()) == bytes;
}

bool SiteCopies::read(const ChunkRef& chunk, const SitePass& pass, std::span<char> out) {
  bool is_found = false;
  visit(chunk, pass, [&] { is_found = visitor_.read(pass, out, Caching::use); });
  if (is_found) report_visit(chunk, pass);
  return is_found && digest_of({out.data(), out.size()}) == chunk.digest;
}

bool SiteCopies::visit(const ChunkRef& chunk, const SitePass& pass, const std::function<void()>& action) {
  for (int round = 1;; ++round) {
    const Instant began = Clock::now();
    try {
      as_site_failure(action);
      served_at_ = Clock::now();
      return true;
    } catch (const Error& error) {
      // A server that serves others meanwhile is only crowded, and the nodes would be more so.
      if (served_at_.load() > began && round < kMostRounds) continue;
      complain(chunk, error);
      if (Clock::now() - began >= visitor_.way().slow_failure()) shun_until_it_answers(chunk, pass);
      return false;
    }
  }
}

void SiteCopies::shun_until_it_answers(const ChunkRef& chunk, const SitePass& pass) {
  const std::lock_guard lock(knocker_mutex_);
  if (is_silent_) return;
  knocker_ = std::jthread([this, chunk, pass](const std::stop_token& stop) {
    while (sleep_for(kKnockEvery, stop)) {
      try {
        as_site_failure([&] { visitor_.knock(pass, stop); });
        break;
      } catch (const Error& error) {
        if (!stop.stop_requested()) complain(chunk, error);
      }
    }
    const std::lock_guard at_end(knocker_mutex_);
    is_silent_ = false;
  });
  is_silent_ = true;
}

void SiteCopies::report_visit(const ChunkRef& chunk, const SitePass& pass) {
  // A worker beside a storage node has that node's keys and files.
  if (pass.server || std::ranges::count(nodes_.refs(), machine_, &NodeRef::name) > 0 || has_reported_.exchange(true))
    return;
  tell_homes(nodes_, chunk, VisitRequest{own_account()});
}

void SiteCopies::complain(const ChunkRef& chunk, const Error& error) {
  const Instant now = Clock::now();
  if (shunned_until_.exchange(now + kShunnedFor) > now) return;
  spdlog::warn("{}; the storage nodes stand in", error.what());
  tell_homes(nodes_, chunk, ComplaintRequest{fmt::format("{} {}", machine_, error.what())});
}

}  // namespace loomsplit::store
