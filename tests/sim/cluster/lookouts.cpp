#include "sim/cluster/lookouts.h"

#include "sim/cluster/term.h"

namespace loomsplit::sim::cluster {

using namespace coordinator;

Lookouts::Lookouts(Stage& stage, std::function<void(int)> hand_over) : stage_(stage), hand_over_(std::move(hand_over)) {
  stage.lookouts = this;
  report();
}

void Lookouts::hear(int number, const protocol::Hello& hello) {
  if (number != stage_.terms.back()->coordinator_id()) posts_[number].callers.hear(hello, stage_.world.now());
}

void Lookouts::report() {
  constexpr Duration kStoreSilentAfter = 2500ms;
  stage_.world.after(kReachPeriod, [this] { report(); });
  const Instant now = stage_.world.now();
  Term& term = *stage_.terms.back();
  for (int number = 0; number < kCoordinatorCount; ++number) {
    Post& post = posts_[number];
    if (stage_.reaches_store(number)) post.store_answered = now;
    const bool elected = number == term.coordinator_id();
    const bool lacks_store = now - post.store_answered > (elected ? kStoreSilentAfter : Duration{});
    call::Reach reach{.name = std::to_string(number),
                      .elected = elected,
                      .stranded = post.callers.stranded(now),
                      .store_shortfall = lacks_store ? 1U : 0U};
    term.call({{.admin = true}, std::move(reach)}, [this, &term](const std::optional<Reply>& reply) {
      const auto* successor = reply ? &std::get<std::optional<Successor>>(*reply) : nullptr;
      if (successor == nullptr || !*successor || &term != stage_.terms.back()) return;
      stage_.write(fmt::format("handover: {}", (*successor)->reason));
      hand_over_(std::stoi((*successor)->name));
    });
  }
}

}  // namespace loomsplit::sim::cluster
