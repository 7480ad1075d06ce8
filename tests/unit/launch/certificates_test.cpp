#include "launch/certificates.h"

#include "net/rpc.h"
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

 private:
  ScratchDirectory scratch_;
  Identity authority_ = make_authority({{"a", "127.0.0.1"}, {"b", "Node_1.example"}, {"c", "fd00::1"}});
};

TEST_F(Certificates, LetAWorkerReachMembersButNotThePortsBetweenCoordinators) {
  const net::Credentials worker = machine("w"), coordinator = machine("c", "127.0.0.1");
  const net::Credentials inner = coordinator.among_coordinators();
  EXPECT_TRUE(reaches(worker, worker));
  EXPECT_TRUE(reaches(worker, coordinator));
  EXPECT_TRUE(reaches(coordinator, worker));
  EXPECT_TRUE(reaches(inner, inner));
  EXPECT_FALSE(reaches(worker, inner));
  EXPECT_FALSE(reaches(inner, worker));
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
