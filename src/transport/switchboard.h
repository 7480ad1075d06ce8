// The inside of a mesh: which communicators use which links.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/epoll.h>

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <span>
#include <thread>

#include "transport/bulletin.h"
#include "transport/connector.h"
#include "transport/early_frames.h"
#include "transport/link.h"
#include "transport/mesh.h"
#include "transport/silence.h"

namespace loomsplit::transport {

/// A link, with the communicators that depend on it.
struct Neighbour {
  struct User {
    CommunicatorState* communicator = nullptr;
    Rank rank = 0;   ///< The neighbour's, in that communicator.
    AttemptKey key;  ///< Of that rank's frames.
  };

  Neighbour(int poller, Incarnation incarnation) : link(poller, incarnation), destination{incarnation} {}

  Link link;
  PeerAddress destination;  ///< Only its incarnation is known until a communicator names the neighbour.
  std::vector<User> users;  ///< A communicator leaves once the neighbour has said goodbye to it.
  uint32_t place = 0;
  Silence silence;
  Silence::Signs signs;  ///< These two are since the last tick.
  bool was_overheard = false;
  int idle_ticks = 0;     ///< Since anything came, watched or not.
  int one_way_ticks = 0;  ///< In a row, in which packets came and none left.
  int64_t unconnected_ticks = 0;
  bool in_doubt = false;  ///< It is watched until it answers, even with no users.
};

struct CommunicatorState {
  struct Held {
    Rank from = 0;
    Bytes packet;
  };

  CommunicatorState(AttemptKey key, FailureHandler on_failure) : key(key), on_failure(std::move(on_failure)) {}

  AttemptKey key_to(Rank peer) const { return {key.run, key.attempt, berths.at(peer), key.berth}; }
  AttemptKey key_from(Rank peer) const { return {key.run, key.attempt, key.berth, berths[peer]}; }
  /// Calls `visit(neighbour, the key of frames to it)` for each peer in another process.
  void for_each_peer(const auto& visit) const {
    for (size_t rank = 0; rank < peers.size(); ++rank) {
      if (peers[rank]) visit(*peers[rank], key_to(rank));
    }
  }

  const AttemptKey key;
  FailureHandler on_failure;                      ///< Empty once called.
  std::vector<std::shared_ptr<Neighbour>> peers;  ///< By rank, with gaps.
  std::vector<uint8_t> berths;                    ///< So are these.
  std::vector<Rank> mates;                        ///< The peers in this process, which are no neighbours.
  std::optional<Bulletin> bulletin;
  Receiver* receiver = nullptr;
  std::vector<Held> held;  ///< Packets that came before `start`, are long, or were read by another thread.
  uint64_t sent_bytes = 0;
  bool finished = false;
  std::atomic<int> receiving_ticks = 0;
  std::atomic<bool> spans_machines = false;
};

/// See `Mesh` and `Communicator` for the public members.
class Switchboard {
 public:
  explicit Switchboard(const MeshOptions& options);

  const net::Address& address() const { return connector_->address(); }
  void open(CommunicatorState& communicator, const std::vector<Peer>& peers);
  void start(CommunicatorState& communicator, Receiver& receiver);
  void open_bulletin(CommunicatorState& communicator, Rank rank, Rank members);
  void send(CommunicatorState& communicator, Packets packets);
  void finish(CommunicatorState& communicator);
  void close(CommunicatorState& communicator);
  bool poll();
  void sleep(Duration timeout);
  void begin_batch();
  void end_batch();
  bool uses_only_rings() const { return !busy_sockets_.load(std::memory_order_relaxed); }
  void wake();
  void doubt_links() { doubted_ = true; }
  LinkTroubles troubles() const;
  LinkTimes link_times() const { return {round_trip_, message_time_}; }

 private:
  static constexpr int kTicksToTrust = kMostTimeouts * kTicksPerTimeout;
  /// The poller's key for events that only end a sleep.
  static constexpr uint64_t kWakeKey = 0;

  using Lock = std::unique_lock<std::recursive_mutex>;
  using Events = std::array<epoll_event, 64>;
  /// Only the compute thread may call receivers.
  enum class Delivery : bool { hold, direct };
  /// What the keeper sees of all links together, in one tick.
  struct Survey;

  const std::shared_ptr<Neighbour>& neighbour(Incarnation incarnation);
  void connected(Incarnation incarnation, std::unique_ptr<ByteStream> stream);
  void moved(Incarnation incarnation, std::unique_ptr<ByteStream> socket, bool dialed);
  void dial_failed(Incarnation incarnation, const std::string& why);
  void answered(Incarnation incarnation);
  void knocked(Incarnation incarnation, const TcpState& knock);
  void overheard(Incarnation incarnation);
  void drop(Neighbour& neighbour, bool silent, const std::string& why);
  void list_busy_links();

  void send_short(CommunicatorState& communicator, Packets packets);
  void send_long(CommunicatorState& communicator, Rank peer, ByteView packet);
  void watch_last_packet(Neighbour& neighbour);
  void nudge_overdue_links();

  bool poll_memory(Delivery delivery);
  bool poll_sockets(Delivery delivery);
  void service(std::span<const epoll_event> events, Delivery delivery);
  void route(Neighbour& from, const FrameHeader& header, ByteView body, Delivery delivery);
  void deliver(CommunicatorState& communicator, Rank from, ByteView packet, Delivery delivery);
  void hold(CommunicatorState& communicator, Rank from, Bytes packet);
  bool deliver_held(Lock& lock);
  void want_bells(bool wanted);

  // In mates.cpp.
  void send_to_mate(CommunicatorState& communicator, Rank mate, ByteView packet);
  void hold_from_mate(CommunicatorState& communicator, AttemptKey key, Bytes packet);

  // In posting.cpp.
  void pass_bulletin(CommunicatorState& communicator, Neighbour& to, ByteView request);
  void take_bulletins(SharedStream& from);
  bool poll_bulletins(Delivery delivery);
  void want_bulletins_bells();

  // In keeper.cpp.
  void keep(const std::stop_token& stop);
  void stand_in(Instant until, uint64_t polls);
  void pump_for_compute_thread();
  void tick();
  bool is_in_crowd(Neighbour& neighbour, const std::set<Incarnation>& handshaking);
  Survey survey_links();
  Silence::Signs take_signs(Neighbour& neighbour, const Survey& survey) const;
  void check(Neighbour& neighbour, const Survey& survey);
  bool judge_silence(Neighbour& neighbour);
  void give_up_on(Neighbour& neighbour, bool silent, const std::string& why);
  void publish_link_times();
  void publish_troubles();

  const MeshOptions options_;
  Descriptor poller_;
  Descriptor wake_event_;
  std::atomic<bool> woken_ = false;
  std::atomic<bool> doubted_ = false;
  std::atomic<Duration> round_trip_{}, message_time_{};
  mutable std::mutex troubles_mutex_;
  LinkTroubles troubles_;

  std::recursive_mutex mutex_;  ///< Receivers send while it is held.
  absl::flat_hash_map<Incarnation, std::shared_ptr<Neighbour>> neighbours_;
  std::vector<CommunicatorState*> communicators_;
  EarlyFrames early_{options_.early_packet_bytes};
  const CommunicatorState* delivering_to_ = nullptr;  ///< Without the lock.
  std::condition_variable_any delivered_;
  /// The shared-memory links that communicators use, which `poll` looks at directly. The others ring their bells.
  std::vector<std::shared_ptr<Neighbour>> busy_rings_;
  std::atomic<bool> busy_sockets_ = false;
  std::vector<std::shared_ptr<Neighbour>> batched_;  ///< Those whose links have gathered packets.
  Instant next_nudge_ = Instant::max();              ///< No link is overdue before this.
  bool batching_ = false;
  bool busy_links_changed_ = false;
  bool bells_wanted_ = true;
  bool holding_ = false;
  bool sleeping_ = false;
  uint64_t polls_ = 0;
  uint64_t ticks_ = 0;
  LossCount sent_lately_;
  int calm_ticks_ = kTicksToTrust;  ///< Since packets were lost or held up.
  int bulk_ticks_ = 0;              ///< The keeper's own: for so many more, it expects bulk.

  std::optional<Connector> connector_;
  std::jthread keeper_;
};

}  // namespace loomsplit::transport
