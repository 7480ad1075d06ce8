// Fails each call to the site's store in turn, drops what wasn't synced, repairs and sweeps, and then reads all that
// was acknowledged.
#include <spdlog/spdlog.h>

#include "site/faulty_sites.h"
#include "store/requests.h"
#include "unit/store/test_cluster.h"

namespace loomsplit::store {
namespace {

constexpr size_t kNodes = 3;
constexpr int kAllTheRest = 1'000'000;

/// The kind of site, and how many calls in a row fail.
class SiteFaults : public testing::TestWithParam<std::tuple<decltype(&faulty_folder), int>> {
 protected:
  void SetUp() override {
    spdlog::set_level(spdlog::level::err);
    ASSERT_EQ(open_site()->write_label(), std::nullopt);
    for (size_t node = 0; node < kNodes; ++node) cluster_.restart_with(node, open_site());
  }

  /// Returns whether there were that many calls.
  bool fail_from(int call) {
    site_->remove_objects();
    for (size_t node = 0; node < kNodes; ++node) lose_copies_on(node);
    used_.clear();
    acknowledged_.clear();
    connect();
    bystander_ = fresh_bytes();
    store_output(bystander_);

    calls_ = 0;
    first_failure_ = call;
    work();
    first_failure_ = -1;

    site_->drop_unsynced();
    connect();
    pass();
    expect_all_acknowledged();
    for (size_t node = 0; node < kNodes; ++node) {
      lose_copies_on(node);
      pass();
    }
    expect_all_acknowledged();
    return calls_ > call;
  }

  size_t acknowledged() const { return acknowledged_.size(); }

 private:
  void work() {
    const Bytes input = fresh_bytes(), output = fresh_bytes(), garbage = fresh_bytes();
    upload(input);
    store_output(output);
    store_output(output);
    store_output(garbage);
    acknowledged_.erase(chunk_of(garbage));
    site_->damage(chunk_of(input));
    acknowledged_.erase(chunk_of(input));
    upload(input);
    lose_copies_on(0);
    pass();
  }

  bool fails() {
    const int first = first_failure_;
    if (first < 0 || is_bystanders_turn_) return false;
    const int call = calls_++;
    if (call < first || call >= first + std::get<1>(GetParam())) return false;
    // A writer tries again if another has been served meanwhile.
    if (is_putting_ && !is_bystanders_turn_.exchange(true)) {
      error_of([&] { client_->read_chunk(chunk_of(bystander_)); });
      is_bystanders_turn_ = false;
    }
    return true;
  }

  ChunkRef put(const Bytes& bytes, Grace grace, Claim claim) {
    is_putting_ = true;
    const ChunkRef chunk = client_->put_chunk(bytes, grace, claim);
    is_putting_ = false;
    return chunk;
  }

  /// As the API does it.
  void upload(const Bytes& bytes) {
    const ChunkRef chunk = chunk_of(bytes);
    const auto is_held = [&] { return client_->missing({&chunk, 1}, Grace::sent, kUsersData).empty(); };
    for (int tries = 0; tries < 3; ++tries) {
      if (is_held()) {
        acknowledged_[chunk] = bytes;
        return;
      }
      put(bytes, Grace::sent, kUsersData);
    }
  }

  void store_output(const Bytes& bytes) { acknowledged_[put(bytes, Grace::of_attempt, 1)] = bytes; }

  void pass() {
    std::vector<ChunkRef> live;
    live.reserve(acknowledged_.size());
    for (const auto& [chunk, bytes] : acknowledged_) live.push_back(chunk);
    Maintenance(*client_, {}, open_site().get()).run([&] { return live; });
  }

  void expect_all_acknowledged() {
    for (const auto& entry : acknowledged_) {
      EXPECT_EQ(error_of([&] { EXPECT_TRUE(client_->read_chunk(entry.first) == entry.second); }), std::nullopt);
    }
  }

  void lose_copies_on(size_t node) {
    for (const ChunkRef& chunk : used_) std::filesystem::remove(cluster_.file(node, chunk));
  }

  Bytes fresh_bytes() {
    Bytes bytes = net::random_bytes(kLargeBytes);
    used_.push_back(chunk_of(bytes));
    return bytes;
  }

  /// A new client doesn't shun the site's store.
  void connect() {
    client_ = std::make_unique<Client>(cluster_.refs, cluster_.credentials,
                                       ClientOptions{.hedge_after = std::chrono::seconds(20)});
  }

  std::shared_ptr<Site> open_site() const { return std::make_shared<Site>(site_->options()); }

  std::atomic<int> first_failure_ = -1, calls_ = 0;
  std::atomic<bool> is_putting_ = false, is_bystanders_turn_ = false;
  Bytes bystander_;
  std::vector<ChunkRef> used_;
  std::map<ChunkRef, Bytes> acknowledged_;
  const std::unique_ptr<FaultySite> site_ = std::get<0>(GetParam())([this] { return fails(); });
  TestCluster cluster_{kNodes, {.cache_bytes = 0, .brief_grace = {}, .named_grace = {}, .lasting_grace = {}}};
  std::unique_ptr<Client> client_;
};

TEST_P(SiteFaults, LoseNothingThatWasAcknowledged) {
  int call = 0;
  for (; fail_from(call); ++call) ASSERT_FALSE(HasFailure()) << "from call " << call;
  EXPECT_GT(call, 10);
  EXPECT_EQ(acknowledged(), 3);
}

INSTANTIATE_TEST_SUITE_P(, SiteFaults,
                         testing::Combine(testing::Values(faulty_folder, faulty_bucket, bucket_behind_a_bad_link),
                                          testing::Values(1, kAllTheRest)));

}  // namespace
}  // namespace loomsplit::store
