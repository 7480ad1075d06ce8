#include "client/transfer.h"

#include <fmt/format.h>

#include <mutex>

#include "base/parallel.h"
#include "store/digest.h"

namespace loomsplit::client {
namespace {

using store::ChunkRef;

constexpr size_t kParallel = 16;
/// The first chunks of a very slow upload can expire before it ends.
constexpr int kUploadRounds = 5;

/// Neighbouring chunks that travel in one request.
struct Group {
  size_t first = 0;
  size_t count = 0;
  uint64_t bytes = 0;
};

void move_in_groups(const store::Blob& blob, const TransferOptions& options,
                    const std::function<void(const Group&)>& move) {
  std::vector<Group> groups;
  for (size_t i = 0; i < blob.chunks.size(); ++i) {
    if (groups.empty() || groups.back().count == api::kMaxChunksPerRequest ||
        groups.back().bytes + blob.chunks[i].bytes > store::kMaxChunkBytes) {
      groups.push_back({.first = i});
    }
    groups.back().count += 1;
    groups.back().bytes += blob.chunks[i].bytes;
  }
  std::mutex mutex;
  uint64_t done = 0;
  const uint64_t total = blob.bytes();
  parallel_for(groups.size(), kParallel, [&](size_t i) {
    if (options.stop.stop_requested()) throw Stopped();
    move(groups[i]);
    const std::lock_guard lock(mutex);
    if (options.on_progress) options.on_progress(done += groups[i].bytes, total);
  });
}

}  // namespace

Json Outbox::add(ByteView bytes) {
  const auto piece = [&](size_t i) { return bytes.substr(i * store::kMaxChunkBytes, store::kMaxChunkBytes); };
  store::Blob blob{std::vector<ChunkRef>((bytes.size() + store::kMaxChunkBytes - 1) / store::kMaxChunkBytes)};
  parallel_for(blob.chunks.size(), kParallel, [&](size_t i) {
    blob.chunks[i] = {store::digest_of(piece(i)), piece(i).size()};
  });
  for (size_t i = 0; i < blob.chunks.size(); ++i) chunks_.emplace(blob.chunks[i].digest, piece(i));
  return api::to_json(blob);
}

Json Outbox::add(const arrays::Array& array) {
  Json json = api::to_json(array.type);
  json["chunks"] = add(array.data);
  return json;
}

Json Outbox::post(Session& session, const std::string& target, const Json& body, const TransferOptions& options) const {
  for (int round = 0; round < kUploadRounds; ++round) {
    if (options.stop.stop_requested()) throw Stopped();
    try {
      return session.send("POST", target, body);
    } catch (const ChunksWanted& wanted) {
      upload(session, wanted.digests, options);
    }
  }
  fail(ErrorKind::unavailable, "the cluster keeps losing what was uploaded to it");
}

void Outbox::upload(Session& session, const std::vector<store::Digest>& wanted, const TransferOptions& options) const {
  store::Blob blob;
  for (const store::Digest& digest : wanted) blob.chunks.push_back({digest, chunks_.at(digest).size()});
  move_in_groups(blob, options, [&](const Group& group) {
    Bytes body;
    std::vector<uint64_t> sizes;
    const auto chunks = std::span(blob.chunks).subspan(group.first, group.count);
    for (const ChunkRef& chunk : chunks) {
      body += chunks_.at(chunk.digest);
      sizes.push_back(chunk.bytes);
    }
    const Bytes answer = session.exchange({.method = "POST",
                                           .target = fmt::format("/v1/chunks?sizes={}", fmt::join(sizes, ",")),
                                           .body = body,
                                           .content_type = "application/octet-stream",
                                           .stop = options.stop});
    const store::Blob stored = api::blob_from(api::list_field(api::parse_object(answer), "chunks"));
    require(std::ranges::equal(stored.chunks, chunks), "an input was changed while it was being uploaded");
  });
}

arrays::Arrays download_outputs(Session& session, const std::string& run, const TransferOptions& options) {
  arrays::Arrays results;
  store::Blob all;
  std::vector<char*> places;
  const Json listing = session.get(run_path(run) + "/outputs");
  for (const Json& output : api::list_field(listing, "outputs")) {
    const auto [type, blob] = api::array_from(output);
    const auto [result, added] = results.emplace(api::field<std::string>(output, "name"), arrays::Array{type});
    ensure(added, "the cluster lists an output twice");
    result->second.data.resize(type.bytes());
    for (char* place = result->second.data.data(); const ChunkRef& chunk : blob.chunks) {
      all.chunks.push_back(chunk);
      places.push_back(std::exchange(place, place + chunk.bytes));
    }
  }
  move_in_groups(all, options, [&](const Group& group) {
    const Bytes body = session.exchange(
        {.target = fmt::format("{}/outputs/data?first={}&count={}", run_path(run), group.first, group.count),
         .answer_bytes = group.bytes,
         .stop = options.stop});
    ByteView rest = body;
    for (size_t i = group.first; i < group.first + group.count; ++i) {
      const ByteView data = rest.substr(0, all.chunks[i].bytes);
      if (store::digest_of(data) != all.chunks[i].digest) {
        fail(ErrorKind::unavailable, "the data was damaged on its way from the cluster: its hash is wrong");
      }
      std::ranges::copy(data, places[i]);
      rest.remove_prefix(data.size());
    }
  });
  return results;
}

arrays::Array download_array(Session& session, const std::string& target, const Type& type) {
  static constexpr uint64_t kPart = store::kMaxChunkBytes;
  arrays::Array array{type, Bytes(type.bytes(), '\0')};
  parallel_for((array.data.size() + kPart - 1) / kPart, kParallel, [&](size_t part) {
    const uint64_t bytes = std::min(kPart, array.data.size() - part * kPart);
    const Bytes body =
        session.exchange({.target = fmt::format("{}&first={}&count=1", target, part), .answer_bytes = bytes});
    ensure(body.size() == bytes, "the cluster sent a part of the wrong size");
    body.copy(array.data.data() + part * kPart, bytes);
  });
  return array;
}

std::string run_path(const std::string& run) {
  require(!run.empty(), "a run's id can't be empty");
  return "/v1/runs/" + net::url_encode(run);
}

}  // namespace loomsplit::client
