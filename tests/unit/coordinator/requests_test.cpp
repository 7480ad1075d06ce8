// Changing requests that are repeated, or arrive late.
#include <list>
#include <random>

#include "unit/coordinator/world.h"

namespace loomsplit::coordinator {
namespace {

class Requests : public ::testing::Test {
 protected:
  Settled send(const Request& request) { return std::get<Settled>(world.start_call(request)->value()); }
  Lease new_lease() { return world.ask(call::Renew{}); }

  /// The first try of a new client's request.
  Request ticketed(Request request) {
    request.ticket = Ticket{.lease = new_lease()};
    return request;
  }
  Request limit_to(uint32_t runs, const std::string& user = "ann") {
    return ticketed({root, call::Limits{user, UserLimits{.max_queued = runs}}});
  }
  uint32_t limit() { return world.ask(call::Limits{"ann"}).max_queued.value(); }

  static Request repeat_of(Request request) {
    request.ticket->note_no_answer();
    return request;
  }
  static ErrorKind kind_of(const Settled& settled) {
    return std::get<Problem>(decode_reply(settled.answer.value())).kind;
  }

  const Caller root{"root", true};
  World world{2};
};

TEST_F(Requests, ARepeatGetsTheFirstAnswerAlsoFromASuccessorAndAfterADeletion) {
  const Request submit = ticketed(world.submission({}));
  const Bytes receipts = send(submit).answer.value();
  const RunId run = world.records.begin()->first;
  const Request cancel = ticketed({root, call::Cancel{run}});
  const Bytes cancelled = send(cancel).answer.value();
  world.ask(call::Erase{run});
  for (int term = 0; term < 2; ++term, world.replace_scheduler()) {
    EXPECT_EQ(send(submit).answer, receipts);
    EXPECT_EQ(send(repeat_of(submit)).answer, receipts);
    EXPECT_EQ(send(repeat_of(cancel)).answer, cancelled);
    EXPECT_THAT(world.records, IsEmpty());
  }
}

TEST_F(Requests, AnAnswerSharesItsEffectsCommit) {
  const Request request = limit_to(7);
  const size_t before = world.commits;
  send(request);
  EXPECT_EQ(world.commits, before + 1);
  EXPECT_EQ(world.requests.size(), 1);
}

TEST_F(Requests, ANewClientVoidsOnlyItsOwnUsersEarlierTries) {
  const Request late = limit_to(1), anothers = ticketed(world.submission({}));
  send(limit_to(2, "bob"));
  EXPECT_FALSE(send(late).answer);
  EXPECT_EQ(limit(), world.policy.max_queued_per_user);
  EXPECT_TRUE(send(anothers).answer);
}

TEST_F(Requests, ClientsThatAreBothThereStopVoidingEachOther) {
  std::array<Lease, 2> leases{new_lease(), new_lease()};
  size_t stale = 0;
  for (size_t turn = 1; turn < 20; ++turn) {
    Request request = limit_to(1);
    request.ticket->lease = leases[turn % 2];
    const Settled settled = send(request);
    leases[turn % 2] = settled.lease;
    stale += settled.answer ? 0 : 1;
  }
  EXPECT_EQ(stale, 1);
}

TEST_F(Requests, AClientThatKeepsBeingOvertakenIsWaitedForBriefly) {
  for (const bool comes_back : {true, false}) {
    Request slow = limit_to(1, "bob");
    for (int round = 0; round < 2; ++round) {
      send(limit_to(2));
      slow.ticket->lease = send(slow).lease;
    }
    const auto newcomers = world.start_call(limit_to(3));
    EXPECT_FALSE(*newcomers);
    if (comes_back) {
      EXPECT_TRUE(send(slow).answer);
    } else {
      world.pass(3s);
    }
    EXPECT_TRUE(*newcomers);
    EXPECT_EQ(limit(), 3);
  }
}

TEST_F(Requests, AThousandClientsThatStartTogetherAllGetThroughAndALateTryDoesNot) {
  const Request late = limit_to(1);
  std::vector<Request> waiting;
  for (uint32_t client = 0; client < 1000; ++client) waiting.push_back(limit_to(2, std::to_string(client)));
  std::ranges::reverse(waiting);  // The youngest voids all others.
  for (int round = 0; round < 2; ++round) {
    std::erase_if(waiting, [&](Request& request) {
      const Settled settled = send(request);
      request.ticket->lease = settled.lease;
      return settled.answer.has_value();
    });
  }
  EXPECT_THAT(waiting, IsEmpty());
  EXPECT_FALSE(send(late).answer);
}

/// Of tries that want different outcomes, all but the first might be late ones, and are asked for again.
TEST_F(Requests, RivalsForOneLimitAllGetThroughInTurnAndALateTryDoesNot) {
  struct Client {
    Request request;
    int tries = 0;
    std::shared_ptr<std::optional<Reply>> reply;
  };
  constexpr uint32_t kClients = 200;
  const Request late = limit_to(1);
  std::list<Client> clients;
  for (uint32_t client = 0; client < kClients; ++client) clients.push_front({limit_to(2 + client)});
  for (uint32_t round = 0; round < 2 * kClients; ++round) {  // No time passes, so nobody is waited for in vain.
    std::erase_if(clients, [&](Client& client) {
      if (!client.reply) client.reply = world.start_call(client.request);
      if (!*client.reply) return false;
      const Settled settled = std::get<Settled>(**std::exchange(client.reply, nullptr));
      EXPECT_LE(++client.tries, 4);
      client.request.ticket->lease = settled.lease;
      return settled.answer.has_value();
    });
  }
  EXPECT_THAT(clients, IsEmpty());
  EXPECT_FALSE(send(late).answer);
}

TEST_F(Requests, AHurriedCollectionVoidsAllTriesAndNamesTheAttemptsThatMayHavePutChunks) {
  const RunId run = world.submit();
  const Request before = ticketed(world.submission({}));
  EXPECT_THAT(world.ask(call::FindRoots{.hurried = true}).attempts.value(), ElementsAre(store::holder_for(run, 1)));
  EXPECT_FALSE(send(before).answer);
  world.ask(call::Cancel{run});
  world.pass(5s);
  EXPECT_THAT(world.ask(call::FindRoots{.hurried = true}).attempts.value(), IsEmpty());
}

TEST_F(Requests, ATryThatOutlastsHurriedCollectionsGetsThroughAndStopsThemOnlyBriefly) {
  const auto hurries_within = [&](Duration time) {
    bool hurries = false;
    for (Duration passed{}; passed < time; passed += 500ms) {
      world.pass(500ms);
      hurries |= world.ask(call::FindRoots{.hurried = true}).attempts.has_value();
    }
    return hurries;
  };
  Request slow = limit_to(1);
  for (int round = 0; round < 2; ++round) {
    EXPECT_TRUE(hurries_within(5s));
    slow.ticket->lease = send(slow).lease;
  }
  EXPECT_FALSE(hurries_within(5s));
  EXPECT_TRUE(send(slow).answer);
  EXPECT_TRUE(hurries_within(500ms));

  // A client that only pretends to be slow.
  const Request stale = limit_to(2);
  Request refused = stale;
  hurries_within(500ms);
  refused.ticket->lease = send(stale).lease;
  hurries_within(500ms);
  bool hurried = false;
  for (int second = 0; second < 11; ++second) {
    send(refused);
    hurried |= hurries_within(1s);
  }
  EXPECT_TRUE(hurried);
}

TEST_F(Requests, ARepeatThatFindsNothingVoidsTheFirstTry) {
  const Request late = limit_to(1);
  EXPECT_FALSE(send(repeat_of(late)).answer);
  EXPECT_FALSE(send(late).answer);
}

TEST_F(Requests, ARepeatVoidsNoOtherRequestOfItsUser) {
  const Request lost = limit_to(1), other = limit_to(2);
  EXPECT_FALSE(send(repeat_of(lost)).answer);
  EXPECT_TRUE(send(other).answer);
}

/// Each of a stream of new clients takes up to 5 s to use a lease, and gives up on a first answer after 3 s.
TEST_F(Requests, NewClientsOfOneUserAllGetThroughASlowCluster) {
  struct Client {
    Request request;
    int due = 0;  ///< In ticks.
    int tries = 0;
    std::shared_ptr<std::optional<Reply>> reply;
  };
  std::mt19937 random(1);
  std::list<Client> clients;
  int most_tries = 0;
  for (int tick = 0; tick < 1200 || !clients.empty(); ++tick, world.pass(100ms)) {
    ASSERT_LT(tick, 2000);
    const auto some_time_later = [&] { return tick + static_cast<int>(random() % 50); };
    if (tick < 1200) {
      Request request = limit_to(1);
      if (random() % 4 == 0) request = repeat_of(request);
      clients.push_back({request, request.ticket->lease ? some_time_later() : tick});
    }
    std::erase_if(clients, [&](Client& client) {
      if (!client.reply && tick >= client.due) client.reply = world.start_call(client.request);
      if (!client.reply || !*client.reply) return false;
      const Settled settled = std::get<Settled>(**std::exchange(client.reply, nullptr));
      most_tries = std::max(most_tries, client.request.ticket->lease ? ++client.tries : 0);
      client.request.ticket->lease = settled.lease;
      client.due = some_time_later();
      return settled.answer.has_value();
    });
  }
  EXPECT_LE(most_tries, 4);
}

TEST_F(Requests, ACopyOfARefusedTryIsRefusedToo) {
  const RunId run = world.submit();
  const Request erase = ticketed({root, call::Erase{run}});
  EXPECT_EQ(kind_of(send(erase)), ErrorKind::invalid);
  world.finish(run);
  EXPECT_EQ(kind_of(send(erase)), ErrorKind::invalid);
  EXPECT_TRUE(world.records.contains(run));
}

TEST_F(Requests, ACoordinatorsRefusalHoldsForEveryCopyUnlessOneHasTakenEffect) {
  const auto refuse = [&](const Request& request) {
    return send({root, call::Recall{Problem{ErrorKind::refused, "over quota"}}, request.ticket});
  };
  const Request taken = limit_to(1);
  const Bytes answer = send(taken).answer.value();
  EXPECT_EQ(refuse(taken).answer, answer);
  const Request voided = limit_to(2), refused = limit_to(2);
  for (const Request& request : {refused, voided}) {
    EXPECT_EQ(kind_of(refuse(request)), ErrorKind::refused);
    EXPECT_EQ(kind_of(send(request)), ErrorKind::refused);
  }
  EXPECT_EQ(limit(), 1);
}

TEST_F(Requests, ALeaseEndsInTimeOrWithItsSchedulerAndCantBeMadeUp) {
  const Request old = limit_to(1);
  world.pass(kLeaseLasts + 1s);
  EXPECT_FALSE(send(old).answer);
  Request forged = limit_to(1);
  ++forged.ticket->lease->issued;
  EXPECT_FALSE(send(forged).answer);
  const Request orphan = limit_to(1);
  world.replace_scheduler();
  world.pass(kAgeSavedEvery);
  new_lease();
  EXPECT_FALSE(send(orphan).answer);
}

TEST_F(Requests, AreForgottenAndThenNotCarriedOutAgain) {
  const Request request = limit_to(1);
  send(request);
  world.ask(call::Limits{"ann", UserLimits{.max_queued = 2}});
  world.pass(kRequestsKeptFor + kAgeSavedEvery + 1s);
  EXPECT_THAT(world.requests, IsEmpty());
  world.replace_scheduler();
  Request repeat = repeat_of(request);
  repeat.ticket->lease = new_lease();
  EXPECT_EQ(kind_of(send(repeat)), ErrorKind::unavailable);
  EXPECT_EQ(limit(), 2);
}

TEST_F(Requests, OfOneUserTakeBoundedMemoryAndFitTheirCommits) {
  const auto write = [&](const Caller& caller) {
    return ticketed({caller, call::Apply{{.answer = JsonText(1 << 20, 'x')}, new_lease()}});
  };
  while (world.requests.size() < 64) send(write(root));
  EXPECT_EQ(kind_of(send(write(root))), ErrorKind::unavailable);

  world.hold_commits = true;
  const Lease lease = new_lease();
  for (size_t i = 0; i < 3 * kMaxRequestsInCommit; ++i) {
    world.start_call({{"ann"}, call::Erase{1}, Ticket{.lease = lease}});
  }
  world.hold_commits = false;
  world.pass(1s);
  EXPECT_EQ(world.requests.size(), 64 + 3 * kMaxRequestsInCommit);
}

TEST_F(Requests, AWriteFailsIfWhatItReadMayHaveChanged) {
  const auto put = [&](std::optional<Bytes> read, const Lease& read_under) {
    world.ask(call::Apply{{.expected = {{"key", std::move(read)}}, .values = {{"key", "new"}}}, read_under});
  };
  const Lease lease = new_lease();
  put(std::nullopt, lease);
  EXPECT_EQ(kind_thrown([&] { put(std::nullopt, lease); }), ErrorKind::unavailable);
  put("new", lease);
  world.replace_scheduler();
  EXPECT_EQ(kind_thrown([&] { put(std::nullopt, lease); }), ErrorKind::unavailable);
}

TEST_F(Requests, ANewcomerHasNoLimitsOrUsageOfTheNamesLastHolder) {
  send(limit_to(1));
  world.ask(call::ReportStorage{{{"ann", 5}}});
  world.ask(call::Apply{{.newcomer = "ann"}, new_lease()});
  EXPECT_EQ(limit(), world.policy.max_queued_per_user);
  EXPECT_EQ(world.ask(call::Storage{"ann"}), 0);
}

/// The later change comes from an older client, or from another user, and so voids no lease.
class LateRequests : public Requests {
 protected:
  Request write(std::optional<Bytes> value) {
    return {root, call::Apply{{.values = {{"key", std::move(value)}}}, old}};
  }
  Settled send_as_old_client(Request request) {
    request.ticket = Ticket{.lease = world.ask(call::Renew{old})};
    return send(request);
  }
  bool gets_through_after(Request late, const std::vector<Request>& later) {
    late = ticketed(std::move(late));
    for (const Request& request : later) EXPECT_TRUE(send_as_old_client(request).answer);
    world.pass(1s);
    return send(late).answer.has_value();
  }

  const Lease old = new_lease();
};

TEST_F(LateRequests, UndoNoChangeToARun) {
  const RunId run = world.submit();
  const Caller owner{world.record(run).user};
  const Request cancel{owner, call::Cancel{run}}, resume{owner, call::Resume{run}};
  EXPECT_FALSE(gets_through_after({root, call::Cancel{run}}, {cancel, resume}));
  EXPECT_FALSE(has_ended(world.record(run).state));
  EXPECT_FALSE(gets_through_after({root, call::Resume{run}}, {cancel}));
  EXPECT_FALSE(gets_through_after({root, call::Erase{run}}, {resume, cancel}));
  EXPECT_TRUE(gets_through_after({root, call::Cancel{run}}, {cancel, {{"stranger"}, call::Erase{run}}}));
}

TEST_F(LateRequests, NeitherBringBackADeletedKeyNorDeleteOneThatWasSubmittedAgain) {
  const Request submit = world.submission({.key = "study"});
  send_as_old_client(submit);
  const RunId run = world.records.begin()->first;
  world.finish(run);
  EXPECT_FALSE(gets_through_after({root, call::Erase{run}}, {submit}));
  EXPECT_FALSE(gets_through_after(submit, {{root, call::Erase{run}}}));
  EXPECT_THAT(world.records, IsEmpty());
}

TEST_F(LateRequests, UndoNoChangeToARecordALimitOrADrain) {
  EXPECT_FALSE(gets_through_after(write(std::nullopt), {write(std::nullopt), write("upload")}));
  EXPECT_FALSE(gets_through_after(write("upload"), {write(std::nullopt), write("upload")}));
  EXPECT_FALSE(gets_through_after(write(std::nullopt), {write("upload")}));
  EXPECT_FALSE(gets_through_after(write("user"), {{root, call::Apply{{.expected = {{"key", "upload"}}}, old}}}));
  EXPECT_TRUE(gets_through_after(write("upload"), {write("upload")}));
  EXPECT_FALSE(gets_through_after(limit_to(1), {limit_to(2)}));
  const WorkerView worker = world.ask(call::Workers{}).front();
  EXPECT_FALSE(gets_through_after({root, call::Drain{worker.id}}, {{root, call::Drain{worker.machine, false}}}));
}

TEST_F(LateRequests, GetThroughUnderTheLeaseOfTheirRefusal) {
  Request late = limit_to(1);
  send_as_old_client(limit_to(2));
  late.ticket->lease = send(late).lease;
  EXPECT_EQ(limit(), 2);
  EXPECT_TRUE(send(late).answer);
  EXPECT_EQ(limit(), 1);
}

TEST_F(LateRequests, CancelAndResumeARunWhoseKeyIsRepeated) {
  const Request submit = world.submission({.key = "study"});
  send_as_old_client(submit);
  const RunId run = world.records.begin()->first;
  EXPECT_TRUE(gets_through_after({root, call::Cancel{run}}, {submit}));
  EXPECT_TRUE(gets_through_after({root, call::Resume{run}}, {submit}));
}

TEST_F(LateRequests, ThatKeepBeingOvertakenAreWaitedForBriefly) {
  for (const bool comes_back : {true, false}) {
    Request slow = ticketed(write(std::nullopt));
    for (int round = 0; round < 2; ++round) {
      ASSERT_TRUE(send_as_old_client(write("upload")).answer);
      const Settled refusal = send(slow);
      ASSERT_FALSE(refusal.answer);
      slow.ticket->lease = refusal.lease;
    }
    Request rival = write("upload");
    rival.ticket = Ticket{.lease = world.ask(call::Renew{old})};
    const auto rivals = world.start_call(rival);
    EXPECT_FALSE(*rivals);
    EXPECT_TRUE(send_as_old_client(limit_to(1)).answer);
    if (comes_back) {
      EXPECT_TRUE(send(slow).answer);
    } else {
      world.pass(3s);
    }
    ASSERT_TRUE(*rivals);
    EXPECT_EQ(std::get<Settled>(**rivals).answer.has_value(), !comes_back);
  }
}

TEST_F(LateRequests, QueueOnlyBrieflyBehindOneThatIsWaitedFor) {
  Request slow = ticketed(write(std::nullopt));
  send_as_old_client(write("upload"));
  slow.ticket->lease = send(slow).lease;
  world.pass(5s);  // So it is awaited for 10 s.
  Request next = write("other");
  next.ticket = Ticket{.lease = new_lease()};
  send_as_old_client(write("upload"));
  slow.ticket->lease = send(slow).lease;
  const auto queued = world.start_call(next);
  EXPECT_FALSE(*queued);
  world.pass(3s);
  ASSERT_TRUE(*queued);
  EXPECT_FALSE(std::get<Settled>(**queued).answer);
  EXPECT_TRUE(send(slow).answer);
}

TEST_F(Requests, TheSavedAnswerOfACancelOrResumeDoesNotGrowWithTheRunsLoops) {
  const RunId run = world.submit();
  ASSERT_THAT(*world.view(run).report.value().loops, testing::Not(IsEmpty()));
  send(ticketed({root, call::Resume{run}}));
  send(ticketed({root, call::Cancel{run}}));
  ASSERT_EQ(world.requests.size(), 2);
  for (const auto& [id, record] : world.requests) {
    EXPECT_THAT(*std::get<RunView>(decode_reply(record.answer)).report.value().loops, IsEmpty());
  }
}

}  // namespace
}  // namespace loomsplit::coordinator
