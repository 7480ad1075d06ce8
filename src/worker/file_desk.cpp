#include "worker/file_desk.h"

#include "base/codec.h"
#include "base/shortage.h"
#include "files/inputs.h"
#include "files/outputs.h"

namespace loomsplit::worker {
namespace {

namespace errand = protocol::errand;

constexpr size_t kErrandsAtOnce = 4;

}  // namespace

FileDesk::FileDesk(files::Machine machine, store::Client& store, const std::string& host,
                   const net::Credentials& credentials)
    : machine_(std::move(machine)),
      store_(store),
      server_({.address = {host, /*any port*/ 0}, .credentials = credentials, .max_threads = kErrandsAtOnce},
              [this](ByteView request, bool from_coordinator) { return serve(request, from_coordinator); }) {}

Bytes FileDesk::serve(ByteView request, bool from_coordinator) {
  if (!from_coordinator) fail(ErrorKind::denied, "only a coordinator may ask for users' files");
  const auto asked = codec::decode<protocol::FileErrand>(request);
  return unless_short([&] {
    return std::visit([&](const auto& task) { return codec::encode(carry_out(asked.access, task)); }, asked.task);
  });
}

files::Reader FileDesk::open(const files::Access& access, const files::Reference& reference) {
  return {machine_, access, reference, check_};
}

files::Tiling FileDesk::carry_out(const files::Access& access, const errand::Describe& task) {
  return open(access, task.reference).tiling();
}

errand::HashTiles::Answer FileDesk::carry_out(const files::Access& access, const errand::HashTiles& task) {
  files::Reader reader = open(access, task.reference);
  errand::HashTiles::Answer answer;
  answer.hashes =
      files::hash_tiles(reader, task.tiling, task.first, task.end, task.wants_checksum ? &answer.checksum : nullptr);
  answer.versions = reader.versions();
  return answer;
}

protocol::SealedBlob FileDesk::carry_out(const files::Access& access, const errand::Copy& task) {
  files::Reader reader = open(access, task.manifest.reference);
  Bytes bytes(task.end - task.begin, '\0');
  files::load(reader, task.manifest, std::array{files::Piece::range(task.begin, bytes)});
  return {store_.put(bytes, store::Grace::lasting, store::kUsersData)};
}

Bytes FileDesk::carry_out(const files::Access& access, const errand::ReadBox& task) {
  Bytes bytes(Type{task.type.dtype, task.box.size}.bytes(), '\0');
  files::read_box(machine_, access, task.reference, task.type, task.box, bytes.data(), check_, task.stamp);
  return bytes;
}

files::Stamp FileDesk::carry_out(const files::Access& access, const errand::StampBox& task) {
  return files::stamp_of(machine_, access, task.reference, task.type, task.box, check_);
}

errand::Look::Answer FileDesk::carry_out(const files::Access& access, const errand::Look& task) {
  errand::Look::Answer sights;
  for (const auto& [name, destination] : task.outputs) {
    try {
      sights.emplace(name, files::Output(machine_, access, destination).look(task.attempt));
    } catch (const Error&) {
      continue;  // Nothing can be written there either.
    }
  }
  return sights;
}

std::monostate FileDesk::carry_out(const files::Access& access, const errand::ExpectVersions& task) {
  files::expect_versions(machine_, access, task.reference, task.versions, check_);
  return {};
}

std::monostate FileDesk::carry_out(const files::Access& access, const errand::TendOutputs& task) {
  task.carry_out(machine_, access);
  return {};
}

}  // namespace loomsplit::worker
