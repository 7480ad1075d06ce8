#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <poll.h>
#include <unistd.h>

#include <cstring>

#include "base/error.h"
#include "net/openssl_guard.h"
#include "net/socket.h"

namespace loomsplit::net {
namespace {

/// Among a `BIO`'s flags, in bits that OpenSSL leaves alone: another record follows at once.
constexpr int kMoreFollows = 1 << 30;

/// OpenSSL frees its buffer whenever that is empty, and the allocator would map a larger one anew each time.
constexpr size_t kReadAheadBytes = size_t{100} << 10;

/// Where this thread's records go, in place of their socket.
thread_local Bytes* sealed_records = nullptr;

/// OpenSSL's socket, except that writing to a closed connection raises no SIGPIPE.
const BIO_METHOD* quiet_socket_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* quiet = BIO_meth_new(BIO_TYPE_SOCKET, "quiet socket");
    BIO_meth_set_create(quiet, BIO_meth_get_create(BIO_s_socket()));
    BIO_meth_set_destroy(quiet, BIO_meth_get_destroy(BIO_s_socket()));
    BIO_meth_set_ctrl(quiet, BIO_meth_get_ctrl(BIO_s_socket()));
    BIO_meth_set_read(quiet, BIO_meth_get_read(BIO_s_socket()));
    BIO_meth_set_write(quiet, [](BIO* bio, const char* data, int size) {
      if (sealed_records != nullptr) return sealed_records->append(data, size), size;
      const int flags = MSG_NOSIGNAL | (BIO_test_flags(bio, kMoreFollows) != 0 ? MSG_MORE : 0);
      const auto sent = static_cast<int>(::send(static_cast<int>(BIO_get_fd(bio, nullptr)), data, size, flags));
      BIO_clear_retry_flags(bio);
      if (BIO_sock_should_retry(sent)) BIO_set_retry_write(bio);
      return sent;
    });
    return quiet;
  }();
  return method;
}

Transfer outcome_of_plain(ssize_t result, Wait wait) {
  if (result >= 0) return {.bytes = static_cast<size_t>(result)};
  if (errno == EAGAIN || errno == EINTR) return {.wait = wait};
  fail(ErrorKind::unavailable, "the connection broke: {}", std::strerror(errno));
}

void free_tls(SSL* tls) {
  const OpenSslGuard guard;
  SSL_free(tls);
}

[[noreturn]] void fail_on_tls(const SSL* tls) {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (const long verdict = SSL_get_verify_result(tls); verdict != X509_V_OK) {
    fail(ErrorKind::denied, "its TLS certificate is not accepted: {}", X509_verify_cert_error_string(verdict));
  }
  const char* reason = ERR_reason_error_string(code);
  switch (ERR_GET_REASON(code)) {
    case SSL_R_TLSV1_ALERT_UNKNOWN_CA:
    case SSL_R_TLSV1_ALERT_DECRYPT_ERROR:
    case SSL_R_SSLV3_ALERT_BAD_CERTIFICATE:
    case SSL_R_SSLV3_ALERT_CERTIFICATE_EXPIRED:
    case SSL_R_SSLV3_ALERT_UNSUPPORTED_CERTIFICATE:
    case SSL_R_TLSV13_ALERT_CERTIFICATE_REQUIRED:
      fail(ErrorKind::denied, "it doesn't accept this side's TLS certificate: {}", reason);
    case SSL_R_WRONG_VERSION_NUMBER:
      fail(ErrorKind::unavailable, "it doesn't speak TLS");
    default:
      fail(ErrorKind::unavailable, "TLS failed: {}", reason ? reason : "no reason given");
  }
}

}  // namespace

Stream::Stream(Descriptor socket, Side side, ssl_ctx_st* tls, const std::string& expected_host)
    : socket_(std::move(socket)), tls_(nullptr, free_tls), connecting_(side == Side::connector) {
  if (!tls) return;
  const OpenSslGuard guard;
  tls_.reset(SSL_new(tls));
  BIO* bio = BIO_new(quiet_socket_method());
  ensure(tls_ && bio, "OpenSSL is out of memory");
  BIO_set_fd(bio, fd(), BIO_NOCLOSE);
  SSL_set_bio(tls_.get(), bio, bio);
  side == Side::connector ? SSL_set_connect_state(tls_.get()) : SSL_set_accept_state(tls_.get());

  const char* host = expected_host.c_str();
  if (expected_host.empty() || X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(tls_.get()), host) == 1) return;
  require(SSL_set1_host(tls_.get(), host) == 1 && SSL_set_tlsext_host_name(tls_.get(), host) == 1,
          "'{}' is not a host name", expected_host);
}

Wait Stream::handshake() {
  if (connecting_) {
    if (pollfd ready{.fd = fd(), .events = POLLOUT}; ::poll(&ready, 1, 0) <= 0) return Wait::writable;
    int error = 0;
    socklen_t size = sizeof error;
    ::getsockopt(fd(), SOL_SOCKET, SO_ERROR, &error, &size);
    if (error != 0) fail(ErrorKind::unavailable, "can't connect: {}", std::strerror(error));
    connecting_ = false;
  }
  if (!tls_) return Wait::none;
  const OpenSslGuard guard;
  ERR_clear_error();
  const int result = SSL_do_handshake(tls_.get());
  const Wait wait = outcome_of_tls(result, 0).wait;
  if (result != 1 && wait == Wait::none) fail(ErrorKind::unavailable, "it hung up during the TLS handshake");
  return wait;
}

Holder Stream::holder() const {
  X509* const certificate = SSL_get0_peer_certificate(tls_.get());
  ensure(certificate != nullptr, "the other end has shown no certificate");
  return holder_of(certificate);
}

Bytes Stream::binding() const {
  constexpr std::string_view kLabel = "EXPORTER-Channel-Binding";
  Bytes binding(32, '\0');
  ensure(SSL_export_keying_material(tls_.get(), reinterpret_cast<uint8_t*>(binding.data()), binding.size(),
                                    kLabel.data(), kLabel.size(), nullptr, 0, 0) == 1,
         "TLS has no keys yet");
  return binding;
}

void Stream::read_ahead() {
  if (!tls_) return;
  SSL_set_read_ahead(tls_.get(), 1);
  SSL_set_default_read_buffer_len(tls_.get(), kReadAheadBytes);
}

bool Stream::holds_unread() const { return tls_ && SSL_has_pending(tls_.get()) == 1; }

Transfer Stream::read_some(std::span<char> buffer) {
  if (!tls_) return outcome_of_plain(::recv(fd(), buffer.data(), buffer.size(), 0), Wait::readable);
  const OpenSslGuard guard;
  size_t bytes = 0;
  ERR_clear_error();
  const int result = SSL_read_ex(tls_.get(), buffer.data(), buffer.size(), &bytes);
  return outcome_of_tls(result, bytes);
}

Transfer Stream::write_some(ByteView bytes) {
  if (!tls_) return outcome_of_plain(::send(fd(), bytes.data(), bytes.size(), MSG_NOSIGNAL), Wait::writable);
  const OpenSslGuard guard;
  size_t written = 0;
  ERR_clear_error();
  // Each call sends one record, which would otherwise leave in a packet of its own.
  BIO* const bio = SSL_get_wbio(tls_.get());
  if (bytes.size() > SSL3_RT_MAX_PLAIN_LENGTH) BIO_set_flags(bio, kMoreFollows);
  const int result = SSL_write_ex(tls_.get(), bytes.data(), bytes.size(), &written);
  BIO_clear_flags(bio, kMoreFollows);
  const Transfer transfer = outcome_of_tls(result, written);
  if (result != 1 && transfer.wait == Wait::none) fail(ErrorKind::unavailable, "it closed the connection");
  return transfer;
}

void Stream::seal(ByteView bytes, Bytes& records) {
  // With room for all, nothing is thrown through OpenSSL.
  const size_t count = bytes.size() / SSL3_RT_MAX_PLAIN_LENGTH + 2;
  records.reserve(records.size() + bytes.size() + count * (SSL3_RT_HEADER_LENGTH + SSL3_RT_MAX_ENCRYPTED_OVERHEAD));
  const OpenSslGuard guard;
  ERR_clear_error();
  for (size_t written = 0; !bytes.empty(); bytes.remove_prefix(written)) {
    sealed_records = &records;
    const int result = SSL_write_ex(tls_.get(), bytes.data(), bytes.size(), &written);
    sealed_records = nullptr;
    if (result == 1) continue;
    outcome_of_tls(result, 0);
    fail(ErrorKind::unavailable, "it closed the connection");
  }
}

Transfer Stream::outcome_of_tls(int result, size_t bytes) {
  if (result == 1) return {.bytes = bytes};
  switch (SSL_get_error(tls_.get(), result)) {
    case SSL_ERROR_WANT_READ:
      return {.wait = Wait::readable};
    case SSL_ERROR_WANT_WRITE:
      return {.wait = Wait::writable};
    case SSL_ERROR_ZERO_RETURN:
      return {};
    case SSL_ERROR_SYSCALL:
      fail(ErrorKind::unavailable, "the connection broke: {}", std::strerror(errno));
    default:
      fail_on_tls(tls_.get());
  }
}

}  // namespace loomsplit::net
