#include "net/handshake.h"

namespace loomsplit::net {

constexpr ByteView kGreeting = "loomsplit channel";
constexpr char kVersion = 1;

Handshake::Handshake(Credentials credentials, Side side) : credentials_(std::move(credentials)), side_(side) {
  (side == Side::connector ? connector_nonce_ : acceptor_nonce_) = random_bytes(kNonceBytes);
}

Bytes Handshake::greeting() const {
  return Bytes(kGreeting) + kVersion + (side_ == Side::connector ? connector_nonce_ : acceptor_nonce_);
}

Handshake::Response Handshake::receive(ByteView message) {
  return awaits_greeting() ? receive_greeting(message) : receive_proof(message);
}

Handshake::Response Handshake::receive_greeting(ByteView message) {
  if (!message.starts_with(kGreeting) || message.size() != kGreeting.size() + 1 + kNonceBytes) {
    return {.failure = Error(ErrorKind::unavailable, "it is not a Loomsplit channel")};
  }
  Response response;
  const ByteView nonce = message.substr(kGreeting.size() + 1);
  (side_ == Side::connector ? acceptor_nonce_ : connector_nonce_) = nonce;
  response.reply = side_ == Side::connector ? credentials_.proof(side_, connector_nonce_, acceptor_nonce_) : greeting();
  if (const int version = message[kGreeting.size()]; version != kVersion) {
    response.failure = Error(ErrorKind::denied, fmt::format("it speaks version {} of the protocol, and this program {}",
                                                            version, int{kVersion}));
  }
  return response;
}

Handshake::Response Handshake::receive_proof(ByteView message) {
  const Side other = side_ == Side::connector ? Side::acceptor : Side::connector;
  succeeded_ = credentials_.accepts(message, other, connector_nonce_, acceptor_nonce_);
  Response response;
  if (side_ == Side::acceptor)
    response.reply = succeeded_ ? credentials_.proof(side_, connector_nonce_, acceptor_nonce_) : "";
  if (!succeeded_) response.failure = Error(ErrorKind::denied, "it has a different cluster secret");
  return response;
}

}  // namespace loomsplit::net
