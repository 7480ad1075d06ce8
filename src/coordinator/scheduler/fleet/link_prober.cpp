#include "coordinator/scheduler/fleet/link_prober.h"

#include <algorithm>

namespace loomsplit::coordinator {
namespace {

constexpr size_t kProbeBytes = 512 << 10;
constexpr size_t kMachinesProbed = 4;
/// The first ones open TCP's window.
constexpr uint32_t kProbesAMachine = 4;
/// Heartbeats wait behind a probe, so a link that is this slow gets no more.
constexpr Duration kSlowProbe = std::chrono::milliseconds(200);

constexpr uint32_t kEchoes = 4;

void send_probe(Worker& worker, Host& host) {
  worker.probing.sent = host.now();
  if (worker.probing.echoes_left > 0) return host.send(worker.channel, protocol::LinkProbe{});
  ++worker.probing.count;
  host.send_later(worker.channel, [] { return protocol::LinkProbe{Bytes(kProbeBytes, 0)}; });
}

/// One stream can be much slower than the port that it shares with others. This tells by how much.
void probe_together(const std::vector<Worker*>& workers, Host& host) {
  double nanoseconds = 0;
  for (const Worker* worker : workers) nanoseconds += worker->byte_ns * kProbeBytes;
  const auto is_done = [](const Worker* worker) { return worker->crowded.count >= kProbesAMachine; };
  if (workers.size() < 2 || from_seconds(1e-9 * nanoseconds) > kSlowProbe || std::ranges::any_of(workers, is_done))
    return;
  for (Worker* worker : workers) {
    worker->crowded.is_awaited = true;
    send_probe(*worker, host);
  }
}

double byte_time(const Worker& worker, Duration took) {
  const double nanoseconds = 1e9 * to_seconds(took);
  return std::max(nanoseconds / 2, nanoseconds - 1000 * worker.round_trip_us) / kProbeBytes;
}

}  // namespace

void probe_links(WorkerPool& pool, Host& host) {
  Worker *next = nullptr, *wanted = nullptr;
  std::vector<Worker*> probed;
  size_t machines = 0;
  for (Worker* worker : pool.by_id()) {
    if (!worker->connected()) continue;
    if (worker->probing.sent) return;
    if (worker->probing.wanted) wanted = worker;
    if (worker->hello.place != 0) continue;
    ++machines;
    if (worker->probing.count > 0) probed.push_back(worker);
    if (worker->probing.count == 0 && worker->round_trip_us > 0) next = worker;
  }
  if (wanted != nullptr) {
    wanted->probing = {.echoes_left = kEchoes};
    return send_probe(*wanted, host);
  }
  if (machines > 1 && probed.size() < kMachinesProbed && next != nullptr) return send_probe(*next, host);
  probed.resize(std::min(probed.size(), kMachinesProbed));
  probe_together(probed, host);
}

void hear_probe(Worker& worker, Host& host) {
  require(worker.probing.sent.has_value(), "it answered a probe that wasn't sent");
  const Duration took = host.now() - *std::exchange(worker.probing.sent, std::nullopt);
  if (Crowded& crowded = worker.crowded; std::exchange(crowded.is_awaited, false)) {
    if (crowded.count++ == 0 || byte_time(worker, took) < crowded.byte_ns) crowded.byte_ns = byte_time(worker, took);
    return;
  }
  if (worker.probing.echoes_left > 0) {
    worker.echo = worker.probing.echoes_left-- == kEchoes ? took : std::min(worker.echo, took);
    return send_probe(worker, host);
  }
  worker.probing.quickest = std::min(worker.probing.quickest, took);
  if (worker.probing.count < kProbesAMachine && took < kSlowProbe) return send_probe(worker, host);
  worker.byte_ns = byte_time(worker, worker.probing.quickest);
}

}  // namespace loomsplit::coordinator
