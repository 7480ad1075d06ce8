#include <absl/strings/ascii.h>
#include <gmock/gmock.h>

#include "api/browser_guard.h"
#include "api/routes.h"
#include "api/stored_record.h"
#include "api/token.h"

namespace loomsplit::api {
namespace {

auto fails_with(const std::string& text) { return testing::ThrowsMessage<Error>(testing::HasSubstr(text)); }

TEST(Routes, AreExactlyThoseThatOpenApiDescribes) {
  std::vector<std::string> served, described;
  for (const HttpRoute& route : all_routes()) served.emplace_back(route.pattern);
  const Json description = parse_object(openapi_description());
  for (const auto& [path, methods] : description.at("paths").items()) {
    for (const auto& method : methods.items()) described.push_back(absl::AsciiStrToUpper(method.key()) + " " + path);
  }
  EXPECT_THAT(served, testing::UnorderedElementsAreArray(described));
}

TEST(Routes, OnlyHealthTheDescriptionAndThePageNeedNoToken) {
  std::vector<std::string_view> open;
  for (const HttpRoute& route : all_routes()) {
    if (route.access == Access::anyone) open.push_back(route.pattern);
  }
  EXPECT_THAT(open,
              testing::UnorderedElementsAre("GET /v1/health", "GET /v1/openapi.json", "GET /", "GET /web/{file}"));
}

TEST(Routes, MatchTheMethodAndEverySegment) {
  std::string name;
  EXPECT_EQ(find_route({.method = "GET", .segments = {"v1", "runs", "7", "report"}}, name).pattern,
            "GET /v1/runs/{id}/report");
  EXPECT_EQ(name, "7");
  EXPECT_THROW(find_route({.method = "GET", .segments = {"v1", "runs", "7", "cancel"}}, name), Error);
  EXPECT_THROW(find_route({.method = "POST"}, name), Error);
}

TEST(BrowserGuard, TurnsAwayWhatAPageCouldSend) {
  const auto post = [](net::HttpHeaders headers, bool has_tokens = false) {
    headers.insert({{"host", "localhost:7070"}, {"content-type", "application/json"}});
    return [=] { reject_web_pages({.method = "POST", .headers = headers}, has_tokens); };
  };
  EXPECT_NO_THROW(post({})());
  EXPECT_NO_THROW(post({{"host", "[::1]:7070"}})());
  EXPECT_NO_THROW(post({{"host", "cluster.example"}}, true)());
  EXPECT_THAT(post({{"host", "localhost.example"}}), fails_with("loopback"));
  EXPECT_THAT(post({{"host", "127.0.0.1.example:7070"}}), fails_with("loopback"));
  EXPECT_NO_THROW(post({{"origin", "http://localhost:7070"}, {"sec-fetch-site", "same-origin"}})());
  EXPECT_THAT(post({{"origin", "http://localhost:8080"}}), fails_with("web pages"));
  EXPECT_THAT(post({{"sec-fetch-site", "same-site"}}), fails_with("web pages"));
  EXPECT_THAT(post({{"sec-fetch-site", "cross-site"}, {"sec-fetch-dest", "document"}}), fails_with("web pages"));
  EXPECT_THAT(post({{"host", "pages.example"}, {"origin", "http://pages.example"}}), fails_with("loopback"));
  EXPECT_THAT(post({{"origin", "null"}}), fails_with("web pages"));
  EXPECT_THAT(post({{"sec-fetch-site", "cross-site"}}), fails_with("web pages"));
  EXPECT_THAT(post({{"content-type", "text/plain; application/json"}}), fails_with("Content-Type"));
}

TEST(Json, AnArrayMustHaveAsManyBytesAsItsType) {
  const coordinator::StoredArray array{{DType::int32, {2, 3}}, {{{{1}, 20}, {{2}, 4}}}};
  Json json = to_json(array);
  EXPECT_EQ(array_from(json), array);
  json["shape"] = {7};
  EXPECT_THAT([&] { array_from(json); }, fails_with("28 bytes"));
  json["shape"] = {int64_t{1} << 62, 4, 6};
  EXPECT_THROW(array_from(json), Error);
}

TEST(Json, NumbersAreNeverTruncated) {
  const Json json = parse_object(R"({"negative": -1, "large": 4294967296, "fraction": 1.5})");
  for (const auto& item : json.items()) {
    EXPECT_THAT([&] { field<uint32_t>(json, item.key()); }, fails_with(item.key()));
  }
}

TEST(Json, DeepNestingIsAnErrorAndNoCrash) {
  const std::string text =
      R"({"shape": )" + std::string(500'000, '[') + std::string(500'000, ']') + R"(, "dtype": "bool"})";
  EXPECT_THAT([&] { type_from(parse_object(text)); }, fails_with("integer"));
}

TEST(StoredRecord, ANewerVersionIsRefused) {
  EXPECT_EQ(decode_record(encode_record({{"a", 1}})), (Json{{"a", 1}}));
  EXPECT_THAT([] { decode_record(R"({"version": 2})"); }, fails_with("upgrade"));
}

TEST(Token, IsFreshAndStoredAsItsSha256) {
  EXPECT_NE(make_token(), make_token());
  EXPECT_EQ(hash_token("abc"), "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad");
}

TEST(Users, NamesCannotReachIntoAnotherUsersKeys) {
  EXPECT_NO_THROW(validate_user_name("ada.l@lab-1"));
  for (const char* name : {"", "a/b", "..", "a b", "a\n", "\xc3\xa9"}) EXPECT_THROW(validate_user_name(name), Error);
}

TEST(Json, ARequestIsMeasuredBeforeItIsBuilt) {
  EXPECT_EQ(count_values(R"({"a": [1, -1, 0.5, "[[", null, true, {}]})"), 9);
  EXPECT_THAT([] { count_values(std::string(100, '[')); }, fails_with("nested"));
  std::string wide = "[";
  for (size_t i = 0; i < kMaxJsonValues; ++i) wide += "{},";
  EXPECT_THAT([&] { count_values(wide); }, fails_with("values"));
}

TEST(StoredRecord, IsNotNamedToStrangers) {
  EXPECT_EQ(
      without_record_names("c1 finds that the record bpi/arrays/ada/3f is damaged; the record api/users/ada differs"),
      "c1 finds that a record is damaged; a record differs");
  EXPECT_EQ(without_record_names("the record scheduler/cluster differs"), "the record scheduler/cluster differs");
}

}  // namespace
}  // namespace loomsplit::api
