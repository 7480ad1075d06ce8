#include "net/address.h"

#include "net/http_client.h"
#include "unit/net/helpers.h"

namespace loomsplit::net {
namespace {

TEST(Address, ReadsWhatItPrints) {
  for (const char* text : {"node-3.example:7000", "10.0.0.1:0", "[::1]:65535"}) {
    EXPECT_EQ(to_string(parse_address(text)), text);
  }
  EXPECT_EQ(parse_address("[::1]:80"), (Address{"::1", 80}));
}

TEST(Address, RejectsMalformedText) {
  for (const char* text :
       {"", "host", ":80", "host:", "host:65536", "host:-1", "host:8x", "::1:80", "[::1]", "a b:1"}) {
    EXPECT_EQ(error_of([&] { parse_address(text); }), ErrorKind::invalid) << text;
  }
}

TEST(Address, KnowsLoopback) {
  for (const char* host : {"localhost", "127.0.0.1", "127.8.9.1", "::1"}) EXPECT_TRUE(is_loopback({host})) << host;
  for (const char* host : {"", "0.0.0.0", "::", "10.0.0.1", "127.0.0.1.example"}) {
    EXPECT_FALSE(is_loopback({host})) << host;
  }
}

TEST(Url, FillsInThePort) {
  EXPECT_EQ(to_string(parse_url("https://head/")), "https://head:443");
  EXPECT_EQ(to_string(parse_url("http://[::1]")), "http://[::1]:80");
  EXPECT_EQ(to_string(parse_url("http://head:81")), "http://head:81");
  for (const char* text : {"head:80", "ftp://head", "http://", "http://head/path", "http://user@head"}) {
    EXPECT_EQ(error_of([&] { parse_url(text); }), ErrorKind::invalid) << text;
  }
}

TEST(Url, EncodingKeepsEveryByte) {
  std::string all;
  for (int c = 0; c < 256; ++c) all += static_cast<char>(c);
  EXPECT_EQ(url_decode(url_encode(all)), all);
  EXPECT_EQ(url_encode("a/b c"), "a%2Fb%20c");
  for (const char* text : {"%", "%4", "%4g", "%-1"}) EXPECT_EQ(error_of([&] { url_decode(text); }), ErrorKind::invalid);
}

}  // namespace
}  // namespace loomsplit::net
