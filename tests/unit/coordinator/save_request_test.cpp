#include "coordinator/scheduler/checkpoints/save_request.h"

#include <gtest/gtest.h>

namespace loomsplit::coordinator {
namespace {

using namespace std::chrono_literals;
using Step = Verdict::Step;
using enum Saved;

/// One quick checkpoint, which is on record and held twice.
class SaveRequests : public testing::Test {
 protected:
  std::pair<Saved, Step> ask(Asker asker, Duration waited = {}) {
    const auto [saved, step] = judge({asker, at_.now - waited, quick_.name}, at_);
    return {saved, step};
  }
  Saved ask_of_pause(Asker asker, Duration waited) {
    return judge({asker, at_.now - waited, SaveRequest::Pause{}}, at_).saved;
  }

  RunDetail detail_;
  const QuickCheckpoint quick_{.name = {0, {}, 5}, .counts = true};
  Whereabouts at_{.now = Instant() + 1h,
                  .detail = detail_,
                  .quick = {{quick_, Holding::twice, /*is_settled=*/true, false, /*is_on_record=*/true}},
                  .paused_at = quick_.name};
};

TEST_F(SaveRequests, EachAskerGivesUpAtTheFirstRefusalAfterItsPatience) {
  for (const auto& [asker, patience] : {std::pair<Asker, Duration>{Asker::start, 30s},
                                        {Asker::stopping_service, 20s},
                                        {Asker::stopping_worker, 20s},
                                        {Asker::restart, 0s}}) {
    at_.rounds.refused_at = at_.now - 2s;
    EXPECT_EQ(ask(asker, patience), std::pair(not_yet, Step::store));
    at_.rounds.refused_at = at_.now;
    EXPECT_EQ(ask(asker, patience).first, given_up);
  }
}

TEST_F(SaveRequests, AWriteIsAwaitedUntilItIsOnRecordButNotForEver) {
  at_.rounds = {.is_under_way = true, .refused_at = at_.now};
  EXPECT_EQ(ask(Asker::restart, kLongestWaitForStore - 1s).first, not_yet);
  EXPECT_EQ(ask(Asker::restart, kLongestWaitForStore).first, given_up);
  detail_.checkpoints.push_back({.name = {0, {}, 6}});
  at_.being_recorded = {{0, {}, 6}};
  for (const Asker asker : {Asker::restart, Asker::durable_status}) EXPECT_EQ(ask(asker).first, not_yet);
  at_.being_recorded.clear();
  for (const Asker asker : {Asker::restart, Asker::durable_status}) EXPECT_EQ(ask(asker).first, yes);
}

TEST_F(SaveRequests, OnlyAStoppingWorkerMakesDoWithOtherWorkers) {
  at_.time_to_replace = 10s;
  EXPECT_EQ(ask(Asker::stopping_worker).first, yes);
  EXPECT_EQ(ask(Asker::stopping_service).first, not_yet);
  at_.quick[0].holding = Holding::twice_but_stopping;
  EXPECT_EQ(ask(Asker::stopping_worker, 5s), std::pair(not_yet, Step::take_fresh_one));
  EXPECT_EQ(ask(Asker::stopping_worker, 10s), std::pair(not_yet, Step::store));
}

TEST_F(SaveRequests, OnlyAForcedMoveDoesWithoutTheRecord) {
  EXPECT_EQ(ask_of_pause(Asker::move, 0s), yes);
  EXPECT_EQ(ask_of_pause(Asker::move_by_store, 0s), not_yet);
  at_.cannot_record = true;
  EXPECT_EQ(ask_of_pause(Asker::forced_move, 5s), not_yet);
  EXPECT_EQ(ask_of_pause(Asker::forced_move, 10s), yes);
  EXPECT_EQ(ask_of_pause(Asker::move, 10s), given_up);
}

}  // namespace
}  // namespace loomsplit::coordinator
