// Packets between worker processes.
//
// The compute thread does the I/O itself, in `Communicator::send`, `Mesh::poll` and `Mesh::sleep`. A second thread, the
// keeper, sends heartbeats over the same connections, judges silence, and takes over the I/O while the compute thread
// is away in a long kernel. One lock covers both; the compute thread holds it only while it moves bytes,
// and copies long packets without it.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/time.h"
#include "net/credentials.h"
#include "transport/frame.h"
#include "transport/link_timer.h"
#include "transport/process_key.h"

namespace loomsplit::transport {

/// A worker's number within an attempt.
using Rank = uint16_t;

/// As a peer: all the other members of the communicator's bulletin.
constexpr Rank kEveryone = UINT16_MAX;

/// Packets that leave together, each with its peer.
using Packets = std::span<const std::pair<Rank, ByteView>>;

struct Peer {
  Rank rank = 0;
  uint64_t incarnation = 0;
  net::Address address;
  bool same_machine = false;
  uint32_t place = 0;  ///< Among its machine's workers.
  uint8_t berth = 0;   ///< See `AttemptKey`. The peer may be in this very process.
};

struct PeerFailure {
  Rank peer = 0;
  bool silent = false;  ///< Otherwise the connection broke, or couldn't be made.
  std::string message;
};

/// Of the watched peers, by incarnation.
struct LinkTroubles {
  std::vector<uint64_t> quiet_peers;  ///< Nothing has shown for a third of the timeout that they can be reached.
  std::vector<uint64_t> lossy_peers;  ///< Packets for them keep getting lost.
  bool is_swamped = false;            ///< So many are lost in all that a few dials may well fail too.
  bool is_crowded = false;            ///< Within the timeout, packets have got through late, or after losses.
};

/// Called at most once for a communicator, on any thread, with the mesh locked. It must not block or call the mesh.
using FailureHandler = std::function<void(const PeerFailure&)>;

class Receiver {
 public:
  virtual ~Receiver() = default;
  /// Called inside `Mesh::poll` and `Mesh::sleep`. It may send. The view is valid during the call only.
  virtual void receive(Rank from, ByteView packet) noexcept = 0;
};

struct MeshOptions {
  uint64_t incarnation = 0;  ///< From `incarnation_for`.
  net::Credentials credentials;
  net::Address listen{"127.0.0.1", 0};
  bool shared_memory = true;
  Duration silence_timeout = std::chrono::seconds(3);
  /// Called with a peer's `place` once a packet is in the memory that they share.
  std::function<void(uint32_t place)> on_shared_packet;
  /// How long packets wait for their communicator to be opened. If that happens later still, the communicator fails.
  /// On a full link, a worker's order can come minutes after its peers'.
  Duration early_packet_timeout = std::chrono::minutes(10);
  uint64_t early_packet_bytes = UINT64_MAX;  ///< The same goes for more than this.
  /// Called on the compute thread, before and after it hands over packets that may take seconds to copy.
  std::function<void(bool begins)> on_long_delivery;
  ProcessKey key;  ///< The one that `incarnation` stands for.
};

class Switchboard;
struct CommunicatorState;

/// One attempt's use of the mesh. Each packet arrives once, whole, or else the failure handler of a communicator at one
/// end or the other is called. Thread-safe; it must not outlive its mesh.
class Communicator {
 public:
  Communicator(Switchboard& switchboard, std::unique_ptr<CommunicatorState> state);
  ~Communicator();

  /// Packets are kept until this is called, and handed over by the next `poll`.
  void start(Receiver& receiver);

  /// For an attempt whose workers all share one machine's memory, and have rank 0 as a peer: lets them send to
  /// `kEveryone`. All must call it. Such a packet goes out only while the communicator is open.
  void open_bulletin(Rank rank, Rank members);

  /// Never blocks. What the connection can't take at once is kept, and goes out until the communicator closes.
  /// Within a machine, several packets take little longer than one does.
  void send(Packets packets);
  void send(Rank peer, ByteView packet) { send({{{peer, packet}}}); }

  /// This worker owes nothing more and needs nothing more, so its peers stop watching it. It still watches those that
  /// haven't finished, since they may lack its last packets.
  void finish();

  /// Once this returns, neither the receiver nor the failure handler is called, and later packets are dropped.
  /// So are unsent ones: close only when the attempt is over for all. The receiver must not call it.
  void close();

  /// Whether a long packet is on its way in, and making progress, or a peer is late. Takes no lock.
  bool receiving() const;

  /// Whether a peer, or a peer's peer and so on, is known to be on another machine. Takes no lock.
  bool spans_machines() const;

 private:
  Switchboard& switchboard_;
  std::unique_ptr<CommunicatorState> state_;
};

/// Connections are made on demand, one for each pair of processes, and stay open across communicators.
class Mesh {
 public:
  explicit Mesh(const MeshOptions& options);
  ~Mesh();

  const net::Address& address() const;

  /// Any thread. Starts to connect to the peers, and to watch them.
  std::unique_ptr<Communicator> open(AttemptKey key, const std::vector<Peer>& peers, FailureHandler on_failure);

  /// Compute thread. Moves what bytes it can without waiting, and returns whether there were any.
  bool poll();

  /// Compute thread. Like `poll`, but waits for bytes, for `wake`, or for the timeout. It may return sooner.
  void sleep(Duration timeout);

  /// Compute thread. Between these two, short packets for one socket are gathered, to leave in one write.
  /// If the end is long in coming, the keeper sends them.
  void begin_batch();
  void end_batch();

  /// Compute thread. Whether, as of the last `poll`, all input comes through shared memory.
  bool uses_only_rings() const;

  /// Any thread. Ends the current `sleep`, or else the next. Takes no lock.
  void wake();

  /// Any thread. This machine may be cut off, so idle connections are dropped unless they answer. Takes no lock.
  void doubt_links();

  /// Any thread. It never waits for the compute thread.
  LinkTroubles troubles() const;

  /// The medians over connected peers on other machines. Takes no lock.
  LinkTimes link_times() const;

 private:
  std::unique_ptr<Switchboard> switchboard_;
};

}  // namespace loomsplit::transport
