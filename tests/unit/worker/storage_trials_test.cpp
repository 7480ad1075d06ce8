#include "worker/storage_trials.h"

#include "unit/worker/mock_host.h"

namespace loomsplit::worker {
namespace {

using testing::Pair;

struct Verdicts : Channel {
  void send(const protocol::ToScheduler& message) override {
    const auto& answer = std::get<protocol::StorageTried>(message);
    by_run.emplace_back(answer.run, answer.is_reached);
  }
  void close() override {}

  std::vector<std::pair<uint64_t, bool>> by_run;
};

TEST(StorageTrials, AFolderThatFailsAnswersForNoOtherAndGoesLast) {
  testing::NiceMock<MockHost> host;
  std::vector<Job> jobs;
  ON_CALL(host, in_background).WillByDefault([&](Chore, Job job) { jobs.push_back(std::move(job)); });
  ON_CALL(host, try_storage).WillByDefault([](const files::Access&, const protocol::Storage& storage) {
    if (storage.path.starts_with("/bad")) fail(ErrorKind::unavailable, "it is silent");
  });
  StorageTrials trials(host);
  const auto verdicts = std::make_shared<Verdicts>();
  for (uint64_t run = 0; const char* path : {"/bad/0", "/bad/1", "/good/2"})
    trials.answer({.run = run++, .storage = {"the mount", path}}, verdicts);
  ASSERT_EQ(jobs.size(), 1);
  jobs[0]();
  EXPECT_THAT(verdicts->by_run, testing::ElementsAre(Pair(0, false), Pair(2, true), Pair(1, false)));
}

}  // namespace
}  // namespace loomsplit::worker
