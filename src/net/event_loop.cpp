#include "net/event_loop.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <csignal>
#include <deque>
#include <future>
#include <thread>

namespace loomsplit::net::loop {
namespace {

namespace asio = boost::asio;

[[noreturn]] void run_forever(asio::io_context* context) {
  pthread_setname_np(pthread_self(), "net");
  const auto work = asio::make_work_guard(*context);
  while (true) {
    try {
      context->run();
    } catch (const std::exception& error) {
      spdlog::error("a network callback failed: {}", error.what());
    }
  }
}

/// Never destroyed, so that channels may be closed at any time, from a static destructor too.
asio::io_context& context() {
  static asio::io_context* const instance = [] {
    auto* created = new asio::io_context(1);
    sigset_t blocked;
    sigset_t previous;
    sigfillset(&blocked);
    for (const int fault : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGPROF}) sigdelset(&blocked, fault);
    pthread_sigmask(SIG_BLOCK, &blocked, &previous);
    std::thread(run_forever, created).detach();
    pthread_sigmask(SIG_SETMASK, &previous, nullptr);
    return created;
  }();
  return *instance;
}

}  // namespace

bool is_this_thread() { return context().get_executor().running_in_this_thread(); }

void post(Task task) {
  // Asio lets what the loop posts to itself be overtaken by later posts from other threads. This queue doesn't.
  struct Queue {
    std::mutex mutex;
    std::deque<Task> tasks;
  };
  static Queue& queue = *new Queue;
  Task unposted;  // It goes after the lock, since what it holds may post.
  const std::lock_guard posting(queue.mutex);
  queue.tasks.push_back(std::move(task));
  // A task with no turn of its own would keep every later one a turn behind.
  absl::Cleanup undo = [&] {
    unposted = std::move(queue.tasks.back());
    queue.tasks.pop_back();
  };
  asio::post(context(), [] {
    std::unique_lock lock(queue.mutex);
    const Task next = std::move(queue.tasks.front());
    queue.tasks.pop_front();
    lock.unlock();
    next();
  });
  std::move(undo).Cancel();
}

void run_and_wait(const Task& task) {
  if (is_this_thread()) return task();
  const auto packaged = std::make_shared<std::packaged_task<void()>>(std::cref(task));
  auto finished = packaged->get_future();
  post([packaged] { (*packaged)(); });
  finished.get();
}

struct Timer::Impl {
  asio::steady_timer timer{context()};
  Task task;
};

Timer::Timer(Duration delay, Task task) : impl_(std::make_shared<Impl>()) {
  impl_->task = std::move(task);
  impl_->timer.expires_after(delay);
  impl_->timer.async_wait([weak = std::weak_ptr(impl_)](const boost::system::error_code&) {
    if (const auto impl = weak.lock()) impl->task();
  });
}

Timer::~Timer() = default;

struct Watch::Impl {
  asio::posix::stream_descriptor descriptor{context()};
  Task on_ready;
  bool reading = false;
  bool writing = false;
};

Watch::Watch(int fd, Task on_ready) : impl_(std::make_shared<Impl>()) {
  impl_->descriptor.assign(fd);
  impl_->on_ready = std::move(on_ready);
}

Watch::~Watch() { impl_->descriptor.release(); }

void Watch::wait_for(Wait wait) {
  const auto waiting = wait == Wait::readable ? &Impl::reading : &Impl::writing;
  if (std::exchange(*impl_.*waiting, true)) return;
  using Base = asio::posix::descriptor_base;
  impl_->descriptor.async_wait(wait == Wait::readable ? Base::wait_read : Base::wait_write,
                               [weak = std::weak_ptr(impl_), waiting](const boost::system::error_code&) {
                                 const auto impl = weak.lock();
                                 if (!impl) return;
                                 *impl.*waiting = false;
                                 impl->on_ready();
                               });
}

AcceptLoop::AcceptLoop(const Address& address, std::function<void(Descriptor)> on_connection)
    : listener_(listen_on(address)), on_connection_(std::move(on_connection)) {
  run_and_wait([this] {
    watch_.emplace(listener_.socket.get(), [this] { accept_waiting(); });
    watch_->wait_for(Wait::readable);
  });
}

AcceptLoop::~AcceptLoop() {
  run_and_wait([this] {
    watch_.reset();
    retry_.reset();
  });
}

void AcceptLoop::accept_waiting() {
  constexpr int kConnectionsInOneTurn = 32;
  try {
    for (int i = 0; i < kConnectionsInOneTurn; ++i) {
      Descriptor socket = accept_from(listener_);
      if (!socket) break;
      on_connection_(std::move(socket));
    }
    watch_->wait_for(Wait::readable);
  } catch (const std::exception& error) {
    spdlog::warn("{}: {}", to_string(address()), error.what());
    retry_.emplace(std::chrono::milliseconds(250), [this] { accept_waiting(); });
  }
}

}  // namespace loomsplit::net::loop
