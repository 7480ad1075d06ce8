#include "store/node_watch.h"

#include <algorithm>
#include <atomic>

#include "base/sleep.h"
#include "store/placement.h"
#include "store/requests.h"

namespace loomsplit::store {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPeriod = 250ms;
constexpr Duration kTimeout = 1200ms;
constexpr Duration kSilentAfter = 2500ms;

}  // namespace

NodeWatch::NodeWatch(std::vector<NodeRef> nodes, net::Credentials credentials)
    : nodes_(std::move(nodes)), credentials_(std::move(credentials)), states_(nodes_.size()) {}

std::vector<std::string> NodeWatch::names_where(const std::function<bool(const State&)>& holds) const {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> names;
  for (size_t node = 0; node < nodes_.size(); ++node) {
    if (holds(states_[node])) names.push_back(nodes_[node].name);
  }
  return names;
}

std::vector<std::string> NodeWatch::silent() const { return names_where(&State::silent); }

std::vector<std::string> NodeWatch::short_of_room() const {
  return names_where([](const State& state) { return !state.silent && state.mark.ends_with(kShortOfRoom); });
}

std::vector<std::string> NodeWatch::read_only() const {
  return names_where([](const State& state) { return !state.silent && state.mark.find(kReadOnly) != Bytes::npos; });
}

std::vector<std::string> NodeWatch::full() const {
  return names_where([](const State& state) { return !state.silent && state.mark.find(kFull) != Bytes::npos; });
}

size_t NodeWatch::doubtful() const {
  const std::lock_guard lock(mutex_);
  return std::ranges::count_if(states_, [](const State& state) { return state.misses > 0; });
}

uint32_t NodeWatch::shortfall(size_t missing) const { return missing - std::min(missing, spares_among(nodes_)); }

std::stop_token NodeWatch::next_return() const {
  const std::lock_guard lock(mutex_);
  return next_return_.get_token();
}

std::vector<uint64_t> NodeWatch::leavers() const {
  const std::lock_guard lock(mutex_);
  std::vector<uint64_t> leavers;
  for (const State& state : states_) {
    if (state.leaver) leavers.push_back(*state.leaver);
  }
  return leavers;
}

void NodeWatch::tell_leaver(uint64_t leaver, bool is_needed) {
  const std::lock_guard lock(mutex_);
  for (State& state : states_) {
    if (state.leaver == leaver) state.is_needed = is_needed;
  }
}

Bytes NodeWatch::next_request(State& state) {
  const std::lock_guard lock(mutex_);
  const std::optional<bool> is_needed = std::exchange(state.is_needed, std::nullopt);
  if (!is_needed) return encode_request(PingRequest{});
  if (!*is_needed) state.leaver.reset();
  return encode_request(LeaveRequest{*is_needed});
}

/// After a miss it connects afresh, since TCP's own retries could hide the end of a cut for seconds.
void NodeWatch::watch(const std::stop_token& stop) {
  enum class Call : uint8_t { failed, under_way, answered };
  struct Line {
    std::atomic<Call> last = Call::failed;
    std::optional<net::RpcClient> client;
  };
  std::vector<Line> lines(nodes_.size());
  do {
    for (size_t node = 0; node < nodes_.size(); ++node) {
      Line& line = lines[node];
      const Call last = line.last.exchange(Call::under_way);
      if (last == Call::under_way) continue;
      if (last == Call::failed) line.client.emplace(nodes_[node].address, credentials_.towards(nodes_[node].name));
      line.client->start_call(next_request(states_[node]), kTimeout, [this, node, &line](net::RpcResult result) {
        const std::optional<Bytes> mark = mark_in(node, std::move(result));
        note(states_[node], mark);
        line.last = mark ? Call::answered : Call::failed;
      });
    }
  } while (sleep_for(kPeriod, stop));
}

std::optional<Bytes> NodeWatch::mark_in(size_t node, net::RpcResult result) {
  Bytes* reply = std::get_if<Bytes>(&result);
  if (reply == nullptr) return std::nullopt;
  const std::lock_guard lock(mutex_);
  if (tenures_.has_ended(node, tenures_.take_stamp(node, *reply, Clock::now()))) return std::nullopt;
  return std::move(*reply);
}

/// One miss is no silence, since this process may have been paused.
void NodeWatch::note(State& state, std::optional<Bytes> mark) {
  const std::lock_guard lock(mutex_);
  if (!mark) {
    state.silent = ++state.misses > 1 && Clock::now() - state.answered > kSilentAfter;
    return;
  }
  std::optional<uint64_t> leaver;
  if (const size_t place = mark->find(kLeaving); place != Bytes::npos) {
    leaver = std::hash<Bytes>()(mark->substr(0, place));
    mark->erase(place, kLeaving.size());
  }
  const std::optional<bool> is_needed = leaver == state.leaver ? state.is_needed : std::nullopt;
  if (state.silent || state.mark != *mark) std::exchange(next_return_, {}).request_stop();
  state = {.misses = 0, .mark = *mark, .leaver = leaver, .is_needed = is_needed};
}

}  // namespace loomsplit::store
