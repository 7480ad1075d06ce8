#include "coordinator/compiler/compilers.h"

#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include <list>
#include <ranges>
#include <thread>

#include "base/parallel.h"
#include "base/system.h"
#include "coordinator/compiler/line.h"
#include "coordinator/compiler/turns.h"
#include "net/thread_pool.h"
#include "store/digest.h"

namespace loomsplit::coordinator {
namespace {

using namespace compiler;
using namespace std::chrono_literals;

/// A process takes some tens of megabytes in this time, at most.
constexpr Duration kLookEvery = 10ms;
constexpr Duration kLookEveryAtRest = 1s;
/// A longer gap between looks was a pause, and doesn't count against a job.
constexpr Duration kLongestLook = 100ms;
/// So many wait for jobs, as a forecast compiles two plans side by side. Others end once they have been idle a while.
constexpr size_t kWarmProcesses = 2;
constexpr uint64_t kMostWarmBytes = 64 << 20;
constexpr Duration kKeptIdleFor = 5s;
/// A job is judged by the processor time that it takes, unless it takes this many times as long by the clock.
constexpr int kMostCrowding = 3;
constexpr size_t kHelperThreads = 4;
/// As when the system has no memory to load the program.
constexpr std::string_view kNeverStarted = "exited with status 127";

StoreAccess access_to(const std::vector<store::NodeRef>& storage_nodes, const std::string& machine,
                      const net::Credentials& credentials) {
  StoreAccess access{storage_nodes, machine, credentials.secret()};
  if (const auto& tls = credentials.tls()) access.tls = {tls->ca, tls->certificate, tls->key};
  return access;
}

struct Task {
  Requester requester;
  Done<Bytes> done;
  Bytes message;
  store::Digest graph{};
  Pool pool = Pool::reading;
  uint64_t bytes = 0;
  bool has_died = false;
};

struct Child {
  std::shared_ptr<Line> line;
  std::optional<Turns::Id> task;
  std::optional<store::Digest> graph;  ///< That of its latest task.
  Duration processor_time_before{};
  Duration spell{};  ///< For how long it has had this task, or none.
  uint64_t resident_bytes = 0;
};

}  // namespace

uint64_t compiler_memory(const Policy& policy) {
  return policy.compiler_memory_bytes > 0 ? policy.compiler_memory_bytes : memory_limit() / 2;
}

class Compilers::Impl {
 public:
  Impl(Command command, StoreAccess access, const Policy& policy)
      : command_(std::move(command)),
        access_(std::move(access)),
        time_limit_(policy.compile_time_limit),
        memory_bytes_(compiler_memory(policy)),
        turns_(std::clamp(processor_count() / 2, 4U, 16U), memory_bytes_) {}

  void post(Task task) {
    const std::lock_guard lock(mutex_);
    posted_.push_back(std::move(task));
    wake();
  }

 private:
  using Children = std::list<Child>;

  void wake() { eventfd_write(alarm_.get(), 1); }

  void work(const std::stop_token& stop) {
    const std::stop_callback on_stop(stop, [this] { wake(); });
    for (Instant looked = Clock::now(); !stop.stop_requested(); wait()) {
      take_posted();
      for (auto child = children_.begin(); child != children_.end();) hear(child++);
      if (const Instant now = Clock::now(); now - looked >= kLookEvery) look(now - std::exchange(looked, now));
      while (const std::optional<Turns::Id> id = turns_.stop_one()) end(child_with(*id));
      while (const std::optional<Turns::Id> id = turns_.start_one()) start(*id);
      keep_warm();
    }
    children_.clear();
  }

  void wait() {
    std::vector<pollfd> sources{{alarm_.get(), POLLIN}};
    for (const Child& child : children_) sources.push_back(child.line->to_poll());
    const Duration patience = tasks_.empty() ? kLookEveryAtRest : kLookEvery;
    poll(sources.data(), sources.size(), static_cast<int>(patience / 1ms));
    eventfd_t count = 0;
    eventfd_read(alarm_.get(), &count);
  }

  void take_posted() {
    const std::lock_guard lock(mutex_);
    for (Task& task : std::exchange(posted_, {})) {
      turns_.add(++last_task_, task.requester.user, task.pool, task.graph, task.bytes);
      tasks_[last_task_] = std::move(task);
    }
  }

  void hear(Children::iterator child) {
    if (std::optional<Bytes> answer = child->line->exchange(); answer && child->task) {
      child->spell = {};
      finish(*std::exchange(child->task, std::nullopt), std::move(*answer));
    }
    const std::optional<Exit> exit = child->line->exit();
    if (!exit) return;
    spdlog::warn("a compiler {}", exit->description);
    backoff_.note_exit(child->line->age());
    const std::optional<Turns::Id> id = child->task;
    end(child);
    if (!id) return;
    // The first death may have had another cause.
    if (!std::exchange(tasks_.at(*id).has_died, true)) return turns_.put_back(*id);
    if (exit->description.starts_with(kNeverStarted))
      return finish(*id, Problem{ErrorKind::unavailable, "no compiler can be started: it " + exit->description});
    finish(*id, Problem{ErrorKind::internal, "the compiler crashed twice on this graph: it " + exit->description});
  }

  void look(Duration gap) {
    std::vector<Turns::Id> unwanted;
    for (const auto& [id, task] : tasks_) {
      if (task.requester.stop.stop_requested()) unwanted.push_back(id);
    }
    for (const Turns::Id id : unwanted) {
      end(child_with(id));
      forget(id);
    }
    uint64_t total_bytes = 0;
    for (Child& child : children_) {
      child.spell += child.task ? std::min(gap, kLongestLook) : gap;
      total_bytes += child.resident_bytes = child.line->resident_bytes();
    }
    for (auto next = children_.begin(); next != children_.end();) {
      const auto child = next++;
      child->task ? enforce_limits(child) : retire_if_spare(child, total_bytes > memory_bytes_);
    }
  }

  void enforce_limits(Children::iterator child) {
    const Turns::Id id = *child->task;
    const Duration computed = child->line->processor_time() - child->processor_time_before;
    turns_.measure(id, std::max(computed, child->spell / kMostCrowding), child->resident_bytes);
    std::string excess;
    if (child->resident_bytes > turns_.most_bytes_a_job()) {
      excess = fmt::format("the graph took over {} MiB, which is all that `compiler_memory_bytes` allows one",
                           turns_.most_bytes_a_job() >> 20);
    } else if (child->spell > time_limit_) {
      excess = fmt::format("the graph took over {:g} s, which is the `compile_time_limit`", to_seconds(time_limit_));
    } else {
      return;
    }
    end(child);
    finish(id, Problem{ErrorKind::internal, std::move(excess)});
  }

  void retire_if_spare(Children::iterator child, bool is_short_of_memory) {
    const bool is_large = child->resident_bytes > kMostWarmBytes;
    const bool is_spare = is_large || children_.size() > kWarmProcesses;
    if ((is_spare && child->spell > kKeptIdleFor) || (is_large && is_short_of_memory)) end(child);
  }

  void start(Turns::Id id) {
    const Task& task = tasks_.at(id);
    const auto merit = [&](const Child& child) {
      if (child.task) return 0;
      if (child.graph == task.graph) return 3;
      // Another graph's leavings would count against this one's memory.
      if (child.resident_bytes > turns_.most_bytes_a_job() / 8) return 0;
      return child.graph ? 2 : 1;
    };
    auto child = std::ranges::max_element(children_, {}, merit);
    try {
      if (child == children_.end() || merit(*child) == 0) child = spawn();
    } catch (const Error& error) {
      return finish(id, Problem{ErrorKind::unavailable, error.what()});
    }
    *child = {child->line, id, task.graph, child->line->processor_time()};
    child->line->send(task.message);
    children_.splice(children_.end(), children_, child);
    hear(child);
  }

  Children::iterator spawn() {
    return children_.insert(children_.begin(), {std::make_shared<Line>(command_, access_)});
  }

  void keep_warm() {
    const bool has_spare = std::ranges::any_of(children_, [](const Child& child) { return !child.task; });
    if ((has_spare && children_.size() >= kWarmProcesses) || !backoff_.due()) return;
    try {
      spawn();
    } catch (const Error&) {
      backoff_.note_exit({});
    }
  }

  Children::iterator child_with(Turns::Id id) { return std::ranges::find(children_, id, &Child::task); }

  /// A large process takes a while to die.
  void end(Children::iterator child) {
    if (child == children_.end()) return;
    helpers_.submit([line = std::move(child->line)]() mutable { line.reset(); });
    children_.erase(child);
  }

  void finish(Turns::Id id, Result<Bytes> result) {
    helpers_.submit(
        [done = std::move(tasks_.at(id).done), result = std::move(result)]() mutable { done(std::move(result)); });
    forget(id);
  }

  void forget(Turns::Id id) {
    turns_.remove(id);
    tasks_.erase(id);
  }

  const Command command_;
  const StoreAccess access_;
  const Duration time_limit_;
  const uint64_t memory_bytes_;
  const Descriptor alarm_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  std::mutex mutex_;
  std::vector<Task> posted_;

  // These are the thread's own.
  Turns turns_;
  std::map<Turns::Id, Task> tasks_;
  Turns::Id last_task_ = 0;
  Children children_;  ///< The one that was last given a task is at the back.
  Backoff backoff_;

  net::ThreadPool helpers_{kHelperThreads};
  std::jthread thread_{[this](const std::stop_token& stop) { work(stop); }};
};

Compilers::Compilers(Command command, const std::vector<store::NodeRef>& storage_nodes,
                     const net::Credentials& credentials, const Policy& policy, const std::string& machine)
    : impl_(std::make_unique<Impl>(std::move(command), access_to(storage_nodes, machine, credentials), policy)) {}

Compilers::~Compilers() = default;

void Compilers::post(const Job& job, Requester requester, Done<Bytes> done) {
  Task task{std::move(requester), std::move(done), to_message(job)};
  const store::Blob graph = std::visit([](const auto& kind) { return kind.graph; }, job);
  task.graph = store::digest_of(to_message(Job(Check{graph})));
  task.bytes = graph.bytes();
  if (const auto* compile = std::get_if<Compile>(&job)) {
    task.pool = Pool::compiling;
    for (const auto& [input, blob] : compile->indices) task.bytes += blob.bytes();
  }
  if (task.requester.is_restart) task.pool = Pool::restarting;
  impl_->post(std::move(task));
}

}  // namespace loomsplit::coordinator
