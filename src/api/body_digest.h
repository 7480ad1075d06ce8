// The header with which either side vouches for a body, so that damage on the way is never taken for data.
#pragma once

#include <functional>

#include "net/http.h"

namespace loomsplit::api {

void add_body_digest(net::HttpHeaders& headers, ByteView body);
/// For a body that is streamed, and so is written once more here.
void add_body_digest(net::HttpHeaders& headers, const std::function<void(const net::BodySink&)>& write);

/// Throws `unavailable` if the headers that arrived vouch for another body.
void check_body_digest(const net::HttpHeaders& headers, ByteView body);

}  // namespace loomsplit::api
