// The least that one core pays for a quick checkpoint of 512 MiB: a copy, and a bare TLS stream out and in.
// g++ -std=c++20 -O2 checkpoint-limits.cpp -lssl -lcrypto, and run it under `taskset` with one core.
#include <arpa/inet.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstring>
#include <ctime>
#include <thread>

constexpr size_t kBytes = 512 << 20, kStep = 1 << 20;

char* fresh(bool huge) {
  void* data = mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (huge) madvise(data, kBytes, MADV_HUGEPAGE);
  return static_cast<char*>(data);
}

template <class Work>
void timed(const char* name, Work work) {
  std::printf("%s:", name);
  for (int turn = 0; turn < 3; ++turn) {
    const clock_t start = clock();
    work();
    std::printf(" %.2f", double(clock() - start) / CLOCKS_PER_SEC);
  }
  std::puts(" s");
}

int main() {
  char *from = fresh(true), *to = fresh(true);
  std::memset(from, 1, kBytes), std::memset(to, 2, kBytes);
  timed("copy", [&] { std::memcpy(to, from, kBytes); });
  for (const bool huge : {true, false})
    timed(huge ? "into fresh huge pages" : "into fresh small pages",
          [&] { munmap(std::memcpy(fresh(huge), from, kBytes), kBytes); });

  sockaddr_in address{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  auto* any = reinterpret_cast<sockaddr*>(&address);
  const int listener = socket(AF_INET, SOCK_STREAM, 0), out = socket(AF_INET, SOCK_STREAM, 0);
  bind(listener, any, size), listen(listener, 1), getsockname(listener, any, &size), connect(out, any, size);
  const int in = accept(listener, nullptr, nullptr);
  const auto stream = [&](auto send, auto receive) {
    std::thread sender([&] {
      for (size_t at = 0; at < kBytes;) at += send(from + at, std::min(kStep, kBytes - at));
    });
    for (size_t at = 0; at < kBytes;) at += receive(to + at, std::min(kStep, kBytes - at));
    sender.join();
  };
  timed("TCP", [&] {
    stream([&](char* p, size_t n) { return write(out, p, n); }, [&](char* p, size_t n) { return read(in, p, n); });
  });

  SSL_CTX* context = SSL_CTX_new(TLS_method());  // The cluster's cipher, with no certificates to make.
  SSL_CTX_set_max_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set_cipher_list(context, "PSK-AES128-GCM-SHA256");
  SSL_CTX_set_psk_client_callback(context, [](SSL*, const char*, char* name, unsigned, unsigned char* key, unsigned) {
    return std::strcpy(name, "x"), std::memset(key, 1, 16), 16U;
  });
  SSL_CTX_set_psk_server_callback(
      context, [](SSL*, const char*, unsigned char* key, unsigned) { return std::memset(key, 1, 16), 16U; });
  SSL_CTX_set_read_ahead(context, 1);
  SSL_CTX_set_default_read_buffer_len(context, 100 << 10);
  SSL *writer = SSL_new(context), *reader = SSL_new(context);
  SSL_set_fd(writer, out), SSL_set_connect_state(writer), SSL_set_fd(reader, in), SSL_set_accept_state(reader);
  {
    std::jthread client(SSL_do_handshake, writer);
    if (SSL_do_handshake(reader) != 1) ERR_print_errors_fp(stderr), _exit(1);
  }
  timed("TLS", [&] {
    stream([&](char* p, size_t n) { return SSL_write(writer, p, n); },
           [&](char* p, size_t n) { return SSL_read(reader, p, n); });
  });
}
