#include "coordinator/service/driver.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "coordinator/service/session.h"

namespace loomsplit::coordinator {
namespace {

/// A past term's last commit may still be timing out.
constexpr size_t kEtcdThreads = 3;
constexpr size_t kStoreThreads = 24;
constexpr Duration kRestartAfter = std::chrono::seconds(1);

}  // namespace

class Driver::Impl {
 public:
  Impl(const Policy& policy, state::Etcd& etcd, store::Client& store, Compilers& compilers, const Descriptor& black_box)
      : policy_(policy),
        backstage_{{},
                   etcd,
                   store,
                   compilers,
                   BlackBox(black_box),
                   net::ThreadPool(kEtcdThreads),
                   net::ThreadPool(kStoreThreads),
                   net::ThreadPool(1),
                   net::ThreadPool(1)} {}

  ~Impl() { set_term(std::nullopt); }

  void set_term(std::optional<state::Term> term) {
    const std::lock_guard lock(mutex_);
    term_ = std::move(term);
    replace_session();
  }

  std::shared_ptr<Session> session() const {
    const std::lock_guard lock(mutex_);
    return session_;
  }

 private:
  void replace_session() {
    if (session_) session_->stop();
    session_ = term_ ? std::make_shared<Session>(backstage_, *term_) : nullptr;
    changed_.notify_all();
  }

  /// A session that ends while its term lasts is replaced by one that starts again from what is durable.
  void schedule(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    while (changed_.wait(lock, stop, [&] { return session_ != nullptr; })) {
      const std::shared_ptr<Session> session = session_;
      lock.unlock();
      try {
        session->run(policy_);
      } catch (const std::exception& error) {
        spdlog::error("scheduler: stopped: {}", error.what());
      }
      lock.lock();
      if (!changed_.wait_for(lock, stop, kRestartAfter, [&] { return session_ != session; })) replace_session();
    }
  }

  const Policy policy_;
  Backstage backstage_;

  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  std::optional<state::Term> term_;
  std::shared_ptr<Session> session_;
  std::jthread thread_{[this](const std::stop_token& stop) { schedule(stop); }};
};

Driver::Driver(const Policy& policy, state::Etcd& etcd, store::Client& store, Compilers& compilers,
               const Descriptor& black_box)
    : impl_(std::make_unique<Impl>(policy, etcd, store, compilers, black_box)) {}

Driver::~Driver() = default;

void Driver::begin_term(const state::Term& term) { impl_->set_term(term); }

void Driver::end_term() { impl_->set_term(std::nullopt); }

bool Driver::elected() const { return impl_->session() != nullptr; }

std::optional<net::ChannelHandlers> Driver::accept(const std::shared_ptr<net::Channel>& channel) {
  if (const auto session = impl_->session()) return session->accept(channel);
  return std::nullopt;
}

std::future<Reply> Driver::call(Request request) {
  std::promise<Reply> promise;
  std::future<Reply> future = promise.get_future();
  if (const auto session = impl_->session()) session->call(std::move(request), std::move(promise));
  return future;
}

}  // namespace loomsplit::coordinator
