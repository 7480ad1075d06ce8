// Turns requests into submissions that the coordinator can trust.
#include <absl/strings/escaping.h>

#include "api/change.h"
#include "api/shown_inputs.h"
#include "graph/file.h"
#include "graph/text.h"
#include "graph/validate.h"
#include "reference/release.h"
#include "store/digest.h"

namespace loomsplit::api {
namespace {

using coordinator::NamedArrays;
using coordinator::StoredArray;
using coordinator::Submission;

constexpr size_t kMaxKeyBytes = 256;
/// Over all the runs of a request, each of which gets its own copy of the shared inputs' lists.
constexpr size_t kMaxListedChunks = 2'000'000;
/// The copies of one listed input or chunk, and of a name, between here and the scheduler.
constexpr size_t kBytesPerInput = 400, kBytesPerChunk = 200, kCopiesOfName = 3;
/// Of the inputs' names, over all the runs of a request.
constexpr size_t kMaxNamesBytes = size_t{64} << 20;
/// Inputs that come with their data.
constexpr size_t kMaxEnclosedBytes = size_t{64} << 10;
constexpr size_t kMaxEnclosedInputs = 16'384;
/// Less takes no longer to upload than another try does.
constexpr uint64_t kLeastOverlappedBytes = uint64_t{16} << 20;

coordinator::RunOptions options_from(const Json& body) {
  const coordinator::RunOptions options{.workers = optional_field<uint32_t>(body, "workers"),
                                        .checkpoint_every = optional_field<double>(body, "checkpoint_every"),
                                        .time_limit = optional_field<double>(body, "time_limit"),
                                        .priority = optional_field<int32_t>(body, "priority").value_or(0),
                                        .timeline = optional_field<bool>(body, "timeline").value_or(false),
                                        .team = optional_field<uint32_t>(body, "team")};
  require(options.workers != 0u, "`workers` must be at least 1");
  require(options.checkpoint_every.value_or(0) >= 0, "`checkpoint_every` can't be negative");
  require(options.time_limit.value_or(1) > 0, "`time_limit` must be more than 0");
  return options;
}

std::string key_from(const Json& object) {
  std::string key = optional_field<std::string>(object, "key").value_or("");
  require(key.size() <= kMaxKeyBytes, "a key has at most {} bytes", kMaxKeyBytes);
  return key;
}

/// Gathers the runs of one request, which share a graph and options, and checks them together.
class Batch {
 public:
  Batch(const Call& call, const Json& body) : call_(call), services_(call.services) {
    shared_.graph = blob_from(list_field(body, "graph"));
    claim_.add(shared_.graph);
    if (const auto identity = optional_field<std::string>(body, "graph_identity")) {
      shared_.graph_identity = store::digest_from_hex(*identity);
    }
    shared_.options = options_from(body);
    add_inputs(object_field(body, "inputs"), shared_.inputs, shared_files_, shared_gone_);
    sources_.shared = sources_in(object_field(body, "inputs"));
  }

  void add_run(const Json& run, const Json& own_inputs) {
    count("", shared_.graph);
    for (const auto& [name, array] : shared_.inputs) count(name, array.blob);
    for (const auto& [name, upload] : shared_gone_) count(name, {});
    for (const auto& [name, file] : shared_files_) count(name + to_string(file.reference), {});
    Draft& draft = drafts_.emplace_back(Draft{shared_, shared_files_});
    for (const auto& [name, given] : object_field(run, "outputs").items()) {
      const std::string& path = draft.outputs[name] = convert<std::string>(given, "outputs");
      require(destinations_.insert(path).second, "two outputs go to {:.1024}", path);
    }
    Submission& submission = draft.submission;
    submission.key = key_from(run);
    GoneUploads gone = shared_gone_;
    add_inputs(own_inputs, submission.inputs, draft.inputs, gone);
    sources_.own.push_back(sources_in(own_inputs));
    if (!gone.empty()) take_from_earlier_run(submission, gone);
  }

  /// Nothing is read from the store before the caller has proved that it is theirs.
  std::vector<Submission> check(const coordinator::RequestId& request) {
    if (std::ranges::any_of(drafts_, &Draft::has_files)) return check_with_files(request);
    // Reading a new graph can take longer than a full store keeps what a request has named.
    claim_.is_final = services_.graphs.knows(shared_.graph);
    try {
      find_chunks();
    } catch (MissingChunks& missing) {
      overlap_with_compiling(missing);
      throw;
    }
    check_graph();
    if (!std::exchange(claim_.is_final, true)) find_chunks();
    put(enclosed_);
    std::vector<Submission> submissions;
    submissions.reserve(drafts_.size());
    for (Draft& draft : drafts_) submissions.push_back(std::move(draft.submission));
    drafts_.clear();
    return submissions;
  }

  /// All of `check` that needs no input's values.
  void check_ahead(const coordinator::RequestId& request) {
    claim_ = {.is_final = false};
    claim_.add(shared_.graph);
    if (std::ranges::none_of(drafts_, &Draft::has_files)) {
      find_chunks();
      return check_graph();
    }
    order_.only_checks = true;
    look_at_files(request);
    services_.file_runs.forget(request);
  }

  const std::map<store::ChunkRef, Bytes>& enclosed() const { return enclosed_; }
  const RequestSources& sources() const { return sources_; }

  /// What may have changed since `check`.
  void check_again() const {
    find_chunks();
    if (access_ && !access_of(call_).includes(*access_))
      fail(ErrorKind::denied, "a folder was taken from you during this submission");
  }

  void find_chunks() const {
    verify(call_, claim_,
           [&] { check_new_runs(services_.runs, call_.caller, drafts_, std::bind_front(&Batch::check_quota, this)); });
    services_.chunks.keep(call_.account, borrowed_);
  }

 private:
  /// By the input's name: the upload's id, and why it can't be had.
  using GoneUploads = std::map<std::string, std::pair<std::string, std::string>>;
  using FileInputs = std::map<std::string, FileInput>;
  struct RunOutputs {
    NamedArrays arrays;
    std::map<std::string, files::Destination> destinations;
  };

  std::vector<Submission> look_at_files(const coordinator::RequestId& request) {
    order_.access = access_of(call_);
    claim_.is_final = false;
    find_chunks();
    check_release();
    return await_files(call_, [&] {
      access_ = order_.access = access_of(call_);
      return services_.file_runs.complete(request, order_);
    });
  }

  void check_quota(const std::vector<const Draft*>& drafts) const {
    NamedChunks all;
    all.add(shared_.graph);
    for (const Draft* draft : drafts) {
      for (const auto& [name, array] : draft->submission.inputs) all.add(array.blob);
    }
    services_.runs.check_quota(call_.caller, {all.chunks.begin(), all.chunks.end()});
  }

  std::vector<Submission> check_with_files(const coordinator::RequestId& request) {
    std::vector<Submission> submissions = look_at_files(request);
    for (size_t index = 0; index < submissions.size(); ++index) {
      for (const auto& [name, file] : drafts_[index].inputs) borrow(submissions[index].inputs.at(name));
    }
    claim_.is_final = true;
    find_chunks();
    put(enclosed_);
    return submissions;
  }

  void put(const std::map<store::ChunkRef, Bytes>& enclosed) const {
    call_.allowance().in_turn(enclosed.size(), 0, [&] { services_.chunks.put_enclosed(call_.account, enclosed); });
  }

  /// A key gives its run even after the run's uploads have gone. Their ids come from their contents.
  void take_from_earlier_run(Submission& submission, const GoneUploads& gone) const {
    const NamedArrays earlier = services_.runs.inputs_of(call_.caller, submission.key);
    for (const auto& [name, upload] : gone) {
      if (!earlier.contains(name) || Uploads::id_of(earlier.at(name)) != upload.first)
        fail(ErrorKind::not_found, "input `{:.256}`: {}", name, upload.second);
      submission.inputs[name] = earlier.at(name);
    }
    submission.only_repeats = true;
  }

  /// A plain HTTP caller names none, and has no local run to compare with.
  void check_release() const {
    const net::HttpHeaders& headers = call_.request.headers;
    if (const auto client = headers.find("loomsplit-release"); client != headers.end()) {
      reference::require_same_bits(client->second, reference::this_release());
    }
  }

  void check_graph() const {
    check_release();
    for (const Draft& draft : drafts_)
      services_.graphs.check(draft.submission.graph, draft.submission.inputs, call_.caller.user);
  }

  /// No plan depends on floats. So the rest is asked for first, and is compiled while they travel.
  void overlap_with_compiling(MissingChunks& missing) const {
    const Submission& first = drafts_.front().submission;
    NamedChunks for_plans;
    for_plans.add(first.graph);
    for (const auto& [name, array] : first.inputs) {
      if (!is_inexact(array.type.dtype)) for_plans.add(array.blob);
    }
    const auto later = std::ranges::stable_partition(
        missing.chunks, [&](const store::ChunkRef& chunk) { return for_plans.chunks.contains(chunk); });
    if (store::Blob{{later.begin(), later.end()}}.bytes() < kLeastOverlappedBytes) return;
    missing.urgent = missing.chunks.size() - later.size();
    if (missing.urgent > 0 || first.only_repeats) return;
    check_graph();
    std::map<store::ChunkRef, Bytes> enclosed = enclosed_;
    std::erase_if(enclosed, [&](const auto& entry) { return !for_plans.chunks.contains(entry.first); });
    put(enclosed);
    services_.runs.foresee(call_.caller, first);
  }

  void count(std::string_view name, const store::Blob& blob) {
    listed_chunks_ += 1 + blob.chunks.size();
    require(listed_chunks_ <= kMaxListedChunks, "the runs of one request may list {} chunks in all", kMaxListedChunks);
    names_bytes_ += name.size();
    require(names_bytes_ <= kMaxNamesBytes, "over all the runs of one request, the inputs' names may have {} bytes",
            kMaxNamesBytes);
    call_.allowance().take_memory(kBytesPerInput + kBytesPerChunk * blob.chunks.size() + kCopiesOfName * name.size());
  }

  void look_up_uploads(const Json& inputs) {
    std::set<std::string> ids;
    for (const Json& input : inputs) {
      const auto id = input.find("array");
      if (id != input.end() && id->is_string() && !uploads_.contains(id->get<std::string>()))
        ids.insert(id->get<std::string>());
    }
    uploads_.merge(services_.uploads.get_some(call_.caller.user, ids));
  }

  void add_inputs(const Json& inputs, NamedArrays& arrays, FileInputs& files, GoneUploads& gone) {
    look_up_uploads(inputs);
    for (const auto& [name, input] : inputs.items()) {
      try {
        validate_name(name);
        gone.erase(name);
        files.erase(name);
        if (std::optional<FileInput> file = file_in(input)) {
          count(name + to_string(file->reference), {});
          files[name] = *std::move(file);
        } else {
          count(name, (arrays[name] = resolve(input)).blob);
        }
      } catch (const Error& error) {
        if (error.kind() != ErrorKind::not_found || !input.contains("array"))
          fail(error.kind(), "input `{:.256}`: {}", name, error.what());
        count(name, {});
        gone[name] = {field<std::string>(input, "array"), error.what()};
      }
    }
  }

  const RunOutputs& outputs_of(const std::string& run) {
    if (outputs_.contains(run)) return outputs_[run];
    const coordinator::Outputs listed = services_.runs.outputs(call_.caller, parse_run_id(run));
    return outputs_[run] = {{listed.begin(), listed.end()},
                            services_.destinations_among(listed, call_.caller, parse_run_id(run))};
  }

  std::optional<FileInput> file_in(const Json& input) {
    if (!input.is_object()) return std::nullopt;
    if (input.contains("file")) {
      allow_only(input, {"file", "name", "copy", "checksum"});
      FileInput file{reference_from(input), optional_field<bool>(input, "copy").value_or(false)};
      if (const auto text = optional_field<std::string>(input, "checksum"))
        file.checksum = files::Checksum::parse(*text);
      return file;
    }
    const auto run = optional_field<std::string>(input, "run");
    if (!run || input.contains("array")) return std::nullopt;
    allow_only(input, {"run", "output"});
    const auto name = field<std::string>(input, "output");
    const auto& destinations = outputs_of(*run).destinations;
    if (!destinations.contains(name)) return std::nullopt;
    const files::Destination& output = destinations.at(name);
    files::Checksum whole;
    for (const files::Checksum& block : output.checksums) whole += block;
    return FileInput{.reference = {output.path},
                     .checksum = output.checksums.empty() ? std::nullopt : std::optional(whole)};
  }

  StoredArray resolve(const Json& input) {
    if (const auto id = optional_field<std::string>(input, "array")) {
      allow_only(input, {"array"});
      if (!uploads_.contains(*id)) uploads_[*id] = services_.uploads.get(call_.caller.user, *id);
      return borrow(uploads_[*id]);
    }
    if (const auto run = optional_field<std::string>(input, "run")) {
      const auto name = field<std::string>(input, "output");
      const NamedArrays& outputs = outputs_of(*run).arrays;
      const auto output = outputs.find(name);
      if (output == outputs.end()) fail(ErrorKind::not_found, "run {} has no output `{:.256}`", *run, name);
      return borrow(output->second);
    }
    if (const auto text = optional_field<std::string>(input, "data")) {
      allow_only(input, {"dtype", "shape", "data"});
      return enclose(type_from(input), *text);
    }
    allow_only(input, {"dtype", "shape", "chunks"});
    StoredArray array = array_from(input);
    claim_.add(array);
    return array;
  }

  StoredArray enclose(const Type& type, const std::string& base64) {
    Bytes data;
    require(absl::Base64Unescape(base64, &data), "`data` is not base64");
    require(data.size() <= kMaxEnclosedBytes, "`data` holds at most {} bytes: upload more as chunks",
            kMaxEnclosedBytes);
    validate(type, data);
    if (data.empty()) return {type, {}};
    const store::ChunkRef chunk = store::chunk_of(data);
    enclosed_.emplace(chunk, std::move(data));
    require(enclosed_.size() <= kMaxEnclosedInputs, "one request may have {} inputs with `data`", kMaxEnclosedInputs);
    return {type, {{chunk}}};
  }

  StoredArray borrow(StoredArray array) {
    borrowed_.insert(array.blob.chunks.begin(), array.blob.chunks.end());
    return array;
  }

  const Call& call_;
  Services& services_;
  Submission shared_;
  GoneUploads shared_gone_;
  FileInputs shared_files_;
  RequestSources sources_;
  std::set<std::string> destinations_;
  FileRuns::Order order_{call_.caller};
  std::vector<Draft>& drafts_ = order_.drafts;
  std::optional<files::Access> access_;  ///< With which the files were looked at.
  NamedChunks claim_;
  std::set<store::ChunkRef> borrowed_;  ///< From uploads and outputs, which may be deleted at any moment.
  std::map<store::ChunkRef, Bytes> enclosed_;
  // Many runs may name the same upload or earlier run, and looking one up takes round trips.
  std::map<std::string, StoredArray> uploads_;
  std::map<std::string, RunOutputs> outputs_;
  size_t listed_chunks_ = 0;
  size_t names_bytes_ = 0;
};

/// A repeat isn't checked again, since the uploads and runs that it names may be gone by now.
std::vector<coordinator::Receipt> submit_once(const Call& call, const Json& body,
                                              const std::function<void(Batch&)>& add_runs) {
  const coordinator::Change change = change_of(call);
  if (auto receipts = call.services.runs.earlier_receipts(change)) return *std::move(receipts);
  const Instant began = began_at(call);
  Batch batch(call, body);
  add_runs(batch);
  std::vector<Submission> submissions = batch.check(change.ticket.id);
  show_inputs(submissions, batch.enclosed(), batch.sources());
  for (Submission& submission : submissions) submission.upload_seconds = to_seconds(Clock::now() - began);
  std::vector<coordinator::Receipt> receipts =
      call.services.runs.submit_batch(checking_again(change, [&] { batch.check_again(); }), std::move(submissions));
  call.services.file_runs.forget(change.ticket.id);
  return receipts;
}

net::HttpResponse submit(const Call& call) {
  const Json body = call.body();
  allow_only(body, {"graph", "graph_identity", "inputs", "workers", "team", "checkpoint_every", "time_limit",
                    "priority", "timeline", "key", "outputs"});
  const auto [run, problem] = submit_once(call, body, [&](Batch& batch) { batch.add_run(body, Json::object()); }).at(0);
  if (problem) throw Error(problem->kind, problem->message);
  return reply({{"id", std::to_string(run)}});
}

Json sweep_in(const Call& call) {
  Json body = call.body();
  allow_only(body, {"graph", "graph_identity", "inputs", "workers", "team", "checkpoint_every", "time_limit",
                    "priority", "timeline", "runs"});
  const Json& runs = list_field(body, "runs");
  require(!runs.empty() && runs.size() <= coordinator::kMaxBatch, "a request has 1 to {} runs", coordinator::kMaxBatch);
  return body;
}

void add_runs(const Json& sweep, Batch& batch) {
  for (const Json& run : list_field(sweep, "runs")) {
    allow_only(run, {"key", "inputs", "outputs"});
    batch.add_run(run, object_field(run, "inputs"));
  }
}

net::HttpResponse check_sweep(const Call& call) {
  const Json body = sweep_in(call);
  Batch batch(call, body);
  add_runs(body, batch);
  batch.check_ahead(change_of(call).ticket.id);
  return reply(Json::object());
}

net::HttpResponse sweep(const Call& call) {
  const Json body = sweep_in(call);
  Json receipts = Json::array();
  for (const auto& [run, problem] : submit_once(call, body, [&](Batch& batch) { add_runs(body, batch); })) {
    receipts.push_back(problem ? Json{{"error", to_json(Error(problem->kind, problem->message))}}
                               : Json{{"id", std::to_string(run)}});
  }
  return reply({{"runs", std::move(receipts)}});
}

constexpr HttpRoute kRoutes[] = {
    {"POST /v1/runs", Access::user, submit},
    {"POST /v1/sweeps", Access::user, sweep},
    {"POST /v1/sweeps/check", Access::user, check_sweep},
};

}  // namespace

std::span<const HttpRoute> submission_routes() { return kRoutes; }

}  // namespace loomsplit::api
