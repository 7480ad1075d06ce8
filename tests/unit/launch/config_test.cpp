#include <gmock/gmock.h>

#include <fstream>
#include <thread>

#include "base/process.h"
#include "launch/config_file.h"
#include "launch/host.h"
#include "launch/init.h"

namespace loomsplit::launch {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

auto fails_with(const std::string& text) { return testing::ThrowsMessage<Error>(HasSubstr(text)); }

class Files : public testing::Test {
 protected:
  Files() {
    std::string pattern = fs::temp_directory_path() / "loomsplit-test-XXXXXX";
    folder = mkdtemp(pattern.data());
  }
  ~Files() override { fs::remove_all(folder); }

  Config parse(const std::string& text) {
    std::ofstream(folder / "node.toml") << text << "\n[[coordinators]]\nname = 'a'\nhost = '10.0.0.1'\n";
    return read_config(folder / "node.toml");
  }

  fs::path folder;
};

TEST_F(Files, PathsAreRelativeToTheFile) {
  const Config config = parse("version = 1\ndata = '../data'\n[credentials]\nca = '/etc/ca.pem'");
  EXPECT_EQ(config.data, folder.parent_path() / "data");
  EXPECT_EQ(config.tls.ca, "/etc/ca.pem");
  EXPECT_EQ(config.tls.key, folder / "key.pem");
}

TEST_F(Files, AMistakeIsNamed) {
  const std::pair<const char*, const char*> cases[] = {
      {"", "no `version`"},
      {"version = 2\nfuture = 1", "upgrade"},
      {"version = ", "line 1"},
      {"version = 1\n[workers]\ncuont = 4", "line 3: unknown key cuont"},
      {"version = 1\n[workers]\ncount = -1", "count has the wrong type, or is out of range"},
      {"version = 1\n[workers]\nfirst_port = 70000", "first_port"},
      {"version = 1\n[workers]\ntransport = 'udp'", "transport"},
      {"version = 1\n[policy]\nmax_queued = 0", "max_queued must be at least 1"},
      {"version = 1\n[policy]\nmax_queued = 1.5", "whole number"},
      {"version = 1\n[policy]\ntime_limit = nan", "time_limit"},
      {"version = 1\nname = '../x'", "can't be a machine's name"},
      {"version = 1\nname = 'a'", "admin_token_hash"},
      {"version = 1\n[credentials]\nencrypt = false", "beyond loopback"},
      {"version = 1\n[[coordinators]]\nname = 'b'\nhost = 'b'", "1, 3 or 5"},
  };
  for (const auto& [text, message] : cases) EXPECT_THAT([&] { parse(text); }, fails_with(message)) << text;
}

TEST_F(Files, InitWritesEachMachinesRoles) {
  const std::string url = init_cluster({folder}, {.coordinators = {"a.example", "10.0.0.2:8000", "fd00::3"},
                                                  .storage = {"s"},
                                                  .workers = {"a.example", "w"},
                                                  .workers_per_machine = 4,
                                                  .settings = {{"checkpoint_every", 0.5}, {"max_queued", 7}}})
                              .url();
  EXPECT_EQ(url, "https://a.example:7070,https://10.0.0.2:8000,https://[fd00::3]:7070");

  const Config both = read_config(folder / "machines/a.example/node.toml");
  EXPECT_EQ(both.workers.count, 4);
  EXPECT_EQ(both.api_listen_address().host, "0.0.0.0");
  EXPECT_EQ(make_policy(both.settings).checkpoint_every, std::chrono::milliseconds(500));
  EXPECT_EQ(make_policy(both.settings).max_queued, 7);
  EXPECT_NO_THROW(both.member_credentials());

  const Config storage = read_config(folder / "machines/s/node.toml");
  EXPECT_TRUE(storage.own_storage_node() && !storage.own_coordinator());
  EXPECT_EQ(storage.workers.count, 0);
  EXPECT_EQ(read_config(add_machine({folder}, "later", false, {})).storage_nodes(), both.storage_nodes());
  EXPECT_EQ(read_config(add_machine({folder}, "slurm", true, {})).name, "");
}

TEST_F(Files, InitAsksForTheExtraVoterUnlessItIsDeclined) {
  for (InitOptions options :
       {InitOptions{.coordinators = {"a", "b", "c"}}, InitOptions{.coordinators = {"a", "b", "c", "d", "e"}}}) {
    const fs::path root = folder / std::to_string(options.coordinators.size());
    EXPECT_THAT([&] { init_cluster({root}, options); },
                fails_with("--voter HOST, or accept that risk with --no-voter"));
    EXPECT_FALSE(fs::exists(root));

    options.storage = {"s"};
    EXPECT_EQ(init_cluster({root / "default"}, options).voters().size(), options.coordinators.size() + 1);
    EXPECT_FALSE(read_config(root / "default/machines/a/node.toml").no_voter);

    options.no_voter = true;
    EXPECT_FALSE(init_cluster({root / "declined"}, options).voter);
    EXPECT_TRUE(read_config(root / "declined/machines/a/node.toml").no_voter);
  }
}

TEST_F(Files, InitKeepsSecretsPrivateAndOverwritesNothing) {
  EXPECT_THAT([&] { init_cluster({folder}, {.coordinators = {"a", "a", "b"}}); }, fails_with("twice"));
  EXPECT_THAT([&] { init_cluster({folder}, {.coordinators = {"a"}, .workers = {"../w"}}); }, fails_with("name"));
  EXPECT_TRUE(fs::is_empty(folder));

  init_cluster({folder}, {.coordinators = {"a"}, .workers = {"w"}});
  for (const char* secret :
       {"admin/token", "admin/ca.key", "admin/secret", "machines/w/key.pem", "machines/w/secret"}) {
    EXPECT_EQ(fs::status(folder / secret).permissions(), fs::perms::owner_read | fs::perms::owner_write) << secret;
  }
  const Bytes authority = read_file(folder / "ca.pem");
  EXPECT_THAT([&] { init_cluster({folder}, {.coordinators = {"b"}}); }, fails_with("exists already"));
  EXPECT_THAT([&] { add_machine({folder}, "w", false, {}); }, fails_with("exists already"));
  EXPECT_EQ(read_file(folder / "ca.pem"), authority);
}

TEST_F(Files, ALargeLogIsRotatedUnderItsWriter) {
  const fs::path log = folder / "a.log";
  std::ofstream writer(log, std::ios::app);
  writer << "0123456789" << std::flush;
  rotate_if_large(log, 10);
  EXPECT_EQ(read_file(log), "0123456789");
  rotate_if_large(log, 9);
  writer << "next" << std::flush;
  EXPECT_EQ(read_file(log), "next");
  EXPECT_EQ(read_file(folder / "a.log.1"), "0123456789");
}

TEST(PortReservation, ExcludesAnotherUntilItEnds) {
  std::optional<PortReservation> first(std::in_place, net::Address{"127.0.0.1", 0});
  const net::Address address{"127.0.0.1", first->port()};
  EXPECT_THAT([&] { PortReservation(address, {}); }, fails_with("in use"));
  const std::jthread predecessor([&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
    first.reset();
  });
  EXPECT_EQ(PortReservation(address, std::chrono::seconds(30)).port(), address.port);
}

}  // namespace
}  // namespace loomsplit::launch
