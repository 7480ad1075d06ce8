// What a coordinator asks of a compiler's process, over a socket. Each message is its length and then its bytes.
#pragma once

#include <optional>
#include <variant>

#include "coordinator/scheduler/records/compiled.h"
#include "store/client.h"

namespace loomsplit::coordinator::compiler {

/// The first message, which has no answer.
struct StoreAccess {
  std::vector<store::NodeRef> storage_nodes;
  std::string machine;
  std::string secret;
  std::optional<std::array<std::string, 3>> tls;  ///< As in `net::TlsFiles`.

  void serialize(auto& archive) {
    archive(storage_nodes, machine, secret, tls);
    for (store::NodeRef& node : storage_nodes) archive(node.is_coordinator);
  }
};

/// For a submission, which can't wait for the checksum of a very large file.
struct Check {
  using Answer = std::vector<std::pair<std::string, Type>>;  ///< The graph's inputs.
  store::Blob graph;

  void serialize(auto& archive) { archive(graph); }
};

/// For a submission that names files.
struct ListArrays {
  /// The outputs, and the inputs whose data a plan depends on.
  using Answer = std::pair<std::map<std::string, Type>, std::set<std::string>>;
  store::Blob graph;

  void serialize(auto& archive) { archive(graph); }
};

/// Checks everything, so that `Compile` needn't.
struct Survey {
  using Answer = GraphSurvey;
  store::Blob graph;

  void serialize(auto& archive) { archive(graph); }
};

struct Compile {
  using Answer = CompiledPlan;
  store::Blob graph;
  IndexInputs indices;
  partition::Target target;

  void serialize(auto& archive) { archive(graph, indices, target); }
};

/// See `loop_states`.
struct ListStates {
  using Answer = std::vector<LoopState>;
  store::Blob graph;
  Bytes detail;  ///< From `to_stored`.
  std::optional<std::string> loop;

  void serialize(auto& archive) { archive(graph, detail, loop); }
};

using Job = std::variant<Check, Survey, Compile, ListStates, ListArrays>;

using Length = uint64_t;

/// For `StoreAccess`, `Job`, and each job's `Result<Answer>`. The message that this gives starts with its length.
template <class T>
Bytes to_message(const T& value);
template <class T>
T from_message(ByteView message);
/// How much of the message is yet to come. That is first just its length.
size_t missing_bytes(ByteView start);

}  // namespace loomsplit::coordinator::compiler
