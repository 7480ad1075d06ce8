#include "store/hold.h"

#include <spdlog/spdlog.h>

#include <regex>

#include "base/error.h"
#include "base/file.h"

namespace loomsplit::store {
namespace {

/// Long enough to stop a coordinator, and short enough that superseded checkpoints don't fill the disk.
constexpr auto kTakesNewChunksFor = std::chrono::minutes(2);
constexpr auto kRewrittenEvery = std::chrono::minutes(1);
constexpr auto kIfDamaged = std::chrono::hours(24);

int64_t seconds_until(Instant end) {
  return std::chrono::ceil<std::chrono::seconds>(std::max(end - Clock::now(), Duration{})).count();
}

}  // namespace

Hold::Hold(const std::filesystem::path& directory) : path_(directory / "HOLD") {
  if (!std::filesystem::exists(path_)) return;
  const Bytes text = read_file(path_).substr(0, 64);
  const Instant now = written_.emplace(Clock::now());
  ends_ = {now + kIfDamaged, now};
  std::smatch left;
  if (!std::regex_match(text, left, std::regex("loomsplit hold 1\n([0-4]?[0-9]{1,9}) ([0-9]{1,3})\n"))) return;
  ends_ = {now + std::chrono::seconds(std::stoll(left[1])), now + std::chrono::seconds(std::stoll(left[2]))};
}

void Hold::begin(Duration time) {
  const std::lock_guard writing(file_mutex_);
  const Ends next{std::max(until(), Clock::now() + time), Clock::now() + kTakesNewChunksFor};
  write(next);
  const std::lock_guard lock(mutex_);
  ends_ = next;
}

void Hold::age() {
  const std::lock_guard writing(file_mutex_);
  if (!written_) return;
  try {
    if (Clock::now() >= until()) {
      std::filesystem::remove(path_);
      written_.reset();
    } else if (Clock::now() >= *written_ + kRewrittenEvery) {
      write(ends());
    }
  } catch (const std::exception& error) {
    spdlog::warn("a restart would lengthen the backup's hold: {}", error.what());
  }
}

Instant Hold::until() const { return ends().of_all; }

std::optional<Instant> Hold::until_for_new_chunks() const {
  const auto [of_all, of_taking_new] = ends();
  return Clock::now() < of_taking_new ? std::optional(of_all) : std::nullopt;
}

Hold::Ends Hold::ends() const {
  const std::lock_guard lock(mutex_);
  return ends_;
}

void Hold::write(const Ends& ends) {
  write_file_durably(
      path_, fmt::format("loomsplit hold 1\n{} {}\n", seconds_until(ends.of_all), seconds_until(ends.of_taking_new)));
  written_ = Clock::now();
}

}  // namespace loomsplit::store
