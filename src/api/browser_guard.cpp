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

}  // namespace

void reject_web_pages(const net::HttpRequest& request, bool has_tokens) {
  const std::string site = header(request, "sec-fetch-site");
  if (request.headers.contains("origin") || !(site.empty() || site == "none")) {
    fail(ErrorKind::denied, "web pages may not use this API");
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
