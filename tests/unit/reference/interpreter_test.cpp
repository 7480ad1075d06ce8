#include "reference/interpreter.h"

#include <xxhash.h>

#include <cstring>
#include <random>

#include "graph/file.h"
#include "graph/prune.h"
#include "graph/text.h"
#include "graph/validate.h"
#include "unit/graph/example.h"

namespace loomsplit::reference {
namespace {

using testing::ElementsAre;

template <class T>
Array array_of(const Type& type, const std::vector<T>& values) {
  return {type, Bytes(reinterpret_cast<const char*>(values.data()), values.size() * sizeof(T))};
}

Array integer(int64_t value) { return array_of<int64_t>({DType::int64, {}}, {value}); }
Array floats(const std::vector<double>& values) { return array_of({DType::float64, {std::ssize(values)}}, values); }

Arrays example_inputs(int64_t limit) {
  return {{"x", floats({1, 0, 0.25})}, {"limit", integer(limit)}, {"unused", {{DType::boolean, {}}, Bytes(1, 0)}}};
}

struct Recorder : Observer {
  explicit Recorder(const Graph& observed) : graph(observed) {}
  void on_node(NodeId node, const Path& path) override {
    if (graph[node].op == Op::less || graph[node].op == Op::slice) note(name_of(graph[node].op), path);
  }
  void on_loop_exit(LoopId /*loop*/, const Path& path, int64_t trips) override { note(std::to_string(trips), path); }
  void on_emit(NodeId /*node*/, const Path& path, ByteView value) override {
    note(value == floats({1}).data ? "one" : "other", path);
  }
  void note(std::string_view what, const Path& path) {
    events.push_back(fmt::format("{} {}", what, describe(graph, path)));
  }

  const Graph& graph;
  std::vector<std::string> events;
};

TEST(Interpreter, ShowsTheObserverWhatRunsAndWhere) {
  const Graph graph = prune(example_graph());
  Recorder recorder(graph);
  EXPECT_EQ(run_local(graph, example_inputs(2), {.observer = &recorder}).at("y"), floats({0.25, 0, 1}));
  EXPECT_THAT(recorder.events,
              ElementsAre("less solve iteration 0", "one solve iteration 0", "slice solve iteration 0",
                          "less solve iteration 1", "other solve iteration 1", "less solve iteration 2", "2 "));
}

TEST(Interpreter, NamesTheOperationAndIterationThatFailed) {
  EXPECT_THAT([] { run_local(example_graph(), example_inputs(9)); },
              is_rejected("take at solver.py:12 failed in solve iteration 3: index 3"));
}

TEST(Interpreter, RefusesDataThatIsNotOfItsType) {
  Arrays inputs = example_inputs(1);
  inputs["unused"].data = "\2";
  EXPECT_THAT([&] { run_local(example_graph(), inputs); }, is_rejected("other than 0 or 1"));
  inputs["unused"].data = "";
  EXPECT_THAT([&] { run_local(example_graph(), inputs); }, is_rejected("takes 1 bytes"));
}

TEST(Interpreter, CarriesAllValuesAtOnce) {
  GraphBuilder b;
  const auto constant = [&](int64_t value) { return b.scalar(value); };
  const auto s = b.begin_loop({constant(0), constant(10), constant(20), constant(30), constant(40)});
  b.begin_body(b.op(Op::less, {s[0], constant(4)}));
  const auto results = b.end_loop({b.op(Op::add, {s[0], constant(1)}), s[2], s[3], s[1], s[0]});
  for (size_t i = 1; i < results.size(); ++i) b.output(std::to_string(i), results[i]);
  EXPECT_EQ(run_local(b.finish(), {}),
            (Arrays{{"1", integer(20)}, {"2", integer(30)}, {"3", integer(10)}, {"4", integer(3)}}));
}

TEST(Interpreter, PollsEvenInALoopThatComputesNothing) {
  GraphBuilder b;
  b.begin_loop({});
  b.begin_body(b.scalar(true));
  b.end_loop({});
  EXPECT_THROW(run_local(b.finish(), {}, {.poll = [] { throw std::range_error("stop"); }}), std::range_error);
}

// The checksum is mended, so that the damage reaches the decoder, the validator and the kernels.
TEST(Interpreter, ADamagedFileIsRefusedOrRunsSafely) {
  constexpr size_t kChecksumAt = 24, kContentsAt = 32;
  const Bytes file = save_graph(example_graph());
  std::mt19937 random(1);
  int finished = 0;
  for (int trial = 0; trial < 30'000; ++trial) {
    Bytes damaged = file;
    for (int i = 0; i <= trial % 3; ++i) {
      damaged[kContentsAt + random() % (file.size() - kContentsAt)] =
          static_cast<char>(random() % (trial % 2 ? 256 : 12));
    }
    const uint64_t checksum = XXH3_64bits(damaged.data() + kContentsAt, damaged.size() - kContentsAt);
    std::memcpy(damaged.data() + kChecksumAt, &checksum, sizeof checksum);
    try {
      const Graph graph = load_graph(damaged);
      ASSERT_NO_THROW(validate(prune(graph))) << to_string(graph);
      run_local(graph, example_inputs(2), {.poll = [] { fail(ErrorKind::run_failed, "endless"); }});
      ++finished;
    } catch (const Error& error) {
      ASSERT_NE(error.kind(), ErrorKind::internal) << error.what();
    }
  }
  EXPECT_GT(finished, 100);
}

}  // namespace
}  // namespace loomsplit::reference
