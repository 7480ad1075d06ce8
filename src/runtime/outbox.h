#pragma once

#include <array>
#include <vector>

#include "base/pages.h"
#include "runtime/executor.h"
#include "runtime/wire.h"

namespace loomsplit::runtime {

/// Gathers all that is ready for one peer into one packet.
class Outbox {
 public:
  Outbox(const plan::WorkerPlan& plan, Host& host)
      : host_(host), packets_(plan.peers.empty() ? 0 : place_of(plan.peers.back()) + 1) {}

  void add_value(plan::Rank peer, const wire::Value& header, const char* data) {
    Packet& packet = open_for_value(peer);
    if (header.bytes >= plan::kPacketBytes) make_room(packet.bytes, header.bytes + 2 * plan::kPacketBytes);
    wire::append(packet.bytes, header, data);
    has_long_value_ |= header.bytes >= kLongBytes;
  }

  /// Of a bundle. A short part shares a packet, as a value does. A long one leaves at once, a few fragments at a time,
  /// so that one buffer serves all the peers.
  void add_part(plan::Rank peer, wire::Value header, uint32_t sender, ByteView part) {
    wire::Fragment fragment{sender, 0, part.size()};
    const auto append_next = [&](Bytes& packet) {
      const ByteView data = part.substr(fragment.offset(), plan::kFragmentBytes);
      header.bytes = sizeof fragment + data.size();
      wire::append(packet, header);
      wire::append(packet, fragment);
      packet.append(data).resize(wire::padded(packet.size()));
      ++fragment.number;
    };
    if (part.size() <= kShortPartBytes) return append_next(open_for_value(peer).bytes);
    while (fragment.offset() < part.size()) {
      views_.clear();
      for (Bytes& packet : fragments_) {
        if (fragment.offset() >= part.size()) break;
        packet.clear();
        append_next(packet);
        views_.emplace_back(peer, packet);
      }
      data_messages_ += views_.size();
      host_.send(views_);
    }
  }

  void add_control(plan::Rank peer, const auto& record) { wire::append(open(peer).bytes, record); }

  bool empty() const { return leaving_.empty(); }
  bool is_leaving(plan::Rank peer) const { return packets_[place_of(peer)].listed; }

  void flush() {
    if (leaving_.empty()) return;
    send(leaving_);
    for (const plan::Rank peer : leaving_) packets_[place_of(peer)].listed = false;
    leaving_.clear();
  }

  uint64_t data_messages() const { return data_messages_; }
  uint64_t control_messages() const { return control_messages_; }

 private:
  static constexpr uint64_t kLongBytes = 16 << 10;
  /// Counts and calls are this short.
  static constexpr uint64_t kShortPartBytes = 256;

  struct Packet {
    ~Packet() { give_back_pages({bytes.data(), bytes.capacity()}); }

    Bytes bytes;
    bool has_value = false;
    bool listed = false;
  };

  /// `kEveryone` wraps round to the first.
  static plan::Rank place_of(plan::Rank peer) { return peer + 1; }

  /// Growing as a string does would double a large buffer, and hold the old one meanwhile.
  static void make_room(Bytes& bytes, uint64_t capacity) {
    if (bytes.capacity() >= capacity) return;
    bytes.shrink_to_fit();
    bytes.reserve(capacity);
  }

  Packet& open(plan::Rank peer) {
    Packet& packet = packets_[place_of(peer)];
    if (!std::exchange(packet.listed, true)) leaving_.push_back(peer);
    return packet;
  }

  Packet& open_for_value(plan::Rank peer) {
    if (packets_[place_of(peer)].bytes.size() >= plan::kPacketBytes) send({&peer, 1});
    Packet& packet = open(peer);
    packet.has_value = true;
    return packet;
  }

  void send(std::span<const plan::Rank> peers) {
    views_.clear();
    for (const plan::Rank peer : peers) {
      ++(std::exchange(packets_[place_of(peer)].has_value, false) ? data_messages_ : control_messages_);
      views_.emplace_back(peer, packets_[place_of(peer)].bytes);
    }
    // A sum's packet would otherwise wait for the halos to be written.
    if (std::exchange(has_long_value_, false))
      std::ranges::stable_partition(views_, [](const auto& view) { return view.second.size() < kLongBytes; });
    host_.send(views_);
    for (const plan::Rank peer : peers) packets_[place_of(peer)].bytes.clear();
  }

  Host& host_;
  std::vector<Packet> packets_;
  std::array<Bytes, plan::kPacketBytes / plan::kFragmentBytes> fragments_;
  std::vector<plan::Rank> leaving_;
  std::vector<Packets::value_type> views_;
  bool has_long_value_ = false;
  uint64_t data_messages_ = 0;
  uint64_t control_messages_ = 0;
};

}  // namespace loomsplit::runtime
