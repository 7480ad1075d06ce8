#include <spdlog/spdlog.h>

#include <array>
#include <atomic>
#include <deque>
#include <map>
#include <mutex>

#include "net/bulk_line.h"
#include "net/event_loop.h"
#include "net/thread_pool.h"

namespace loomsplit::net {
namespace {

/// Four teams' streams. Further calls take turns.
constexpr size_t kMostCallsAtOnce = 128;
/// A call that waits for its turn is told so, or it would take the server for silent.
constexpr Duration kBetweenNotices = std::chrono::milliseconds(250);
/// If no call has moved a byte for so long, those that have threads give them up to any that wait. After twice as
/// long, the server is no better than silent.
constexpr Duration kLongestJam = std::chrono::seconds(2);

class IncomingCall final : public BulkCall {
 public:
  IncomingCall(BulkLine& line, StillWanted is_serving) : line_(line), is_serving_(std::move(is_serving)) {
    line_.read(bytes_of(header_), is_serving_);
    require(header_.head_bytes <= BulkRequestHeader::kMostHeadBytes, "a request's head is too long");
    head_.resize(header_.head_bytes);
    line_.read(head_, is_serving_);
  }

  ByteView head() const override { return head_; }
  uint64_t payload_bytes() const override { return header_.payload_bytes; }

  void receive(std::span<char> payload, const StillWanted& check) override {
    ensure(payload.size() == payload_bytes() && state_ == State::unread, "a payload is read once, and whole");
    state_ = State::spent;
    line_.read(payload, both(check));
    state_ = State::read;
  }

  void reply(ByteView bytes, const StillWanted& check) override { send({.bytes = bytes.size()}, bytes, both(check)); }

  /// Throws if the line can take no further call.
  void serve(const BulkServer::Handler& handler) {
    try {
      handler(*this);
    } catch (const std::exception& error) {
      if (state_ == State::spent) throw;
      const auto* known = dynamic_cast<const Error*>(&error);
      const ByteView message = error.what();
      const auto kind = static_cast<uint32_t>(known != nullptr ? known->kind() : ErrorKind::internal);
      send({.bytes = message.size(), .outcome = BulkReplyHeader::Outcome::failed, .error_kind = kind}, message,
           is_serving_);
    }
    if (state_ != State::spent) send({}, {}, is_serving_);
  }

 private:
  enum class State : uint8_t { unread, read, spent };

  StillWanted both(const StillWanted& check) const {
    return [this, &check] {
      is_serving_();
      if (check) check();
    };
  }

  /// The caller reads nothing until it has sent all.
  void send(const BulkReplyHeader& header, ByteView bytes, const StillWanted& check) {
    std::array<char, 16 << 10> skipped;
    for (uint64_t left = std::exchange(state_, State::spent) == State::unread ? payload_bytes() : 0; left > 0;) {
      const std::span<char> part = std::span(skipped).first(std::min<uint64_t>(left, skipped.size()));
      line_.read(part, check);
      left -= part.size();
    }
    line_.write({view_of(header), bytes}, check);
  }

  BulkLine& line_;
  const StillWanted is_serving_;
  BulkRequestHeader header_;
  Bytes head_;
  State state_ = State::unread;
};

}  // namespace

/// A line has a thread only while calls follow each other, and no other line waits. Otherwise the event loop watches
/// it.
class BulkServer::Impl {
 public:
  Impl(const Address& address, const Credentials& credentials, Handler handler)
      : handler_(std::move(handler)),
        server_(
            std::in_place, address, credentials,
            [this](const auto& channel) {
              return ChannelHandlers{.on_open = [this, channel] { watch(std::make_shared<BulkLine>(*channel)); }};
            },
            ChannelLimits{.unpaced = true}) {}

  ~Impl() {
    server_.reset();
    loop::run_and_wait([this] {
      is_stopping_ = true;
      idle_.clear();
      notices_.reset();
    });
    threads_.reset();
    loop::run_and_wait([] {});  // For the lines that those threads handed back.
  }

  const Address& address() const { return server_->address(); }

 private:
  using Line = std::shared_ptr<BulkLine>;

  void watch(const Line& line) {
    if (is_stopping_) return;
    const auto wake = [this, line] {
      idle_.erase(line);
      std::unique_lock lock(mutex_);
      waiting_.push_back(line);
      lock.unlock();
      find_a_thread();
    };
    idle_.try_emplace(line, line->fd(), wake).first->second.wait_for(Wait::readable);
  }

  void find_a_thread() {
    if (!std::exchange(has_notices_due_, true)) notices_.emplace(kBetweenNotices, [this] { tell_those_that_wait(); });
    try {
      threads_->submit([this] {
        while (const Line line = take_waiting()) serve(line);
      });
    } catch (const std::system_error& error) {
      spdlog::debug("a bulk call waits, since no thread can be made: {}", error.what());
    }
  }

  void tell_those_that_wait() {
    has_notices_due_ = false;
    std::unique_lock lock(mutex_);
    const BulkReplyHeader notice{.outcome = BulkReplyHeader::Outcome::queued};
    if (Clock::now() - last_moved_.load() < 2 * kLongestJam)
      std::erase_if(waiting_, [&](const Line& line) { return !takes(*line, notice); });
    if (waiting_.empty()) return;
    lock.unlock();
    find_a_thread();
  }

  static bool takes(BulkLine& line, const BulkReplyHeader& notice) {
    try {
      return line.write_at_once(view_of(notice));
    } catch (const Error&) {
      return false;
    }
  }

  Line take_waiting() {
    const std::lock_guard lock(mutex_);
    if (waiting_.empty() || is_stopping_) return nullptr;
    Line line = std::move(waiting_.front());
    waiting_.pop_front();
    return line;
  }

  /// Returns whether others wait for a thread.
  bool note_progress(const BulkLine& line) {
    const std::lock_guard lock(mutex_);
    last_moved_ = std::max(last_moved_.load(), line.last_moved());
    return !waiting_.empty();
  }

  void serve(const Line& line) {
    const auto is_serving = [&] {
      if (is_stopping_) fail(ErrorKind::unavailable, "the server is stopping");
      if (note_progress(*line) && Clock::now() - last_moved_.load() > kLongestJam)
        fail(ErrorKind::unavailable, "it stands still while others wait");
    };
    try {
      do {
        IncomingCall call(*line, is_serving);
        note_progress(*line);
        call.serve(handler_);
      } while (!is_stopping_ && !note_progress(*line) && line->stirs_within(BulkLine::kTick));
      loop::post([this, line] { watch(line); });
    } catch (const std::exception& error) {
      discard_unsent_at_close(line->fd());
      spdlog::debug("dropped a connection for bulk calls: {}", error.what());
    }
  }

  const Handler handler_;
  std::atomic<bool> is_stopping_ = false;
  std::map<Line, loop::Watch> idle_;  ///< These three are used on the loop only.
  std::optional<loop::Timer> notices_;
  bool has_notices_due_ = false;
  std::mutex mutex_;
  std::deque<Line> waiting_;
  std::atomic<Instant> last_moved_ = Clock::now();  ///< By any call.
  std::optional<ThreadPool> threads_{std::in_place, kMostCallsAtOnce};
  std::optional<ChannelServer> server_;
};

BulkServer::BulkServer(const Address& address, const Credentials& credentials, Handler handler)
    : impl_(std::make_unique<Impl>(address, credentials, std::move(handler))) {}

BulkServer::~BulkServer() = default;

const Address& BulkServer::address() const { return impl_->address(); }

}  // namespace loomsplit::net
