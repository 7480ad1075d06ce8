#include "coordinator/scheduler/records/compiled.h"

#include <gmock/gmock.h>

#include "graph/builder.h"
#include "graph/file.h"
#include "graph/prune.h"
#include "store/digest.h"

namespace loomsplit::coordinator {
namespace {

constexpr int64_t kRow = 1000;

/// A store with small chunks, and a graph in which each of two devices reads a row of a table.
class Annex : public testing::Test {
 protected:
  Annex() {
    for (size_t at = 0; at < table_.size(); ++at) table_[at] = static_cast<char>(at % 251);
    GraphBuilder b;
    const NodeId table = b.constant({DType::int64, {2 * kRow}}, table_);
    for (const int device : {0, 1}) {
      b.set_device(device);
      const NodeId row = b.op(Op::slice, {table}, {device * kRow, 1, kRow});
      b.output(std::to_string(device), b.op(Op::add, {row, row}));
    }
    graph_ = b.finish();
  }

  store::Blob put(ByteView bytes) {
    store::Blob blob;
    for (size_t at = 0; at < bytes.size(); at += 777) {
      blob.chunks.push_back(store::chunk_of(bytes.substr(at, 777)));
      chunks_[blob.chunks.back()] = bytes.substr(at, 777);
    }
    return blob;
  }

  Bytes read(const store::Excerpt& excerpt) {
    Bytes bytes;
    for (const store::ChunkRef& chunk : excerpt.blob.chunks) bytes += chunks_.at(chunk);
    EXPECT_LT(bytes.size(), excerpt.bytes + size_t{2} * 777);
    return bytes.substr(excerpt.skip, excerpt.bytes);
  }

  PlanPtr compile(const Graph& graph, const store::Blob& file, uint64_t most_sent_bytes = kMostSentPlanBytes) {
    const auto put_annex = [this](ByteView annex) { return put(annex); };
    const partition::Target target{.machines = {0, 0}};
    const auto plan =
        std::make_shared<CompiledPlan>(compile_graph(prune(graph), file, {}, target, put_annex, most_sent_bytes));
    for (const size_t rank : {0, 1}) {
      EXPECT_THAT(plan->ranks[rank].constants, testing::SizeIs(1));
      EXPECT_EQ(read(plan->ranks[rank].constants.at(0)), table_.substr(rank * kRow * 8, kRow * 8));
    }
    return plan;
  }

  Bytes table_ = Bytes(2 * kRow * 8, '\0');
  Graph graph_;
  std::map<store::ChunkRef, Bytes> chunks_;
};

TEST(RankPlan, CarriesABoxOfEachRowOfAStack) {
  const Box top{{0}, {4}}, bottom{{4}, {4}};
  const StatePart stack{.position = 5, .box = top, .rows = 3, .later_positions = {2, 7}};
  const RankPlan rank{.state = {{1, {stack, {.position = 2, .box = bottom}}}}};
  using Boxes = std::map<uint32_t, std::vector<Box>>;
  EXPECT_EQ(rank.boxes_carried(1), (Boxes{{2, {top, bottom}}, {5, {top}}, {7, {top}}}));
  EXPECT_EQ(rank.boxes_carried(0), Boxes());
}

TEST_F(Annex, IsNotNeededForTheConstantsOfTheFile) {
  const Bytes file = save_graph(graph_);
  const auto read_file = [&](uint64_t offset, std::span<char> out) { file.copy(out.data(), out.size(), offset); };
  const Graph opened = open_graph(std::make_shared<StoredFile>(StoredFile{file.size(), read_file}));
  EXPECT_THAT(compile(opened, put(file))->annex.chunks, testing::IsEmpty());
}

TEST_F(Annex, HoldsALargeConstantThatWasMadeInMemoryOnce) {
  EXPECT_EQ(compile(graph_, {})->annex.bytes(), table_.size());
}

TEST_F(Annex, HoldsLargePlans) {
  const PlanPtr sent = compile(graph_, {}), stored = compile(graph_, {}, /*most_sent_bytes=*/0);
  for (const size_t rank : {0, 1}) {
    EXPECT_FALSE(sent->ranks[rank].stored);
    EXPECT_EQ(stored->ranks[rank].encoded, "");
    EXPECT_EQ(read(stored->ranks[rank].stored.value()), sent->ranks[rank].encoded);
  }
}

}  // namespace
}  // namespace loomsplit::coordinator
