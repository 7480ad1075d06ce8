// Targets for what processes send each other and store. What is decoded must encode to something that decodes alike.
#include "coordinator/scheduler/checkpoints/checkpoints.h"
#include "coordinator/scheduler/records/calls.h"
#include "fuzz/targets.h"
#include "protocol/encoding.h"
#include "store/requests.h"

namespace loomsplit::fuzz {
namespace {

using namespace coordinator;

const store::Blob kBlob{{{{1, 2, 3}, 40}, {{4}, 8}}};
const runtime::CheckpointName kName{1, {{0, 3}}, 17};
const protocol::SavedPieces kPieces{kBlob, {{0, {{5}, {5}}, 0, 40}, {1, {}, 40, 8}}};
const runtime::Stats kStats{.loops = {{0, 1, 5, 77}}, .tasks = 9};
const Submission kSubmission{kBlob, {{"x", {{DType::float64, {2, 3}}, kBlob}}}, {.workers = 4}, "key"};
const LogEntry kEntry{"loss", {{"cg", 2}}, {DType::int32, {}}, "abcd"};

void round_trip(ByteView input, const auto& decode, const auto& encode) {
  const Bytes once = encode(decode(input));
  ensure(encode(decode(once)) == once, "a value changes on its way through its encoding");
}

/// The first byte chooses the kind of message.
void parse_protocol(ByteView input) {
  const auto encode_any = [](const auto& message) { return encode(message); };
  switch (take_byte(input) % 4) {
    case 0:
      return round_trip(input, protocol::decode_to_worker, encode_any);
    case 1:
      return round_trip(input, protocol::decode_to_scheduler, encode_any);
    case 2:
      return round_trip(input, decode_request, encode_any);
    default:
      return round_trip(input, decode_reply, encode_any);
  }
}

std::vector<Bytes> protocol_seeds() {
  using namespace protocol;
  const AttemptId id{7, 2};
  const StartAttempt start{id,
                           {},
                           "plan",
                           store::Excerpt{kBlob},
                           {{1, "m/1", 5, "m", {"localhost", 80}}},
                           {{0, {kBlob}}},
                           {{kName, {kPieces}}}};
  std::vector<Bytes> seeds;
  for (const ToWorker& message : std::vector<ToWorker>{Welcome{3}, start, EndAttempt{id}, CheckpointSettled{id, 1},
                                                       SpreadCopy{{id, kName}, 5}, FailureFound{id, {2, 3, 4}}}) {
    seeds.push_back('\0' + encode(message));
  }
  for (const ToScheduler& message : std::vector<ToScheduler>{
           Hello{"m/1", 5, "m"}, WorkerHeartbeat{{{id, true, kStats}}}, NeedPlan{id},
           CheckpointPart{id, kName, kPieces.pieces}, CopyHeld{{id, kName}, 48}, CopySpread{{id, kName}, 5, {}, kBlob},
           Logged{id, {{1, kName.path, "abcd"}}}, AttemptFinished{id, {kBlob}, kStats}, AttemptFailed{id},
           OperationFailed{id, {1, kName.path, "why", {2}}}, AttemptGone{id}}) {
    seeds.push_back('\1' + encode(message));
  }
  seeds.push_back('\2' + encode(Request{{"ann"}, call::Submit{{make_new_run(kSubmission)}}}));
  seeds.push_back('\2' + encode(Request{{"ann"}, call::List{{.user = "ann", .state = RunState::failed}}}));
  seeds.push_back('\3' + encode(Reply{RunView{.record = {.id = 7, .user = "ann"}, .report = Report{{"m/1"}}}}));
  seeds.push_back('\3' + encode(Reply{Roots{kBlob.chunks, {{7, "ada", Document::whole(kBlob)}}}}));
  return seeds;
}

void use_checkpoints(const RunDetail& detail) {
  std::vector<Checkpoint> kept;
  for (const Checkpoint& checkpoint : detail.checkpoints) record_checkpoint(kept, checkpoint);
  ensure(resume_list(kept).empty() == kept.empty(), "no checkpoint is the latest");
}

/// The first byte chooses the kind of record.
void parse_record(ByteView input) {
  const auto encode_any = [](const auto& record) { return to_stored(record); };
  switch (take_byte(input) % 4) {
    case 0:
      use_checkpoints(from_stored<RunDetail>(input));
      return round_trip(input, from_stored<RunDetail>, encode_any);
    case 1:
      return round_trip(input, from_stored<RunRecord>, encode_any);
    case 2:
      return round_trip(input, from_stored<ClusterRecord>, encode_any);
    default:
      return round_trip(input, from_stored<std::vector<LogEntry>>, encode_any);
  }
}

std::vector<Bytes> record_seeds() {
  const RunDetail detail{
      .submission = kSubmission,
      .checkpoints = {{kName, std::vector{kPieces}}, {{0, {}, 3}, std::vector{kPieces}}, {{0, {}, 4}, {}}},
      .log = {{{kBlob, 2}}, {kEntry}, {{{1, 0}, kName.path}}},
      .outputs = {kSubmission.inputs.begin(), kSubmission.inputs.end()}};
  return {'\0' + to_stored(detail),
          '\1' + to_stored(RunRecord{.id = 7, .failures = {{1, "m/1", "crashed"}}, .detail = Document::whole(kBlob)}),
          '\2' + to_stored(ClusterRecord{8, {"m"}, {{"ann", {.share = 2}}}}), '\3' + to_stored(std::vector{kEntry})};
}

void parse_store_request(ByteView input) {
  const auto decode = [](ByteView message) {
    store::Request request = store::decode_request(message);
    // The encoding adds this sign after the payload, and the node reads it there.
    if (!is_put(request) && wants_stamp(request, message)) message.remove_suffix(store::kStampSign.size());
    return std::pair(std::move(request), message);
  };
  round_trip(input, decode, [](const auto& parts) { return store::encode_request(parts.first, parts.second); });
}

std::vector<Bytes> store_seeds() {
  using namespace store;
  return {encode_request(PutRequest{}, "payload"),
          encode_request(ReadRequest{kBlob.chunks[0], 8, 16}),
          encode_request(KeepRequest{kBlob.chunks}),
          encode_request(BeginSweepRequest{}),
          encode_request(ListRequest{3}),
          encode_request(RemoveRequest{1, {kBlob.chunks[0].digest}})};
}

}  // namespace

const Target kProtocol{"protocol", parse_protocol, protocol_seeds};
const Target kRecords{"records", parse_record, record_seeds};
const Target kStore{"store", parse_store_request, store_seeds};

}  // namespace loomsplit::fuzz
