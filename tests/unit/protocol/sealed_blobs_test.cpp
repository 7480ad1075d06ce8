#include "protocol/sealed_blobs.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "protocol/encoding.h"
#include "store/digest.h"

namespace loomsplit::protocol {
namespace {

const store::Sealing kSealing{"key", true};

store::Blob blob_with_seal_of(ByteView key) {
  store::ChunkRef chunk = store::chunk_of("data");
  chunk.seal = store::seal_of(key, chunk);
  return {{chunk}};
}

ToScheduler heard(const ToScheduler& report, const store::Sealing& sealing = kSealing) {
  return unless_forged(decode_to_scheduler(encode(report)), sealing);
}

std::vector<ToScheduler> reports_naming(const store::Blob& blob) {
  return {AttemptFinished{.outputs = {blob}}, AttemptFinished{.timeline = blob},
          Logged{.values = {stored_piece(1, {}, blob)}}, ChunksStored{.chunks = blob}};
}

/// Storage nodes of other releases check them.
TEST(SealedBlobs, SealsArePlainHmacsHoweverKeysAlternate) {
  const store::ChunkRef chunk{{1}, 5};
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(store::seal_of("key", chunk), 13847217664509675537U);
    EXPECT_EQ(store::seal_of("key", chunk), 13847217664509675537U);
    EXPECT_EQ(store::seal_of("other", chunk), 17312881669080425473U);
  }
}

TEST(SealedBlobs, AnOrderBringsTheSealsOfAllThatItNames) {
  const store::Blob blob = blob_with_seal_of("");
  ToWorker order = StartAttempt{.stored_plan = store::Excerpt::whole(blob),
                                .inputs = {{0, store::Excerpt::whole(blob)}},
                                .resumes = {{.parts = {{blob}}}}};
  seal_blobs(order, kSealing);
  const auto start = std::get<StartAttempt>(decode_to_worker(encode(order)));
  for (const store::Blob& each : {start.stored_plan->blob, start.inputs.at(0).blob, start.resumes[0].parts[0].blob}) {
    EXPECT_EQ(each.chunks.at(0).seal, blob_with_seal_of("key").chunks[0].seal);
  }
}

TEST(SealedBlobs, TheChunksOfSavedValuesOutputsAndTimelinesCanBeNamedAhead) {
  const store::Blob blob = blob_with_seal_of("key");
  EXPECT_EQ(chunks_named_by(Logged{.values = {stored_piece(1, {}, blob), {.data = "logged"}}}), blob);
  EXPECT_EQ(chunks_named_by(AttemptFinished{.outputs = {blob}}), blob);
  EXPECT_EQ(chunks_named_by(AttemptFinished{.timeline = blob}), blob);
}

TEST(SealedBlobs, AWorkerIsBelievedOnlyAboutChunksWhoseSealsItHas) {
  for (const ToScheduler& report : reports_naming(blob_with_seal_of("key"))) {
    EXPECT_EQ(heard(report).index(), report.index());
  }
  for (const ByteView key : {"", "another key"}) {
    for (const ToScheduler& report : reports_naming(blob_with_seal_of(key))) {
      EXPECT_TRUE(std::holds_alternative<AttemptFailed>(heard(report)));
      EXPECT_EQ(heard(report, {"key", /*is_complete=*/false}).index(), report.index());
    }
  }
  const auto outcome = [](ByteView key) {
    return std::get<CopySpread>(heard(CopySpread{.outcome = CopySpread::Outcome::done, .blob = blob_with_seal_of(key)}))
        .outcome;
  };
  EXPECT_EQ(outcome("key"), CopySpread::Outcome::done);
  EXPECT_EQ(outcome(""), CopySpread::Outcome::failed);
  EXPECT_THROW(blob_of({.data = stored_piece(1, {}, {}).data}), Error);
}

}  // namespace
}  // namespace loomsplit::protocol
