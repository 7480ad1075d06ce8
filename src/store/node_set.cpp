#include "store/node_set.h"

#include <algorithm>
#include <set>

#include "net/socket.h"
#include "store/placement.h"
#include "store/requests.h"

namespace loomsplit::store {
namespace {

constexpr auto kAvoidFor = std::chrono::seconds(5);
constexpr int kSlowFactor = 4;
/// On a full link, a connection that loses packets stands still for about this long.
constexpr Duration kLongestGap = std::chrono::seconds(1);
constexpr int kTypicalOfLast = 8;
constexpr uint64_t kMaxUnansweredBytes = uint64_t{64} << 20;
/// Added to each request's bytes, so that their number is bounded too.
constexpr uint64_t kRequestOverheadBytes = uint64_t{64} << 10;

Answer failure(const NodeSet& nodes, size_t node, ErrorKind kind, std::string_view message) {
  return {.node = node, .error = Error(kind, fmt::format("storage node {}: {}", nodes.refs()[node].name, message))};
}

Error replaced_error(const NodeSet& nodes, size_t node) {
  return failure(nodes, node, ErrorKind::unavailable, "another has taken the place of the one that answered")
      .error.value();
}

}  // namespace

NodeSet::NodeSet(std::vector<NodeRef> nodes, const net::Credentials& credentials, const ClientOptions& options)
    : refs_(std::move(nodes)),
      options_(options),
      avoid_until_(refs_.size()),
      loads_(2 * refs_.size()),
      reached_(loads_.size()) {
  require(!refs_.empty(), "the store has no nodes");
  std::set<std::string> names;
  std::set<net::Address> addresses;
  for (const NodeRef& node : refs_) {
    // One disk must not count as two copies.
    require(names.insert(node.name).second, "two storage nodes are named '{}'", node.name);
    require(addresses.insert(node.address).second, "two storage nodes are at {}", net::to_string(node.address));
    for (int line = 0; line < 2; ++line)
      clients_.emplace_back(node.address, credentials.towards(node.name), net::ChannelLimits(),
                            net::Timeouts::standstill);
  }
}

NodeSet::~NodeSet() {
  const std::lock_guard lock(mutex_);
  is_closing_ = true;
}

size_t NodeSet::copies() const { return copies_among(refs_); }

std::vector<size_t> NodeSet::homes(const Digest& digest) const {
  std::vector<size_t> ranking = rank_nodes(refs_, digest);
  ranking.resize(copies());
  return ranking;
}

std::vector<size_t> NodeSet::read_order(const Digest& digest) {
  std::vector<size_t> ranking = rank_nodes(refs_, digest);
  std::ranges::stable_partition(std::span(ranking).first(copies()),
                                [&](size_t node) { return refs_[node].name == options_.near; });
  const Instant now = Clock::now();
  const std::lock_guard lock(mutex_);
  std::ranges::stable_partition(ranking, [&](size_t node) { return avoid_until_[node] <= now; });
  return ranking;
}

std::vector<size_t> NodeSet::write_order(const Digest& digest) {
  std::vector<size_t> order = homes(digest);
  const Instant now = Clock::now();
  const std::lock_guard lock(mutex_);
  std::ranges::stable_sort(order, {}, [&](size_t node) {
    return std::tuple(avoid_until_[node] > now, refs_[node].name != options_.near,
                      loads_[line_to(node, false)].unanswered_bytes + loads_[line_to(node, true)].unanswered_bytes);
  });
  return order;
}

Instant NodeSet::overdue_at(size_t node, Instant asked, Duration patience) {
  const Instant now = Clock::now();
  const std::lock_guard lock(mutex_);
  Duration lately = latest_;
  for (size_t other = 0; other < refs_.size(); ++other) {
    const size_t line = line_to(other, true);
    if (other != node && !loads_[line].asked.empty() && now < clients_[line].last_moved() + kLongestGap)
      lately = std::max(lately, now - *loads_[line].asked.begin());
  }
  const Instant moved = std::max(asked, clients_[line_to(node, true)].last_moved());
  return std::min(moved + patience + std::min(lately, kLongestGap),
                  asked + std::max(patience, kSlowFactor * std::max(typical_, lately)));
}

uint64_t NodeSet::latest_tenure() {
  const std::lock_guard lock(mutex_);
  return tenures_.latest();
}

bool NodeSet::avoids(size_t node) {
  const std::lock_guard lock(mutex_);
  return avoid_until_[node] > Clock::now();
}

void NodeSet::avoid(size_t node) {
  const std::lock_guard lock(mutex_);
  avoid_until_[node] = Clock::now() + kAvoidFor;
}

uint64_t NodeSet::follow_name() {
  const uint64_t moves = refs_.size() == 1 ? net::moves_of(refs_[0].address) : 0;
  if (moves <= moves_) return moves;
  const std::lock_guard lock(mutex_);
  for (net::RpcClient& client : clients_) client.reconnect();
  moves_ = std::max(moves_.load(), moves);
  return moves;
}

Answer NodeSet::read_answer(size_t node, size_t line, bool is_stamped, net::RpcResult result) {
  if (const Error* error = std::get_if<Error>(&result)) return failure(*this, node, error->kind(), error->what());
  Answer answer{.node = node, .reply = std::get<Bytes>(std::move(result))};
  if (!is_stamped) return answer;
  reached_[line] = answer.tenure = tenures_.take_stamp(node, answer.reply, Clock::now());
  if (!is_closing_) leave_replaced_nodes();
  if (tenures_.has_ended(node, answer.tenure)) answer.error = replaced_error(*this, node);
  return answer;
}

void NodeSet::leave_replaced_nodes() {
  for (size_t node = 0; node < refs_.size(); ++node) {
    for (const size_t line : {line_to(node, false), line_to(node, true)}) {
      if (!tenures_.has_ended(node, reached_[line])) continue;
      reached_[line].reset();
      clients_[line].reconnect();
    }
  }
}

void Inquiry::ask(size_t node, ByteView request, uint64_t reply_bytes) {
  const uint64_t cost = request.size() + reply_bytes + kRequestOverheadBytes;
  const uint64_t awaited = reply_bytes > kRequestOverheadBytes ? reply_bytes : 0;
  unsent_.push_back({node, request, {}, cost, awaited, Clock::now()});
  ++unanswered_;
}

void Inquiry::ask(size_t node, ByteView request, ByteView payload) {
  ask(node, request);
  unsent_.back().payload = payload;
  unsent_.back().cost += payload.size();
}

void Inquiry::flush() {
  std::unique_lock lock(nodes_.mutex_);
  send_what_fits(lock);
}

std::optional<Answer> Inquiry::next(Instant until) {
  nodes_.follow_name();
  std::unique_lock lock(nodes_.mutex_);
  while (unanswered_ > 0) {
    if (stop_.stop_requested()) fail(ErrorKind::unavailable, "the store's client was told to stop");
    send_what_fits(lock);
    if (!inbox_->answers.empty()) {
      Answer answer = std::move(inbox_->answers.front());
      inbox_->answers.pop_front();
      --unanswered_;
      lock.unlock();
      const bool has_moved = answer.moves < nodes_.follow_name() && !answer.error;
      if (has_moved) answer.error = replaced_error(nodes_, answer.node);
      const bool is_replaced = has_moved || (answer.error && answer.tenure);
      if (!is_replaced || !ask_again(answer.node)) return answer;
      lock.lock();
      continue;
    }
    if (Clock::now() >= until) break;
    const Instant wake = unsent_.empty() ? Clock::now() + nodes_.options().timeout : deadline_of(unsent_.front());
    if (!unsent_.empty()) nodes_.waiting_for_room_.insert(&inbox_->changed);
    inbox_->changed.wait_until(lock, stop_, std::min(until, wake), [this] {
      return !inbox_->answers.empty() || std::ranges::any_of(unsent_, std::bind_front(&Inquiry::has_room, this));
    });
    nodes_.waiting_for_room_.erase(&inbox_->changed);
  }
  return std::nullopt;
}

std::optional<Answer> Inquiry::next(const std::function<Instant()>& until) {
  for (Instant limit = until();;) {
    if (std::optional<Answer> answer = next(limit); answer || unanswered_ == 0) return answer;
    if (limit = until(); limit <= Clock::now()) return std::nullopt;
  }
}

std::vector<Answer> Inquiry::take_replaced(std::vector<Answer>& answers) {
  const std::lock_guard lock(nodes_.mutex_);
  std::vector<Answer> replaced;
  std::erase_if(answers, [&](const Answer& answer) {
    if (!nodes_.tenures_.has_ended(answer.node, answer.tenure)) return false;
    replaced.push_back(answer);
    ask_again(answer.node);
    return true;
  });
  return replaced;
}

bool Inquiry::ask_again(size_t node) {
  const auto first = std::ranges::find(sent_, node, &Unsent::node);
  if (std::ranges::count(sent_, node, &Unsent::node) != 1) return false;
  unsent_.emplace_back(*first).asked = Clock::now();
  ++unanswered_;
  return true;
}

size_t Inquiry::Unsent::line() const {
  return NodeSet::line_to(node, std::max<uint64_t>(payload.size(), awaited) >= kLargeBytes);
}

Instant Inquiry::deadline_of(const Unsent& unsent) const {
  return std::max(unsent.asked, nodes_.clients_[unsent.line()].last_transfer()) + nodes_.options().timeout;
}

bool Inquiry::has_room(const Unsent& unsent) const {
  const NodeSet::Load& load = nodes_.loads_[unsent.line()];
  uint64_t bulk_bytes = 0;
  if (load.unanswered_bytes > 0 && unsent.line() == NodeSet::line_to(unsent.node, true)) {
    for (size_t node = 0; node < nodes_.refs().size(); ++node)
      bulk_bytes += nodes_.loads_[NodeSet::line_to(node, true)].unanswered_bytes;
  }
  return load.unanswered_bytes < kMaxUnansweredBytes && bulk_bytes < nodes_.options().max_bulk_bytes &&
         (unsent.awaited == 0 || load.awaited_bytes < nodes_.options().max_awaited_bytes);
}

void Inquiry::send_what_fits(std::unique_lock<std::mutex>& lock) {
  for (const Unsent& unsent : std::exchange(unsent_, {})) {
    if (Clock::now() >= deadline_of(unsent)) {
      inbox_->answers.push_back(
          failure(nodes_, unsent.node, ErrorKind::unavailable, "it hasn't answered earlier requests"));
    } else if (has_room(unsent)) {
      nodes_.loads_[unsent.line()].unanswered_bytes += unsent.cost;
      nodes_.loads_[unsent.line()].awaited_bytes += unsent.awaited;
      nodes_.loads_[unsent.line()].asked.insert(unsent.asked);
      sent_.push_back(unsent);
      lock.unlock();
      send(unsent);
      lock.lock();
    } else {
      unsent_.push_back(unsent);
    }
  }
}

void Inquiry::send(const Unsent& unsent) {
  ByteView request = unsent.request;
  auto done = [stamped = is_stamped(decode_request(request)), &nodes = nodes_, inbox = inbox_, node = unsent.node,
               line = unsent.line(), cost = unsent.cost, awaited = unsent.awaited, asked = unsent.asked,
               moves = nodes_.moves_.load()](net::RpcResult result) {
    const std::lock_guard lock(nodes.mutex_);
    Answer answer = nodes.read_answer(node, line, stamped, std::move(result));
    answer.moves = moves;
    const bool silent = answer.error && answer.error->kind() == ErrorKind::unavailable;
    nodes.loads_[line].unanswered_bytes -= cost;
    nodes.loads_[line].awaited_bytes -= awaited;
    nodes.loads_[line].asked.erase(nodes.loads_[line].asked.find(asked));
    nodes.avoid_until_[node] = silent ? Clock::now() + kAvoidFor : Instant();
    // An answer that lost to another node's says nothing about what is normal.
    if (!answer.error && cost >= kLargeBytes && inbox.use_count() > 1) {
      nodes.latest_ = Clock::now() - asked;
      nodes.typical_ += (nodes.latest_ - nodes.typical_) / kTypicalOfLast;
    }
    inbox->answers.push_back(std::move(answer));
    inbox->changed.notify_one();
    for (std::condition_variable_any* waiter : nodes.waiting_for_room_) waiter->notify_one();
  };
  nodes_.clients_[unsent.line()].start_call(unsent.request, deadline_of(unsent) - Clock::now(), std::move(done),
                                            unsent.payload);
}

Bytes call(NodeSet& nodes, size_t node, ByteView request, const std::stop_token& stop) {
  Inquiry inquiry(nodes, stop);
  inquiry.ask(node, request);
  Answer answer = inquiry.next().value();
  if (answer.error) throw *answer.error;
  return std::move(answer.reply);
}

}  // namespace loomsplit::store
