#include "net/http_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.h"
#include "net/event_loop.h"
#include "net/http_exchange.h"
#include "net/thread_pool.h"

namespace loomsplit::net {

class HttpServer::Impl {
 public:
  Impl(HttpServerOptions options, Handler handler)
      : options_(std::move(options)),
        handler_(std::move(handler)),
        tls_(options_.tls ? make_tls_context(*options_.tls, TlsRole::http_server) : nullptr),
        pool_(options_.max_connections) {
    require(tls_ || is_loopback(options_.address), "can't listen on {} without TLS: it is beyond loopback",
            to_string(options_.address));
    accepting_.emplace(options_.address, [this](Descriptor socket) { add(std::move(socket)); });
    address_ = accepting_->address();
  }

  ~Impl() {
    accepting_.reset();
    const std::lock_guard lock(mutex_);
    for (const auto& [connection, since] : waiting_since_) connection->cut();
    waiting_since_.clear();
  }

  const Address& address() const { return address_; }

 private:
  using Connection = std::shared_ptr<HttpConnection>;
  static constexpr Instant kBusy = Instant::max();

  void add(Descriptor socket) {
    const std::lock_guard lock(mutex_);
    if (waiting_since_.size() >= options_.max_connections && !evict_one()) return;
    const auto connection = std::make_shared<HttpConnection>(Stream(std::move(socket), Side::acceptor, tls_.get()));
    pool_.submit([this, connection] { serve(connection); });
    waiting_since_[connection] = Clock::now();
  }

  bool evict_one() {
    const auto oldest = std::ranges::min_element(waiting_since_, {}, [](const auto& entry) { return entry.second; });
    if (oldest == waiting_since_.end() || oldest->second == kBusy) return false;
    oldest->first->cut();
    waiting_since_.erase(oldest);
    return true;
  }

  /// Returns false if the connection has been cut.
  bool mark(const Connection& connection, Instant since) {
    const std::lock_guard lock(mutex_);
    const auto entry = waiting_since_.find(connection);
    if (entry != waiting_since_.end()) entry->second = since;
    return entry != waiting_since_.end();
  }

  void serve(const Connection& connection) {
    try {
      connection->set_timeout(options_.io_timeout);
      connection->handshake();
      while (true) {
        connection->set_timeout(options_.idle_timeout);
        if (!connection->await_message()) break;
        bool is_admitted = false;
        const auto admit = [&](const HttpRequest& request) {
          is_admitted = mark(connection, request.may_be_cut ? Clock::now() : kBusy);
        };
        if (!HttpExchange(*connection, options_, buffered_bytes_).run(handler_, admit)) break;
        if (!mark(connection, is_admitted ? Clock::now() : Instant::min())) break;
      }
    } catch (const std::exception& error) {
      spdlog::debug("dropped an HTTP connection: {}", error.what());
    }
    const std::lock_guard lock(mutex_);
    waiting_since_.erase(connection);
  }

  const HttpServerOptions options_;
  const Handler handler_;
  const TlsContext tls_;
  Address address_;
  std::atomic<size_t> buffered_bytes_ = 0;
  std::mutex mutex_;
  std::map<Connection, Instant> waiting_since_;  ///< Every connection, and since when it has waited for a request.
  ThreadPool pool_;
  std::optional<loop::AcceptLoop> accepting_;
};

HttpServer::HttpServer(HttpServerOptions options, Handler handler)
    : impl_(std::make_unique<Impl>(std::move(options), std::move(handler))) {}

HttpServer::~HttpServer() = default;

const Address& HttpServer::address() const { return impl_->address(); }

}  // namespace loomsplit::net
