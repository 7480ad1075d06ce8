// The answers to recent changes, as each release has stored them.
#include <absl/strings/escaping.h>

#include "coordinator/service/record_table.h"
#include "store/digest.h"
#include "unit/coordinator/world.h"
#include "unit/state/etcd_server.h"

namespace loomsplit::coordinator {
namespace {

// The answers to the cancels in tests/samples/0.2.0 and 0.1.0-266ea1f. Never change them.
constexpr std::string_view kOfRelease020 =
    "AgAAAAMAAAAAAAAAAwAAAAAAAABhZGEiAAAAAAAAADlkNjA4NzVkYTRjYjY2NWI2MWM1NzczOWExNDM1ODE2LzAMRxibGWNEuBNEamkXJUuYRA5z"
    "66o/WM5eRySYbOieSgAAAAAEFwAAAAAAAABpdCB3YXMgY2FuY2VsbGVkIGJ5IGFkYQEBAAAAAAAAAAIAAAAAAAAAAAAAAFArMtndz9pBwGQ32d3P"
    "2kEdp/C5dobhPwAAAAAAmCA/ay+GmGkAAT9CAcfdodq0PwAAAAAAGPVAruq5QNrjmz9KAQAAAAAAAAAAAAAAAAAAAQAAAAAAAABYw9U1RRbSHUdU"
    "iHVfODCyQRiYSZq+Y475kShAs8LLuA2lAAAAAAAAAAAAAAAAAAANpQAAAAAAAAAAAAAAAAAAAAAAAAAAAAABAAAAAAAAAAYAAAAAAAAAcm91bmRz"
    "BQAAAAAAAAAxMDAwMLYUwOttER99AQACAAAAAAAAAAcAAAAAAAAAbG9jYWwvMAcAAAAAAAAAbG9jYWwvMQIAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"
    "AAAAAAAAAAAAAgAAAAAAAAAFAAAAAAAAAHJvdW5kIAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAACAAAAAAAAAAcA"
    "AAAAAAAAbG9jYWwvMAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAHAAAAAAAAAGxvY2FsLzEAAAAAAAAAAAAAAAAAAAAA"
    "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAABAAAAAAAAABzdGVwIAAAAAEAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAACAAAA"
    "AAAAAAcAAAAAAAAAbG9jYWwvMAEAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAHAAAAAAAAAGxvY2FsLzEBAAAAAAAAAAAA"
    "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAgAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAIAAAAAAAAAAAAAAAAA"
    "AAABAAAAAAAAAAEAAAAFAAAAAAAAAHJvdW5kAAAAAAAAAABJAQAAAAAAAIgAAAAAAAAAV2o22d3P2kEBAgAAAAEAAAAEAAAAAAAAAHN0ZXDq+8+v"
    "D6ynPgCHYdG+A011P1MyN0NvOfc/tO+YhGSL9j9YULuqPfH5PyMJAABAbgZBAgAAAPcMCAMAAAAAAQEBAAAAAAAAAAAAAAAAAAAAAAAHaDfZ3c/a"
    "QQEB";
constexpr std::string_view kOfRelease010 =
    "AgAAAAMAAAAAAAAAAwAAAAAAAABhZGEiAAAAAAAAAGU0MmRkMDNhMTBlMTY2MDNjNWI4MzBjZDE1NWI4ZTUxLzA+ELIuuX9CFgx+Qy5D4vG8btD7"
    "vdjdP1cqzh0wzooOswAAAAAEFwAAAAAAAABpdCB3YXMgY2FuY2VsbGVkIGJ5IGFkYQEBAAAAAAAAAAIAAAAAAAAAAAAAAFVc1caOz9pBVH3axo7P"
    "2kEx0tdoQ8LfPwAAAAAACCk/O7rzv7r81z7Vb8Yz33a0PwAAAAAAGPVAAAAAAAAAAAC1AQAAAAAAAAAAAAAAAAAAAQAAAAAAAADh7r1AZ/zLS1L6"
    "ed087VX2Kafl8yjO/c7G/9Mns10tdG3YAAAAAAAAAAAAAAAAAABt2AAAAAAAAAAAAAAAAAAAAQACAAAAAAAAAAcAAAAAAAAAbG9jYWwvMAcAAAAA"
    "AAAAbG9jYWwvMQIAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAgAAAAAAAAAFAAAAAAAAAHJvdW5kIAAAAAAAAAAAAAAAAAAAAAAAAAAA"
    "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAACAAAAAAAAAAcAAAAAAAAAbG9jYWwvMAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"
    "AAAHAAAAAAAAAGxvY2FsLzEAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAABAAAAAAAAABzdGVwIAAAAAEAAAAAAAAAAAAA"
    "AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAACAAAAAAAAAAcAAAAAAAAAbG9jYWwvMAEAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"
    "AAAAAAAAAAAHAAAAAAAAAGxvY2FsLzEBAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAgAAAAAAAAAAAAAAAAAAAAAAAAAA"
    "AAAAAAAAAAAAAAAAAAAAAAAAAAIAAAAAAAAAAAAAAAAAAAABAAAAAAAAAAEAAAAFAAAAAAAAAHJvdW5kAAAAAAAAAAC0AQAAAAAAAIgAAAAAAAAA"
    "K57Zxo7P2kEBAgAAAAEAAAAEAAAAAAAAAHN0ZXCN6LVxIBSkPgCzxp4SF011P2In4tGIOvM/f4+wD0IT8z8HwsIAUuj0P60DAABA/QNBAgAAAGVh"
    "LQAAAAAAAQEBAAAAAAAAAAAAAAAAAAAAAAArg9rGjs/aQQEB";

class StoredAnswers : public ::testing::Test {
 protected:
  RecordTable new_term() {
    return {etcd, {state::Compare::modified_at("leader", etcd.put("leader", ""))}, server.while_alive()};
  }
  Reply reopen(const Bytes& answer) {
    etcd.put("scheduler/requests/" + store::to_hex(RequestId{}), to_stored(RequestRecord{.answer = answer}));
    return decode_reply(new_term().open().requests.at(0).answer);
  }

  state::EtcdServer server;
  state::Etcd etcd{server.options()};
};

TEST_F(StoredAnswers, OfEarlierReleasesOpenWhole) {
  for (const std::string_view text : {kOfRelease020, kOfRelease010}) {
    Bytes answer;
    ASSERT_TRUE(absl::Base64Unescape(std::string(text), &answer));
    const auto view = std::get<RunView>(reopen(answer));
    EXPECT_EQ(view.record.error, "it was cancelled by ada");
    EXPECT_EQ(view.record.small_inputs.size(), text == kOfRelease020 ? 1 : 0);
    EXPECT_THAT(view.report.value().workers, ElementsAre("local/0", "local/1"));
    EXPECT_NEAR(view.date, view.record.ended_at, 1);
  }
}

TEST_F(StoredAnswers, OfThisReleaseOpenWhole) {
  const RunView view{.record = {.id = 3, .to_redo = 2}, .waiting = Waiting{2, "why"}, .report = Report{}, .date = 7};
  for (const Reply& reply : {Reply(view), Reply(JsonText("{}"))}) {
    RecordTable table = new_term();
    table.open();
    table.commit({.requests = {{.answer = encode(reply)}}});
    EXPECT_EQ(new_term().open().requests.at(0).answer, encode(reply));
  }
}

TEST_F(StoredAnswers, OfAnUnknownFormStopNoSchedulerAndBlameNoRequest) {
  EXPECT_EQ(std::get<Problem>(reopen(encode(Reply(RunView{})))).kind, ErrorKind::unavailable);
}

}  // namespace
}  // namespace loomsplit::coordinator
