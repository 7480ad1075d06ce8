// Coordinators with a real etcd and store, and no workers.
#include <nlohmann/json.hpp>

#include "coordinator/coordinator.h"
#include "coordinator/service/front.h"
#include "coordinator/service/record_table.h"
#include "graph/builder.h"
#include "graph/file.h"
#include "net/http_client.h"
#include "unit/coordinator/world.h"
#include "unit/state/etcd_server.h"
#include "unit/store/test_cluster.h"

namespace loomsplit::coordinator {
namespace {

using nlohmann::json;

class Records : public ::testing::Test {
 protected:
  RecordTable new_term() {
    return {etcd, {state::Compare::modified_at("leader", etcd.put("leader", ""))}, server.while_alive()};
  }

  state::EtcdServer server;
  state::Etcd etcd{server.options()};
};

TEST_F(Records, KeepMoreChangesThanOneTransactionHolds) {
  RecordTable table = new_term();
  table.open();
  Changes changes{.cluster = ClusterRecord{.drained = {"m0"}}};
  for (RunId id = 1; id <= 2500; ++id) changes.runs.push_back({.id = id});
  table.commit(changes);
  table.commit({.erased = {1}});
  const Snapshot snapshot = new_term().open();
  EXPECT_EQ(snapshot.runs.size(), 2499);
  EXPECT_THAT(snapshot.cluster.drained, ElementsAre("m0"));
}

TEST_F(Records, OfRequestsAreWrittenAtOnceWithTheirEffects) {
  RecordTable table = new_term();
  table.open();
  const RequestRecord request{.id = random_request_id(), .run = 1};
  Changes changes{.cluster = ClusterRecord{}, .requests = {request}, .writes = {{"api/key", "value"}}};
  for (RunId id = 1; id <= state::max_transaction_operations - 1; ++id) changes.runs.push_back({.id = id});
  table.commit(changes);
  for (const char* prefix : {"scheduler/cluster", "scheduler/requests/", "scheduler/runs/", "api/key"}) {
    EXPECT_EQ(etcd.range(state::KeyRange::with_prefix(prefix), 1).at(0).modified, etcd.revision()) << prefix;
  }
  RecordTable next = new_term();
  EXPECT_EQ(next.open().requests.at(0).id, request.id);
  next.commit({.forgotten = {request.id}});
  EXPECT_THAT(new_term().open().requests, IsEmpty());
}

TEST_F(Records, AreAllReadHoweverFarApartTheirIdsAre) {
  const std::vector<RunId> ids{7, 1006, 1007, 64'006, 64'007, 5'000'000'000};
  RecordTable table = new_term();
  table.open();
  for (const RunId id : ids) table.commit({.runs = {{.id = id}}});
  std::vector<RunId> found;
  for (const RunRecord& run : new_term().open().runs) found.push_back(run.id);
  EXPECT_EQ(found, ids);
}

TEST_F(Records, AreEachReadOnceAcrossPagesAndGaps) {
  RecordTable table = new_term();
  table.open();
  Changes changes;
  for (const auto& [first, count] : {std::pair<RunId, RunId>{7, 1000}, {9'000, 2'600}, {5'000'000'000, 1001}}) {
    for (RunId id = first; id < first + count; ++id) changes.runs.push_back({.id = id});
  }
  table.commit(changes);
  EXPECT_TRUE(std::ranges::equal(new_term().open().runs, changes.runs, {}, &RunRecord::id, &RunRecord::id));
}

TEST_F(Records, TakeNoMoreReadsAfterManySchedulers) {
  const auto reads_so_far = [&] {
    const std::string_view name = "\netcd_mvcc_range_total ";
    const Bytes text = net::HttpClient({server.options().endpoints[0]}).call({.target = "/metrics"}).body;
    return std::stoi(text.substr(text.find(name) + name.size(), 20));
  };
  constexpr RunId kTerms = 200;
  RecordTable table = new_term();
  table.open();
  Changes changes;
  for (RunId term = 1; term <= kTerms; ++term) changes.runs.push_back({.id = term * 1'000'000'000});
  table.commit(changes);
  const int before = reads_so_far();
  EXPECT_EQ(new_term().open().runs.size(), kTerms);
  EXPECT_THAT(reads_so_far() - before, testing::AllOf(testing::Gt(0), testing::Lt(kTerms / 2)));
}

TEST_F(Records, ThatNeverSawALaterRunDontGiveItsIdAgain) {
  RecordTable first = new_term();
  EXPECT_EQ(first.open().cluster.next_run, 1);
  first.commit({.runs = {{.id = 5'000'000'000'000}}});
  const RunId lost = new_term().open().cluster.next_run, again = new_term().open().cluster.next_run;
  EXPECT_GT(std::min(lost, again), 5'000'000'000'000);
  EXPECT_NE(lost, again);
}

TEST_F(Records, ADeposedSchedulerCanNeitherWriteNorConfirm) {
  RecordTable old = new_term();
  old.open();
  old.commit({});
  RecordTable next = new_term();
  EXPECT_EQ(kind_thrown([&] { old.commit({}); }), ErrorKind::unavailable);
  EXPECT_EQ(kind_thrown([&] { old.commit({.runs = {{.id = 1}}}); }), ErrorKind::unavailable);
  EXPECT_THAT(next.open().runs, IsEmpty());
}

TEST_F(Records, AWriteWhoseAnswerIsLostTakesEffectOnce) {
  RecordTable table = new_term();
  table.open();
  const state::Revision before = etcd.revision();
  server.pause();
  const std::jthread waker([&] {
    std::this_thread::sleep_for(3s);
    server.resume();
  });
  table.commit({.runs = {{.id = 1, .attempts = 1}}});
  table.commit({.runs = {{.id = 1, .attempts = 2}}});
  EXPECT_EQ(etcd.revision(), before + 2);
  EXPECT_EQ(new_term().open().runs.at(0).attempts, 2);
}

TEST_F(Records, GiveUpWhatNoTransactionHolds) {
  RecordTable table = new_term();
  table.open();
  const RequestRecord request{.id = random_request_id(), .answer = Bytes(state::max_transaction_bytes, 'x')};
  EXPECT_EQ(kind_thrown([&] { table.commit({.requests = {request}}); }), ErrorKind::invalid);
}

TEST_F(Records, GiveUpOnceTheyAreToldTo) {
  RecordTable table = new_term();
  table.open();
  server.kill();
  EXPECT_EQ(kind_thrown([&] { table.commit({.runs = {{.id = 1}}}); }), ErrorKind::unavailable);
}

class Service : public ::testing::Test {
 protected:
  std::unique_ptr<Coordinator> start(const std::string& name) {
    auto coordinator = std::make_unique<Coordinator>(Options{.name = name,
                                                             .credentials = storage.credentials,
                                                             .etcd = server.options(),
                                                             .storage_nodes = storage.refs,
                                                             .compiler = compiler});
    EXPECT_TRUE(eventually([&] { return coordinator->runs().health().ok; }));
    return coordinator;
  }

  static Submission submission(Coordinator& coordinator, size_t inputs, const std::string& key) {
    GraphBuilder builder;
    builder.output("y", builder.scalar(1.0));
    Submission result{.graph = coordinator.store().put(save_graph(builder.finish())), .key = key};
    for (size_t i = 0; i < inputs; ++i) result.inputs[std::to_string(i)].blob = result.graph;
    return result;
  }

  const Command compiler{LOOMSPLIT_PROGRAM, {"loomsplit", "process", "compiler"}};
  const Caller ann{"ann"};
  state::EtcdServer server;
  store::TestCluster storage{1};
};

TEST_F(Service, AnyCoordinatorAnswersAndASuccessorKnowsEverything) {
  auto first = start("a");
  const auto second = start("b");
  RunService& runs = second->runs();
  EXPECT_FALSE(runs.health().elected);
  Submission bad = submission(*second, 0, "bad");
  bad.options.workers = 0;
  const std::vector<Receipt> receipts =
      runs.submit_batch({ann}, {submission(*second, 100, "large"), bad, submission(*second, 200, "larger")});
  EXPECT_EQ(receipts[1].problem->kind, ErrorKind::invalid);
  EXPECT_EQ(json::parse(runs.cancel({ann}, receipts[0].run))["state"], "cancelled");
  EXPECT_EQ(kind_thrown([&] { runs.status({"bob"}, receipts[0].run, {}); }), ErrorKind::not_found);
  EXPECT_THAT(first->runs().metrics(), HasSubstr("loomsplit_runs_submitted_total 2"));

  first.reset();
  EXPECT_EQ(runs.submit({ann}, submission(*second, 200, "larger")), receipts[2].run);
  EXPECT_TRUE(runs.health().elected);
  EXPECT_EQ(kind_thrown([&] { runs.outputs(ann, receipts[0].run); }), ErrorKind::run_failed);
  EXPECT_TRUE(runs.logged(ann, receipts[0].run, 0, {}, {}).complete);
  EXPECT_TRUE(eventually([&] {
    return json::parse(runs.status(ann, receipts[2].run, {}))["queue"]["reason"] == "no worker is available";
  }));
}

TEST_F(Service, ADeletionMayBeRepeatedAlsoAtASuccessor) {
  auto first = start("a");
  const auto second = start("b");
  RunService& runs = second->runs();
  const RunId run = runs.submit({ann}, submission(*second, 0, ""));
  runs.cancel({ann}, run);
  runs.erase({ann}, run);
  EXPECT_NO_THROW(runs.erase({ann}, run));
  first.reset();
  EXPECT_NO_THROW(runs.erase({ann}, run));
  EXPECT_EQ(kind_thrown([&] { runs.status(ann, run, {}); }), ErrorKind::not_found);
}

TEST_F(Service, WithoutEtcdItIsUnhealthyAndThenRecovers) {
  const auto coordinator = start("a");
  const RunId run = coordinator->runs().submit({ann}, submission(*coordinator, 0, ""));
  server.kill();
  EXPECT_THAT(coordinator->runs().health().problem, HasSubstr("majority"));
  server.start();
  EXPECT_TRUE(eventually([&] { return coordinator->runs().health().ok; }));
  EXPECT_EQ(json::parse(coordinator->runs().status(ann, run, {}))["state"], "queued");
}

class Janitors : public Service {
 protected:
  state::Etcd etcd{server.options()};
  store::Client store{storage.refs, storage.credentials};
  Compilers compilers{compiler, storage.refs, storage.credentials, {}};
  Driver driver{{}, etcd, store, compilers, BlackBox::make_memory()};
  state::Election election{etcd,
                           {.name = "a",
                            .on_elected = [this](const state::Term& term) { driver.begin_term(term); },
                            .on_deposed = [this] { driver.end_term(); }}};
  Router router{driver, election, storage.credentials, Options{}.coordinators_health};
};

TEST_F(Janitors, KeepNewRunsOutOfACrowdedEtcdUntilItHasRoom) {
  const Janitor janitor(router, etcd, store, {.compact_every = 50ms, .max_etcd_bytes = 4 << 20});
  const store::NodeWatch store_watch({}, {});
  Front runs(router, etcd, store, compilers, janitor, store_watch);
  const auto has_room = [&] {
    etcd.compact(etcd.put("other", ""));
    try {
      return runs.submit_batch({ann}, {}).empty();
    } catch (const Error& error) {
      return !std::string_view(error.what()).starts_with("the cluster's records take over 4 MiB");
    }
  };
  EXPECT_TRUE(has_room());
  etcd.put("ballast", Bytes(5 << 20, 'x'));
  EXPECT_TRUE(eventually([&] { return !has_room(); }));
  EXPECT_TRUE(eventually([&] { return runs.health().problem.starts_with("the cluster's records take over"); }));
  etcd.put("ballast", "");
  EXPECT_TRUE(eventually(has_room));
}

TEST_F(Janitors, CollectNothingWhileARootCantBeRead) {
  store::TestCluster nodes(1, {.lasting_grace = {}});
  store::Client own_store(nodes.refs, nodes.credentials);
  const std::filesystem::path chunk = nodes.file(0, own_store.put("of the lost root").chunks.at(0));
  std::atomic<int> passes = 0;
  Janitor janitor(router, etcd, own_store, {.maintain_every = 10ms});
  janitor.set_extra_roots([&] {
    ++passes;
    return UploadedChunks{.unreadable = {"ada/lost"}};
  });
  ASSERT_TRUE(eventually([&] { return passes > 3; }));
  EXPECT_TRUE(exists(chunk));
  janitor.set_extra_roots([] { return UploadedChunks{}; });
  EXPECT_TRUE(eventually([&] { return !exists(chunk); }));
}

TEST_F(Janitors, ReportOnTheStoreOnlyForThisTerm) {
  Janitor janitor(router, etcd, store, {.maintain_every = 50ms});
  const auto no_uploads = [] { return UploadedChunks{}; };
  janitor.set_extra_roots(no_uploads);
  ASSERT_TRUE(eventually([&] { return janitor.last_report().has_value(); }));

  janitor.set_extra_roots({});  // Passes now fail.
  const state::Revision deposed_at = etcd.commit({.then = {state::TransactionOp::erase("election/leader")}}).revision;
  ASSERT_TRUE(eventually([&] { return std::cmp_greater(election.term().value_or(state::Term{}).epoch, deposed_at); }));
  EXPECT_FALSE(janitor.last_report());
  janitor.set_extra_roots(no_uploads);
  EXPECT_TRUE(eventually([&] { return janitor.last_report().has_value(); }));
}

}  // namespace
}  // namespace loomsplit::coordinator
