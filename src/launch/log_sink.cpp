#include "launch/log_sink.h"

#include <spdlog/details/log_msg_buffer.h>

#include <condition_variable>
#include <deque>
#include <thread>

#include "base/time.h"

namespace loomsplit::launch {
namespace {

constexpr Duration kPatience = std::chrono::milliseconds(250);
constexpr size_t kMostWaitingLines = 4096;

/// The writer's thread shares this, since it may hang for longer than the sink lives.
struct Backlog {
  void write_to(spdlog::sinks::sink& sink) {
    for (std::unique_lock lock(mutex);
         changed.wait(lock, [this] { return closed || !lines.empty(); }), !lines.empty();) {
      const spdlog::details::log_msg& line = lines.front().first;
      lock.unlock();
      try {
        sink.log(line);
        sink.flush();
      } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): there is nowhere left to say it.
      }
      lock.lock();
      lines.pop_front();
      ++written;
      changed.notify_all();
    }
  }

  std::mutex mutex;
  std::condition_variable changed;
  std::deque<std::pair<spdlog::details::log_msg_buffer, Instant>> lines;  ///< And when each came.
  uint64_t written = 0;
  bool closed = false;
};

class NeverHanging final : public spdlog::sinks::sink {
 public:
  explicit NeverHanging(std::shared_ptr<sink> inner) : inner_(std::move(inner)) {
    std::thread([backlog = backlog_, inner = inner_] { backlog->write_to(*inner); }).detach();
  }
  ~NeverHanging() override {
    const std::lock_guard lock(backlog_->mutex);
    backlog_->closed = true;
    backlog_->changed.notify_all();
  }

  void log(const spdlog::details::log_msg& line) override {
    std::unique_lock lock(backlog_->mutex);
    if (backlog_->lines.size() >= kMostWaitingLines) return;
    backlog_->lines.emplace_back(spdlog::details::log_msg_buffer(line), Clock::now());
    backlog_->changed.notify_all();
    const uint64_t own = backlog_->written + backlog_->lines.size();
    const Instant deadline = backlog_->lines.front().second + kPatience;
    backlog_->changed.wait_until(lock, deadline, [&] { return backlog_->written >= own; });
  }
  void flush() override {}
  void set_pattern(const std::string& pattern) override { inner_->set_pattern(pattern); }
  void set_formatter(std::unique_ptr<spdlog::formatter> formatter) override {
    inner_->set_formatter(std::move(formatter));
  }

 private:
  const std::shared_ptr<sink> inner_;
  const std::shared_ptr<Backlog> backlog_ = std::make_shared<Backlog>();
};

}  // namespace

std::shared_ptr<spdlog::sinks::sink> never_hanging(std::shared_ptr<spdlog::sinks::sink> sink) {
  return std::make_shared<NeverHanging>(std::move(sink));
}

}  // namespace loomsplit::launch
