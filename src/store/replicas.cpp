#include "store/replicas.h"

#include <algorithm>

#include "base/codec.h"
#include "store/requests.h"
#include "store/seals.h"
#include "store/unreadable.h"

namespace loomsplit::store {
namespace {

/// A node may be quiet for as long as a disk of this speed takes, beyond the fixed delay.
constexpr double kSlowBytesPerSecond = 50e6;
/// In units of `hedge_after`. The system takes megabytes at once, and the node then syncs them.
constexpr int kPatienceWithPuts = 10;
/// How long a home that could break a tie is waited for. After that, the chunk is uploaded again.
constexpr auto kTieBreakTime = std::chrono::seconds(1);

class Failures {
 public:
  void add(const Error& error) { errors_.push_back(error); }
  bool empty() const { return errors_.empty(); }

  /// The kind of error, if any, that more than `tolerated` nodes gave.
  std::optional<ErrorKind> shared_by_more_than(size_t tolerated) const {
    for (const Error& error : errors_) {
      if (std::cmp_greater(std::ranges::count(errors_, error.kind(), &Error::kind), tolerated)) return error.kind();
    }
    return std::nullopt;
  }

  /// It is `unavailable`, unless enough nodes agree on a cause that a retry won't cure.
  Error sum_up(std::string message, size_t tolerated) const {
    for (const Error& error : errors_) message += fmt::format("; {}", error.what());
    const std::optional<ErrorKind> kind = shared_by_more_than(tolerated);
    return {kind == ErrorKind::refused || kind == ErrorKind::denied ? *kind : ErrorKind::unavailable, message};
  }

 private:
  std::vector<Error> errors_;
};

/// Asks one node after another, moving on when one fails or is overdue. Gives nothing if they all have no copy.
std::optional<Bytes> search(NodeSet& nodes, const ChunkRef& chunk, ByteView request, uint64_t bytes,
                            const std::stop_token& stop) {
  const std::vector<size_t> order = nodes.read_order(chunk.digest);
  const Duration patience =
      nodes.options().hedge_after + from_seconds(static_cast<double>(bytes) / kSlowBytesPerSecond);
  const auto is_sound = [&](ByteView reply) {
    if (reply.size() < bytes) return request.ends_with(kTakesPass);
    return reply.size() == bytes && (bytes < chunk.bytes || digest_of(reply) == chunk.digest);
  };
  Inquiry inquiry(nodes, stop);
  Failures failures;
  for (size_t asked = 0; asked < order.size() || inquiry.unanswered() > 0;) {
    if (asked < order.size()) inquiry.ask(order[asked++], request, bytes);
    std::optional<Answer> answer = inquiry.next([&, since = Clock::now()] {
      if (asked == order.size()) return Instant::max();
      return bytes < kLargeBytes ? since + patience : nodes.overdue_at(order[asked - 1], since, patience);
    });
    if (!answer) {
      nodes.avoid(order[asked - 1]);
    } else if (answer->error) {
      if (answer->error->kind() != ErrorKind::not_found) failures.add(*answer->error);
    } else if (is_sound(answer->reply)) {
      return std::move(answer->reply);
    } else {
      failures.add(Error(ErrorKind::unavailable, "a copy was damaged on its way"));
    }
  }
  if (failures.empty()) return std::nullopt;
  const std::string message = fmt::format("can't read the chunk {} now", to_hex(chunk.digest));
  throw Unreadable(failures.sum_up(message, order.size() - 1), chunk);
}

Bytes find_copy(NodeSet& nodes, const ChunkRef& chunk, const Request& wanted, uint64_t bytes,
                const std::stop_token& stop, ByteView wish = "") {
  require(chunk.bytes <= kMaxChunkBytes, "a chunk of {} bytes is over the limit of {}", chunk.bytes, kMaxChunkBytes);
  // Look twice: repair may have moved the chunk to a node that had answered, from one that hadn't yet.
  for (const ByteView ending : {wish, kSearchesSite}) {
    const Bytes request = encode_request(wanted, seals_of({&chunk, 1}).append(ending));
    if (std::optional<Bytes> found = search(nodes, chunk, request, bytes, stop)) return std::move(*found);
  }
  fail(ErrorKind::not_found, "no storage node has the chunk {}", to_hex(chunk.digest));
}

}  // namespace

/// A large chunk goes to a majority of its homes, which pass it on later. At any sign of trouble the rest get it at
/// once.
Seal write_copies(NodeSet& nodes, const Digest& digest, ByteView bytes, Grace grace, Claim claim) {
  const std::vector<size_t> homes = nodes.write_order(digest);
  const PutRequest put{digest, grace, claim};
  const auto first = std::span(homes).first(bytes.size() >= kLargeBytes ? nodes.majority() : homes.size());
  auto rest = std::span(homes).subspan(first.size());
  const Bytes plain = encode_request(put);
  std::map<size_t, Bytes> pass_on;
  for (size_t i = 0; i < rest.size(); ++i)
    pass_on[first[i]] = encode_request(PassOnRequest{put, nodes.refs()[rest[i]].name});
  std::vector<size_t> awaited(first.begin(), first.end());
  Inquiry inquiry(nodes);
  for (const size_t home : first) inquiry.ask(home, pass_on.contains(home) ? pass_on.at(home) : plain, bytes);
  const auto overdue_at = [&, since = Clock::now()](size_t home) {
    return nodes.overdue_at(home, since, kPatienceWithPuts * nodes.options().hedge_after);
  };
  const auto latest = [&] { return std::ranges::min(awaited, {}, overdue_at); };

  const size_t tolerated = nodes.copies() - nodes.majority();
  Seal seal = kNoSeal;
  Failures failures;
  for (std::vector<Answer> stored; stored.size() < nodes.majority();) {
    if (inquiry.unanswered() == 0 || failures.shared_by_more_than(tolerated))
      throw failures.sum_up("can't store a chunk", tolerated);
    const std::optional<Answer> answer =
        inquiry.next([&] { return rest.empty() ? Instant::max() : overdue_at(latest()); });
    const bool keeps_it = answer && pass_on.contains(answer->node) && !will_pass_on(answer->reply);
    if (!answer) {
      nodes.avoid(latest());
    } else if (!answer->error) {
      stored.push_back(*answer);
      seal = std::max(seal, seal_at(answer->reply, 0));
      std::erase(awaited, answer->node);
    } else {
      failures.add(*answer->error);
    }
    const bool has_lost_one = !inquiry.take_replaced(stored).empty();
    if (!rest.empty() && (!answer || answer->error || has_lost_one || keeps_it)) {
      for (const size_t home : std::exchange(rest, {})) inquiry.ask(home, plain, bytes);
      inquiry.flush();
    }
  }
  return seal;
}

Bytes read_any_copy(NodeSet& nodes, const ChunkRef& chunk, uint64_t offset, uint64_t bytes,
                    const std::stop_token& stop) {
  return find_copy(nodes, chunk, ReadRequest{chunk, offset, bytes}, bytes, stop);
}

std::variant<Bytes, SitePass> read_any_copy(NodeSet& nodes, const ChunkRef& chunk, std::span<const StridedRange> ranges,
                                            bool takes_pass) {
  const uint64_t bytes = bytes_in(ranges);
  const bool is_one = ranges.size() == 1 && ranges[0].count == 1;
  const Request wanted = is_one ? Request(ReadRequest{chunk, ranges[0].offset, bytes})
                                : GatherRequest{chunk, {ranges.begin(), ranges.end()}};
  Bytes reply = find_copy(nodes, chunk, wanted, bytes, {}, takes_pass ? kTakesPass : "");
  if (reply.size() < bytes) return codec::decode<SitePass>(reply);
  return reply;
}

std::vector<ChunkRef> keep_copies(NodeSet& nodes, std::span<const ChunkRef> chunks, Grace grace, Claim claim,
                                  const Uploader& uploader) {
  struct Tally {
    size_t held = 0;
    size_t answers = 0;
  };
  std::vector<Tally> tallies(chunks.size());
  std::vector<std::vector<size_t>> asked_about(nodes.refs().size());
  for (size_t i = 0; i < chunks.size(); ++i) {
    for (const size_t home : nodes.homes(chunks[i].digest)) asked_about[home].push_back(i);
  }

  std::vector<Bytes> requests(asked_about.size());
  Inquiry inquiry(nodes);
  for (size_t node = 0; node < asked_about.size(); ++node) {
    KeepRequest request{.grace = grace, .claim = claim};
    for (const size_t i : asked_about[node]) request.chunks.push_back(chunks[i]);
    const Bytes payload = seals_of(request.chunks) + (grace == Grace::sent ? describe(uploader) : "");
    if (!request.chunks.empty()) inquiry.ask(node, requests[node] = encode_request(request, payload));
  }

  const size_t tolerated = nodes.copies() - nodes.majority();
  const auto is_decided = [&](const Tally& t) { return t.held >= nodes.majority() || t.answers - t.held > tolerated; };
  const auto is_heard = [&](const Tally& t) { return is_decided(t) || t.answers >= nodes.majority(); };
  const auto count = [&](const Answer& answer, int weight) {
    for (size_t position = 0; position < answer.reply.size(); ++position) {
      Tally& tally = tallies[asked_about[answer.node].at(position)];
      tally.held += answer.reply[position] == 1 ? weight : 0;
      tally.answers += weight;
    }
  };
  std::vector<Answer> counted;
  Failures failures;
  while (!std::ranges::all_of(tallies, is_decided)) {
    const bool only_ties_left = std::ranges::all_of(tallies, is_heard);
    const std::optional<Answer> answer = inquiry.next(only_ties_left ? Clock::now() + kTieBreakTime : Instant::max());
    if (!answer && only_ties_left) break;
    if (!answer) throw failures.sum_up("can't tell which chunks the store has", tolerated);
    if (answer->error) failures.add(*answer->error);
    if (!answer->error) count(counted.emplace_back(*answer), 1);
    for (const Answer& replaced : inquiry.take_replaced(counted)) count(replaced, -1);
  }

  std::vector<ChunkRef> missing;
  for (size_t i = 0; i < chunks.size(); ++i) {
    if (tallies[i].held < nodes.majority()) missing.push_back(chunks[i]);
  }
  return missing;
}

}  // namespace loomsplit::store
