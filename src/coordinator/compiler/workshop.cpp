#include "coordinator/compiler/workshop.h"

#include <sys/socket.h>

#include <fstream>

#include "base/shortage.h"
#include "coordinator/compiler/jobs.h"
#include "coordinator/compiler/loop_states.h"
#include "coordinator/compiler/warm_heap.h"
#include "graph/file.h"
#include "graph/prune.h"

namespace loomsplit::coordinator::compiler {
namespace {

constexpr uint64_t kMostBytesCheckedAtOnce = uint64_t{256} << 20;
constexpr size_t kMostNodesPrunedAhead = 250'000;
constexpr uint64_t kHeapForAByteOfNodes = 50, kMostWarmedBytes = uint64_t{80} << 20;

std::shared_ptr<const StoredFile> file_in(store::Client& store, const store::Blob& blob) {
  const auto read = [&store, blob](uint64_t offset, std::span<char> out) { store.read(blob, offset, out); };
  if (blob.chunks.size() > 1) return std::make_shared<StoredFile>(StoredFile{blob.bytes(), read});
  // Most files have one chunk, and then cost one round trip.
  return std::make_shared<StoredFile>(
      StoredFile{blob.bytes(), [bytes = store.read(blob)](uint64_t offset, std::span<char> out) {
                   bytes.copy(out.data(), out.size(), offset);
                 }});
}

/// A graph file in the store, where its large constants stay. Each step is taken when it is first needed.
class OpenGraph {
 public:
  OpenGraph(store::Client& store, const store::Blob& blob) : blob_(blob), file_(file_in(store, blob)) {}

  const store::Blob& blob() const { return blob_; }
  void verify() {
    if (!verified_) verify_graph_file(*file_);
    verified_ = true;
  }
  const Graph& written() { return written_ ? *written_ : written_.emplace(open_graph(file_)); }
  const Graph& pruned() { return pruned_ ? *pruned_ : pruned_.emplace(prune(written())); }

  /// A submission is being recorded, and its run will ask for this. No job pays for the memory, so it mustn't be much.
  void prune_ahead() {
    if (written_ && written_->nodes.size() <= kMostNodesPrunedAhead && blob_.chunks.size() == 1) pruned();
  }
  /// So that the next graph needn't wait while it is freed. Few jobs ask for it again.
  void drop_written() { written_.reset(); }

 private:
  store::Blob blob_;
  std::shared_ptr<const StoredFile> file_;
  bool verified_ = false;
  std::optional<Graph> written_, pruned_;
};

net::Credentials credentials_of(const StoreAccess& access) {
  if (!access.tls) return net::Credentials(access.secret);
  const auto& [ca, certificate, key] = *access.tls;
  return net::Credentials(access.secret, net::TlsFiles{ca, certificate, key});
}

/// Keeps the last graph and its indices, since one run brings several jobs.
class Workshop {
 public:
  explicit Workshop(const StoreAccess& access)
      : store_(access.storage_nodes, credentials_of(access), {.near = access.machine}) {}

  template <class Kind>
  Bytes answer(const Kind& job) {
    const auto work = [&] {
      if (!graph_ || graph_->blob() != job.graph) open(job.graph);
      return carry_out(job);
    };
    // A client tries again only for a while. A run would for ever, so it fails, and can be resumed.
    constexpr bool kIsForAClient = !std::same_as<Kind, Survey> && !std::same_as<Kind, Compile>;
    return to_message(result_of([&] { return kIsForAClient ? unless_short(work) : work(); }));
  }

  /// Once the answer has left.
  void follow_up(const Job& job) {
    if (!graph_) return;
    if (std::holds_alternative<Compile>(job)) graph_->drop_written();
    // A failure comes again, in the job that needs the graph.
    if (std::holds_alternative<Check>(job)) std::ignore = result_of([&] { return graph_->prune_ahead(), true; });
  }

 private:
  /// A file starts with its nodes, and its large constants have chunks of their own.
  void open(const store::Blob& file) {
    graph_.reset();
    const uint64_t of_nodes = file.chunks.empty() ? 0 : file.chunks.front().bytes;
    warming_ = warm_heap(std::min(kHeapForAByteOfNodes * of_nodes, kMostWarmedBytes));
    graph_.emplace(store_, file);
  }

  Check::Answer carry_out(const Check& job) {
    if (job.graph.bytes() <= kMostBytesCheckedAtOnce) graph_->verify();
    const Graph& graph = graph_->written();
    Check::Answer inputs;
    for (const auto& [name, node] : graph.inputs) inputs.emplace_back(name, graph[node].type);
    return inputs;
  }

  ListArrays::Answer carry_out(const ListArrays& /*job*/) {
    const Graph& graph = graph_->pruned();
    ListArrays::Answer arrays;
    for (const auto& [name, node] : graph.outputs) arrays.first[name] = graph[node].type;
    for (const auto& [input, name] : survey_graph(graph).inputs_worth_knowing) arrays.second.insert(name);
    return arrays;
  }

  GraphSurvey carry_out(const Survey& /*job*/) {
    graph_->verify();
    return survey_graph(graph_->pruned());
  }

  CompiledPlan carry_out(const Compile& job) {
    read_indices(job.indices);
    const Instant began = Clock::now();
    CompiledPlan plan = compile_graph(graph_->pruned(), graph_->blob(), indices_, job.target,
                                      std::bind_front(&Workshop::put_annex, this));
    plan.seconds_to_compile = to_seconds(Clock::now() - began);
    return plan;
  }

  ListStates::Answer carry_out(const ListStates& job) {
    return loop_states(graph_->written(), from_stored<RunDetail>(job.detail), job.loop);
  }

  /// Each array keeps its own name, so a failed read leaves nothing that could pass for another job's. They are copies:
  /// a mapped file could change after its hash was checked.
  void read_indices(const IndexInputs& inputs) {
    std::erase_if(indices_, [&](const auto& held) {
      const auto wanted = inputs.find(held.first);
      return wanted == inputs.end() || wanted->second != held.second.blob;
    });
    for (const auto& [input, blob] : inputs) {
      if (!indices_.contains(input)) indices_.emplace(input, IndexData{blob, store_.read(blob)});
    }
  }

  /// A full store is no fault of the run's, which waits for room.
  store::Blob put_annex(ByteView annex) {
    try {
      return store_.put(annex, store::Grace::brief);
    } catch (const Error& error) {
      fail(ErrorKind::unavailable, "the plan can't be stored: {}", error.what());
    }
  }

  store::Client store_;
  std::optional<OpenGraph> graph_;
  std::vector<std::jthread> warming_;
  std::map<uint32_t, IndexData> indices_;
};

std::optional<Bytes> receive(int socket) {
  Bytes message;
  while (const size_t missing = missing_bytes(message)) {
    const size_t had = message.size();
    message.resize(had + missing);
    const ssize_t count = TEMP_FAILURE_RETRY(recv(socket, message.data() + had, missing, MSG_WAITALL));
    if (count <= 0) return std::nullopt;
    message.resize(had + count);
  }
  return message;
}

void send_all(int socket, ByteView message) {
  while (!message.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(send(socket, message.data(), message.size(), MSG_NOSIGNAL));
    if (count < 0) return;
    message.remove_prefix(count);
  }
}

}  // namespace

void serve(int socket) {
  // If the machine runs out of memory before the coordinator has acted, the kernel should end this process first.
  std::ofstream("/proc/self/oom_score_adj") << 1000;
  const std::optional<Bytes> access = receive(socket);
  if (!access) return;
  Workshop workshop(from_message<StoreAccess>(*access));
  while (const std::optional<Bytes> message = receive(socket)) {
    const Job job = from_message<Job>(*message);
    std::visit([&](const auto& kind) { send_all(socket, workshop.answer(kind)); }, job);
    workshop.follow_up(job);
  }
}

}  // namespace loomsplit::coordinator::compiler
