// The graph file written with base/codec.h, for comparison with src/graph/file.cpp. Usage: graph_file_codec GRAPH
#include <fstream>
#include <sstream>

#include "base/codec.h"
#include "base/time.h"
#include "graph/file.h"
#include "graph/validate.h"

namespace loomsplit {
void serialize(auto& archive, Node& n) { archive(n.op, n.device, n.region, n.source, n.type, n.operands, n.attrs); }
void serialize(auto& archive, Region& r) { archive(r.nodes, r.results, r.owner); }
void serialize(auto& archive, Loop& l) { archive(l.node, l.name, l.window, l.params, l.condition, l.body); }
void serialize(auto& archive, Branch& b) { archive(b.node, b.arms); }
void serialize(auto& archive, NamedValue& v) { archive(v.name, v.node); }
void serialize(auto& archive, Graph& g) {
  archive(g.nodes, g.regions, g.loops, g.branches, g.inputs, g.outputs, g.constants, g.strings);
}
}  // namespace loomsplit

double best_ms(auto work) {
  double best = 1e9;
  for (int i = 0; i < 9; ++i) {
    const auto start = loomsplit::Clock::now();
    work();
    best = std::min(best, 1e3 * loomsplit::to_seconds(loomsplit::Clock::now() - start));
  }
  return best;
}

int main(int, char** argv) {
  using namespace loomsplit;
  const Bytes file = (std::stringstream() << std::ifstream(argv[1]).rdbuf()).str();
  const Graph graph = load_graph(file);
  const Bytes plain = codec::encode(graph);
  fmt::print("varints {} bytes, save {:.1f} ms, load {:.1f} ms\n", file.size(), best_ms([&] { save_graph(graph); }),
             best_ms([&] { load_graph(file); }));
  fmt::print("codec {} bytes, save {:.1f} ms, load {:.1f} ms\n", plain.size(), best_ms([&] { codec::encode(graph); }),
             best_ms([&] { validate(codec::decode<Graph>(plain)); }));
}
