#include "transport/handshake.h"

#include <fcntl.h>
#include <openssl/sha.h>

#include "base/error.h"
#include "transport/frame.h"
#include "transport/movable_stream.h"
#include "transport/shared_stream.h"
#include "transport/socket_stream.h"
#include "transport/system.h"

namespace loomsplit::transport {
namespace {

using net::Side;
using net::Wait;

constexpr char kAdmitted = 'y';
constexpr char kDeclined = 'n';

/// Stands for the greeting's nonce in a proof, which thus covers the whole greeting.
Bytes digest(ByteView greeting) {
  static_assert(SHA256_DIGEST_LENGTH == net::kNonceBytes);
  Bytes out(SHA256_DIGEST_LENGTH, '\0');
  SHA256(reinterpret_cast<const uint8_t*>(greeting.data()), greeting.size(), reinterpret_cast<uint8_t*>(out.data()));
  return out;
}

uint64_t short_digest(ByteView bytes) {
  uint64_t number = 0;
  std::memcpy(&number, digest(bytes).data(), sizeof number);
  return number;
}

Incarnation incarnation_of(const ProcessKey::Public& key, const std::string& holder) {
  return short_digest(Bytes(bytes_of(key)) + holder) | 1;
}

}  // namespace

Incarnation incarnation_for(const net::Credentials& credentials, const ProcessKey& key) {
  return incarnation_of(key.public_part(), credentials.own_name());
}

LinkHandshake::LinkHandshake(Descriptor socket, Medium medium, const net::Credentials& credentials,
                             const ProcessKey& key, Incarnation self, Incarnation peer, Purpose purpose)
    : credentials_(credentials),
      key_(key),
      medium_(medium),
      purpose_(purpose),
      side_(peer != 0 ? Side::connector : Side::acceptor),
      other_side_(peer != 0 ? Side::acceptor : Side::connector),
      self_(self),
      peer_(peer),
      tls_(medium == Medium::tcp && credentials.member_context() != nullptr),
      socket_(std::move(socket), side_, tls_ ? credentials.member_context() : nullptr) {}

Wait LinkHandshake::advance(Admit admit) {
  Wait wait = Wait::none;
  if (stage_ == Stage::connecting) wait = connect();
  if (stage_ == Stage::greeting) wait = hear_greeting();
  if (stage_ == Stage::proof) wait = hear_proof(admit);
  if (stage_ == Stage::verdict) wait = hear_verdict();
  return wait;
}

Wait LinkHandshake::connect() {
  if (medium_ == Medium::tcp) {
    if (const Wait wait = socket_.handshake(); wait != Wait::none) return wait;
  }
  if (dialed()) greet();
  stage_ = Stage::greeting;
  return Wait::none;
}

Wait LinkHandshake::hear_greeting() {
  Bytes& heard = greeting_of(other_side_);
  if (const Wait wait = hear(heard, sizeof(Greeting)); wait != Wait::none) return wait;
  Greeting greeting;
  std::memcpy(&greeting, heard.data(), sizeof greeting);
  require(greeting.protocol == Greeting().protocol && greeting.medium == medium_, "it speaks another protocol");
  require(greeting.to == self_ && greeting.from != 0 && greeting.from != self_ && (!dialed() || greeting.from == peer_),
          "another process has taken its address");
  if (tls_ && greeting.from != incarnation_of(greeting.key, socket_.holder().name)) {
    fail(ErrorKind::denied, "it has the key of another process, or the certificate of another machine, {}",
         socket_.holder().name);
  }
  if (tls_) binding_ = key_.agree_with(greeting.key) + socket_.binding();
  peer_ = greeting.from;
  if (!dialed()) {
    purpose_ = greeting.purpose;
    greet();
    say(credentials_.proof(side_, digest(connectors_ + binding_), digest(acceptors_)));
  }
  stage_ = Stage::proof;
  return Wait::none;
}

Wait LinkHandshake::hear_proof(Admit admit) {
  if (const Wait wait = hear(proof_, net::kProofBytes); wait != Wait::none) return wait;
  if (!credentials_.accepts(proof_, other_side_, digest(connectors_ + binding_), digest(acceptors_))) {
    fail(ErrorKind::denied, "it doesn't know the cluster's secret");
  }
  if (dialed()) {
    say(credentials_.proof(side_, digest(connectors_ + binding_), digest(acceptors_)));
    stage_ = Stage::verdict;
    return Wait::none;
  }
  verdict_ = purpose_ == Purpose::move || (purpose_ == Purpose::link && admit(peer_)) ? kAdmitted : kDeclined;
  if (medium_ == Medium::shared_memory && verdict_[0] == kAdmitted) {
    memory_ = SharedStream::make_memory();
    send_with_fd(fd(), kAdmitted, memory_);
  } else {
    say(verdict_);
  }
  stage_ = Stage::done;
  return Wait::none;
}

Wait LinkHandshake::hear_verdict() {
  if (medium_ == Medium::tcp) {
    if (const Wait wait = hear(verdict_, 1); wait != Wait::none) return wait;
  } else {
    verdict_.resize(1);
    const Arrival arrival = receive_with_fd(fd(), verdict_[0], memory_);
    if (arrival == Arrival::nothing_yet) return Wait::readable;
    if (arrival == Arrival::end) fail(ErrorKind::unavailable, "the connection was closed");
  }
  stage_ = Stage::done;
  return Wait::none;
}

std::unique_ptr<ByteStream> LinkHandshake::take_stream() {
  if (verdict_[0] != kAdmitted) return nullptr;
  if (medium_ == Medium::tcp) {
    auto socket = std::make_unique<SocketStream>(std::move(socket_), tls_);
    if (purpose_ == Purpose::move) return socket;
    return std::make_unique<MovableStream>(std::move(socket), short_digest(connectors_ + acceptors_));
  }
  Descriptor bell(checked(fcntl(fd(), F_DUPFD_CLOEXEC, 0), "keep a local socket"));
  return std::make_unique<SharedStream>(std::move(bell), memory_, dialed());
}

Wait LinkHandshake::hear(Bytes& into, size_t size) {
  while (into.size() < size) {
    std::array<char, sizeof(Greeting)> buffer;
    const net::Transfer got = socket_.read_some({buffer.data(), size - into.size()});
    if (got.wait != Wait::none) return got.wait;
    if (got.bytes == 0) fail(ErrorKind::unavailable, "the connection was closed");
    into.append(buffer.data(), got.bytes);
  }
  return Wait::none;
}

void LinkHandshake::greet() {
  Greeting greeting{.medium = medium_, .purpose = purpose_, .from = self_, .to = peer_, .key = key_.public_part()};
  net::random_bytes(net::kNonceBytes).copy(greeting.nonce.data(), greeting.nonce.size());
  say(greeting_of(side_) = bytes_of(greeting));
}

void LinkHandshake::say(ByteView bytes) {
  // The whole handshake is far smaller than a fresh socket's buffer.
  if (socket_.write_some(bytes).bytes != bytes.size()) fail(ErrorKind::unavailable, "the connection was closed");
}

}  // namespace loomsplit::transport
