#include "api/browser_guard.h"

#include <absl/strings/ascii.h>

#include "base/error.h"
#include "net/http_client.h"

namespace loomsplit::api {
namespace {

std::string header(const net::HttpRequest& request, std::string_view name) {
  const auto found = request.headers.find(name);
  return found == request.headers.end() ? "" : absl::AsciiStrToLower(found->second);
}

bool names_loopback(const std::string& host) {
  try {
    return net::is_loopback(net::parse_url("http://" + host).address);
  } catch (const Error&) {
    return false;
  }
}

bool comes_from_another_site(const net::HttpRequest& request) {
  const std::string site = header(request, "sec-fetch-site");
  if (!site.empty() && site != "none" && site != "same-origin") return true;
  const std::string origin = header(request, "origin"), host = header(request, "host");
  return request.headers.contains("origin") && origin != "http://" + host && origin != "https://" + host;
}

/// Any site may link to the page, which holds no data and changes nothing by being opened.
bool follows_link_to_page(const net::HttpRequest& request) {
  return request.method == "GET" && request.path == "/" && header(request, "sec-fetch-dest") == "document";
}

}  // namespace

void reject_web_pages(const net::HttpRequest& request, bool has_tokens) {
  if (comes_from_another_site(request) && !follows_link_to_page(request)) {
    fail(ErrorKind::denied, "other sites' web pages may not use this API");
  }
  // A site can point its own name at 127.0.0.1, and its pages then count as the same origin.
  if (!has_tokens && !names_loopback(header(request, "host"))) {
    fail(ErrorKind::denied, "a cluster without tokens answers only to `localhost` or a loopback address");
  }
  if (request.method == "POST" || request.method == "PUT") {
    const std::string type = header(request, "content-type");
    require(type.starts_with("application/json") || type.starts_with("application/octet-stream"),
            "the Content-Type must be application/json, or application/octet-stream for chunks");
  }
}

}  // namespace loomsplit::api
