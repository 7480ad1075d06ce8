// Keeps a directory's processes running, and stops them in order.
#pragma once

#include <csignal>
#include <functional>
#include <list>
#include <memory>
#include <set>

#include "base/file.h"
#include "base/process.h"
#include "launch/etcd_keeper.h"

namespace loomsplit::launch {

/// From a child that has been asked to stop, and needs more time. A process that doesn't expect it ignores it.
constexpr int kStillStopping = SIGURG;

struct Service {
  std::string name;
  Command command;
  int stop_order = 0;                            ///< Lower ones have ended before this one is asked to stop.
  std::function<void()> before_restart = [] {};  ///< An exception from it puts the restart off.
  std::function<void()> meanwhile = [] {};       ///< Called often while it runs. Exceptions are ignored.
  std::function<void()> on_killed = [] {};       ///< By SIGKILL, which is no fault of its own.
  bool has_head_start = false;  ///< It is asked to stop before all others, who may not wait for its end.
  std::shared_ptr<void> needs;  ///< It is kept until the process has ended for good.
};

/// Make one, on the main thread and before any other thread starts: it takes over the process's signals.
class Supervisor {
 public:
  /// Creates the directory if need be, for this user alone, and locks it.
  explicit Supervisor(const std::filesystem::path& directory);
  /// Stops all services, and then all keepers. It goes on restarting those that die before they have stopped in order.
  /// A further signal cuts their grace short.
  ~Supervisor();

  const std::filesystem::path& logs() const { return logs_; }
  /// Names a log, which is rotated from then on. The folder's other files are left alone.
  std::filesystem::path add_log(const std::string& service);

  void start(Service service);
  void adopt(std::unique_ptr<EtcdKeeper> keeper) { keepers_.push_back(std::move(keeper)); }
  /// When the services have ended, the keepers go on until this is true.
  void hold_keepers_until(std::function<bool()> may_leave) { keepers_may_leave_ = std::move(may_leave); }
  void stop_when_input_closes() { watch_input_ = true; }

  /// Waits briefly, and restarts what has died. Returns false once it has been told to stop.
  bool tend();
  /// Throws if a service keeps dying as it starts.
  void check_health() const;

 private:
  struct Child {
    Service service;
    std::optional<Process> process;
    Backoff backoff;
    std::string last_exit;
    int times_asked_to_stop = 0;
  };

  void tend(Child& child);
  void heed_signals(std::chrono::milliseconds wait);
  void give_head_starts();
  /// Restarts the others meanwhile. Returns whether all that are due have stopped.
  bool await_ends(const std::function<bool(const Child&)>& is_due, Instant deadline);
  void stop(int stop_order);
  void ask_to_stop(Child& child);
  bool has_stopped(Child& child);

  Descriptor signals_;
  Descriptor lock_;
  std::filesystem::path logs_;
  std::set<std::filesystem::path> own_logs_;
  std::list<Child> children_;
  std::vector<std::unique_ptr<EtcdKeeper>> keepers_;
  bool watch_input_ = false;
  /// The program that started it has gone, so nobody can end a long wait, and the next one may need the directory.
  bool is_abandoned_ = false;
  std::function<bool()> keepers_may_leave_ = [] { return true; };
  std::optional<Instant> told_to_stop_at_;
  bool hurries_ = false;
  Instant kill_at_;
  Instant next_rotation_;
};

}  // namespace loomsplit::launch
