#pragma once

#include "base/error.h"
#include "net/bulk.h"

namespace loomsplit::sim::cluster {

/// A call that needs no network.
class DirectCall final : public net::BulkCall {
 public:
  explicit DirectCall(const net::BulkRequest& request) : request_(request) {}

  ByteView head() const override { return request_.head; }
  uint64_t payload_bytes() const override { return request_.payload.size(); }
  void receive(std::span<char> payload, const net::StillWanted& /*check*/) override {
    request_.payload.copy(payload.data(), payload.size());
  }
  void reply(ByteView bytes, const net::StillWanted& /*check*/) override {
    require(bytes.size() == request_.reply.size(), "a reply has the wrong size");
    bytes.copy(request_.reply.data(), bytes.size());
  }

 private:
  const net::BulkRequest request_;
};

}  // namespace loomsplit::sim::cluster
