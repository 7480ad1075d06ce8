#include "coordinator/service/recovery_grace.h"

#include <absl/strings/numbers.h>

#include "store/maintenance.h"

namespace loomsplit::coordinator {
namespace {

constexpr char kKey[] = "stores/spared";
constexpr Duration kWrittenEvery = std::chrono::minutes(10);

state::TransactionOp leaving(Duration left) {
  if (left <= Duration{}) return state::TransactionOp::erase(kKey);
  return state::TransactionOp::put(kKey, std::to_string(std::chrono::ceil<std::chrono::seconds>(left).count()));
}

}  // namespace

void RecoveryGrace::begin() { etcd_.commit({.then = {leaving(store::kSparedAfterRecovery)}}); }

bool RecoveryGrace::lasts(Instant now) {
  const std::optional<state::Entry> entry = etcd_.get(kKey);
  if (!entry) return false;
  if (std::exchange(seen_, entry->modified) != entry->modified) seen_at_ = now;
  if (now - seen_at_ < kWrittenEvery) return true;
  uint32_t seconds = 0;
  const Duration left =
      absl::SimpleAtoi(entry->value, &seconds) ? std::chrono::seconds(seconds) : store::kSparedAfterRecovery;
  etcd_.commit({.when = {state::Compare::modified_at(kKey, seen_)}, .then = {leaving(left - (now - seen_at_))}});
  return true;
}

}  // namespace loomsplit::coordinator
