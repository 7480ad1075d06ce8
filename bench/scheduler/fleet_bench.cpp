// The scheduler on a large cluster, in virtual time: its own processor time, and a run's useful time under faults.
//
// usage: fleet_bench [MACHINES [WORKERS OF EACH [TEAM]]]
//        fleet_bench wide|uneven [--help]
#include <CLI/CLI.hpp>
#include <cmath>
#include <numbers>

#include "fleet.h"

namespace loomsplit::coordinator {
namespace {

using namespace std::chrono_literals;

void time_scheduler(uint32_t machines, uint32_t each, uint32_t team) {
  constexpr Duration kScene = 10s;
  const uint32_t all = machines * each, wide = std::min({all, partition::kMaxWorkers, 256 * team});
  Fleet fleet(machines, each, team);
  fleet.measure(fmt::format("{} workers join", all), [&] { fleet.join(); });
  fleet.pass(2s);
  fleet.measure("idle", [&] { fleet.pass(kScene); });
  const auto start_wide = [&] {
    fleet.submit(wide, /*checkpoint_every=*/2);
    fleet.await_starts();
  };
  fleet.measure(fmt::format("a run of {} starts", wide), start_wide);
  for (uint32_t used = 2 * wide; used <= all; used += wide) start_wide();
  fleet.pass(5s);
  fleet.measure("full of those, with checkpoints every 2 s", [&] { fleet.pass(kScene); });
  fleet.measure("and 100 runs of 8 a second", [&] {
    fleet.pass(kScene, [&] { fleet.submit(8, /*checkpoint_every=*/0); });
    fleet.await_starts();
  });
  fleet.measure("one more wide run starts", start_wide);
}

struct Ordeal {
  uint32_t machines = 0, each = 0, team = 0, workers = 0;
  Costs costs;
  double seconds = 7200, between_losses = 600, between_elections = 1800;
  std::optional<double> checkpoint_every;
};

/// A transfer takes the processor time that was measured on small machines: 1.13 s for 512 MiB to a partner, and by
/// estimate a third more for each of the store's three copies. Tunnels lost more, as `--quick-share 0.4 --store-share
/// 0.15` does. See journal/useful-time.md.
Ordeal wide_run() {
  constexpr double kLink = 25e9 / 8;
  return {130, 64, 32, 8192,
          Costs{.state_bytes = 500'000'000'000,
                .links = {kLink},
                .stretch = 1.3,
                .pause_ns = 0.02,
                .quick_share = 0.08,
                .store_share = 0.04,
                .storage_nodes = 16,
                .node_link = kLink,
                .start = 2s,
                .compile = 20s,
                .step = 50ms}};
}

/// As in journal/where-the-time-goes.md: a share takes 2.5 s on the median link, 4.7 s at 90% and 12.4 s at the worst.
Ordeal uneven_machines() {
  constexpr uint64_t kShare = 384 << 20;
  constexpr uint32_t kMachines = 65;
  std::vector<double> links;
  for (uint32_t machine = 0; machine < kMachines; ++machine) {
    const double rank = (machine * 27 + 14) % kMachines / (kMachines - 1.0);
    links.push_back(kShare / (rank < 0.9 ? 2.5 * std::pow(4.7 / 2.5, (rank - 0.5) / 0.4)
                                         : 4.7 * std::pow(12.4 / 4.7, (rank - 0.9) / 0.1)));
  }
  return {kMachines, 4, 4, 256,
          Costs{.state_bytes = 64 * kShare,
                .links = links,
                .stretch = 2.7,
                .pause_ns = 0.2,
                .quick_share = 0.27,
                .store_share = 0.15,
                .node_link = kShare / 2.5,
                .start = 2s,
                .compile = 2s,
                .step = 100ms}};
}

/// Each fault comes somewhere in its period. The places are spread evenly, so that few faults give a fair mean.
void endure(const Ordeal& ordeal) {
  const auto spread = [](int64_t number, double step) { return std::fmod(static_cast<double>(number) * step, 1.0); };
  Fleet fleet(ordeal.machines, ordeal.each, ordeal.team, ordeal.costs);
  fleet.join();
  fleet.pass(5s);
  fleet.submit(ordeal.workers, ordeal.checkpoint_every);
  fleet.await_starts();
  int64_t losses = 0, elections = 0;
  const auto is_due = [&](double second, int64_t count, double period, double step) {
    return period > 0 && second >= period * (static_cast<double>(count) + 0.05 + 0.9 * spread(count + 1, step));
  };
  fleet.measure("the scheduler", [&] {
    for (int second = 0; second < ordeal.seconds; ++second) {
      if (is_due(second, losses, ordeal.between_losses, std::numbers::phi))
        fleet.lose_machine(spread(++losses, std::numbers::sqrt3), /*away=*/from_seconds(ordeal.between_losses / 10));
      if (is_due(second, elections, ordeal.between_elections, std::numbers::sqrt2)) ++elections, fleet.elect(5s);
      fleet.pass(1s);
    }
  });
  const Fleet::Account& account = fleet.account();
  const auto percent = [&](double seconds) { return 100 * seconds / account.all; };
  fmt::print("{} losses, {} elections, {} attempts, {} checkpoints\n", losses, elections, account.attempts,
             account.checkpoints);
  fmt::print("{:.1f}% useful, {:.1f}% quick checkpoints, {:.1f}% durable ones, {:.1f}% stalled, {:.1f}% done twice\n",
             percent(account.useful), percent(account.quick), percent(account.durable), percent(account.stalled),
             percent(account.redone()));
}

int endure(Ordeal ordeal, int argc, char** argv) {
  CLI::App app("One run's useful time, while machines lose power and schedulers die.");
  app.option_defaults()->always_capture_default();
  app.add_option("--machines", ordeal.machines, "In the cluster");
  app.add_option("--seconds", ordeal.seconds);
  app.add_option("--between-losses", ordeal.between_losses, "0 for none");
  app.add_option("--between-elections", ordeal.between_elections, "0 for none");
  app.add_option("--checkpoint-every", ordeal.checkpoint_every);
  app.add_option("--stretch", ordeal.costs.stretch, "A transfer's time, over that of its bare bytes");
  app.add_option("--quick-share", ordeal.costs.quick_share, "Of the pace, lost while copying to partners");
  app.add_option("--store-share", ordeal.costs.store_share, "Of the pace, lost while storing");
  app.add_option("--storage-nodes", ordeal.costs.storage_nodes);
  CLI11_PARSE(app, argc, argv);
  endure(ordeal);
  return 0;
}

}  // namespace
}  // namespace loomsplit::coordinator

int main(int argc, char** argv) {
  using namespace loomsplit::coordinator;
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const std::string_view scene = argc > 1 ? argv[1] : "";
  if (scene == "wide") return endure(wide_run(), argc - 1, argv + 1);
  if (scene == "uneven") return endure(uneven_machines(), argc - 1, argv + 1);
  const auto given = [&](int index, int otherwise) { return index < argc ? std::stoi(argv[index]) : otherwise; };
  time_scheduler(given(1, 512), given(2, 128), given(3, 32));
}
