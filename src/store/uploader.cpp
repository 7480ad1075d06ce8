#include "store/uploader.h"

#include "base/codec.h"

namespace loomsplit::store {

constexpr std::string_view kSign = "(uploader)";

Bytes describe(const Uploader& uploader) {
  Bytes description(kSign);
  codec::Writer{description}(to_seconds(Clock::now() - uploader.began), uploader.request, uploader.can_resend);
  return description;
}

std::optional<Uploader> uploader_in(ByteView payload) {
  const size_t sign = payload.find(kSign);
  if (sign == ByteView::npos) return std::nullopt;
  codec::Reader reader(payload.substr(sign + kSign.size()));
  Uploader uploader;
  double age = 0;
  reader.read(age);
  reader.read(uploader.request);
  reader.read(uploader.can_resend);
  uploader.began -= from_seconds(age);
  return uploader;
}

}  // namespace loomsplit::store
