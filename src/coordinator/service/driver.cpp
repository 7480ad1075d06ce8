#include "coordinator/service/driver.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "coordinator/service/scheduler_host.h"

namespace loomsplit::coordinator {
namespace {

/// A past term's last commit may still be timing out.
constexpr size_t kEtcdThreads = 3;
constexpr size_t kStoreThreads = 24;
/// For many users' queues: see `SchedulerHost::FileQueue`.
constexpr size_t kFileThreads = 2048;
constexpr Duration kRestartAfter = std::chrono::seconds(1);

}  // namespace

class Driver::Impl {
 public:
  Impl(const Policy& policy, state::Etcd& etcd, store::Client& store, Compilers& compilers, const Descriptor& black_box,
       std::function<store::Sealing()> sealing, const net::Credentials& credentials, const files::Notary& notary)
      : policy_(policy),
        resources_{{},
                   etcd,
                   store,
                   compilers,
                   std::move(sealing),
                   BlackBox(black_box),
                   net::ThreadPool(kEtcdThreads),
                   net::ThreadPool(kStoreThreads),
                   net::ThreadPool(1),
                   net::ThreadPool(1),
                   net::ThreadPool(kFileThreads),
                   credentials,
                   notary} {}

  ~Impl() { set_term(std::nullopt); }

  void set_least_retention(Duration retention) { resources_.least_retention = retention; }

  void set_term(std::optional<state::Term> term) {
    const std::lock_guard lock(mutex_);
    term_ = std::move(term);
    replace_host();
  }

  std::shared_ptr<SchedulerHost> host() const {
    const std::lock_guard lock(mutex_);
    return host_;
  }

  bool is_stalled() {
    const bool stalled = resources_.turn_began.load() < Clock::now() - protocol::kSilenceTimeout;
    if (stalled) resources_.black_box.note_stuck();
    return stalled;
  }

 private:
  void replace_host() {
    if (host_) host_->stop();
    host_ = term_ ? std::make_shared<SchedulerHost>(resources_, *term_) : nullptr;
    changed_.notify_all();
  }

  /// A host that ends while its term lasts is replaced by one that starts again from what is durable.
  void schedule(const std::stop_token& stop) {
    std::unique_lock lock(mutex_);
    while (changed_.wait(lock, stop, [&] { return host_ != nullptr; })) {
      const std::shared_ptr<SchedulerHost> host = host_;
      lock.unlock();
      try {
        host->run(policy_);
      } catch (const std::exception& error) {
        spdlog::error("scheduler: stopped: {}", error.what());
      }
      resources_.turn_began = Instant::max();
      lock.lock();
      if (!changed_.wait_for(lock, stop, kRestartAfter, [&] { return host_ != host; })) replace_host();
    }
  }

  const Policy policy_;
  HostResources resources_;

  mutable std::mutex mutex_;
  std::condition_variable_any changed_;
  std::optional<state::Term> term_;
  std::shared_ptr<SchedulerHost> host_;
  std::jthread thread_{[this](const std::stop_token& stop) { schedule(stop); }};
};

Driver::Driver(const Policy& policy, state::Etcd& etcd, store::Client& store, Compilers& compilers,
               const Descriptor& black_box, std::function<store::Sealing()> sealing,
               const net::Credentials& credentials, const files::Notary& notary)
    : impl_(
          std::make_unique<Impl>(policy, etcd, store, compilers, black_box, std::move(sealing), credentials, notary)) {}

Driver::~Driver() = default;

void Driver::set_least_retention(Duration retention) { impl_->set_least_retention(retention); }

void Driver::begin_term(const state::Term& term) { impl_->set_term(term); }

void Driver::end_term() { impl_->set_term(std::nullopt); }

bool Driver::is_stalled() const { return impl_->is_stalled(); }

bool Driver::elected() const { return impl_->host() != nullptr; }

std::optional<net::ChannelHandlers> Driver::accept(const std::shared_ptr<net::Channel>& channel) {
  if (const auto host = impl_->host()) return host->accept(channel);
  return std::nullopt;
}

std::future<Reply> Driver::call(Request request) {
  std::promise<Reply> promise;
  std::future<Reply> future = promise.get_future();
  if (const auto host = impl_->host()) host->call(std::move(request), std::move(promise));
  return future;
}

}  // namespace loomsplit::coordinator
