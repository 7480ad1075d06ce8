#include "worker/storage_trials.h"

namespace loomsplit::worker {

void StorageTrials::answer(const protocol::TryStorage& order, const std::shared_ptr<Channel>& scheduler) {
  {
    const std::lock_guard lock(mutex_);
    const auto [questions, is_first] = asked_.try_emplace(order.storage.name);
    questions->second[order.run] = {order.number, scheduler};
    if (!is_first) return;
  }
  host_.in_background(Chore::load, [this, order] {
    const bool works = is_reached(order);
    std::unique_lock lock(mutex_);
    const auto questions = asked_.extract(order.storage.name);
    lock.unlock();
    for (const auto& [run, question] : questions.mapped())
      question.scheduler->send(protocol::StorageTried{run, question.number, works});
  });
}

/// It is for an attempt to meet any other error, and to fail its run with it.
bool StorageTrials::is_reached(const protocol::TryStorage& order) {
  try {
    host_.try_storage(order.access, order.storage);
    return true;
  } catch (const Error& error) {
    return error.kind() != ErrorKind::unavailable;
  } catch (const std::exception&) {
    return true;
  }
}

}  // namespace loomsplit::worker
