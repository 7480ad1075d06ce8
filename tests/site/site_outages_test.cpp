// A site's store that hangs, refuses one object, or rots.
#include <gmock/gmock.h>

#include "base/parallel.h"
#include "site/faulty_sites.h"
#include "store/requests.h"
#include "store/site/judge.h"
#include "store/unreadable.h"
#include "unit/store/test_cluster.h"

namespace loomsplit::store {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

class SiteOutages : public testing::TestWithParam<decltype(&faulty_folder)> {
 protected:
  void SetUp() override {
    ASSERT_EQ(open_site()->write_label(), std::nullopt);
    cluster_.restart_with(0, open_site());
  }
  void TearDown() override { end_hang(); }

  std::shared_ptr<Site> open_site(Duration silence = 20s) const {
    SiteOptions options = site_->options();
    options.patience.silence = options.patience.retrying = silence;
    return std::make_shared<Site>(options);
  }
  static ChunkRef put(Client& client, const Bytes& bytes) { return client.put_chunk(bytes, Grace::sent, kUsersData); }
  bool goes_to_the_site(Client& client) const {
    return cluster_.good_copies(put(client, net::random_bytes(kLargeBytes))) == 0;
  }

  /// A call that hangs fails once it is let go, so that it does no more.
  bool hangs() {
    if (!is_hung_) return false;
    ++hung_calls_;
    is_hung_.wait(true);
    return true;
  }
  void end_hang() {
    is_hung_ = false;
    is_hung_.notify_all();
  }

  const Bytes bytes_ = net::random_bytes(kLargeBytes);
  std::atomic<bool> is_hung_ = false;
  std::atomic<int> hung_calls_ = 0;
  const std::unique_ptr<FaultySite> site_ = GetParam()([this] { return hangs(); });
  TestCluster cluster_{1, {.cache_bytes = 0}};
  Client client_{cluster_.refs, cluster_.credentials};
};

TEST_P(SiteOutages, ANodeServesOnWhileItHangs) {
  const ChunkRef chunk = put(client_, bytes_);
  const std::shared_ptr<Site> nodes_site = open_site(/*silence=*/1s);
  cluster_.restart_with(0, nodes_site);
  Client client(cluster_.refs, cluster_.credentials);
  ASSERT_TRUE(eventually([&] { return goes_to_the_site(client); }));
  is_hung_ = true;
  EXPECT_THROW(nodes_site->check_label(), Error);
  parallel_for(200, 100, [&](size_t) {
    char first = 0;
    EXPECT_THAT([&] { client.read({{chunk}}, 0, std::span(&first, 1)); },
                testing::Throws<Unreadable>(testing::Property(&Unreadable::is_the_sites_fault, true)));
  });
  for (int i = 0; i < 30; ++i) EXPECT_FALSE(goes_to_the_site(client));
  EXPECT_LT(hung_calls_, 20);
  const MaintenanceReport report = Maintenance(client, {}, open_site(1s).get()).run([&] { return std::vector{chunk}; });
  EXPECT_EQ(report.loss, "");
  EXPECT_NE(report.site_failure, "");
  end_hang();
  EXPECT_TRUE(eventually([&] { return !error_of([&] { nodes_site->check_label(); }) && goes_to_the_site(client); }));
  EXPECT_TRUE(client.read_chunk(chunk) == bytes_);
}

TEST_P(SiteOutages, AnUploadSkipsNoChunkWhoseObjectHasJustRotted) {
  const ChunkRef chunk = put(client_, bytes_);
  for (const Grace grace : {Grace::sent, Grace::named})
    EXPECT_THAT(client_.missing({&chunk, 1}, grace, kUsersData), IsEmpty());
  site_->rot(chunk);
  EXPECT_THAT(client_.missing({&chunk, 1}, Grace::sent, kUsersData), ElementsAre(chunk));
  put(client_, bytes_);
  EXPECT_THAT(client_.missing({&chunk, 1}, Grace::sent, kUsersData), IsEmpty());
  EXPECT_TRUE(client_.read_chunk(chunk) == bytes_);
}

TEST_P(SiteOutages, WithoutTimeToHashOnlyAnUploadUnderWayVouchesForAnObject) {
  put(client_, bytes_);
  const std::shared_ptr<Site> site = open_site();
  const SiteObject object = site->list({}).at(0);
  ObjectJudge judge(site.get());
  const auto in_haste = [&] { return judge.judge_for_upload(object, {}, /*may_hash=*/false, {}).kind; };
  ASSERT_EQ(judge.judge(object, Scrutiny::afresh).kind, Verdict::good);
  EXPECT_EQ(in_haste(), Verdict::unknown);
  judge.note_sent(object, site->version(object).value());
  EXPECT_EQ(in_haste(), Verdict::good);
  judge.end_upload(object);
  EXPECT_EQ(in_haste(), Verdict::unknown);
}

TEST_P(SiteOutages, AnUploadsWordCountsOnlyForRequestsThatOverlapWithIt) {
  put(client_, bytes_);
  const std::shared_ptr<Site> site = open_site();
  const SiteObject object = site->list({}).at(0);
  ObjectJudge judge(site.get());
  const auto may_skip = [&](const Uploader& uploader) {
    return judge.judge_for_upload(object, uploader, /*may_hash=*/false, {}).kind == Verdict::good;
  };
  const Instant before = Clock::now(), after = before + 1h;
  judge.note_sent(object, site->version(object).value());
  EXPECT_FALSE(may_skip({.began = after, .can_resend = true}));
  EXPECT_TRUE(may_skip({.began = after, .request = 7}));
  judge.end_upload(object);
  for (const bool can_resend : {false, true}) {
    EXPECT_TRUE(may_skip({before, 0, can_resend}));
    EXPECT_TRUE(may_skip({after, 7, can_resend}));
    EXPECT_FALSE(may_skip({after, 8, can_resend}));
    EXPECT_FALSE(may_skip({after, 0, can_resend}));
  }
}

INSTANTIATE_TEST_SUITE_P(, SiteOutages, testing::Values(faulty_folder, faulty_bucket));

}  // namespace
}  // namespace loomsplit::store
