#include "worker/file_desk.h"

#include <fmt/format.h>

#include <set>

#include "base/codec.h"
#include "base/shortage.h"
#include "files/inputs.h"
#include "files/outputs.h"

namespace loomsplit::worker {
namespace {

namespace errand = protocol::errand;

/// Nearly all of them wait for their turn.
constexpr size_t kMostErrands = 2048;
/// It makes 2 minutes in all.
constexpr Duration kExtraSilenceForSubmissions = std::chrono::seconds(100);

template <class Task>
std::string storage_of(const Task& task) {
  if constexpr (requires { task.reference; }) {
    return files::storage_name(task.reference.path);
  } else if constexpr (requires { task.manifest; }) {
    return storage_of(task.manifest);
  } else {
    std::set<std::string> names;
    for (const auto& [name, output] : task.outputs) names.insert(files::storage_name(output.path));
    return fmt::to_string(fmt::join(names, " and "));
  }
}

/// Carries out one errand.
struct Clerk {
  files::Reader open(const files::Reference& reference) const { return {machine, access, reference, check}; }

  files::Tiling operator()(const errand::Describe& task) const { return open(task.reference).tiling(); }

  errand::HashTiles::Answer operator()(const errand::HashTiles& task) const {
    files::Reader reader = open(task.reference);
    errand::HashTiles::Answer answer;
    answer.hashes =
        files::hash_tiles(reader, task.tiling, task.first, task.end, task.wants_checksum ? &answer.checksum : nullptr);
    answer.versions = reader.versions();
    return answer;
  }

  protocol::SealedBlob operator()(const errand::Copy& task) const {
    files::Reader reader(machine, access, task.manifest, check);
    Bytes bytes(task.end - task.begin, '\0');
    files::load(reader, task.manifest, std::array{files::Piece::range(task.begin, bytes)});
    return {store.put(bytes, store::Grace::lasting, store::kUsersData)};
  }

  Bytes operator()(const errand::ReadBox& task) const {
    Bytes bytes(Type{task.type.dtype, task.box.size}.bytes(), '\0');
    files::read_box(machine, access, task.reference, task.type, task.box, bytes.data(), check, task.stamp);
    return bytes;
  }

  files::Stamp operator()(const errand::StampBox& task) const {
    return files::stamp_of(machine, access, task.reference, task.type, task.box, check);
  }

  errand::Look::Answer operator()(const errand::Look& task) const {
    errand::Look::Answer sights;
    for (const auto& [name, destination] : task.outputs) {
      try {
        sights.emplace(name, files::Output(machine, access, destination, 1, check).look(task.attempt));
      } catch (const files::Unusable&) {
        continue;  // Nothing can be written there either.
      }
    }
    return sights;
  }

  std::monostate operator()(const errand::ExpectVersions& task) const {
    files::expect_versions(machine, access, task.reference, task.versions, check);
    return {};
  }

  std::monostate operator()(const errand::TendOutputs& task) const {
    task.carry_out(machine, access, check);
    return {};
  }

  const files::Machine& machine;
  const files::Access& access;
  const files::Check& check;
  store::Client& store;
};

}  // namespace

FileDesk::FileDesk(files::Machine machine, store::Client& store, const std::string& host,
                   const net::Credentials& credentials)
    : machine_(std::move(machine)),
      store_(store),
      server_({.address = {host, /*any port*/ 0}, .credentials = credentials, .max_threads = kMostErrands},
              net::RpcServer::AttentiveHandler(std::bind_front(&FileDesk::serve, this))) {}

Bytes FileDesk::serve(ByteView request, bool from_coordinator, const std::stop_token& left) {
  if (!from_coordinator) fail(ErrorKind::denied, "only a coordinator may ask for users' files");
  if (request.empty()) return codec::encode(turns_.pulse_of(left));
  const auto asked = codec::decode<protocol::FileErrand>(request);
  const files::Check check = [&] {
    if (left.stop_requested()) fail(ErrorKind::unavailable, "nobody waits for the errand");
  };
  const auto carry_out = [&]<class Task>(const Task& task) {
    ErrandTurns::Place place(turns_, asked.access.whose(), storage_of(task), left);
    place.await_turn(check);
    files::Machine machine = machine_;
    machine.moved = [&] { place.note_progress(); };
    machine.take_memory = [&](uint64_t bytes, const files::Check& meanwhile) {
      const auto wait = [&] {
        place.note_waiting();
        meanwhile();
      };
      return machine_.take_memory ? machine_.take_memory(bytes, wait) : nullptr;
    };
    if (asked.is_for_a_submission) machine.extra_silence = kExtraSilenceForSubmissions;
    return codec::encode(Clerk{machine, asked.access, check, store_}(task));
  };
  return unless_short([&] { return std::visit(carry_out, asked.task); });
}

}  // namespace loomsplit::worker
