// What a coordinator asks of any worker about users' files, outside attempts. Only workers need to see those files.
// Each errand may be repeated, even on two workers at once.
#pragma once

#include <variant>

#include "files/drafts.h"
#include "files/versions.h"
#include "net/address.h"
#include "protocol/sealed_blobs.h"

namespace loomsplit::protocol {

/// Where a worker takes errands.
struct FileDesk {
  net::Address address;
  std::string holder;  ///< The name in its certificate.
  std::string machine;

  void serialize(auto& archive) { archive(address, holder, machine); }
};

namespace errand {

struct Describe {
  using Answer = files::Tiling;
  files::Reference reference;

  void serialize(auto& archive) { archive(reference); }
};

struct HashTiles {
  struct Answer {
    std::vector<files::TileHash> hashes;
    files::Versions versions;
    files::Checksum checksum;

    void serialize(auto& archive) { archive(hashes, versions, checksum); }
  };
  files::Reference reference;
  files::Tiling tiling;
  uint64_t first = 0, end = 0;
  bool wants_checksum = false;

  void serialize(auto& archive) { archive(reference, tiling, first, end, wants_checksum); }
};

/// Puts a range of the array's bytes in the store.
struct Copy {
  using Answer = SealedBlob;
  files::Manifest manifest;
  uint64_t begin = 0, end = 0;

  void serialize(auto& archive) { archive(manifest, begin, end); }
};

struct ReadBox {
  using Answer = Bytes;
  files::Reference reference;
  Type type;
  Box box;
  std::string stamp;

  void serialize(auto& archive) { archive(reference, type, box, stamp); }
};

struct StampBox {
  using Answer = files::Stamp;
  files::Reference reference;
  Type type;
  Box box;

  void serialize(auto& archive) { archive(reference, type, box); }
};

struct ExpectVersions {
  using Answer = std::monostate;
  files::Reference reference;
  files::Versions versions;

  void serialize(auto& archive) { archive(reference, versions); }
};

/// See `files::Output`.
struct TendOutputs {
  using Answer = std::monostate;
  enum class Step : uint8_t {
    expect_room,
    lay_probe,
    remove_probe,
    expect_publishable,
    publish,
    withdraw_and_discard,  ///< For a run that has ended without success.
    discard,
  };

  Step step = Step::expect_room;
  std::map<std::string, files::Destination> outputs;
  uint32_t attempt = 0;  ///< The earlier ones are discarded too.
  bool may_go_on = false;

  /// The same for tasks that are likely to hang together: one user's, in the same buckets and listed folders.
  Bytes queue(const files::Access& access) const;
  void carry_out(const files::Machine& machine, const files::Access& access, const files::Check& check) const;
  void serialize(auto& archive) { archive(step, outputs, attempt, may_go_on); }
};

struct Look {
  /// By the output's name. It lacks those whose folders this machine can't open.
  using Answer = std::map<std::string, files::Sight>;
  std::map<std::string, files::Destination> outputs;
  uint32_t attempt = 0;

  void serialize(auto& archive) { archive(outputs, attempt); }
};

}  // namespace errand

/// A desk's answer to an empty request, about the errand of that connection. An errand ends when its connection does.
enum class ErrandPulse : uint8_t {
  still,
  waiting,  ///< For its turn, behind work that moves.
  moving,
};

struct FileErrand {
  using Task = std::variant<errand::Describe, errand::HashTiles, errand::Copy, errand::ReadBox, errand::ExpectVersions,
                            errand::TendOutputs, errand::StampBox, errand::Look>;

  files::Access access;
  Task task;
  bool is_for_a_submission = false;  ///< Nobody would repeat that, so its storage may be silent for longer.

  void serialize(auto& archive) { archive(access, task, is_for_a_submission); }
};

}  // namespace loomsplit::protocol
