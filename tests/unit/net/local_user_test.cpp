#include "net/local_user.h"

#include <sys/fsuid.h>
#include <unistd.h>

#include "net/http_client.h"
#include "net/socket.h"
#include "unit/net/helpers.h"

namespace loomsplit::net {
namespace {

TEST(LocalUser, IsKnownOnlyWhileTheOtherEndIsOpen) {
  const Listener listener = listen_on({"127.0.0.1", 0});
  std::optional<Descriptor> client = start_connecting(*resolve_at_once(listener.address));
  Descriptor served;
  ASSERT_TRUE(eventually([&] { return static_cast<bool>(served = accept_from(listener)); }));
  EXPECT_EQ(user_at_other_end(served.get()), ::geteuid());
  ::shutdown(client->get(), SHUT_WR);
  EXPECT_EQ(user_at_other_end(served.get()), ::geteuid());
  client.reset();
  EXPECT_EQ(user_at_other_end(served.get()), std::nullopt);
}

TEST(LocalUser, OfAServerIsKnownBeforeItAcceptsAndAfterItStopsListening) {
  Listener listener = listen_on({"127.0.0.1", 0});
  const Descriptor client = start_connecting(*resolve_at_once(listener.address));
  ASSERT_TRUE(eventually([&] { return user_who_serves(client.get()) == ::geteuid(); }));
  Descriptor served;
  ASSERT_TRUE(eventually([&] { return static_cast<bool>(served = accept_from(listener)); }));
  listener.socket = Descriptor();
  EXPECT_EQ(user_who_serves(client.get()), ::geteuid());
  served = Descriptor();
  EXPECT_EQ(user_who_serves(client.get()), std::nullopt);
}

TEST(LocalUser, OfAServerIsCheckedHoweverItsHostIsSpelled) {
  if (::geteuid() != 0) GTEST_SKIP() << "only root can act as another user";
  for (const char* host : {"127.0.0.1", "127.1", "0x7f000001", "0.0.0.0"}) {
    ::setfsuid(65534);  // This thread's new sockets then belong to that user.
    const Listener listener = listen_on({"127.0.0.1", 0});
    ::setfsuid(0);
    HttpClient client({.address = {host, listener.address.port}});
    EXPECT_THROW(client.call({.timeout = 10s}), ForeignServer) << host;
  }
}

}  // namespace
}  // namespace loomsplit::net
