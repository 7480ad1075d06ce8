#include "store/requests.h"

#include "base/codec.h"

namespace loomsplit::store {

constexpr uint32_t kProtocolVersion = 2;

Bytes encode_request(const Request& request, ByteView payload) {
  Bytes message;
  codec::Writer{message}(kProtocolVersion, request);
  message.append(payload);
  return message;
}

Request decode_request(ByteView& message) {
  codec::Reader reader(message);
  uint32_t version = 0;
  reader(version);
  require(version == kProtocolVersion, "the client speaks version {} of the store's protocol, and the node {}", version,
          kProtocolVersion);
  Request request;
  reader.read(request);
  message.remove_prefix(message.size() - reader.remaining());
  return request;
}

}  // namespace loomsplit::store
