#include "graph/text.h"

#include <fmt/format.h>

#include <cstring>
#include <span>

#include "graph/attributes.h"
#include "graph/elements.h"
#include "graph/map_form.h"

namespace loomsplit {
namespace {

std::string format_constant(const Node& node, const Constant& constant) {
  const Type& type = node.type;
  const int64_t shown = cutout_of(node) ? 1 : 4;
  const Bytes data = constant.read(load_offset(node), std::min(type.elements(), shown) * size_of(type.dtype));
  std::vector<std::string> words;
  for (int64_t i = 0; i < std::min(type.elements(), shown); ++i) {
    words.push_back(format_element(type.dtype, data.data() + i * size_of(type.dtype)));
  }
  if (type.elements() > shown) words.emplace_back("...");
  return fmt::format("{{{}}}", fmt::join(words, ", "));
}

std::string format_values(std::span<const NodeId> values) {
  return values.empty() ? "" : fmt::format(" %{}", fmt::join(values, " %"));
}

/// What the partitioner has added to a load or a param.
std::string format_part(const Node& node) {
  if (node.op == Op::param && node.attrs.size() > 2) {
    const StatePart part = part_of(node);
    if (part.rows == 0) return " unsaved";
    const std::string values = part.rows == 1 ? fmt::format("value {}", part.position)
                                              : fmt::format("values {}, {} ... {}", part.position, part.row(1).position,
                                                            part.row(part.rows - 1).position);
    return fmt::format(" {} {} from [{}]", part.mirror ? "mirrors" : "holds", values, fmt::join(part.box.start, ","));
  }
  if (node.op != Op::input && node.op != Op::constant) return "";
  const auto cutout = cutout_of(node);
  return (load_offset(node) > 0 ? fmt::format(" [{}]", load_offset(node)) : "") +
         (cutout ? fmt::format(" cut from [{}]", fmt::join(cutout->outer, ",")) : "");
}

std::string format_attrs(const Graph& graph, const Node& node) {
  switch (node.op) {
    case Op::input:
      return fmt::format(" '{}'", graph.inputs[array_of(node)].name);
    case Op::constant:
      return " " + format_constant(node, graph.constants[array_of(node)]);
    case Op::param:
      return fmt::format(" [{}]", position_of(node));
    case Op::loop:
      return fmt::format(" '{}' window {}", graph.loops[loop_id_of(node)].name, graph.loops[loop_id_of(node)].window);
    case Op::emit:
      return fmt::format("{} '{}'", is_save(node) ? " saved" : "", graph.strings[string_of(node)]);
    case Op::check:
      return fmt::format(" '{}'", graph.strings[string_of(node)]);
    case Op::map:
      return fmt::format(" [{},{}]", MapForm(node.attrs).mapped, MapForm(node.attrs).lanes);
    case Op::branch:
    case Op::bitcast:
    case Op::cast:
      return "";
    default:
      return node.attrs.empty() ? "" : fmt::format(" [{}]", fmt::join(node.attrs, ","));
  }
}

void write_nodes(const Graph& graph, RegionId region, const std::string& indent, std::string& out) {
  const auto write_region = [&](std::string_view title, RegionId inner) {
    out += fmt::format("{}  {}:\n", indent, title);
    write_nodes(graph, inner, indent + "    ", out);
    out += fmt::format("{}    yield{}\n", indent, format_values(graph.regions[inner].results));
  };
  for (const NodeId id : graph.regions[region].nodes) {
    const Node& node = graph[id];
    out += fmt::format("{}%{} = {}{}{}", indent, id, name_of(node.op), format_values(node.operands),
                       format_attrs(graph, node) + format_part(node));
    if (has_value(node.op)) out += " : " + to_string(node.type);
    if (node.pin != kUnpinned) out += fmt::format(" @{}", static_cast<int32_t>(node.pin));
    if (node.rank != kUnplaced) out += fmt::format(" on worker {}", node.rank);
    if (node.source != 0) out += "  # " + graph.strings[node.source];
    out += '\n';
    if (node.op == Op::loop) {
      write_region("while", graph.loops[loop_id_of(node)].condition);
      write_region("do", graph.loops[loop_id_of(node)].body);
    } else if (node.op == Op::branch) {
      const Branch& branch = graph.branches[branch_id_of(node)];
      write_region(branch.period == 1 ? "then" : fmt::format("then, once in {}", branch.period), branch.arms[1]);
      write_region("else", branch.arms[0]);
    } else if (node.op == Op::map) {
      const Graph body = MapForm(node.attrs).body();
      write_nodes(body, kRootRegion, indent + "    ", out);
      out += fmt::format("{}    yield %{}\n", indent, body.outputs[0].node);
    }
  }
}

/// With the fewest digits that read back as it.
template <Half T>
std::string format_half(T value) {
  const auto exact = static_cast<float>(value);
  for (int digits = 1; digits <= 5; ++digits) {
    const float rounded = std::strtof(fmt::format("{:.{}g}", exact, digits).c_str(), nullptr);
    if (static_cast<float>(T(rounded)) == exact) return fmt::format("{}", rounded);
  }
  return fmt::format("{}", exact);
}

}  // namespace

std::string format_element(DType dtype, const char* place) {
  return with_element(dtype, [&]<class T>() {
    T value;
    std::memcpy(&value, place, sizeof value);
    if constexpr (Complex<T>) {
      return fmt::format("{}{:+}j", value.real(), value.imag());
    } else if constexpr (Half<T>) {
      return format_half(value);
    } else if constexpr (std::is_same_v<T, Bool>) {
      return fmt::format("{}", value != 0);
    } else {
      return fmt::format("{}", +value);
    }
  });
}

std::string to_string(const Graph& graph) {
  std::string out;
  write_nodes(graph, kRootRegion, "", out);
  for (const auto& [name, node] : graph.outputs) out += fmt::format("output '{}' = %{}\n", name, node);
  return out;
}

std::string describe(const Graph& graph, NodeId id) {
  const Node& node = graph[id];
  std::string text(name_of(node.op));
  if (node.op == Op::loop) text += fmt::format(" '{}'", graph.loops[loop_id_of(node)].name);
  if (has_value(node.op) && node.op != Op::check) text += fmt::format(" ({})", to_string(node.type));
  if (node.source != 0) text += " at " + graph.strings[node.source];
  return text;
}

static std::vector<std::pair<std::string, int64_t>> named(const Graph& graph, const Path& path) {
  std::vector<std::pair<std::string, int64_t>> place;
  for (const auto& [loop, iteration] : path) {
    if (!graph.loops.at(loop).is_group) place.emplace_back(graph.loops[loop].name, iteration);
  }
  return place;
}

std::string in_words(const std::vector<std::pair<std::string, int64_t>>& place) {
  std::string text;
  for (const auto& [loop, iteration] : place)
    text += fmt::format("{}{} iteration {}", text.empty() ? "" : " > ", loop, iteration);
  return text;
}

std::string describe(const Graph& graph, const Path& path) { return in_words(named(graph, path)); }

Op as_written(const Node& node) {
  if (node.op == Op::ravel_index) return checked_by(node, node.operands.size());
  if (node.op == Op::check_row) return static_cast<Op>(node.attrs[1]);
  if (node.op == Op::pick) return Op::take;
  if (node.op == Op::tally || node.op == Op::partial_tally)
    return tally_of(node).from_end ? Op::scatter_add : Op::segment_sum;
  if (node.op == Op::scatter_open) return Op::scatter_add;
  return is_packed(node.op) || node.op == Op::spmv_transposed ? Op::spmv : node.op;
}

FailureLabel FailureLabel::of(const Node& node) {
  return {as_written(node), node.source, node.op == Op::check ? string_of(node) : 0};
}

std::string describe_failure(const Graph& graph, NodeId node, const Path& path, std::string_view cause) {
  return describe_failure(FailureLabel::of(graph.nodes.at(node)), graph.strings, named(graph, path), cause);
}

std::string describe_failure(const FailureLabel& label, const std::vector<std::string>& strings,
                             const std::vector<std::pair<std::string, int64_t>>& place, std::string_view cause) {
  // No type is named, since the node may be one piece of the user's operation.
  const std::string& source = strings[label.source];
  return fmt::format("{}{}{} failed{}{}: {}{}", name_of(label.op), source.empty() ? "" : " at ", source,
                     place.empty() ? "" : " in ", in_words(place), label.op == Op::check ? strings[label.message] : "",
                     cause);
}

}  // namespace loomsplit
