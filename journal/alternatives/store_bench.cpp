// The measurements in journal/store.md, with the ways of syncing that lost. From the repository's root:
//   g++ -std=c++20 -O2 -Isrc journal/alternatives/store_bench.cpp build/release/src/{store,net,base}/*.a \
//     $(pkg-config --libs openssl spdlog absl_flat_hash_map absl_strings) -o store_bench
//   ./store_bench EMPTY_DIRECTORY [CA CERTIFICATE KEY]
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <barrier>
#include <deque>
#include <list>
#include <thread>

#include "base/error.h"
#include "base/file.h"
#include "store/client.h"
#include "store/node.h"

using namespace loomsplit;
namespace fs = std::filesystem;

constexpr int kWorkers = 64;
constexpr int kRounds = 21;

double seconds_of(const auto& work) {
  const Instant start = Clock::now();
  work();
  return to_seconds(Clock::now() - start);
}

/// Prints how long it takes until all workers have done `work(worker, round)`.
void bursts(std::string_view name, const auto& work) {
  std::vector<Instant> ends;
  std::barrier round_ended(kWorkers, [&]() noexcept { ends.push_back(Clock::now()); });
  {
    std::vector<std::jthread> workers;
    for (int worker = 0; worker < kWorkers; ++worker) {
      workers.emplace_back([&, worker] {
        for (int round = 0; round <= kRounds; ++round) work(worker, round), round_ended.arrive_and_wait();
      });
    }
  }
  std::vector<double> ms;
  for (size_t i = 1; i < ends.size(); ++i) ms.push_back(1e3 * to_seconds(ends[i] - ends[i - 1]));
  std::ranges::sort(ms);
  fmt::print("{:44} median {:6.1f} ms, worst {:6.1f} ms\n", name, ms[ms.size() / 2], ms.back());
}

void compare_syncs(const fs::path& root, ByteView data) {
  const ByteView piece = data.substr(0, 100'000);
  const auto path = [&](char way, int worker, int round) { return root / fmt::format("{}/{}{}", worker, way, round); };
  for (int worker = 0; worker < kWorkers; ++worker) create_directories_durably(root / std::to_string(worker));
  bursts("each writer syncs", [&](int worker, int round) { write_file_durably(path('a', worker, round), piece); });

  const Descriptor directory = open_file(root, O_RDONLY);
  std::barrier group(kWorkers, [&]() noexcept { ::syncfs(directory.get()); });
  bursts("group commit: two syncfs for all", [&](int worker, int round) {
    const Descriptor file = open_file(path('b', worker, round), O_WRONLY | O_CREAT);
    ensure(::write(file.get(), piece.data(), piece.size()) > 0, "write");
    group.arrive_and_wait();
    fs::rename(path('b', worker, round), path('c', worker, round));
    group.arrive_and_wait();
  });

  const Descriptor log = open_file(root / "log", O_WRONLY | O_CREAT | O_APPEND);
  std::barrier appended(kWorkers, [&]() noexcept { ::fdatasync(log.get()); });
  bursts("group commit: one log, one fdatasync", [&](int, int) {
    ensure(::write(log.get(), piece.data(), piece.size()) > 0, "write");
    appended.arrive_and_wait();
  });
}

void measure_disk(const fs::path& path, ByteView data) {
  const Descriptor file = open_file(path, O_WRONLY | O_CREAT);
  const double seconds = seconds_of([&] {
    for (size_t at = 0; at < data.size(); at += store::kMaxChunkBytes) {
      ensure(::write(file.get(), &data[at], store::kMaxChunkBytes) > 0, "write");
    }
    ::fsync(file.get());
  });
  fmt::print("one file, one fsync: {:.0f} MB/s\n", data.size() / seconds / 1e6);
  fs::remove(path);
}

void measure_store(const fs::path& root, const net::Credentials& credentials, int count, bool cache, ByteView data) {
  fmt::print("-- {} nodes, cache {}\n", count, cache);
  std::list<store::StoreNode> nodes;
  std::vector<store::NodeRef> refs;
  for (int i = 0; i < count; ++i) {
    store::NodeOptions options{{"127.0.0.1", 0}, root / std::to_string(i), credentials};
    if (!cache) options.cache_bytes = 0;
    refs.push_back({std::to_string(i), nodes.emplace_back(options).address()});
  }
  std::deque<store::Client> clients;
  for (int worker = 0; worker < kWorkers; ++worker) clients.emplace_back(refs, credentials);

  std::vector<store::Blob> inputs;
  for (int round = 0; round <= kRounds; ++round) inputs.push_back(clients[0].put(data.substr(round, 2 << 20)));
  bursts("64 ranges of 32 KB from a new 2 MB input", [&](int worker, int round) {
    Bytes out(32 << 10, '\0');
    clients[worker].read(inputs[round], worker * out.size(), out);
  });
  if (cache) {
    bursts("64 pieces of 100 KB", [&](int worker, int round) {
      clients[worker].put(data.substr(round * kWorkers + worker, 100'000), store::Grace::brief);
    });
    store::Blob blob;
    Bytes out(data.size(), '\0');
    fmt::print("put: {:.0f} MB/s\n", data.size() / seconds_of([&] { blob = clients[0].put(data); }) / 1e6);
    fmt::print("read: {:.0f} MB/s\n", data.size() / seconds_of([&] { clients[0].read(blob, 0, out); }) / 1e6);
    ensure(out == data, "wrong bytes");
  }
  nodes.clear();
  fs::remove_all(root);
}

int main(int argc, char** argv) {
  const fs::path root = argv[1];
  const net::Credentials credentials(
      "secret", argc == 5 ? std::optional(net::TlsFiles{argv[2], argv[3], argv[4]}) : std::nullopt);
  const Bytes data = net::random_bytes(1 << 30);
  compare_syncs(root / "syncs", data);
  fs::remove_all(root / "syncs");
  measure_disk(root / "plain", data);
  measure_store(root / "store", credentials, 1, true, data);
  measure_store(root / "store", credentials, 1, false, data);
  measure_store(root / "store", credentials, 3, true, data);
}
