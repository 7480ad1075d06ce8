#include <gmock/gmock.h>

#include "base/parallel.h"
#include "files/drafts.h"
#include "s3/client.h"

namespace loomsplit::s3 {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;
using testing::Property;
using testing::Throws;

std::string setting(const char* name) {
  const char* const value = std::getenv(name);
  require(value != nullptr, "test_real_server.py sets {}", name);
  return value;
}

auto fails(ErrorKind kind, const auto& message) {
  return Throws<Error>(AllOf(Property(&Error::kind, kind), Property(&Error::what, message)));
}

struct RealServer : testing::Test {
  static Object at(const std::string& key) { return {setting("BUCKET"), key}; }

  const Keys keys{setting("ACCESS_KEY"), setting("SECRET_KEY")};
  const std::shared_ptr<Link> link = std::make_shared<Link>(Server{{setting("ENDPOINT")}});
  const Client client{link, signing_with(link, keys)};
};

TEST_F(RealServer, KeepsObjectsOfAnyName) {
  for (const char* name : {"names/plain", "names/a b+c&d=e?#%41~*<x>'\"", "names/größe/雪", "names/.zarray"}) {
    const Object object = at(name);
    EXPECT_EQ(client.find(object), std::nullopt);
    client.put(object, name);
    EXPECT_EQ(client.get(object), name);
    const std::vector<Listed> listed = client.list(object);
    ASSERT_EQ(listed.size(), 1);
    EXPECT_EQ(listed[0].key, name);
    EXPECT_EQ(listed[0].version, client.find(object));
    EXPECT_LT(std::chrono::abs(listed[0].modified - link->now()), std::chrono::minutes(10));
    for (int twice = 0; twice < 2; ++twice) client.remove(object);
    EXPECT_EQ(client.get(object), std::nullopt);
  }
}

TEST_F(RealServer, ReadsRangesUpToTheEnd) {
  client.put(at("digits"), "0123456789");
  for (const auto& [offset, expected] :
       std::map<uint64_t, Bytes>{{0, "0123"}, {6, "6789"}, {8, "89.."}, {10, "...."}}) {
    Bytes out = "....";
    EXPECT_EQ(client.read(at("digits"), offset, out).value().bytes, 10);
    EXPECT_EQ(out, expected);
  }
  client.put(at("empty"), "");
  EXPECT_EQ(client.find(at("empty")).value().bytes, 0);
}

TEST_F(RealServer, HeedsConditions) {
  const Object object = at("conditions");
  EXPECT_TRUE(client.put(object, "old", Replace::no));
  EXPECT_FALSE(client.put(object, "new", Replace::no));
  const std::string etag = client.find(object).value().etag;
  Bytes out = "...";
  client.read(object, 0, out, etag);
  EXPECT_EQ(out, "old");
  client.put(object, "new");
  EXPECT_THROW(client.read(object, 0, out, etag), Changed);
}

TEST_F(RealServer, ListsInPagesWhatManyThreadsPut) {
  parallel_for(25, 25, [&](size_t i) { client.put(at(fmt::format("pages/{:02}", i)), Bytes(i, 'x')); });
  client.put(at("pages-beside"), "");
  EXPECT_EQ(client.list_page(at("pages/"), "", 7).objects.size(), 7);
  const std::vector<Listed> all = client.list(at("pages/"), 7);
  ASSERT_EQ(all.size(), 25);
  for (size_t i = 0; i < all.size(); ++i) EXPECT_EQ(all[i].version.bytes, i);
}

TEST_F(RealServer, AnUploadAppearsOnlyWhenComplete) {
  const Object object = at("parts");
  const Bytes first(kLeastPartBytes, 'a');
  const Upload upload = client.begin_upload(object), rival = client.begin_upload(object);
  const Parts parts{{7, client.put_part(upload, 7, "end")}, {2, client.put_part(upload, 2, first)}};
  EXPECT_EQ(client.list_parts(upload, 1), parts);
  EXPECT_EQ(client.find(object), std::nullopt);
  EXPECT_TRUE(client.complete(upload, parts, Replace::no));
  EXPECT_THAT([&] { client.put_part(upload, 7, "late"); }, fails(ErrorKind::not_found, HasSubstr("NoSuchUpload")));
  EXPECT_FALSE(client.complete(rival, {{1, client.put_part(rival, 1, "other")}}, Replace::no));
  for (int twice = 0; twice < 2; ++twice) client.abort(rival);
  EXPECT_THAT([&] { client.list_parts(rival); }, fails(ErrorKind::not_found, HasSubstr("NoSuchUpload")));
  EXPECT_TRUE(client.get(object) == first + "end");
}

TEST_F(RealServer, ASignedUrlAllowsOnlyItsRequest) {
  client.put(at("signed"), "text");
  const std::string url = signing_with(link, keys)({"GET", at("signed")});
  EXPECT_THAT(url, Not(HasSubstr(keys.secret_key)));
  const Client keyless(link, [&](const Request&) { return url; });
  EXPECT_EQ(keyless.get(at("signed")), "text");
  EXPECT_THAT([&] { keyless.remove(at("signed")); }, fails(ErrorKind::denied, Not(HasSubstr(keys.access_key))));
}

TEST_F(RealServer, SignsAgainWhatIsOutOfDate) {
  client.put(at("dated"), "text");
  std::vector<int> hours_off{0, 5, -5};
  const Client drifting(link, [&](const Request& request) {
    const WallTime from = link->now() + std::chrono::hours(hours_off.back());
    hours_off.pop_back();
    return Signer(link->server(), keys).sign(request, from, std::chrono::hours(1));
  });
  EXPECT_EQ(drifting.get(at("dated")), "text");
  EXPECT_TRUE(hours_off.empty());
}

TEST_F(RealServer, AMissingBucketIsNoMissingObject) {
  const Object object{"no-such-bucket", "key"};
  EXPECT_THAT([&] { client.find(object); }, fails(ErrorKind::not_found, HasSubstr("NoSuchBucket")));
}

struct OutputsOfTwoBuilds : RealServer {
  void publish(const std::string& name, uint32_t attempt, const std::string& build, ByteView bytes, uint64_t run = 1) {
    const Type type{DType::uint8, {std::ssize(bytes)}};
    const auto drafts = files::drafts_on_s3(client, {fmt::format("s3://{}/{}", at("").bucket, name), type, run}, 1);
    if (!bytes.empty()) drafts->write(attempt, build, std::array{files::Range{0, bytes}}, [] {});
    drafts->expect_publishable(attempt, build);
    drafts->publish(attempt, build);
    drafts->discard(attempt, /*may_go_on=*/false);
  }
};

TEST_F(OutputsOfTwoBuilds, AreOneIfTheyHaveTheSameRunAndBytes) {
  const Bytes bytes((9 << 20) + 1, 'a');
  const auto is_taken = fails(ErrorKind::invalid, HasSubstr("exists already"));
  for (const std::string format : {".npy", ".zarr"}) {
    const std::string name = "whole/u" + format;
    publish(name, 1, "old", bytes);
    EXPECT_THAT([&] { publish(name, 2, "other", bytes.substr(1) + "b"); }, is_taken);
    EXPECT_THAT([&] { publish(name, 1, "new", bytes, /*run=*/2); }, is_taken);
    publish(name, 3, "new", bytes);
    for (const uint32_t attempt : {1, 2}) publish("empty/u" + format, attempt, std::to_string(attempt), "");
  }
}

TEST_F(OutputsOfTwoBuilds, AStoreThatTheFirstHasBegunIsMadeAfresh) {
  publish("half/u.zarr", 1, "old", "1234");
  client.remove(at("half/u.zarr/.zarray"));
  publish("half/u.zarr", 2, "new", "5678");
  EXPECT_EQ(client.get(at("half/u.zarr/0")), "5678");
  EXPECT_TRUE(client.find(at("half/u.zarr/.zarray")));
}

}  // namespace
}  // namespace loomsplit::s3
