#include "client/transfer.h"

#include <fmt/format.h>

#include <mutex>

#include "base/parallel.h"
#include "graph/file.h"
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

void move_in_groups(Session& session, const store::Blob& blob, const TransferOptions& options,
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
  if (options.on_progress) options.on_progress(0, total);
  parallel_for(groups.size(), kParallel, [&](size_t i) {
    if (options.stop.stop_requested()) throw Stopped();
    session.turns().take(groups[i].bytes, options.stop, [&] { move(groups[i]); });
    const std::lock_guard lock(mutex);
    if (options.on_progress) options.on_progress(done += groups[i].bytes, total);
  });
}

/// Their digests are yet to be filled in.
void append_chunks(uint64_t bytes, store::Blob& blob) {
  for (uint64_t at = 0; at < bytes; at += store::kMaxChunkBytes) {
    blob.chunks.push_back({.bytes = std::min(store::kMaxChunkBytes, bytes - at)});
  }
}

std::vector<ByteView> pieces_of(const Payload& payload) {
  std::vector<ByteView> pieces;
  for (uint64_t at = 0; const ChunkRef& chunk : payload.blob.chunks) {
    pieces.push_back(payload.bytes.substr(std::exchange(at, at + chunk.bytes), chunk.bytes));
  }
  return pieces;
}

Payload cut_in_parts(ByteView bytes, const std::vector<ByteView>& parts, const std::stop_token& stop) {
  Payload payload{bytes};
  for (const ByteView part : parts) append_chunks(part.size(), payload.blob);
  const std::vector<ByteView> pieces = pieces_of(payload);
  parallel_for(pieces.size(), threads_for(bytes.size(), store::kMaxChunkBytes), [&](size_t i) {
    if (stop.stop_requested()) throw Stopped();
    payload.blob.chunks[i].digest = store::digest_of(pieces[i]);
  });
  return payload;
}

}  // namespace

Payload cut(ByteView bytes, const std::stop_token& stop) { return cut_in_parts(bytes, {bytes}, stop); }

Payload cut_graph(ByteView file, const std::stop_token& stop) { return cut_in_parts(file, parts_to_send(file), stop); }

Json Upload::add(const Payload& payload) {
  const std::vector<ByteView> pieces = pieces_of(payload);
  for (size_t i = 0; i < pieces.size(); ++i) chunks_.emplace(payload.blob.chunks[i].digest, pieces[i]);
  return api::to_json(payload.blob);
}

Json Upload::add(const arrays::Array& array) {
  Json json = api::to_json(array.type);
  json["chunks"] = add(cut(array.data));
  return json;
}

Bytes Upload::post(Session& session, Request request, const TransferOptions& options) const {
  request.began = began_;
  request.can_resend = true;
  if (options.stop.stop_requested()) throw Stopped();
  int rounds = 0;
  return session.change(request, [&](const ChunksWanted& wanted) {
    const auto is_at_hand = [this](const store::Digest& digest) { return chunks_.contains(digest); };
    if (request.can_resend && !std::ranges::all_of(wanted.digests, is_at_hand)) {
      request.can_resend = false;  // It was sent ahead, and the cluster may only have doubted it.
    } else if (!wanted.read_of_files) {
      if (++rounds == kUploadRounds) fail(ErrorKind::unavailable, "the cluster keeps losing what was uploaded to it");
      send_chunks(session, wanted.digests, options);
    } else if (options.on_progress && wanted.read_of_files->second > 0) {
      std::apply(options.on_progress, *wanted.read_of_files);
    }
    if (options.stop.stop_requested()) throw Stopped();
  });
}

Json Upload::post(Session& session, const std::string& target, const Json& body, const TransferOptions& options) const {
  return api::parse_object(
      post(session, {.method = "POST", .target = target, .body = api::to_exact_text(body)}, options));
}

void Upload::send_all(Session& session, const TransferOptions& options) const {
  std::vector<store::Digest> all;
  all.reserve(chunks_.size());
  for (const auto& [digest, bytes] : chunks_) all.push_back(digest);
  send_chunks(session, all, options);
}

void Upload::send_chunks(Session& session, const std::vector<store::Digest>& wanted,
                         const TransferOptions& options) const {
  store::Blob blob;
  for (const store::Digest& digest : wanted) {
    if (!chunks_.contains(digest))
      fail(ErrorKind::unavailable, "the cluster has lost the start of the upload, which it keeps for an hour at most");
    blob.chunks.push_back({digest, chunks_.at(digest).size()});
  }
  move_in_groups(session, blob, options, [&](const Group& group) {
    Bytes joined;
    std::vector<uint64_t> sizes;
    const auto chunks = std::span(blob.chunks).subspan(group.first, group.count);
    for (const ChunkRef& chunk : chunks) {
      if (chunks.size() > 1) joined += chunks_.at(chunk.digest);
      sizes.push_back(chunk.bytes);
    }
    const Bytes answer = session.exchange({.method = "POST",
                                           .target = fmt::format("/v1/chunks?sizes={}", fmt::join(sizes, ",")),
                                           .body = chunks.size() > 1 ? joined : chunks_.at(chunks[0].digest),
                                           .content_type = "application/octet-stream",
                                           .stop = options.stop});
    const store::Blob stored = api::blob_from(api::list_field(api::parse_object(answer), "chunks"));
    require(std::ranges::equal(stored.chunks, chunks), "an input was changed while it was being uploaded");
  });
}

void download_chunks(Session& session, const std::string& path, uint64_t first,
                     std::span<const Destination> destinations, const TransferOptions& options) {
  store::Blob all;
  std::vector<char*> places;
  for (const auto& [memory, blob] : destinations) {
    ensure(blob.bytes() == memory.size(), "the cluster described an array whose chunks don't add up to its size");
    for (char* place = memory.data(); const ChunkRef& chunk : blob.chunks) {
      all.chunks.push_back(chunk);
      places.push_back(std::exchange(place, place + chunk.bytes));
    }
  }
  move_in_groups(session, all, options, [&](const Group& group) {
    const auto into = group.count == 1 ? std::span(places[group.first], group.bytes) : std::span<char>();
    const Bytes body =
        session.exchange({.target = fmt::format("{}?first={}&count={}", path, first + group.first, group.count),
                          .into = into,
                          .stop = options.stop});
    ByteView rest = body.empty() ? ByteView(into.data(), into.size()) : body;
    for (size_t i = group.first; i < group.first + group.count; ++i) {
      const ByteView data = rest.substr(0, all.chunks[i].bytes);
      if (store::chunk_of(data) != all.chunks[i]) {
        fail(ErrorKind::unavailable, "the data was damaged on its way from the cluster: its hash is wrong");
      }
      if (!body.empty()) data.copy(places[i], data.size());
      rest.remove_prefix(data.size());
    }
  });
}

arrays::Arrays download_outputs(Session& session, const std::string& run, const TransferOptions& options,
                                Json* in_files) {
  arrays::Arrays results;
  std::vector<Destination> destinations;
  const Json listing = session.get(run_path(run) + "/outputs");
  for (const Json& output : api::list_field(listing, "outputs")) {
    if (output.contains("file")) {
      if (in_files != nullptr) in_files->push_back(output);
      continue;
    }
    const auto [type, blob] = api::array_from(output);
    const auto [result, added] = results.emplace(api::field<std::string>(output, "name"), arrays::Array{type});
    ensure(added, "the cluster lists an output twice");
    result->second.data.resize(type.bytes());
    destinations.push_back({result->second.data, blob});
  }
  download_chunks(session, run_path(run) + "/outputs/data", 0, destinations, options);
  return results;
}

void download_parts(Session& session, const std::string& target, std::span<char> memory,
                    const TransferOptions& options) {
  store::Blob parts;
  append_chunks(memory.size(), parts);
  move_in_groups(session, parts, options, [&](const Group& group) {
    const Bytes body = session.exchange(
        {.target = fmt::format("{}&first={}&count={}", target, group.first, group.count), .stop = options.stop});
    ensure(body.size() == group.bytes, "the cluster sent a part of the wrong size");
    body.copy(&memory[group.first * store::kMaxChunkBytes], body.size());
  });
}

arrays::Array download_array(Session& session, const std::string& target, const Type& type) {
  arrays::Array array{type, Bytes(type.bytes(), '\0')};
  download_parts(session, target, array.data, {});
  return array;
}

std::string run_path(const std::string& run) {
  require(!run.empty(), "a run's id can't be empty");
  return "/v1/runs/" + net::url_encode(run);
}

}  // namespace loomsplit::client
