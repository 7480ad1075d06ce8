#include "launch/supervisor.h"

#include <poll.h>
#include <spdlog/sinks/basic_file_sink.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "base/system.h"
#include "launch/host.h"
#include "launch/log_sink.h"
#include "launch/roles.h"

namespace loomsplit::launch {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr uintmax_t kMaxLogBytes = 8 << 20;
constexpr Duration kStopGrace = 5s;
constexpr Duration kBriefStop = 3s;
constexpr Duration kEchoWithin = 50ms;  // `timeout` signals its child, and then the child's group.
constexpr int kMostTriesToStop = 3;
constexpr int kHopelessFailures = 7;  // About 3 s, in which a killed predecessor lets go of its files.

/// The children inherit the mask, so a Ctrl-C that reaches them too doesn't upset the order in which they stop.
Descriptor take_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, kStillStopping);
  struct sigaction hangup {};
  sigaction(SIGHUP, nullptr, &hangup);
  if (hangup.sa_handler != SIG_IGN) sigaddset(&signals, SIGHUP);  // It is ignored under nohup.
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGCHLD, SIG_DFL);
  return Descriptor(signalfd(-1, &signals, SFD_CLOEXEC));
}

Descriptor claim(const fs::path& directory) {
  create_directories_durably(directory, 0700);
  // A folder with other things in it keeps its mode. What is put there is private all the same.
  if (std::error_code not_ours; fs::is_empty(directory)) fs::permissions(directory, fs::perms::owner_all, not_ours);
  // The last owner may be ending right now.
  for (const Instant deadline = Clock::now() + 1s;; std::this_thread::sleep_for(20ms)) {
    try {
      return lock_directory(directory);
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::refused || Clock::now() > deadline) throw;
    }
  }
}

}  // namespace

Supervisor::Supervisor(const fs::path& directory) : signals_(take_stop_signals()), logs_(directory / "logs") {
  umask(0077);
  lock_ = claim(directory);
  create_directories_durably(logs_, 0700);
  raise_descriptor_limit();
  const spdlog::sinks_init_list sinks = {
      never_hanging(std::make_shared<spdlog::sinks::stderr_sink_mt>()),
      never_hanging(std::make_shared<spdlog::sinks::basic_file_sink_mt>(add_log("supervisor")))};
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("", sinks));
}

Supervisor::~Supervisor() {
  const Instant began = Clock::now();
  if (!told_to_stop_at_) told_to_stop_at_ = began;
  give_head_starts();
  std::set<int> orders;
  for (const Child& child : children_) orders.insert(child.service.stop_order);
  for (const int order : orders) stop(order);
  const Instant deadline = std::min(Clock::now(), began + kLongestLinger) + kLongestLinger;
  while (!hurries_ && Clock::now() < deadline && !keepers_may_leave_()) heed_signals(20ms);
  for (const auto& keeper : keepers_) keeper->request_stop();
}

fs::path Supervisor::add_log(const std::string& service) { return *own_logs_.insert(logs_ / (service + ".log")).first; }

void Supervisor::start(Service service) {
  Child& child = children_.emplace_back(std::move(service));
  child.process.emplace(child.service.command);
}

bool Supervisor::tend() {
  if (!told_to_stop_at_) heed_signals(20ms);
  if (told_to_stop_at_) return false;
  for (Child& child : children_) tend(child);
  if (Clock::now() >= next_rotation_) {
    next_rotation_ = Clock::now() + 2s;
    for (const fs::path& log : own_logs_) rotate_if_large(log, kMaxLogBytes);
  }
  return true;
}

void Supervisor::tend(Child& child) {
  const auto note_exit = [&](const std::string& description, Duration age) {
    child.backoff.note_exit(age);
    if (child.backoff.failures() == 1 || description != child.last_exit) {
      spdlog::warn("{} {}; starting it again", child.service.name, description);
    }
    child.last_exit = description;
    child.process.reset();
  };
  if (child.process && child.process->exit()) {
    if (child.process->exit()->signal == SIGKILL) child.service.on_killed();
    note_exit(child.process->exit()->description, child.process->age());
  }
  try {
    if (child.process) return child.service.meanwhile();
    if (!child.backoff.due()) return;
    child.service.before_restart();
    child.process.emplace(child.service.command);
  } catch (const std::exception& error) {
    if (!child.process) note_exit(error.what(), {});
  }
}

void Supervisor::check_health() const {
  for (const Child& child : children_) {
    if (child.backoff.failures() < kHopelessFailures) continue;
    fail(ErrorKind::unavailable, "{} won't start. It {}", child.service.name, child.last_exit);
  }
}

void Supervisor::heed_signals(std::chrono::milliseconds wait) {
  const bool watches_input = watch_input_ && !is_abandoned_;
  pollfd sources[] = {{signals_.get(), POLLIN}, {watches_input ? STDIN_FILENO : -1, POLLIN}};
  poll(sources, std::size(sources), static_cast<int>(wait.count()));
  const Instant now = Clock::now();
  if (signalfd_siginfo signal{}; sources[0].revents && read(signals_.get(), &signal, sizeof signal) > 0) {
    if (signal.ssi_signo == kStillStopping) {
      kill_at_ = now + kStopGrace;
    } else if (!told_to_stop_at_) {
      told_to_stop_at_ = now;
    } else {
      // When a terminal closes, both the shell and the kernel send SIGHUP.
      hurries_ |= signal.ssi_signo != SIGHUP && now > *told_to_stop_at_ + kEchoWithin;
    }
  }
  char buffer[4096];
  if (sources[1].revents && read(STDIN_FILENO, buffer, sizeof buffer) <= 0) {
    is_abandoned_ = true;
    if (!told_to_stop_at_) told_to_stop_at_ = now;
  }
}

void Supervisor::give_head_starts() {
  kill_at_ = Clock::now() + kStopGrace;
  for (Child& child : children_) {
    if (child.service.has_head_start) ask_to_stop(child);
  }
  const Instant soon = Clock::now() + kBriefStop;
  const auto has_head_start = [](const Child& child) { return child.service.has_head_start; };
  if (await_ends(has_head_start, soon) || hurries_ || is_abandoned_) return;
  spdlog::warn("waiting up to {} s for runs to reach a checkpoint. To give that up, press Ctrl-C again",
               to_seconds(kLongestLinger));
  await_ends([&](const Child& child) { return has_head_start(child) && !is_abandoned_; }, Instant::max());
}

bool Supervisor::await_ends(const std::function<bool(const Child&)>& is_due, Instant deadline) {
  for (; !hurries_ && Clock::now() < std::min(deadline, kill_at_); heed_signals(2ms)) {
    bool all_have_stopped = true;
    for (Child& child : children_) {
      if (is_due(child)) {
        all_have_stopped &= has_stopped(child);
      } else if (child.times_asked_to_stop == 0) {
        tend(child);
      }
    }
    if (all_have_stopped) return true;
  }
  return false;
}

void Supervisor::stop(int stop_order) {
  kill_at_ = Clock::now() + kStopGrace;
  for (Child& child : children_) {
    if (child.service.stop_order == stop_order && child.times_asked_to_stop == 0) ask_to_stop(child);
  }
  const auto is_due = [&](const Child& child) { return child.service.stop_order == stop_order; };
  await_ends(is_due, Instant::max());
  for (Child& child : children_) {
    if (is_due(child) && child.process && !child.process->exit() && !hurries_)
      spdlog::warn("{} didn't stop in time; killing it", child.service.name);
  }
  children_.remove_if(is_due);
}

void Supervisor::ask_to_stop(Child& child) {
  if (!child.process) return;
  child.process->ask_to_stop();
  ++child.times_asked_to_stop;
  kill_at_ = Clock::now() + kStopGrace;
}

/// One that has crashed has had no checkpoint stored, so another takes its place.
bool Supervisor::has_stopped(Child& child) {
  const std::optional<Exit> exit = child.process ? child.process->exit() : std::nullopt;
  if (child.process && !exit) return false;
  if (exit && (exit->signal == 0 || exit->signal == SIGTERM)) return true;
  if (std::max(child.times_asked_to_stop, child.backoff.failures()) >= kMostTriesToStop) return true;
  tend(child);
  ask_to_stop(child);
  return false;
}

}  // namespace loomsplit::launch
