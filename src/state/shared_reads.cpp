#include "state/shared_reads.h"

namespace loomsplit::state {

std::optional<Entry> SharedReads::get(const Bytes& key) {
  const Instant deadline = Clock::now() + etcd_.options().timeout;
  std::unique_lock lock(mutex_);
  if (!next_ || next_->entries.size() == max_transaction_operations) next_ = std::make_shared<Round>();
  const std::shared_ptr<Round> round = next_;
  round->entries.try_emplace(key);
  if (!changed_.wait_until(lock, deadline, [&] { return round->done || !reading_; })) {
    fail(ErrorKind::unavailable, "no majority of the coordinators answered in time");
  }
  if (!round->done) {
    if (next_ == round) next_.reset();
    reading_ = true;
    lock.unlock();
    read(*round, deadline);
    lock.lock();
    reading_ = false;
    round->done = true;
    changed_.notify_all();
  }
  if (round->error) std::rethrow_exception(round->error);
  return round->entries.at(key);
}

void SharedReads::read(Round& round, Instant deadline) {
  try {
    Transaction transaction;
    for (const auto& [key, entry] : round.entries) transaction.then.push_back(TransactionOp::get(key));
    const Outcome outcome = etcd_.commit(transaction, deadline);
    for (size_t index = 0; auto& [key, entry] : round.entries) entry = outcome.reads.at(index++);
  } catch (const std::exception&) {
    round.error = std::current_exception();
  }
}

}  // namespace loomsplit::state
