#include <gmock/gmock.h>

#include <numeric>

#include "graph/builder.h"
#include "unit/worker/stage.h"
#include "worker/box_reader.h"

namespace loomsplit::worker {
namespace {

using namespace protocol;

const Type kGrid{DType::int64, {6, 8}};
/// It overlaps several tiles of every cut.
const Box kMirror{{1, 3}, {4, 2}};

std::vector<int64_t> counting(int64_t count, int64_t from = 0) {
  std::vector<int64_t> values(count);
  std::iota(values.begin(), values.end(), from);
  return values;
}

ByteView bytes_of(const std::vector<int64_t>& values) {
  return {reinterpret_cast<const char*>(values.data()), values.size() * sizeof(int64_t)};
}

/// Adds 1 to a grid in each iteration. The grid is carried as tiles and one mirror, which are the outputs.
struct TiledGraph {
  TiledGraph(int64_t rows, int64_t columns) {
    for (int64_t row = 0; row < kGrid.shape[0]; row += rows) {
      for (int64_t column = 0; column < kGrid.shape[1]; column += columns)
        boxes.push_back({{row, column}, {rows, columns}});
    }
    boxes.push_back(kMirror);

    GraphBuilder b;
    const NodeId limit = b.input("limit", {DType::int64});
    const NodeId one = b.scalar(int64_t{1});
    std::vector<NodeId> initial{b.scalar(int64_t{0})};
    for (const Box& box : boxes) {
      initial.push_back(b.constant({kGrid.dtype, box.size}, cut_box(kGrid, bytes_of(counting(kGrid.elements())), box)));
    }
    std::vector<NodeId> state = b.begin_loop(initial);
    b.begin_body(b.op(Op::less, {state[0], limit}));
    for (size_t index = 0; index < state.size(); ++index) {
      b.set_device(static_cast<int64_t>(index));
      state[index] = b.op(Op::add, {state[index], one});
    }
    state = b.end_loop(state);
    for (size_t index = 0; index < boxes.size(); ++index) b.output(std::to_string(index), state[index + 1]);
    graph = b.finish();
    for (size_t index = 0; index < boxes.size(); ++index) {
      set_part(graph[graph.loops[0].params[index + 1]], 0, index + 1, {1, boxes[index], index + 1 == boxes.size()});
    }
  }

  std::vector<Box> boxes;
  Graph graph;
};

class Boxes : public Stage {
 protected:
  void start(const plan::Plan& plan, uint32_t attempt, int64_t limit, const std::vector<ResumePoint>& resumes) {
    for (const plan::WorkerPlan& part : plan.workers) {
      StartAttempt order = order_for(part, {1, attempt});
      order.inputs[0] = store::Excerpt::whole(store_.put(bytes_of({limit})));
      order.resumes = resumes;
      if (resumes.empty()) order.checkpoint_every = 20ms;
      lines_[part.rank]->say(order);
    }
  }

  ResumePoint save(const TiledGraph& tiled) {
    const plan::Plan plan = plan_for(tiled.graph);
    start(plan, 1, INT64_MAX, {});
    ResumePoint point;
    for (const plan::Rank rank : plan.loops[0].participants) {
      const auto part = lines_[rank]->next<CheckpointPart>();
      point.name = part.name;
      if (!part.pieces.empty()) point.parts.push_back({lines_[rank]->spread(part, rank).blob, part.pieces});
    }
    for (const auto& line : lines_) line->say(EndAttempt{{1, 1}});
    return point;
  }
};

TEST_F(Boxes, OfStateResumeUnderAnotherCut) {
  add_workers(3);
  const ResumePoint point = save(TiledGraph(3, 4));
  const int64_t limit = point.name.iteration + 5;
  uint32_t attempt = 1;
  for (const TiledGraph& tiled : {TiledGraph(2, 8), TiledGraph(6, 1), TiledGraph(6, 8), TiledGraph(2, 2)}) {
    const plan::Plan plan = plan_for(tiled.graph);
    start(plan, ++attempt, limit, {point});
    for (const plan::WorkerPlan& part : plan.workers) {
      const auto finished = lines_[part.rank]->next<AttemptFinished>();
      for (const runtime::LoopStats& loop : finished.stats.loops) EXPECT_EQ(loop.iterations, 5);
      for (size_t index = 0; index < part.outputs.size(); ++index) {
        EXPECT_EQ(store_.read(finished.outputs.at(index)),
                  cut_box(kGrid, bytes_of(counting(kGrid.elements(), limit)), tiled.boxes[part.outputs[index].array]));
      }
    }
  }
}

TEST_F(Boxes, ThatLeaveAGapAreNoCheckpoint) {
  add_workers(1);
  ResumePoint point = save(TiledGraph(3, 4));
  std::erase_if(point.parts[0].pieces, [](const auto& piece) { return piece.box.start == Shape{3, 4}; });
  start(plan_for(TiledGraph(2, 8).graph), 2, 0, {point});
  EXPECT_EQ(lines_[0]->next<AttemptFailed>().kind, FailureKind::checkpoint_unreadable);
}

TEST_F(Boxes, OfAnInputAreAllThatAWorkerKeeps) {
  add_workers(3);
  const Type type{DType::int64, {1200, 1000}};
  const std::vector<int64_t> array = counting(type.elements());
  // Columns; two tiles that overlap; and nearly all of several chunks.
  const std::vector<std::pair<Rank, Box>> reads{
      {0, {{0, 7}, {1200, 2}}}, {1, {{500, 10}, {99, 50}}}, {1, {{501, 11}, {99, 50}}}, {2, {{3, 0}, {1100, 999}}}};
  GraphBuilder b;
  const NodeId x = b.input("x", type);
  for (size_t index = 0; index < reads.size(); ++index) {
    b.set_device(reads[index].first);
    b.output(std::to_string(index), b.op(Op::abs, {b.op(Op::slice, {x}, slice_attrs(reads[index].second))}));
  }
  const plan::Plan plan = plan_for(b.finish());
  EXPECT_EQ(plan.workers[0].memory.inputs, 1200 * 2 * 8);
  EXPECT_EQ(plan.workers[1].memory.inputs, 100 * 51 * 8);
  const store::Blob blob = store_.put(bytes_of(array));
  for (const uint32_t attempt : {1, 2}) {  // The second finds them in the cache.
    for (const plan::WorkerPlan& part : plan.workers) {
      StartAttempt order = order_for(part, {1, attempt});
      order.inputs[0] = store::Excerpt::whole(blob);
      lines_[part.rank]->say(order);
      const auto finished = lines_[part.rank]->next<AttemptFinished>();
      for (size_t index = 0; index < part.outputs.size(); ++index) {
        EXPECT_TRUE(store_.read(finished.outputs.at(index)) ==
                    cut_box(type, bytes_of(array), reads[part.outputs[index].array].second));
      }
    }
  }
}

TEST(ReadBoxes, CopiesEveryElementAndSkipsTheGaps) {
  const Type type{DType::int64, {5, 40, 1000}};
  const std::vector<int64_t> array = counting(type.elements());
  constexpr uint64_t kChunkBytes = 100'003;
  store::Blob blob;
  for (uint64_t at = 0; std::cmp_less(at, type.bytes()); at += kChunkBytes) {
    blob.chunks.push_back({{static_cast<uint8_t>(at / kChunkBytes)}, std::min(kChunkBytes, type.bytes() - at)});
  }
  const Box box{{1, 11, 100}, {3, 4, 850}};
  std::vector<int64_t> got(box.elements());
  const runtime::BoxCopy copy{0, 0, BoxRuns(Box::whole(type.shape), box, 8), reinterpret_cast<char*>(got.data())};
  std::atomic<uint64_t> read = 0;
  read_boxes({&copy, 1}, {&blob, 1},
             [&](const store::ChunkRef& chunk, std::span<const store::StridedRange> ranges, std::span<char> window) {
               EXPECT_LE(ranges.size(), 3);
               store::for_each_range(ranges, [&](uint64_t offset, uint64_t bytes) {
                 bytes_of(array).copy(&window[offset - ranges[0].offset], bytes,
                                      chunk.digest[0] * kChunkBytes + offset);
                 read += bytes;
               });
             });
  for (int64_t i = 0; i < box.elements(); ++i) {
    ASSERT_EQ(got[i], (1 + i / 3400) * 40'000 + (11 + i / 850 % 4) * 1000 + 100 + i % 850);
  }
  EXPECT_EQ(read, 8 * box.elements());
}

}  // namespace
}  // namespace loomsplit::worker
