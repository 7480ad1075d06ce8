#include "store/hold.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <regex>

#include "base/codec.h"
#include "base/error.h"
#include "base/file.h"
#include "store/digest.h"

namespace loomsplit::store {
namespace {

/// Two minutes to begin stopping a coordinator, and the longest stop. Any more only keeps superseded checkpoints.
constexpr auto kTakesNewChunksFor = std::chrono::minutes(7);
constexpr auto kRewrittenEvery = std::chrono::minutes(1);
constexpr auto kIfDamaged = std::chrono::hours(24);

int64_t seconds_until(Instant end) {
  return std::chrono::ceil<std::chrono::seconds>(std::max(end - Clock::now(), Duration{})).count();
}

/// The chunks whose hold ends before the latest one, and by how much.
using LeftOut = std::vector<std::pair<Digest, Duration>>;

std::string first_line_for(ByteView list) {
  return fmt::format("loomsplit shorter holds 1 {}\n", to_hex(digest_of(list)));
}

}  // namespace

Hold::Hold(const std::filesystem::path& directory, ListChunks list_chunks)
    : path_(directory / "HOLD"), left_out_path_(directory / "HOLD.shorter"), list_chunks_(std::move(list_chunks)) {
  if (!std::filesystem::exists(path_)) return;
  const Bytes text = read_file(path_).substr(0, 64);
  const Instant now = written_.emplace(Clock::now());
  std::smatch left;
  const bool is_whole = std::regex_match(text, left, std::regex("loomsplit hold 1\n([0-4]?[0-9]{1,9}) ([0-9]{1,3})\n"));
  ends_ = is_whole
              ? Ends{now + std::chrono::seconds(std::stoll(left[1])), now + std::chrono::seconds(std::stoll(left[2]))}
              : Ends{now + kIfDamaged, now};
  for (const Digest& digest : list_chunks_()) held_[digest] = {ends_.of_all};
  if (is_whole) read_left_out();
}

void Hold::begin(Duration time) {
  const std::lock_guard writing(file_mutex_);
  remove_left_out();
  const Ends next{std::max(ends_.of_all, Clock::now() + time), Clock::now() + kTakesNewChunksFor};
  write(next);
  {
    const std::lock_guard lock(mutex_);
    ends_ = next;  // First, so that no chunk falls between this and the listing.
  }
  for (const Digest& digest : list_chunks_()) {
    const std::lock_guard lock(mutex_);
    Held& held = held_[digest];
    // The present sweep may not have come to it yet.
    if (!held.garbage_in || *held.garbage_in + 1 < sweeps_) held = {next.of_all};
  }
  write_left_out();
}

bool Hold::note_use(const Digest& digest) {
  {
    const std::lock_guard lock(mutex_);
    const auto held = held_.find(digest);
    if (held != held_.end()) held->second.garbage_in.reset();
    if (Clock::now() >= ends_.of_taking_new) return false;
    if (held == held_.end() || held->second.until == ends_.of_all) {
      held_[digest] = {ends_.of_all};
      return true;
    }
  }
  // The backup may need it after all, and a restart must know that.
  const std::lock_guard writing(file_mutex_);
  remove_left_out();
  const std::lock_guard lock(mutex_);
  held_[digest] = {ends_.of_all};
  return true;
}

void Hold::begin_sweep() {
  const std::lock_guard writing(file_mutex_);
  const Instant now = Clock::now();
  {
    const std::lock_guard lock(mutex_);
    ++sweeps_;
    absl::erase_if(held_, [now](const auto& entry) { return entry.second.until <= now; });
  }
  if (!written_) return;
  try {
    if (now >= ends_.of_all) {
      remove_left_out();
      std::filesystem::remove(path_);
      written_.reset();
    } else if (now >= *written_ + kRewrittenEvery) {
      write(ends_);
    }
  } catch (const std::exception& error) {
    spdlog::warn("a restart would lengthen the backup's hold: {}", error.what());
  }
}

bool Hold::spares(const Digest& digest) {
  const std::lock_guard lock(mutex_);
  const auto held = held_.find(digest);
  if (held != held_.end()) held->second.garbage_in = sweeps_;
  return held != held_.end();
}

bool Hold::has(const Digest& digest) {
  const std::lock_guard lock(mutex_);
  return held_.contains(digest);
}

void Hold::write(const Ends& ends) {
  write_file_durably(
      path_, fmt::format("loomsplit hold 1\n{} {}\n", seconds_until(ends.of_all), seconds_until(ends.of_taking_new)));
  written_ = Clock::now();
}

void Hold::write_left_out() {
  LeftOut left_out;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [digest, held] : held_) {
      if (held.until < ends_.of_all) left_out.emplace_back(digest, ends_.of_all - held.until);
    }
  }
  if (left_out.empty()) return;
  const Bytes list = codec::encode(left_out);
  try {
    write_file_durably(left_out_path_, first_line_for(list) + list);
  } catch (const Error& error) {
    spdlog::warn("after a restart, the backup's hold would keep garbage too: {}", error.what());
  }
}

void Hold::read_left_out() {
  if (!std::filesystem::exists(left_out_path_)) return;
  const Bytes contents = read_file(left_out_path_), list = contents.substr(contents.find('\n') + 1);
  if (!contents.starts_with(first_line_for(list))) return;
  for (const auto& [digest, sooner] : codec::decode<LeftOut>(list)) held_[digest] = {ends_.of_all - sooner};
}

void Hold::remove_left_out() {
  if (::unlink(left_out_path_.c_str()) == 0) return sync_directory(left_out_path_.parent_path());
  if (errno != ENOENT) fail_on_file("remove", left_out_path_);
}

}  // namespace loomsplit::store
