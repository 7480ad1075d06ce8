#include "net/trunk.h"

#include <atomic>
#include <cstring>
#include <map>

namespace loomsplit::net {
namespace {

using namespace std::chrono_literals;

/// What a channel may send by the quick connection, beside heartbeats. That is 4 Mbit/s for 64 busy ones.
constexpr size_t kQuickBytes = 4 << 10;
constexpr Duration kQuickPeriod = 500ms;
/// After this, a channel whose bulk doesn't move shows no more life, so that a cut of just that connection is noticed.
constexpr Duration kPatienceWithBulk = 1500ms;
/// In an election, many bulk connections wait for their handshakes.
constexpr Duration kForBulkToOpen = ChannelLimits().handshake_timeout;
/// Longer than between two heartbeats.
constexpr Duration kQuickIsLate = 750ms;
constexpr Duration kForLastWords = 200ms;

constexpr size_t kMostLines = 8192;
constexpr size_t kMostWaitingBytes = size_t{2} << 30;

Error closed_here() { return {ErrorKind::unavailable, "this side closed the channel"}; }

}  // namespace

/// It ends each frame, so that no payload has to be moved.
struct Trunk::Label {
  enum class Kind : uint32_t { note, opening, message, end };

  Kind kind = Kind::note;
  uint32_t line = 0;
  uint32_t number = 0;     ///< Among the line's frames. These two may wrap around.
  uint32_t delivered = 0;  ///< Of the frames that came the other way.
};

class Trunk::Line final : public Channel, public std::enable_shared_from_this<Line> {
 public:
  Line(std::shared_ptr<Trunk> trunk, uint32_t id, Side side)
      : trunk_(std::move(trunk)), id_(id), is_announced_(side == Side::acceptor) {}

  void set_handlers(ChannelHandlers handlers) { handlers_ = std::make_shared<ChannelHandlers>(std::move(handlers)); }

  bool send(Bytes message) override {
    if (message.size() > ChannelLimits().max_message_bytes) {
      close_soon(Error(ErrorKind::refused, fmt::format("a message of {} bytes is over the limit", message.size())));
      return false;
    }
    const std::lock_guard lock(mutex_);
    if (closing_) return false;
    const Lane lane = lane_for(message);
    const Label::Kind kind = std::exchange(is_announced_, true) ? Label::Kind::message : Label::Kind::opening;
    trunk_->transmit(lane, std::move(message), {kind, id_, sent_++, delivered_});
    if (lane == Lane::bulk) bulk_ends_at_ = sent_;
    return true;
  }

  void close() override { close_soon(closed_here()); }

  void close_and_wait() override {
    send_end();
    loop::run_and_wait([self = shared_from_this()] { self->finish(closed_here()); });
  }

  size_t queued_bytes() const override { return trunk_->quick_->queued_bytes(); }
  Instant last_moved() const override { return trunk_->quick_->last_moved(); }
  Traffic traffic() const override { return trunk_->quick_->traffic(); }
  const Address& peer() const override { return trunk_->quick_->peer(); }
  bool has_lost_its_name() const override { return trunk_->quick_->has_lost_its_name(); }
  bool peer_is_coordinator() const override { return trunk_->quick_->peer_is_coordinator(); }
  const Holder& peer_holder() const override { return trunk_->quick_->peer_holder(); }

  void receive(const Label& label, Bytes payload, Instant now) {
    if (is_bulk_on_its_way(label.delivered)) note_transfer(Direction::out);
    if (label.number != delivered_) return keep_early(label, std::move(payload), now);
    deliver(label.kind, std::move(payload));
    while (auto next = early_.extract(delivered_)) {
      trunk_->early_bytes_ -= footprint_of(next.mapped().second);
      deliver(next.mapped().first, std::move(next.mapped().second));
      behind_since_ = now;
    }
  }

  void note_transfer(Direction direction) {
    if (const std::shared_ptr handlers = handlers_; handlers && handlers->on_transfer && !closing_)
      handlers->on_transfer(direction);
  }

  void finish(const Error& why) {
    const std::shared_ptr handlers = std::move(handlers_);
    if (!handlers) return;
    const auto self = shared_from_this();
    closing_ = true;
    for (const auto& [number, frame] : std::exchange(early_, {})) trunk_->early_bytes_ -= footprint_of(frame.second);
    trunk_->lines_.erase(id_);
    if (handlers->on_close) handlers->on_close(why);
  }

 private:
  static size_t footprint_of(const Bytes& payload) { return payload.size() + 128; }

  Lane lane_for(ByteView message) {
    // Until the other end has answered, bulk might get there before the opening.
    if (!has_been_heard_) return Lane::quick;
    if (trunk_->is_heartbeat_(message)) return Lane::quick;
    if (const Instant now = Clock::now(); now >= allowance_ends_) {
      allowance_ends_ = now + kQuickPeriod;
      allowance_ = kQuickBytes;
    }
    const size_t bytes = message.size() + sizeof(Label);
    if (bytes > allowance_) return Lane::bulk;
    allowance_ -= bytes;
    return Lane::quick;
  }

  bool is_bulk_on_its_way(uint32_t delivered_there) {
    const std::lock_guard lock(mutex_);
    has_been_heard_ = true;
    if (bulk_ends_at_ && static_cast<int32_t>(*bulk_ends_at_ - delivered_there) <= 0) bulk_ends_at_.reset();
    return bulk_ends_at_.has_value();
  }

  void keep_early(const Label& label, Bytes payload, Instant now) {
    if (!handlers_) return;
    if (early_.empty()) behind_since_ = now;
    const size_t bytes = footprint_of(payload);
    require(early_.try_emplace(label.number, label.kind, std::move(payload)).second, "it sent a message twice");
    trunk_->early_bytes_ += bytes;
    require(trunk_->early_bytes_ <= kMostWaitingBytes, "too many of its messages wait for earlier ones");
    const bool may_be_opening = trunk_->bulk_moved_ == Instant() && now - trunk_->began_ < kForBulkToOpen;
    if (may_be_opening || now - std::max(behind_since_, trunk_->bulk_moved_) <= kPatienceWithBulk)
      return note_transfer(Direction::in);
    trunk_->bulk_missed_ = now;
  }

  void deliver(Label::Kind kind, Bytes payload) {
    ++delivered_;
    if (kind == Label::Kind::end) {
      return finish(Error(ErrorKind::unavailable, fmt::format("{}: it closed the connection", to_string(peer()))));
    }
    try {
      if (const std::shared_ptr handlers = handlers_; !closing_ && handlers->on_message)
        handlers->on_message(std::move(payload));
    } catch (const Error& error) {
      close_soon(error);
    } catch (const std::exception& error) {
      close_soon(Error(ErrorKind::internal, error.what()));
    }
  }

  /// Returns false if it was closing already.
  bool send_end() {
    const std::lock_guard lock(mutex_);
    if (closing_.exchange(true)) return false;
    if (is_announced_) trunk_->transmit(Lane::quick, {}, {Label::Kind::end, id_, sent_++, delivered_});
    return true;
  }

  void close_soon(const Error& why) {
    if (send_end()) loop::post([self = shared_from_this(), why] { self->finish(why); });
  }

  const std::shared_ptr<Trunk> trunk_;
  const uint32_t id_;
  std::atomic<bool> closing_ = false;
  std::atomic<uint32_t> delivered_ = 0;

  std::mutex mutex_;
  bool is_announced_;
  bool has_been_heard_ = false;
  uint32_t sent_ = 0;
  std::optional<uint32_t> bulk_ends_at_;  ///< Until the other end has delivered so many.
  size_t allowance_ = 0;
  Instant allowance_ends_;

  // Used on the loop only.
  std::shared_ptr<ChannelHandlers> handlers_;  ///< Null once closed.
  std::map<uint32_t, std::pair<Label::Kind, Bytes>> early_;
  Instant behind_since_;
};

ChannelLimits Trunk::limits() {
  return {.max_message_bytes = ChannelLimits().max_message_bytes + sizeof(Label),
          .max_queued_bytes = kMostWaitingBytes};
}

Trunk::Trunk(std::shared_ptr<Channel> quick, Handlers handlers)
    : quick_(std::move(quick)),
      is_heartbeat_(handlers.is_heartbeat),
      handlers_(std::make_shared<Handlers>(std::move(handlers))) {}

void Trunk::attach_bulk(std::shared_ptr<Channel> bulk) {
  const std::lock_guard lock(bulk_mutex_);
  bulk_ = std::move(bulk);
  for (Bytes& frame : std::exchange(unsent_bulk_, {})) bulk_->send(std::move(frame));
}

ChannelHandlers Trunk::handlers_for(Lane lane) {
  const auto self = shared_from_this();
  return {.on_message = [self, lane](Bytes frame) { self->receive(lane, std::move(frame)); },
          .on_close = [self](const Error& why) { self->note_close(why); },
          .on_transfer = [self, lane](Direction direction) { self->note_transfer(lane, direction); }};
}

std::shared_ptr<Channel> Trunk::open(ChannelHandlers handlers) {
  ensure(handlers_ != nullptr, "a channel was opened on a closed trunk");
  const auto line = std::make_shared<Line>(shared_from_this(), ++last_line_, Side::connector);
  line->set_handlers(std::move(handlers));
  return lines_[last_line_] = line;
}

void Trunk::send_note(Bytes note) { transmit(Lane::quick, std::move(note), {}); }

void Trunk::close(const Error& why) {
  const std::shared_ptr handlers = std::move(handlers_);
  if (!handlers) return;
  const auto self = shared_from_this();
  closing_.reset();
  quick_->close();
  if (bulk_) bulk_->close();
  for (const std::shared_ptr<Line>& line : all_lines()) line->finish(why);
  if (handlers->on_close) handlers->on_close(why);
}

bool Trunk::is_stalled() const {
  return quick_->traffic().is_stalled || (bulk_ && bulk_->traffic().is_stalled) || bulk_missed_ > bulk_moved_;
}

void Trunk::transmit(Lane lane, Bytes payload, const Label& label) {
  payload.append(reinterpret_cast<const char*>(&label), sizeof label);
  if (lane == Lane::quick) {
    quick_->send(std::move(payload));
    return;
  }
  const std::lock_guard lock(bulk_mutex_);
  if (!bulk_) return unsent_bulk_.push_back(std::move(payload));
  bulk_->send(std::move(payload));
}

void Trunk::receive(Lane lane, Bytes frame) {
  const std::shared_ptr handlers = handlers_;
  if (!handlers) return;
  Label label;
  require(frame.size() >= sizeof label, "its message has no label");
  std::memcpy(&label, &frame[frame.size() - sizeof label], sizeof label);
  frame.resize(frame.size() - sizeof label);
  const Instant now = (lane == Lane::quick ? last_heard_ : bulk_moved_) = Clock::now();
  if (label.kind == Label::Kind::note) return handlers->on_note(std::move(frame));
  if (label.kind == Label::Kind::opening) {
    require(handlers->accept && !lines_.contains(label.line), "it opened a channel that it can't have");
    require(lines_.size() < kMostLines, "it opened over {} channels", kMostLines);
    const auto line = std::make_shared<Line>(shared_from_this(), label.line, Side::acceptor);
    line->set_handlers(handlers->accept(line));
    lines_[label.line] = line;
  }
  // Otherwise this end has closed it.
  if (const auto found = lines_.find(label.line); found != lines_.end())
    std::shared_ptr(found->second)->receive(label, std::move(frame), now);
}

/// While heartbeats can't get through, whatever does come stands for all of them.
void Trunk::note_transfer(Lane lane, Direction direction) {
  const Instant now = Clock::now();
  if (lane == Lane::bulk && direction == Direction::in) bulk_moved_ = now;
  if (now - last_heard_ < kQuickIsLate) return;
  for (const std::shared_ptr<Line>& line : all_lines()) line->note_transfer(direction);
}

void Trunk::note_close(const Error& why) {
  if (!handlers_) return;
  if (!bulk_ || closing_) return close(why);
  closing_.emplace(kForLastWords, [self = shared_from_this(), why] { self->close(why); });
}

std::vector<std::shared_ptr<Trunk::Line>> Trunk::all_lines() const {
  std::vector<std::shared_ptr<Line>> lines;
  for (const auto& [id, line] : lines_) lines.push_back(line);
  return lines;
}

}  // namespace loomsplit::net
