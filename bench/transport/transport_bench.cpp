// Times the transport alone, with one process for each worker, on this machine.
//
//   transport_bench tcp|shm WORKERS PATTERN [BYTES [WORK_US [ROUNDS]]]
//
// PATTERN is "ring" (exchange with both neighbours) or "treeR" (up a tree of radix R, and down again).
// Each worker is busy for WORK_US before each round.

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/error.h"
#include "cores/waiter.h"

namespace {

using namespace loomsplit;
using namespace std::chrono_literals;
using transport::Rank;

constexpr int kRepeats = 7;

struct Settings {
  bool shared_memory = true;
  int workers = 0;
  int radix = 0;  ///< 0 for a ring.
  size_t bytes = 0;
  Duration work{};
  int rounds = 0;
};

class Player final : transport::Receiver {
 public:
  Player(const Settings& settings, int rank, std::atomic<uint16_t>* ports, const Descriptor& board)
      : settings_(settings),
        board_(board, rank),
        mesh_({.incarnation = uint64_t(getppid()) << 16 | (rank + 1),
               .credentials = net::Credentials("transport bench"),
               .shared_memory = settings.shared_memory,
               .on_shared_packet = [this](uint32_t place) { board_.note_work_for(place); }}),
        waiter_(mesh_, board_),
        packet_(settings.bytes, 'x'),
        inbox_(settings.workers) {
    waiter_.set_rank({uint32_t(rank), uint32_t(settings.workers)});
    choose_peers(rank);
    ports[rank] = mesh_.address().port;
    std::vector<transport::Peer> peers;
    for (const auto* group : {&children_, &parents_}) {
      for (const Rank peer : *group) {
        while (ports[peer] == 0) std::this_thread::sleep_for(1ms);
        peers.push_back({peer, uint64_t(getppid()) << 16 | (peer + 1), {"127.0.0.1", ports[peer]}, true, peer});
      }
    }
    communicator_ = mesh_.open({1, 1}, peers, [](const transport::PeerFailure& failure) {
      fmt::print(stderr, "peer {} failed: {}\n", failure.peer, failure.message);
      _exit(1);
    });
    communicator_->start(*this);
  }

  /// Microseconds a round, for each repeat, ascending.
  std::vector<double> play() {
    std::vector<double> times;
    for (int repeat = -1; repeat < kRepeats; ++repeat) {
      const Instant start = Clock::now();
      for (int round = 0; round < settings_.rounds; ++round) play_round();
      if (repeat >= 0) times.push_back(to_seconds(Clock::now() - start) * 1e6 / settings_.rounds);
    }
    communicator_->finish();
    for (const Instant end = Clock::now() + 100ms; Clock::now() < end;) mesh_.sleep(100ms);
    std::ranges::sort(times);
    return times;
  }

 private:
  void choose_peers(int rank) {
    const int count = settings_.workers;
    const int radix = settings_.radix;
    if (radix == 0) {
      parents_.push_back((rank + 1) % count);
      if (count > 2) parents_.push_back((rank + count - 1) % count);
      return;
    }
    int stride = 1;
    for (; stride < count && rank % (stride * radix) == 0; stride *= radix) {
      for (int child = rank + stride; child < std::min(count, rank + stride * radix); child += stride) {
        children_.insert(children_.begin(), child);
      }
    }
    if (rank != 0) parents_.push_back(rank - rank % (stride * radix));
  }

  void play_round() {
    if (settings_.work > Duration::zero()) {
      for (const Instant end = Clock::now() + settings_.work; Clock::now() < end;) {
      }
    }
    for (const Rank child : children_) await(child);
    send_to(parents_);
    for (const Rank parent : parents_) await(parent);
    send_to(children_);
  }

  void send_to(const std::vector<Rank>& peers) {
    packets_.clear();
    for (const Rank peer : peers) packets_.emplace_back(peer, packet_);
    communicator_->send(packets_);
  }

  void await(Rank peer) {
    while (inbox_[peer] == 0) {
      const Instant now = Clock::now();
      waiter_.wait(now, now + 1s, never_);
    }
    --inbox_[peer];
  }

  void receive(Rank from, ByteView packet) noexcept override {
    packet.copy(packet_.data(), packet_.size());
    ++inbox_[from];
  }

  const Settings settings_;
  cores::Scoreboard board_;
  transport::Mesh mesh_;
  cores::Waiter waiter_;
  const std::atomic<bool> never_ = false;
  std::vector<Rank> children_, parents_;
  Bytes packet_;
  std::vector<transport::Packets::value_type> packets_;
  std::vector<int> inbox_;
  std::unique_ptr<transport::Communicator> communicator_;
};

Settings parse(const std::vector<std::string>& words) {
  require(words.size() >= 3 && (words[0] == "tcp" || words[0] == "shm") && std::stoi(words[1]) >= 2 &&
              (words[2] == "ring" || (words[2].starts_with("tree") && std::stoi(words[2].substr(4)) >= 2)),
          "usage: transport_bench tcp|shm WORKERS ring|treeR [BYTES [WORK_US [ROUNDS]]]");
  const auto number = [&](size_t at, int otherwise) { return at < words.size() ? std::stoi(words[at]) : otherwise; };
  return {.shared_memory = words[0] == "shm",
          .workers = number(1, 0),
          .radix = words[2] == "ring" ? 0 : std::stoi(words[2].substr(4)),
          .bytes = size_t(number(3, 48)),
          .work = std::chrono::microseconds(number(4, 0)),
          .rounds = number(5, 1000)};
}

}  // namespace

int main(int argc, char** argv) try {
  const Settings settings = parse({argv + 1, argv + argc});
  auto* ports = static_cast<std::atomic<uint16_t>*>(
      mmap(nullptr, settings.workers * sizeof(uint16_t), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  const Descriptor board = cores::Scoreboard::make_memory();
  for (int rank = 0; rank < settings.workers; ++rank) {
    if (fork() != 0) continue;
    const std::vector<double> times = Player(settings, rank, ports, board).play();
    if (rank == 0) fmt::print("{:.2f} us a round ({:.2f}-{:.2f})\n", times[kRepeats / 2], times.front(), times.back());
    return 0;
  }
  bool failed = false;
  for (int status = 0; wait(&status) > 0;) failed |= status != 0;
  return failed ? 1 : 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
