#include "launch/certificates.h"

#include "base/codec.h"
#include "net/rpc.h"
#include "store/maintenance.h"
#include "store/node.h"
#include "store/requests.h"
#include "store/site/site.h"
#include "unit/net/helpers.h"

namespace loomsplit::launch {
namespace {

class Certificates : public testing::Test {
 protected:
  net::Credentials machine(const std::string& name, const std::string& host = {}) {
    const std::filesystem::path& folder = scratch_.path();
    const net::TlsFiles files{folder / "ca.pem", folder / (name + ".pem"), folder / (name + ".key")};
    write_tls_files(files, authority_, issue(authority_, name, host));
    return net::Credentials("secret", files);
  }

  static bool reaches(const net::Credentials& from, const net::Credentials& to) {
    const net::RpcServer server({.address = {"127.0.0.1", 0}, .credentials = to}, [](ByteView) { return Bytes(); });
    return !error_of([&] { net::RpcClient(server.address(), from).call("", kPatience); });
  }

  ScratchDirectory scratch_;

 private:
  CertifiedKey authority_ = make_authority({{"a", "127.0.0.1"}, {"b", "Node_1.example"}, {"c", "fd00::1"}});
};

TEST_F(Certificates, LetAWorkerReachMembersButNotThePortsBetweenCoordinators) {
  const net::Credentials worker = machine("w"), coordinator = machine("c", "127.0.0.1");
  const net::Credentials inner = coordinator.among_coordinators();
  EXPECT_TRUE(reaches(worker.towards("w"), worker));
  EXPECT_TRUE(reaches(machine("partner").towards(worker.own_name()), worker));
  EXPECT_TRUE(reaches(worker, coordinator));
  EXPECT_TRUE(reaches(coordinator.towards("w"), worker));
  EXPECT_TRUE(reaches(inner, inner));
  EXPECT_FALSE(reaches(worker, inner));
  EXPECT_FALSE(reaches(inner.towards("w"), worker));
}

TEST_F(Certificates, LetAWorkerPoseAsNeitherASchedulerNorAStorageNode) {
  const std::string long_name(100, 's');
  const net::Credentials worker = machine("w"), other = machine("other");
  EXPECT_FALSE(reaches(other, worker));
  EXPECT_FALSE(reaches(other.towards(long_name), worker));
  EXPECT_TRUE(reaches(other.towards(long_name), machine(long_name)));
}

TEST_F(Certificates, LetNoCoordinatorStandInForAnotherStorageNode) {
  const net::Credentials worker = machine("w"), coordinator = machine("c", "127.0.0.1");
  EXPECT_TRUE(reaches(worker.towards("c"), coordinator));
  EXPECT_FALSE(reaches(worker.towards("s"), coordinator));
}

TEST_F(Certificates, LetOnlyCoordinatorsListAndRemoveChunks) {
  const net::Credentials worker = machine("w"), coordinator = machine("c", "127.0.0.1");
  const store::StoreNode node({.address = {"127.0.0.1", 0},
                               .directory = scratch_.path() / "store",
                               .credentials = machine("s"),
                               .brief_grace = 0s});
  store::Client as_worker({{"s", node.address()}}, worker), as_coordinator({{"s", node.address()}}, coordinator);
  const store::ChunkRef chunk = as_worker.put_chunk("a result", store::Grace::brief);
  EXPECT_TRUE(as_worker.missing({&chunk, 1}, store::Grace::brief).empty());

  net::RpcClient direct(node.address(), worker.towards("s"));
  const store::Request forbidden[] = {store::BeginSweepRequest{}, store::ListRequest{},
                                      store::RemoveRequest{0, {chunk.digest}}, store::RepairedRequest{},
                                      store::HoldRequest{}};
  for (const store::Request& request : forbidden) {
    EXPECT_EQ(error_of([&] { direct.call(store::encode_request(request), kPatience); }), ErrorKind::denied);
  }
  const auto nothing_is_live = [] { return std::vector<store::ChunkRef>(); };
  EXPECT_EQ(store::Maintenance(as_worker).run(nothing_is_live).copies_removed, 0);
  EXPECT_EQ(as_worker.read_chunk(chunk), "a result");
  EXPECT_EQ(store::Maintenance(as_coordinator).run(nothing_is_live).copies_removed, 1);
}

TEST_F(Certificates, KeepAWorkerFromVouchingForAnObjectOrOwningOne) {
  using namespace store;
  const auto site = std::make_shared<Site>(
      SiteOptions{.location = scratch_.path(), .cluster = [] { return "ours"; }, .trusts_workers = false});
  ASSERT_EQ(site->write_label(), std::nullopt);
  const StoreNode node(
      {.address = {"127.0.0.1", 0}, .directory = scratch_.path() / "store", .credentials = machine("s"), .site = site});
  net::RpcClient worker(node.address(), machine("w").towards("s"));
  const Bytes bytes(kLargeBytes, 'x');
  const auto put = [&](ByteView contents, uid_t owner) {
    const ReserveRequest request{{digest_of(bytes), proof_of(bytes)}};
    const auto [id, copy, fresh] = codec::decode<Reservation>(worker.call(encode_request(request), kPatience));
    SiteVisitor({}).write(fresh.pass, contents);
    ASSERT_EQ(::chown(fresh.pass.target.c_str(), owner, ::getegid()), 0);
    worker.call(encode_request(PointRequest{fresh.object, Grace::sent, kUsersData, id}), kPatience);
  };
  put(Bytes(kLargeBytes, 'y'), ::geteuid());
  Client coordinator({{"s", node.address()}}, machine("c", "127.0.0.1"));
  EXPECT_EQ(coordinator.missing(std::array{chunk_of(bytes)}, Grace::sent, kUsersData).size(), 1);

  if (::geteuid() != 0) GTEST_SKIP() << "only root can give a file away";
  EXPECT_EQ(error_of([&] { put(bytes, 54321); }), ErrorKind::invalid);
}

TEST_F(Certificates, AreValidOnlyForTheCoordinatorsHosts) {
  const net::Credentials worker = machine("w");
  for (const char* host : {"Node_1.example", "fd00::1"}) EXPECT_TRUE(reaches(worker, machine("c", host))) << host;
  for (const char* host : {"other.example", "192.0.2.1", "fd00::2"}) {
    EXPECT_FALSE(reaches(worker, machine("c", host))) << host;
  }
}

}  // namespace
}  // namespace loomsplit::launch
