#include "coordinator/scheduler/records/calls.h"

#include <algorithm>

#include "base/codec.h"
#include "kernels/share.h"
#include "store/digest.h"

namespace loomsplit::coordinator {
namespace {

constexpr size_t kMaxKeyBytes = 256;
constexpr double kMaxSeconds = 1e9;
constexpr size_t kHalf = sizeof(store::Digest) / 2;

/// An input from a file counts by its values, and an output by its path.
store::Digest digest_of(const Submission& submission) {
  Bytes bytes = codec::encode(submission);
  if (submission.options.team) codec::Writer{bytes}(*submission.options.team);
  for (const auto& [name, manifest] : submission.files.inputs)
    codec::Writer{bytes}(name, manifest.tiling, manifest.hashes);
  for (const auto& [name, destination] : submission.files.outputs) codec::Writer{bytes}(name, destination.path);
  return store::digest_of(bytes);
}

/// Only some clients send the graph's identity. So the first half goes by its bytes, and only the second by that.
store::Digest fingerprint_of(Submission submission) {
  const store::Digest by_bytes = digest_of(submission);
  if (!submission.graph_identity) return by_bytes;
  submission.graph = {{{*submission.graph_identity, 0}}};
  store::Digest fingerprint = digest_of(submission);
  std::copy_n(by_bytes.begin(), kHalf, fingerprint.begin());
  return fingerprint;
}

}  // namespace

bool is_same_submission(const store::Digest& a, const store::Digest& b) {
  return std::equal(a.begin(), a.begin() + kHalf, b.begin()) ||
         std::equal(a.begin() + kHalf, a.end(), b.begin() + kHalf);
}

void check_time_limit(std::optional<double> seconds) {
  if (!seconds) return;
  require(*seconds > 0 && *seconds <= kMaxSeconds, "time_limit must be above 0 and at most {} seconds, not {}",
          kMaxSeconds, *seconds);
}

NewRun make_new_run(Submission submission) {
  const RunOptions options = submission.options;
  const double interval = options.checkpoint_every.value_or(0);
  require(submission.key.size() <= kMaxKeyBytes, "a key may have at most {} bytes", kMaxKeyBytes);
  require(options.workers != 0U, "workers must be at least 1");
  require(options.team != 0U && options.team <= kernels::Share::kMostMembers, "team must be from 1 to {}",
          kernels::Share::kMostMembers);
  require(interval >= 0 && interval <= kMaxSeconds, "checkpoint_every must be from 0 (off) to {} seconds, not {}",
          kMaxSeconds, interval);
  check_time_limit(options.time_limit);
  std::vector<store::ChunkRef> chunks;
  append_chunks(submission, chunks);
  return {.key = submission.key,
          .fingerprint = fingerprint_of(submission),
          .priority = options.priority,
          .time_limit = options.time_limit,
          .small_inputs = std::move(submission.small_inputs),
          .only_repeats = submission.only_repeats,
          .upload_seconds = submission.upload_seconds,
          .detail = {.text = to_stored(RunDetail{.submission = std::move(submission)})},
          .chunks = std::move(chunks)};
}

Bytes encode(const Request& request) { return codec::encode(request); }
Bytes encode(const Reply& reply) { return codec::encode(reply); }
Request decode_request(ByteView bytes) { return codec::decode<Request>(bytes); }
Reply decode_reply(ByteView bytes) { return codec::decode<Reply>(bytes); }

}  // namespace loomsplit::coordinator
