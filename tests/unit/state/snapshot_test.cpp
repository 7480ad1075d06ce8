// A leader that is reverted to a snapshot of its memory. See journal/extra-voter.md.
#include <gmock/gmock.h>

#include "net/http_client.h"
#include "unit/state/etcd_server.h"

namespace loomsplit::state {
namespace {

using namespace std::chrono_literals;

Transaction creation_of(const Bytes& key) {
  return {.when = {Compare::absent(key)}, .then = {TransactionOp::put(key, "confirmed")}};
}

/// No process can be copied, so two copies of A's disk each win the same term. The first is paused, and serves as the
/// snapshot. The second confirms a write with C and the voter while B lags, and then gives way to the first.
class RevertedLeader : public testing::Test {
 protected:
  enum : size_t { A, B, C, voter };

  RevertedLeader() {
    // Each member adds an entry as it starts. After the second round, all have all of those.
    for (const size_t member : {A, B, C, voter, A, B, C, voter}) through({member}).get("ready");
    for (const size_t member : {A, B, C, voter}) server.pause(member);
    for (const size_t member : {A, B, C, voter}) server.kill(member);
    const size_t later_a = server.add_twin(A), earlier_c = server.add_twin(C);

    elect(A, {B, earlier_c});
    for (const size_t member : {A, B}) server.pause(member);
    server.kill(earlier_c);

    elect(later_a, {C, voter});
    for (int entry = 0; entry < 10; ++entry) through({later_a}).put("padding", "");  // Starts may add extra entries.
    ensure(through({later_a, C, voter, B}).commit(creation_of("precious")).succeeded, "the write failed");
    server.kill(later_a);

    for (const size_t member : {A, B}) server.resume(member);
  }

  void elect(size_t leader, const std::vector<size_t>& followers) {
    for (const size_t member : followers) {
      server.start(member, {"--election-timeout=50000", "--initial-election-tick-advance=false"});
    }
    server.start(leader, {"--election-timeout=3000"});
    through({leader}).get("ready");
    for (const size_t member : followers) through({member}).get("ready");
  }

  EtcdOptions options_of(const std::vector<size_t>& members) const {
    EtcdOptions options{.timeout = 60s, .first_is_own = true};
    for (const size_t member : members) options.endpoints.push_back(server.options().endpoints[member]);
    return options;
  }

  Etcd through(const std::vector<size_t>& members) const { return Etcd(options_of(members)); }

  EtcdServer server{4};
};

TEST_F(RevertedLeader, FoolsTwoOfThreeButNoMajorityOfFour) {
  ASSERT_FALSE(through({A, B, C}).get("precious")) << "A no longer leads, or B has the write";

  EtcdOptions with_added_voter = options_of({A, B, C});
  const auto added = std::make_shared<net::HttpClient>(net::HttpClientOptions{options_of({voter}).endpoints[0]});
  with_added_voter.added_member = [&] { return added; };
  for (const EtcdOptions& options : {options_of({A, B, C, voter}), with_added_voter}) {
    EXPECT_THAT([&] { Etcd(options).get("precious", Clock::now() + 1s); }, testing::Throws<Error>());
  }

  // This entry gets the index and term of a forgotten one, so C and the voter confirm it without taking it.
  EXPECT_THROW(through({A, B, C, voter}).commit(creation_of("other"), Clock::now() + 2s), OutcomeUnknown);
  EXPECT_TRUE(through({B}).get("other"));
  EXPECT_FALSE(through({C}).get("other"));
  EXPECT_TRUE(through({C}).get("precious"));

  Transaction proved = creation_of("proof");
  proved.proof = "proof";
  EXPECT_THROW(through({A, B, C, voter}).commit(proved, Clock::now() + 1s), OutcomeUnknown);
}

}  // namespace
}  // namespace loomsplit::state
