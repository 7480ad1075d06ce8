#include "protocol/file_errands.h"

#include <set>

#include "base/codec.h"
#include "files/outputs.h"
#include "protocol/build.h"

namespace loomsplit::protocol::errand {
namespace {

void tend(const files::Output& output, const TendOutputs& task) {
  using enum TendOutputs::Step;
  switch (task.step) {
    case expect_room:
      return output.expect_room();
    case lay_probe:
      return output.lay_probe();
    case remove_probe:
      return output.discard(files::kProbe);
    case expect_publishable:
      return output.expect_publishable(task.attempt, this_build());
    case publish:
      return output.publish(task.attempt, this_build());
    case withdraw_and_discard:
      output.withdraw(task.attempt);
      break;
    case discard:
      break;
  }
  for (uint32_t each = task.attempt; each > 0; --each) output.discard(each, task.may_go_on);
}

}  // namespace

Bytes TendOutputs::queue(const files::Access& access) const {
  std::set<std::string> places;
  for (const auto& [name, output] : outputs) {
    if (files::is_on_s3(output.path)) places.insert(files::storage_name(output.path));
    for (const std::string& listed : access.writable) {
      if (files::lies_in_any(output.path, {listed})) places.insert(listed);
    }
  }
  return access.whose() + codec::encode(places);
}

void TendOutputs::carry_out(const files::Machine& machine, const files::Access& access,
                            const files::Check& check) const {
  for (const auto& [name, destination] : outputs) tend(files::Output(machine, access, destination, 1, check), *this);
}

}  // namespace loomsplit::protocol::errand
