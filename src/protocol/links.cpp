#include "protocol/links.h"

#include "base/codec.h"
#include "protocol/encoding.h"

namespace loomsplit::protocol {
namespace {

/// After the machine's name, in place of a worker's number.
constexpr std::string_view kAllWorkers = "/*";

template <class Variant, class Message>
bool is_kind(ByteView message) {
  static const Bytes kind = codec::encode(static_cast<int32_t>(Variant(Message()).index()));
  return message.starts_with(kind);
}

/// How a `Hello` begins in every build.
struct Greeting {
  int32_t kind = 0;
  std::string build;
  std::string id;

  void serialize(auto& archive) { archive(kind, build, id); }
};

struct Opening {
  Greeting greeting;
  LinkOpening link;

  void serialize(auto& archive) { archive(greeting, link.token, link.is_bulk, link.seekers); }
};

}  // namespace

Bytes encode(const LinkOpening& opening) {
  return codec::encode(Opening{{.build = this_build(), .id = opening.machine + std::string(kAllWorkers)}, opening});
}

std::optional<LinkOpening> as_link_opening(ByteView message) {
  if (!is_kind<ToScheduler, Hello>(message)) return std::nullopt;
  Greeting greeting;
  codec::Reader(message).read(greeting);
  if (greeting.build != this_build() || !greeting.id.ends_with(kAllWorkers)) return std::nullopt;
  LinkOpening opening = codec::decode<Opening>(message).link;
  opening.machine = greeting.id.substr(0, greeting.id.size() - kAllWorkers.size());
  return opening;
}

Bytes encode(const std::vector<Seeker>& seekers) { return codec::encode(seekers); }

std::vector<Seeker> decode_seekers(ByteView note) { return codec::decode<std::vector<Seeker>>(note); }

Seeker seeker_in(ByteView hello) {
  require(is_kind<ToScheduler, Hello>(hello), "a worker's call began with no hello");
  codec::Reader reader(hello);
  Greeting greeting;
  reader.read(greeting);
  Seeker seeker{std::move(greeting.id)};
  reader.read(seeker.incarnation);
  return seeker;
}

bool is_welcome(ByteView to_worker) { return is_kind<ToWorker, Welcome>(to_worker); }
bool is_schedulers_heartbeat(ByteView to_worker) { return is_kind<ToWorker, SchedulerHeartbeat>(to_worker); }
bool is_workers_heartbeat(ByteView to_scheduler) { return is_kind<ToScheduler, WorkerHeartbeat>(to_scheduler); }

}  // namespace loomsplit::protocol
