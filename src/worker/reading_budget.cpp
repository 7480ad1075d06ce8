#include "worker/reading_budget.h"

#include <optional>
#include <thread>

#include "base/error.h"
#include "base/rounding.h"

namespace loomsplit::worker {
namespace {

constexpr Duration kLookEvery = std::chrono::milliseconds(10);
/// Every worker ticks in that time.
constexpr Duration kShortageLasts = std::chrono::seconds(2);

}  // namespace

/// A place in the line, and then the memory.
class ReadingBudget::Grant final : public files::MemoryGrant {
 public:
  struct Ahead {
    uint64_t all = 0, small = 0;
  };

  Grant(cores::Ledger& ledger, uint64_t bytes, Duration lapse) : ledger_(ledger), bytes_(bytes), lapse_(lapse) {}
  Grant(const Grant&) = delete;
  ~Grant() override {
    if (booking_ != nullptr) booking_->until.compare_exchange_strong(until_, Instant());
  }

  /// After a lapse, another may have its booking. It then takes a new one.
  void renew() override {
    const Instant now = Clock::now();
    Instant was = std::exchange(until_, now + lapse_);
    if (booking_ != nullptr && booking_->until.compare_exchange_strong(was, until_)) return;
    booking_ = nullptr;
    for (cores::Ledger::Booking& free : ledger_.bookings) {
      if ((was = free.until) > now || !free.until.compare_exchange_strong(was, until_)) continue;
      // Whoever draws a later ticket sees these bytes, with this ticket or an earlier one.
      free.bytes = bytes_;
      if (ticket_ == 0) ticket_ = ++ledger_.tickets;
      free.ticket = ticket_;
      booking_ = &free;
      return;
    }
  }

  /// Nothing while the ledger is full.
  std::optional<Ahead> ahead() const {
    if (booking_ == nullptr) return std::nullopt;
    Ahead ahead;
    for (const Instant now = Clock::now(); const cores::Ledger::Booking& other : ledger_.bookings) {
      if (other.until.load() <= now || other.ticket >= ticket_) continue;
      const uint64_t bytes = other.bytes;
      ahead.all += bytes;
      if (bytes <= kReserveAWorker) ahead.small += bytes;
    }
    return ahead;
  }

 private:
  cores::Ledger& ledger_;
  const uint64_t bytes_;
  const Duration lapse_;
  cores::Ledger::Booking* booking_ = nullptr;
  uint64_t ticket_ = 0;
  Instant until_;
};

ReadingBudget::ReadingBudget(const cores::Scoreboard& machine, uint32_t workers, uint64_t memory_bytes, Times times)
    : ledger_(machine.ledger_of_reads()),
      in_use_(machine.bytes_in_use().first(std::min<size_t>(workers, machine.bytes_in_use().size()))),
      reserve_(workers * kReserveAWorker),
      most_(kBytesAMachine + workers * (kBytesAWorker + memory_bytes)),
      times_(times) {}

uint64_t ReadingBudget::in_use() const {
  uint64_t bytes = 0;
  for (const std::atomic<uint64_t>& each : in_use_) bytes += each;
  return bytes;
}

std::unique_ptr<files::MemoryGrant> ReadingBudget::take(uint64_t bytes, const files::Check& meanwhile) const {
  auto grant = std::make_unique<Grant>(ledger_, bytes, times_.lapse);
  for (Instant had_room = Clock::now();; std::this_thread::sleep_for(kLookEvery)) {
    const Instant now = Clock::now();
    const uint64_t room = most_ - std::min(most_, in_use());
    if (bytes <= room) had_room = now;
    if (bytes > most_ || now - had_room > times_.patience) {
      fail(ErrorKind::refused,
           "unpacking one of its chunks takes {} MiB of memory, and a worker machine has {} MiB to spare: save it with "
           "smaller chunks{}",
           divide_up(bytes, uint64_t{1} << 20), room >> 20, bytes > most_ ? "" : ", or try again when runs use less");
    }
    grant->renew();
    const std::optional<Grant::Ahead> ahead = grant->ahead();
    if (ahead && (ahead->all + bytes <= room || (bytes <= kReserveAWorker && ahead->small + bytes <= reserve_)))
      return grant;
    if (bytes > room) ledger_.short_until = now + kShortageLasts;
    meanwhile();
  }
}

}  // namespace loomsplit::worker
