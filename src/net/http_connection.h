#pragma once

#include <absl/cleanup/cleanup.h>

#include <array>
#include <atomic>
#include <boost/asio/error.hpp>
#include <boost/beast/core/buffers_range.hpp>
#include <boost/beast/core/error.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/fields.hpp>
#include <boost/beast/http/read.hpp>
#include <optional>

#include "net/http.h"
#include "net/socket.h"
#include "net/traffic.h"

namespace loomsplit::net {

/// A request with this header gets interim replies while its body arrives, or its answer is made, slowly. A tunnel can
/// take a whole body at once, so that the sender sees nothing move.
constexpr char kWantsProgress[] = "loomsplit-progress";

/// A blocking connection for Beast to read and write messages on. Beast's own streams have deadlines only when they are
/// asynchronous. Calls throw `unavailable` if the connection breaks or the time runs out.
class HttpConnection {
 public:
  explicit HttpConnection(Stream stream) : stream_(std::move(stream)) {}

  /// What follows must be done within `timeout`.
  void set_timeout(Duration timeout);
  /// The same, but the time starts again whenever bytes move.
  ///
  /// Connections to one server may share a `last_transfer`, which is when any of them moved bytes of a large body. That
  /// starts the time again too, up to a limit: on a full link, TCP leaves some connections waiting for many seconds.
  void set_patience(Duration timeout, std::atomic<Instant>* last_transfer = nullptr);

  /// From now on a write fails, and doesn't wait, once the other side has ended its stream.
  void stop_writing_at_hangup() { stops_writing_at_hangup_ = true; }

  void handshake();
  /// Waits for the first byte of a message. Returns false if the other side hangs up instead.
  bool await_message();
  /// Beast's own limit counts only what it has yet to parse, so a head that comes in pieces could grow without end.
  template <bool IsRequest>
  void read_head(boost::beast::http::basic_parser<IsRequest>& parser, size_t max_bytes) {
    parser.header_limit(static_cast<uint32_t>(max_bytes));
    room_for_head_ = max_bytes - std::min(max_bytes, input_.size());
    const absl::Cleanup lift = [this] { room_for_head_.reset(); };
    boost::beast::http::read_header(*this, input_, parser);
  }
  /// Ends this side's stream and discards the other's, since closing with bytes unread would destroy the reply too.
  void drain();

  /// True if nothing has arrived beyond the last message, not even the end of the stream.
  bool is_quiet() const;
  bool has_hung_up() const;
  /// Thread-safe. Makes the call in progress, and all later ones, fail.
  void cut() const;

  const Stream& stream() const { return stream_; }
  /// What has arrived, and is yet to be parsed.
  boost::beast::flat_buffer& input() { return input_; }

  template <class Buffers>
  size_t read_some(const Buffers& buffers, boost::beast::error_code& error) {
    const size_t bytes = read_some(buffers);
    error = bytes == 0 ? boost::asio::error::eof : boost::beast::error_code();
    return bytes;
  }
  template <class Buffers>
  size_t read_some(const Buffers& buffers) {
    const boost::asio::mutable_buffer first = *boost::asio::buffer_sequence_begin(buffers);
    return read({static_cast<char*>(first.data()), first.size()});
  }

  template <class Buffers>
  size_t write_some(const Buffers& buffers, boost::beast::error_code& error) {
    error = {};
    return write_some(buffers);
  }
  /// Small pieces are joined, so that a head and a short body leave in one packet.
  template <class Buffers>
  size_t write_some(const Buffers& buffers) {
    std::array<char, size_t{16} << 10> joined;
    for (const boost::asio::const_buffer piece : boost::beast::buffers_range_ref(buffers)) {
      if (piece.size() >= joined.size()) return write({static_cast<const char*>(piece.data()), piece.size()});
      if (piece.size() > 0) break;
    }
    return write({joined.data(), boost::asio::buffer_copy(boost::asio::buffer(joined), buffers)});
  }

 private:
  size_t read(std::span<char> buffer);
  size_t write(ByteView bytes);
  size_t finish(const std::function<Transfer()>& attempt);
  void wait_for(Wait wait);
  void note_progress();

  Stream stream_;
  Duration timeout_{};
  Instant deadline_;
  bool is_patient_ = false;
  bool stops_writing_at_hangup_ = false;
  // These three are since `set_patience`.
  std::atomic<Instant>* last_transfer_ = nullptr;
  size_t moved_bytes_ = 0;
  Traffic traffic_;
  std::optional<size_t> room_for_head_;
  boost::beast::flat_buffer input_{size_t{1} << 20};  ///< No head, chunk header or trailer is longer.
};

HttpHeaders headers_of(const boost::beast::http::fields& fields);
/// Throws `invalid` if one holds a line break, which Beast would pass on.
void set_headers(boost::beast::http::fields& fields, const HttpHeaders& headers);

}  // namespace loomsplit::net
