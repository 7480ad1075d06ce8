// Answers that a real server seldom gives. tests/s3/ has the usual ones.
#include "s3/client.h"

#include <gmock/gmock.h>

#include "net/http_server.h"
#include "s3/examiner.h"

namespace loomsplit::s3 {
namespace {

using testing::Property;
using testing::Throws;

const Object kObject{"bucket", "key"};
const Patience kEndless{.silence = std::chrono::hours(1), .retrying = std::chrono::hours(1)};

auto fails(ErrorKind kind) { return Throws<Error>(Property(&Error::kind, kind)); }

net::HttpResponse error(int status, const std::string& code) {
  return {status, {}, "<?xml version=\"1.0\"?>\n<Error><Code>" + code + "</Code></Error>"};
}

/// Gives these answers in turn, and then the last for ever.
class Scripted {
 public:
  explicit Scripted(std::vector<net::HttpResponse> answers)
      : server_({.address = {"127.0.0.1", 0}}, [this, answers = std::move(answers)](net::HttpRequest&) {
          return answers[std::min(requests_++, answers.size() - 1)];
        }) {}

  size_t requests() const { return requests_; }
  std::string endpoint() const { return "http://" + to_string(server_.address()); }

 private:
  std::atomic<size_t> requests_ = 0;
  net::HttpServer server_;
};

Client client_of(std::vector<std::string> endpoints, const Patience& patience = kEndless) {
  const auto link = std::make_shared<Link>(Server{std::move(endpoints)});
  return {link, signing_with(link, {"name", "secret"}), patience};
}

TEST(S3Client, RepeatsWhatIsThrottled) {
  const Scripted server({error(503, "SlowDown"),
                         {429},
                         error(400, "RequestTimeout"),
                         {200, {{"etag", "\"1cb251ec0d568de6a929b520c4aed8d1\""}}, "text"}});
  EXPECT_EQ(client_of({server.endpoint()}).get(kObject), "text");
  EXPECT_EQ(server.requests(), 4);
}

TEST(S3Client, SignsEachWritesChecksumAndRepeatsOneThatArrivesDamaged) {
  std::atomic<int> requests = 0;
  const net::HttpServer server({.address = {"127.0.0.1", 0}}, [&](net::HttpRequest& request) {
    EXPECT_EQ(request.headers["content-md5"], "kAFQmDzST7DWlj99KOF/cg==");
    EXPECT_EQ(request.query["X-Amz-SignedHeaders"], "content-md5;host");
    return requests++ % 2 == 0 ? error(400, "BadDigest") : net::HttpResponse();
  });
  const Client client = client_of({"http://" + to_string(server.address())});
  EXPECT_TRUE(client.put(kObject, "abc"));
  client.put_part({kObject, "upload"}, 1, "abc");
  EXPECT_EQ(requests, 4);
}

TEST(S3Client, SeesAnErrorBehindSuccess) {
  const Scripted server({error(200, "InternalError"), error(200, "InvalidPart")});
  EXPECT_THAT([&] { client_of({server.endpoint()}).complete({kObject}, {}); }, fails(ErrorKind::invalid));
  EXPECT_EQ(server.requests(), 2);
}

TEST(S3Client, GivesUpWhenItsPatienceEndsOrItIsStopped) {
  const Scripted server({error(503, "SlowDown")});
  Patience stopped = kEndless;
  const std::stop_source source;
  stopped.stop = source.get_token();
  source.request_stop();
  for (const Patience& patience : {Patience{.retrying = std::chrono::milliseconds(60)}, stopped}) {
    const Client client = client_of({server.endpoint()}, patience);
    EXPECT_THAT([&] { client.get(kObject); }, fails(ErrorKind::unavailable));
  }
}

TEST(S3Client, LeavesANodeThatCutsItsAnswersShort) {
  const auto cut = [](const net::BodySink&) { fail(ErrorKind::unavailable, "cut"); };
  const Scripted broken({{.stream = cut, .stream_bytes = 4}}), sound({{200, {}, "text"}});
  const Client client = client_of({broken.endpoint(), sound.endpoint()});
  for (int call = 0; call < 20; ++call) EXPECT_EQ(client.get(kObject), "text");
  EXPECT_GE(broken.requests(), 1);
  EXPECT_LT(broken.requests(), 10);
}

TEST(S3Client, GetsPastASilentNodeWhateverItsPatience) {
  const Scripted sound({{200, {}, "text"}});
  std::atomic<bool> is_silent = true, answers_knocks = false;
  const net::HttpServer silent({.address = {"127.0.0.1", 0}}, [&](net::HttpRequest& request) {
    if (request.path != "/" || !answers_knocks) is_silent.wait(true);
    return net::HttpResponse();
  });
  const std::vector endpoints{"http://" + to_string(silent.address()), sound.endpoint()};
  for (const Patience& patience : {kEndless, {.silence = std::chrono::seconds(2), .retrying = {}, .lateness = {}}}) {
    const Client client = client_of(endpoints, patience);
    for (int call = 0; call < 4; ++call) EXPECT_NO_THROW(client.get(kObject));
    answers_knocks = true;
  }
  is_silent = false;
  is_silent.notify_all();
}

TEST(S3Client, WithoutTlsReadsUntilTwoAnswersAgreeOrOneMatchesItsEtag) {
  const auto answer = [](const Bytes& body, int total) {
    const std::string range = fmt::format("bytes 0-2/{}", total);
    return net::HttpResponse{206, {{"content-range", range}, {"etag", "\"900150983cd24fb0d6963f7d28e17f72\""}}, body};
  };
  for (const int total : {3, 100}) {
    const Scripted server({answer("Xbc", total), answer("abc", total), answer("aXc", total), answer("abc", total)});
    Bytes found(3, '\0');
    client_of({server.endpoint()}).read(kObject, 0, found);
    EXPECT_EQ(found, "abc");
    EXPECT_EQ(server.requests(), total == 3 ? 2 : 4);
  }
  const Scripted server({{200, {}, "tXxt"}, {200, {}, "text"}});
  EXPECT_EQ(client_of({server.endpoint()}).get(kObject), "text");
}

TEST(S3Client, EqualAnswersMustMatchAnEtagOnceASiblingHasMatchedItsOwn) {
  const auto read = [](bool has_a_sibling, const std::string& etag, const net::HttpHeaders& more = {}) {
    const auto answer = [](const Bytes& body, const std::string& tag, net::HttpHeaders headers) {
      headers["etag"] = '"' + tag + '"';
      return net::HttpResponse{200, headers, body};
    };
    const Scripted sibling({answer("abc", "900150983cd24fb0d6963f7d28e17f72", {})}),
        server({answer("aXc", etag, more)});
    EtagsAreChecksums siblings = false;
    Bytes found(3, '\0');
    if (has_a_sibling) client_of({sibling.endpoint()}).read(kObject, 0, found, "", &siblings);
    client_of({server.endpoint()}).read(kObject, 0, found, "", &siblings);
    return found;
  };
  const std::string other(32, 'a');
  EXPECT_THAT([&] { read(true, other); }, fails(ErrorKind::unavailable));
  EXPECT_EQ(read(false, other), "aXc");
  EXPECT_EQ(read(true, other + "-1"), "aXc");
  EXPECT_EQ(read(true, other, {{"x-amz-server-side-encryption", "aws:kms"}}), "aXc");
}

TEST(S3Client, AnOnlyTryGoesToANodeThatServes) {
  const Scripted broken({net::HttpResponse{502}}), sound({net::HttpResponse{200}});
  const Client client = client_of({broken.endpoint(), sound.endpoint()});
  for (int round = 0; round < 3; ++round) {
    client.put(kObject, "note");
    EXPECT_TRUE(client.prepare_creation(kObject, "text", {{}, std::chrono::seconds(45)})());
    EXPECT_NO_THROW(client.prepare_removal(kObject, {{}, std::chrono::seconds(45)})());
  }
}

TEST(S3Client, OnlyTheServersOwnErrorSaysThatATryIsOver) {
  const Scripted server({error(500, "InternalError"), error(503, "SlowDown"), {503}, error(504, "GatewayTimeout")});
  for (const bool is_over : {true, true, false, false}) {
    try {
      client_of({server.endpoint()}).prepare_creation(kObject, "text", {{}, std::chrono::seconds(45)})();
      ADD_FAILURE() << "it was refused";
    } catch (const Error& error) {
      EXPECT_EQ(dynamic_cast<const TurnedAway*>(&error) != nullptr, is_over) << error.what();
    }
  }
}

TEST(S3Client, WaitsLongerForAServerThatIsOnlyLate) {
  const net::HttpServer late({.address = {"127.0.0.1", 0}}, [](net::HttpRequest& request) {
    if (request.method == "PUT") std::this_thread::sleep_for(std::chrono::seconds(1));
    return net::HttpResponse();
  });
  const Patience patience{.silence = std::chrono::milliseconds(200), .retrying = {}};
  EXPECT_TRUE(client_of({"http://" + to_string(late.address())}, patience).put(kObject, "text"));
}

TEST(S3Client, OnlyAMissingKeyIsAbsent) {
  const Scripted server({error(404, "NoSuchKey"), {404}, error(403, "AccessDenied"), {507}});
  const Client client = client_of({server.endpoint()});
  EXPECT_EQ(client.get(kObject), std::nullopt);
  for (const ErrorKind kind : {ErrorKind::not_found, ErrorKind::denied, ErrorKind::refused})
    EXPECT_THAT([&] { client.get(kObject); }, fails(kind));
}

TEST(S3Client, NoticesAnIgnoredRangeOrCondition) {
  const Scripted server({{200, {}, "0123"},
                         {206, {{"content-range", "bytes 0-3/10"}}, "0123"},
                         {206, {{"content-range", "bytes 2-5/10"}, {"etag", "new"}}, "2345"}});
  const Client client = client_of({server.endpoint()});
  Bytes out(4, '\0');
  for (int twice = 0; twice < 2; ++twice)
    EXPECT_THAT([&] { client.read(kObject, 2, out); }, fails(ErrorKind::unavailable));
  EXPECT_THROW(client.read(kObject, 2, out, "old"), Changed);
}

TEST(S3Client, AListThatIsCutShortIsNoList) {
  const Scripted server({{200, {}, "<ListBucketResult><Contents>"},
                         {200, {}, "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"}});
  for (int twice = 0; twice < 2; ++twice)
    EXPECT_THAT([&] { client_of({server.endpoint()}).list(kObject); }, fails(ErrorKind::unavailable));
}

TEST(S3Client, SignsByTheServersClock) {
  const Scripted server({{200, {{"date", "Fri, 24 May 2013 00:00:00 GMT"}}}});
  const auto link = std::make_shared<Link>(Server{{server.endpoint()}});
  const Sign sign = signing_with(link, {"name", "secret"});
  Client(link, sign, kEndless).get(kObject);
  EXPECT_THAT(sign({"GET", kObject}), testing::HasSubstr("X-Amz-Date=20130524T"));
}

TEST(S3Client, SignsByAWritesTimeUntilThatIsRefused) {
  const Scripted server({{200, {{"date", "Fri, 24 May 2013 00:00:00 GMT"}}},
                         {403, {}, "<Error><Code>AccessDenied</Code><Message>It has expired</Message></Error>"},
                         {200, {{"date", "Fri, 24 May 2013 00:00:00 GMT"}}}});
  const auto link = std::make_shared<Link>(Server{{server.endpoint()}});
  const Sign sign = signing_with(link, {"name", "secret"});
  const Client client(link, sign, kEndless);
  client.remove(kObject);
  client.note_write(link->now() + std::chrono::days(1), Clock::now());
  EXPECT_THAT(sign({"GET", kObject}), testing::HasSubstr("X-Amz-Date=20130525T"));
  client.remove(kObject);
  EXPECT_FALSE(link->judges_time());
}

TEST(S3Examiner, AClosedFolderDeniesNoOther) {
  std::atomic<bool> may_answer = false;
  const net::HttpServer server({.address = {"127.0.0.1", 0}}, [&](net::HttpRequest& request) {
    may_answer.wait(false);
    return request.path.find("closed") == std::string::npos ? error(507, "Full") : error(403, "AccessDenied");
  });
  const Examiner examiner(client_of({"http://" + to_string(server.address())}), Duties::publishing);
  examiner.expect_no_flaw({"bucket", "closed/"}, {}, {});
  const std::jthread opener([&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    may_answer = true;
    may_answer.notify_all();
  });
  EXPECT_THAT(
      [&] {
        examiner.sound_nodes({"bucket", "open/"});
      },
      Throws<Error>(Property(&Error::kind, testing::Ne(ErrorKind::denied))));
}

TEST(S3Client, NeedsAnEndpointAndKeys) {
  EXPECT_THAT([] { Link(Server{}); }, fails(ErrorKind::invalid));
  EXPECT_THAT([] { Signer({{"http://127.0.0.1:1"}}, {}); }, fails(ErrorKind::invalid));
}

TEST(S3Client, AUrlNamesJustABucketAndAKey) {
  EXPECT_EQ(parse_object("s3://bucket/key"), kObject);
  for (const char* url : {"s3://b", "s3://b/folder/", "s3://b/.hidden/a..b"})
    EXPECT_EQ(to_string(parse_object(url)), url);
  for (const char* url : {"b/key", "s3://", "s3:///key", "s3://../key", "s3://127.0.0.1:1/b", "s3://name@b",
                          "s3://b//k", "s3://b/a/../k", "s3://b/..", "s3://b/./k", "s3://b/a\nb"})
    EXPECT_THAT([&] { parse_object(url); }, fails(ErrorKind::invalid)) << url;
}

}  // namespace
}  // namespace loomsplit::s3
