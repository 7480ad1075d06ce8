#include "sim/cluster/scribe.h"

namespace loomsplit::sim::cluster {

using namespace coordinator;

Scribe::Scribe(Stage& stage, std::string key, uint64_t count) : stage_(stage), key_(std::move(key)), count_(count) {
  stage.world.after(0s, [this] { act(); });
}

void Scribe::act() {
  done_ = number_ == count_;
  if (done_) return;
  if (stage_.random.chance(0.3)) courier_.restart();
  const std::string number = std::to_string(++number_);
  courier_.read({{}, call::Renew{}}, [this, number](const std::optional<Reply>& lease) {
    if (!lease) return hear(std::nullopt);
    const call::Apply apply{{.values = {{key_, number}}, .answer = number}, std::get<Lease>(*lease)};
    stage_.world.after(0s, [this, apply] {
      courier_.change({{"scribe"}, apply}, 0.5, [this](const std::optional<Reply>& reply) { hear(reply); });
    });
  });
}

void Scribe::hear(const std::optional<Reply>& reply) {
  if (const auto* answer = reply ? std::get_if<JsonText>(&*reply) : nullptr) {
    Register& written = stage_.etcd.registers[key_];
    expect(*answer == std::to_string(number_) && written.values.contains(number_),
           "lost: write {} of {} is acknowledged as {}, and isn't durable", number_, key_, *answer);
    written.acknowledged = number_;
  }
  const bool is_refused = reply && std::holds_alternative<Problem>(*reply);
  expect(!is_refused || !stage_.etcd.registers[key_].values.contains(number_),
         "once: write {} of {} is refused, and has taken effect", number_, key_);
  stage_.world.after(stage_.world.delay(500ms), [this] { act(); });
}

}  // namespace loomsplit::sim::cluster
