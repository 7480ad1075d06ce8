#include "worker/storage_trials.h"

#include <set>

namespace loomsplit::worker {

void StorageTrials::answer(const protocol::TryStorage& order, const std::shared_ptr<Channel>& scheduler) {
  const Queue queue(order.access.whose(), order.storage.name);
  {
    const std::lock_guard lock(mutex_);
    const auto [entry, is_first] = asked_.try_emplace(queue);
    std::list<Question>& questions = entry->second;
    const auto earlier = std::ranges::find(questions, order.run, [](const Question& one) { return one.order.run; });
    (earlier != questions.end() ? *earlier : questions.emplace_back()) = {order, scheduler};
    if (!is_first) return;
  }
  host_.in_background(Chore::load, [this, queue] { go_through(queue); });
}

/// A failure can take long, so folders that have had none go first.
void StorageTrials::go_through(const Queue& queue) {
  const auto folder_of = [](const Question& one) {
    return std::filesystem::path(one.order.storage.path).parent_path();
  };
  for (std::set<std::filesystem::path> failed;;) {
    std::unique_lock lock(mutex_);
    std::list<Question>& questions = asked_.at(queue);
    if (questions.empty()) {
      asked_.erase(queue);
      return;
    }
    auto next = std::ranges::find_if(questions, [&](const Question& one) { return !failed.contains(folder_of(one)); });
    if (next == questions.end()) next = questions.begin();
    const Question question = std::move(*next);
    questions.erase(next);
    lock.unlock();
    const bool works = is_reached(question.order);
    if (!works) failed.insert(folder_of(question));
    question.scheduler->send(protocol::StorageTried{question.order.run, question.order.number, works});
  }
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
