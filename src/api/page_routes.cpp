#include "api/page_routes.h"

#include <algorithm>

#include "api/routes.h"

namespace loomsplit::api {
namespace {

/// No inline script or style, no other host, no framing, and no way to turn a string into markup.
constexpr char kPolicy[] =
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; base-uri 'none'; "
    "form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'";

std::string type_of(std::string_view name) {
  if (name.ends_with(".js")) return "text/javascript; charset=utf-8";
  if (name.ends_with(".css")) return "text/css; charset=utf-8";
  if (name.ends_with(".svg")) return "image/svg+xml";
  return "text/html; charset=utf-8";
}

net::HttpResponse file(const Call& call) {
  const std::string name = call.name.empty() ? "index.html" : call.name;
  const auto files = page_files();
  const auto found = std::ranges::find(files, name, &PageFile::name);
  if (found == files.end()) fail(ErrorKind::not_found, "the web page has no file {:.200}", name);
  net::HttpResponse response = reply_with_text(std::string(found->text), type_of(name));
  response.headers.insert({{"Content-Security-Policy", kPolicy},
                           {"Cross-Origin-Opener-Policy", "same-origin"},
                           {"Cross-Origin-Resource-Policy", "same-origin"}});
  return response;
}

constexpr HttpRoute kRoutes[] = {
    {"GET /", Access::anyone, file},
    {"GET /web/{file}", Access::anyone, file},
};

}  // namespace

std::span<const HttpRoute> page_routes() { return kRoutes; }

}  // namespace loomsplit::api
