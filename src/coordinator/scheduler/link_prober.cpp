#include "coordinator/scheduler/link_prober.h"

#include <algorithm>

namespace loomsplit::coordinator {
namespace {

constexpr size_t kProbeBytes = 512 << 10;
constexpr size_t kMachinesProbed = 3;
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

}  // namespace

void probe_links(WorkerPool& pool, Host& host) {
  Worker *next = nullptr, *wanted = nullptr;
  size_t probed = 0, machines = 0;
  for (auto& [id, worker] : pool.all()) {
    if (!worker.connected()) continue;
    if (worker.probing.sent) return;
    if (worker.probing.wanted) wanted = &worker;
    if (worker.hello.place != 0) continue;
    ++machines;
    if (worker.probing.count > 0) ++probed;
    if (worker.probing.count == 0 && worker.round_trip_us > 0) next = &worker;
  }
  if (wanted != nullptr) {
    wanted->probing = {.echoes_left = kEchoes};
    return send_probe(*wanted, host);
  }
  if (machines > 1 && probed < kMachinesProbed && next != nullptr) send_probe(*next, host);
}

void hear_probe(Worker& worker, Host& host) {
  require(worker.probing.sent.has_value(), "it answered a probe that wasn't sent");
  const Duration took = host.now() - *std::exchange(worker.probing.sent, std::nullopt);
  if (worker.probing.echoes_left > 0) {
    worker.echo = worker.probing.echoes_left-- == kEchoes ? took : std::min(worker.echo, took);
    return send_probe(worker, host);
  }
  worker.probing.quickest = std::min(worker.probing.quickest, took);
  if (worker.probing.count < kProbesAMachine && took < kSlowProbe) return send_probe(worker, host);
  const double nanoseconds = 1e9 * to_seconds(worker.probing.quickest);
  worker.byte_ns = std::max(nanoseconds / 2, nanoseconds - 1000 * worker.round_trip_us) / kProbeBytes;
}

}  // namespace loomsplit::coordinator
