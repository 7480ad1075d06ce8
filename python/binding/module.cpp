// `loomsplit._core`, whose types are in _core.pyi. Arrays cross as plain buffers, so no NumPy version is compiled in.
#include <pybind11/functional.h>
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include "arrays/inputs.h"
#include "base/error.h"
#include "base/file.h"
#include "base/float_environment.h"
#include "base/time.h"
#include "client.h"
#include "files/inputs.h"
#include "graph/attributes.h"
#include "graph/builder.h"
#include "graph/comparison.h"
#include "graph/file.h"
#include "graph/limits.h"
#include "graph/map_form.h"
#include "graph/prune.h"
#include "graph/sum_order.h"
#include "graph/text.h"
#include "graph/validate.h"
#include "reference/interpreter.h"
#include "reference/release.h"
#include "tracer.h"

namespace py = pybind11;

namespace pybind11::detail {

template <class T, size_t N>
struct type_caster<absl::InlinedVector<T, N>> : list_caster<absl::InlinedVector<T, N>, T> {};

/// A type is (dtype's number, shape).
template <>
struct type_caster<loomsplit::Type> {
  PYBIND11_TYPE_CASTER(loomsplit::Type, const_name("Type"));

  bool load(handle source, bool /*convert*/) {
    auto [dtype, shape] = source.cast<std::pair<uint8_t, loomsplit::Shape>>();
    value = {loomsplit::DType{dtype}, std::move(shape)};
    return true;
  }

  static handle cast(const loomsplit::Type& type, return_value_policy /*policy*/, handle /*parent*/) {
    const tuple shape(type.shape.size());
    for (size_t axis = 0; axis < type.shape.size(); ++axis) shape[axis] = type.shape[axis];
    return make_tuple(static_cast<int>(type.dtype), shape).release();
  }
};

}  // namespace pybind11::detail

namespace loomsplit {
namespace {

void raise_in_python(std::exception_ptr thrown) {
  try {
    std::rethrow_exception(std::move(thrown));
  } catch (const Error& error) {
    const char* name = error.kind() == ErrorKind::invalid       ? "Invalid"
                       : error.kind() == ErrorKind::run_failed  ? "RunFailed"
                       : error.kind() == ErrorKind::not_found   ? "NotFound"
                       : error.kind() == ErrorKind::denied      ? "Denied"
                       : error.kind() == ErrorKind::refused     ? "Refused"
                       : error.kind() == ErrorKind::unavailable ? "Unavailable"
                                                                : "LoomsplitError";
    PyErr_SetString(py::module_::import("loomsplit.errors").attr(name).ptr(), error.what());
  }
}

template <class Work>
auto without_gil(const Work& work) {
  const py::gil_scoped_release unlocked;
  return work();
}

Bytes copy_of(const py::buffer& buffer) {
  const py::buffer_info info = buffer.request();
  require(PyBuffer_IsContiguous(info.view(), 'C') != 0, "an array is not contiguous");
  return {static_cast<const char*>(info.ptr), static_cast<size_t>(info.view()->len)};
}

py::tuple to_python(const Type& type, ByteView data) {
  return py::make_tuple(type, py::bytearray(data.data(), data.size()));
}

py::dict types_of(const Graph& graph, const std::vector<NamedValue>& values) {
  py::dict types;
  for (const auto& [name, node] : values) types[py::str(name)] = graph[node].type;
  return types;
}

class LogForwarder : public reference::Observer {
 public:
  LogForwarder(const Graph& graph, py::object on_log, py::object on_save)
      : graph_(graph), on_log_(std::move(on_log)), on_save_(std::move(on_save)) {}

  void on_emit(NodeId id, const Path& path, ByteView value) override {
    const py::object& callback = is_save(graph_[id]) ? on_save_ : on_log_;
    if (callback.is_none()) return;
    const py::gil_scoped_acquire gil;
    const StandardFloatEnvironment restored_afterwards;
    py::dict iterations;
    for (const auto& [loop, iteration] : path) iterations[py::str(graph_.loops[loop].name)] = iteration;
    const Node& node = graph_[id];
    callback(graph_.strings[node.attrs[0]], to_python(graph_[node.operands[0]].type, value), iterations);
  }

 private:
  const Graph& graph_;
  py::object on_log_;
  py::object on_save_;
};

/// Lets Ctrl-C through. It looks only now and then, since a busy Python thread is slow to give up the interpreter.
std::function<void()> signal_poller() {
  return [last = Clock::now()]() mutable {
    if (Clock::now() - last < std::chrono::milliseconds(50)) return;
    const py::gil_scoped_acquire gil;
    const StandardFloatEnvironment restored_afterwards;
    if (PyErr_CheckSignals() != 0) throw py::error_already_set();
    last = Clock::now();
  };
}

py::dict run(const Graph& traced, const std::map<std::string, std::pair<Type, py::buffer>>& supplied,
             const py::object& on_log, const py::object& on_save) {
  reference::Arrays arrays;
  for (const auto& [name, array] : supplied) arrays[name] = {array.first, copy_of(array.second)};
  const Graph graph = prune(traced);
  LogForwarder forwarder(graph, on_log, on_save);
  const reference::Options options{on_log.is_none() && on_save.is_none() ? nullptr : &forwarder, signal_poller()};
  arrays = without_gil([&] { return reference::run_local(graph, arrays, options); });
  py::dict outputs;
  for (const NamedValue& output : graph.outputs) {
    const reference::Array array = std::move(arrays.at(output.name));
    outputs[py::str(output.name)] = to_python(array.type, array.data);
  }
  return outputs;
}

/// Lets NumPy use an array's bytes where they are.
struct Storage {
  Bytes bytes;
};

py::tuple to_python(arrays::Array array) { return py::make_tuple(array.type, Storage{std::move(array.data)}); }

py::dict to_python(arrays::Arrays arrays) {
  py::dict named;
  for (auto& [name, array] : arrays)
    named[py::bytes(name).attr("decode")("utf-8", "backslashreplace")] = to_python(std::move(array));
  return named;
}

void bind_files(py::module_& module) {
  py::class_<Storage>(module, "_Storage", py::buffer_protocol()).def_buffer([](Storage& storage) {
    return py::buffer_info(reinterpret_cast<uint8_t*>(storage.bytes.data()), std::ssize(storage.bytes));
  });
  py::class_<arrays::TableOptions>(module, "TableOptions").def(py::init()).def("set", &arrays::TableOptions::set);
  module.def("read_array", [](const std::string& path, std::optional<uint8_t> dtype, std::optional<Shape> shape,
                              const arrays::TableOptions& options) {
    const arrays::Wanted wanted{dtype ? std::optional(DType{*dtype}) : std::nullopt, std::move(shape), "", options};
    return to_python(without_gil([&] { return arrays::read_array(path, wanted); }));
  });
  module.def("full_path", &files::full_path);
  module.def("folder_to_list", &files::folder_to_list);
  module.def("tiling_of_file", [](const std::string& program, const std::string& path, const std::string& name) {
    return without_gil([&] {
      const files::Reader reader(files::Machine::of_client(program), files::kOwnRights, {path, name});
      return std::pair(reader.tiling().type, reader.tiling().tile);
    });
  });
  module.def("read_file_box",
             [](const std::string& program, const std::string& path, const std::string& name, const Type& type,
                const Shape& start, const Shape& size, const py::buffer& out, const std::string& stamp) {
               const py::buffer_info memory = out.request(/*writable=*/true);
               validate_size({type.dtype, size}, memory.view()->len);
               without_gil([&] {
                 files::read_box(files::Machine::of_client(program), files::kOwnRights, {path, name}, type,
                                 {start, size}, static_cast<char*>(memory.ptr), signal_poller(), stamp);
               });
             });
  module.def("stamp_file_box", [](const std::string& program, const std::string& path, const std::string& name,
                                  const Type& type, const Shape& start, const Shape& size) {
    const auto [text, is_of_whole_file] = without_gil([&] {
      return files::stamp_of(files::Machine::of_client(program), files::kOwnRights, {path, name}, type, {start, size},
                             signal_poller());
    });
    return std::pair(text, is_of_whole_file);
  });
  module.def("checksum_of", [](uint64_t offset, const py::buffer& bytes) {
    const py::buffer_info memory = bytes.request();
    const ByteView view(static_cast<const char*>(memory.ptr), memory.view()->len);
    return without_gil([&] { return to_string(files::Checksum::of(offset, view)); });
  });
  module.def("save_file", [](const std::string& path, ByteView contents) {
    try {
      without_gil([&] { save_file(path, contents); });
    } catch (const FileError& error) {
      errno = error.error_number;
      PyErr_SetFromErrnoWithFilename(PyExc_OSError, path.c_str());
      throw py::error_already_set();
    }
  });
  module.def("read_columns", [](const std::string& path, const arrays::TableOptions& options) {
    return to_python(without_gil([&] { return arrays::read_columns(path, options); }));
  });
  module.def("read_inputs", [](const std::string& path, const std::optional<std::string>& name, const Graph* graph,
                               const arrays::TableOptions& options) {
    const arrays::InputSignature signature = graph != nullptr ? arrays::signature_of(*graph) : arrays::InputSignature{};
    return to_python(without_gil([&] { return arrays::read_inputs(path, name, signature, options); }));
  });
}

std::optional<py::bytes> constant_output(const Graph& graph, const std::string& name) {
  const auto output = std::ranges::find(graph.outputs, name, &NamedValue::name);
  if (output == graph.outputs.end() || graph[output->node].op != Op::constant) return std::nullopt;
  return py::bytes(Bytes(graph.constants[array_of(graph[output->node])].bytes()));
}

py::tuple node_at(const Graph& graph, NodeId id) {
  const Node& node = graph.nodes.at(id);
  return py::make_tuple(name_of(node.op), node.operands, node.attrs, node.type, static_cast<int32_t>(node.pin),
                        graph.strings[node.source]);
}

py::tuple region_at(const Graph& graph, RegionId id) {
  return py::make_tuple(graph.regions.at(id).nodes, graph.regions.at(id).results);
}

py::tuple loop_at(const Graph& graph, LoopId id) {
  const Loop& loop = graph.loops.at(id);
  return py::make_tuple(loop.name, loop.window, loop.params, loop.condition, loop.body, loop.structure);
}

void bind_graph(py::module_& module) {
  py::class_<Graph>(module, "Graph")
      .def("count_ops", &count_ops)
      .def("inputs", [](const Graph& graph) { return types_of(graph, graph.inputs); })
      .def("outputs", [](const Graph& graph) { return types_of(graph, graph.outputs); })
      .def("node", &node_at)
      .def("region", &region_at)
      .def("loop", &loop_at)
      .def("arms", [](const Graph& graph, size_t branch) { return graph.branches.at(branch).arms; })
      .def("string", [](const Graph& graph, size_t index) { return graph.strings.at(index); })
      .def("constant", [](const Graph& graph, size_t index) { return py::bytes(graph.constants.at(index).bytes()); })
      .def("named_nodes",
           [](const Graph& graph, bool outputs) {
             py::dict nodes;
             for (const auto& [name, node] : outputs ? graph.outputs : graph.inputs) nodes[py::str(name)] = node;
             return nodes;
           })
      .def("as_map",
           [](const Graph& body, size_t mapped, int64_t rows) { return MapForm::attrs_for(prune(body), mapped, rows); })
      .def("check_inputs", &check_inputs)
      .def("matrices",
           [](const Graph& graph) {
             std::map<std::string, std::pair<int64_t, bool>> matrices;
             for (const auto& [name, matrix] : arrays::signature_of(graph).matrices) {
               matrices[name] = {matrix.columns, matrix.order_matters};
             }
             return matrices;
           })
      .def("constant_output", &constant_output)
      .def("computes_like", &compute_alike)
      .def("expected_hash", [](const Graph& graph, ByteView name) { return py::bytes(expected_hash(graph, name)); })
      .def("text", [](const Graph& graph) { return to_string(graph); })
      .def("save", [](const Graph& graph) { return py::bytes(save_graph(graph)); })
      .def("run", &run);
  module.def("load", &load_graph);
  module.def("operations", [] {
    std::vector<std::string_view> names;
    for (size_t op = 0; op < kOpCount; ++op) {
      if (has_kernel(static_cast<Op>(op))) names.push_back(name_of(static_cast<Op>(op)));
    }
    return names;
  });
}

void bind_builder(py::module_& module) {
  module.def("find_user_code", [](py::function place_of) { return UserCode(std::move(place_of)).find(); });
  py::class_<Tracer>(module, "Builder")
      .def(py::init<py::function, py::function>())
      .def("graph", &GraphBuilder::graph, py::return_value_policy::reference_internal)
      .def("follow", &Tracer::follow)
      .def("set_source", &GraphBuilder::set_source)
      .def("input", &GraphBuilder::input)
      .def("describe_matrix",
           [](Tracer& builder, std::string indices, int64_t columns, bool order_matters) {
             builder.describe_matrix({std::move(indices), columns, order_matters});
           })
      .def("constant",
           [](Tracer& builder, const Type& type, const py::buffer& data) {
             builder.follow();
             return builder.constant(type, copy_of(data));
           })
      .def("op",
           [](Tracer& builder, std::string_view name, Operands operands, Attrs attrs) {
             builder.follow();
             const NodeId node = builder.op(parse_op(name), std::move(operands), std::move(attrs));
             return std::pair(node, builder.type_of(node));
           })
      .def("check", &GraphBuilder::check)
      .def("emit", &GraphBuilder::emit)
      .def("save", &GraphBuilder::save)
      .def("describe_state", &GraphBuilder::describe_state)
      .def("begin_loop", &GraphBuilder::begin_loop)
      .def("begin_body", &GraphBuilder::begin_body)
      .def("add_state", &GraphBuilder::add_state)
      .def("end_loop", &GraphBuilder::end_loop)
      .def("begin_branch", &GraphBuilder::begin_branch)
      .def("begin_else", &GraphBuilder::begin_else)
      .def("amend_if_true", &GraphBuilder::amend_if_true)
      .def("end_branch", &GraphBuilder::end_branch)
      .def("abandon", &GraphBuilder::abandon)
      .def("depth", &GraphBuilder::depth)
      .def("depth_of", &GraphBuilder::depth_of)
      .def("leaf_of_tally",
           [](const Tracer& builder, NodeId indices, const Shape& shape, int64_t places) {
             const bool is_computed = leaf_of_tally(shape, places, true) && builder.is_computed(indices);
             return leaf_of_tally(shape, places, is_computed);
           })
      .def("add_outside", &GraphBuilder::add_outside)
      .def("output", &GraphBuilder::output)
      .def("finish", &GraphBuilder::finish);
}

}  // namespace
}  // namespace loomsplit

PYBIND11_MODULE(_core, module) {
  py::register_local_exception_translator(loomsplit::raise_in_python);
  module.attr("STRUCTURE_OUTPUT") = loomsplit::arrays::kStructureOutput;
  module.attr("RELEASE") = loomsplit::reference::this_release();
  module.attr("MAX_DEVICES") = loomsplit::limits::kMaxDevices;
  loomsplit::bind_files(module);
  loomsplit::bind_graph(module);
  loomsplit::bind_builder(module);
  loomsplit::bind_client(module);
}
