#include "coordinator/service/stored_answers.h"

#include "base/codec.h"
#include "coordinator/scheduler/records/calls.h"

namespace loomsplit::coordinator {
namespace {

/// A `Reply` starts with the index of its type. Of those that answer a change, only a run's view has changed its form.
constexpr ByteView kView{"\2\0\0\0", 4};
static_assert(std::same_as<std::variant_alternative_t<2, Reply>, RunView>);
/// Takes the place of that index before a view whose record has its version.
constexpr ByteView kVersionedView{"\2\0\0\1", 4};

/// What follows the record, in all forms.
void serialize_rest(auto& archive, RunView& view) {
  archive(view.waiting, view.report, view.at_rest, view.date, view.layout, view.work_at_risk);
}

struct VersionedView {
  Bytes record;
  RunView view;

  void serialize(auto& archive) {
    archive(record);
    serialize_rest(archive, view);
  }
};

template <int RecordVersion>
struct UnversionedView {
  RunView view;

  void serialize(auto& archive) {
    if constexpr (RecordVersion == 2) view.record.serialize_version_2(archive);
    if constexpr (RecordVersion == 3) view.record.serialize_version_3(archive);
    serialize_rest(archive, view);
  }
};

/// Another form can decode by chance, but then its flags and lengths aren't as they would be written.
template <int RecordVersion>
std::optional<RunView> read_if_exact(ByteView bytes) {
  try {
    const auto old = codec::decode<UnversionedView<RecordVersion>>(bytes);
    if (codec::encode(old) == bytes) return old.view;
    return std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

Reply read_unversioned(ByteView bytes) {
  if (auto view = read_if_exact<3>(bytes)) return *std::move(view);
  if (auto view = read_if_exact<2>(bytes)) return *std::move(view);
  return Problem{ErrorKind::unavailable, "the request took effect under another build, whose answer can't be read"};
}

}  // namespace

Bytes to_stored_answer(ByteView reply) {
  if (!reply.starts_with(kView)) return Bytes(reply);
  const auto view = std::get<RunView>(decode_reply(reply));
  return Bytes(kVersionedView) + codec::encode(VersionedView{to_stored(view.record), view});
}

Bytes from_stored_answer(ByteView stored) {
  if (stored.starts_with(kView)) return encode(read_unversioned(stored.substr(kView.size())));
  if (!stored.starts_with(kVersionedView)) return Bytes(stored);
  auto [record, view] = codec::decode<VersionedView>(stored.substr(kVersionedView.size()));
  view.record = from_stored<RunRecord>(record);
  return encode(Reply(std::move(view)));
}

}  // namespace loomsplit::coordinator
