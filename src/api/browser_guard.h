#pragma once

#include "net/http_server.h"

namespace loomsplit::api {

/// Keeps other sites' pages from using a cluster that their visitor can reach, which matters most where there are no
/// tokens. Throws `denied` for a request from another site, and `invalid` for a body of a type that a form could send.
void reject_web_pages(const net::HttpRequest& request, bool has_tokens);

}  // namespace loomsplit::api
