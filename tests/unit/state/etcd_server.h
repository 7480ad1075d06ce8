// Real etcd processes for tests. Any test program can include this as "unit/state/etcd_server.h".
#pragma once

#include <fcntl.h>
#include <fmt/format.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <filesystem>
#include <stop_token>
#include <string>
#include <thread>
#include <vector>

#include "base/file.h"
#include "state/etcd.h"
#include "unit/net/reserved_port.h"

namespace loomsplit::state {

/// A cluster on loopback, ready once constructed. Its processes end with the thread that started them.
class EtcdServer {
 public:
  explicit EtcdServer(size_t members = 1, std::vector<std::string> flags = {}) : flags_(std::move(flags)) {
    std::string pattern = std::filesystem::temp_directory_path() / "loomsplit-etcd-XXXXXX";
    ensure(mkdtemp(pattern.data()) != nullptr, "can't make a temporary folder");
    directory_ = pattern;
    for (size_t i = 0; i < members; ++i) members_.push_back({reserve_port(), reserve_port()});
    for (size_t i = 0; i < members; ++i) start(i);
    Etcd(options()).get("ready", Clock::now() + std::chrono::seconds(60));
  }

  EtcdServer(const EtcdServer&) = delete;

  ~EtcdServer() {
    for (size_t i = 0; i < members_.size(); ++i) kill(i);
    std::filesystem::remove_all(directory_);
  }

  EtcdOptions options() const {
    EtcdOptions options;
    for (const Member& member : members_) options.endpoints.push_back({"127.0.0.1", member.client_port});
    return options;
  }

  std::filesystem::path log_folder(size_t member) const { return directory_ / fmt::format("m{}/member/wal", member); }

  /// Stops once the first member's process has ended, for code that would otherwise keep trying for ever.
  std::stop_token while_alive() {
    if (watcher_.joinable()) return ended_.get_token();
    watcher_ = std::jthread([this, pid = members_.front().pid] {
      siginfo_t info;
      waitid(P_PID, pid, &info, WEXITED | WNOWAIT);
      ended_.request_stop();
    });
    return ended_.get_token();
  }

  /// Waits, since the other threads go on answering until one has had a core to take the signal on.
  void pause(size_t member = 0) {
    ::kill(members_.at(member).pid, SIGSTOP);
    waitpid(members_.at(member).pid, nullptr, WUNTRACED);
  }

  void resume(size_t member = 0) { ::kill(members_.at(member).pid, SIGCONT); }

  void kill(size_t member = 0) {
    const pid_t pid = std::exchange(members_.at(member).pid, 0);
    if (pid == 0) return;
    ::kill(pid, SIGKILL);
    int status = 0;
    waitpid(pid, &status, 0);
    if (status != SIGKILL) fmt::print("etcd had ended with status {}:\n{}", status, read_file(directory_ / "etcd.log"));
  }

  /// Changes bytes in place, wherever they are in a member's database. It restarts, or it might serve its cache.
  void damage(size_t member, ByteView from, ByteView to) {
    const std::filesystem::path path = directory_ / fmt::format("m{}/member/snap/db", member);
    Bytes contents;
    // etcd writes its database in batches.
    while ((contents = read_file(path)).find(from) == Bytes::npos) usleep(20'000);
    usleep(300'000);
    kill(member);
    contents = read_file(path);
    const Descriptor file = open_file(path, O_WRONLY);
    for (size_t at = 0; (at = contents.find(from, at)) != Bytes::npos; ++at) {
      ensure(pwrite(file.get(), to.data(), to.size(), static_cast<off_t>(at)) > 0, "can't damage the database");
    }
    start(member);
  }

  /// Copies a killed member, and returns the copy's number. It has ports of its own, so it calls and is never called.
  size_t add_twin(size_t member) {
    std::filesystem::copy(directory_ / fmt::format("m{}", member), directory_ / fmt::format("m{}", members_.size()),
                          std::filesystem::copy_options::recursive);
    members_.push_back({reserve_port(), reserve_port()});
    return members_.size() - 1;
  }

  /// Starts a killed member again, with its data.
  void start(size_t member = 0, const std::vector<std::string>& flags = {}) {
    std::vector<std::string> arguments = command(member);
    arguments.insert(arguments.end(), flags.begin(), flags.end());
    std::vector<char*> argv;
    for (std::string& argument : arguments) argv.push_back(argument.data());
    argv.push_back(nullptr);
    const std::string log = directory_ / "etcd.log";
    const pid_t pid = fork();
    ensure(pid >= 0, "can't start etcd");
    if (pid == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      setsid();  // A process group that is orphaned while one of it is paused gets SIGHUP.
      dup2(open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600), STDERR_FILENO);
      dup2(STDERR_FILENO, STDOUT_FILENO);
      execvp(argv[0], argv.data());
      _exit(127);
    }
    members_.at(member).pid = pid;
  }

 private:
  struct Member {
    uint16_t client_port = 0;
    uint16_t peer_port = 0;
    pid_t pid = 0;
  };

  static std::string url(uint16_t port) { return fmt::format("http://127.0.0.1:{}", port); }

  uint16_t reserve_port() { return reservations_.emplace_back().number(); }

  std::vector<std::string> command(size_t index) const {
    std::vector<std::string> peers;
    for (const Member& member : members_) peers.push_back(fmt::format("m{}={}", peers.size(), url(member.peer_port)));
    const Member& self = members_.at(index);
    std::vector<std::string> arguments = {
        "etcd",
        fmt::format("--name=m{}", index),
        fmt::format("--data-dir={}/m{}", directory_.string(), index),
        "--listen-client-urls=" + url(self.client_port),
        "--advertise-client-urls=" + url(self.client_port),
        "--listen-peer-urls=" + url(self.peer_port),
        "--initial-advertise-peer-urls=" + url(self.peer_port),
        fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
        fmt::format("--max-txn-ops={}", max_transaction_operations),
        fmt::format("--max-request-bytes={}", max_transaction_bytes),
        "--pre-vote",
        members_.size() == 1 ? "--heartbeat-interval=10" : "--heartbeat-interval=100",
        members_.size() == 1 ? "--election-timeout=50" : "--election-timeout=1000",
    };
    arguments.insert(arguments.end(), flags_.begin(), flags_.end());
    return arguments;
  }

  std::vector<std::string> flags_;
  std::filesystem::path directory_;
  std::vector<net::ReservedPort> reservations_;
  std::vector<Member> members_;
  std::stop_source ended_;
  std::jthread watcher_;
};

}  // namespace loomsplit::state
