#include "state/revision_floor.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <unistd.h>

#include "state/checksum.h"

namespace loomsplit::state {
namespace {

namespace fs = std::filesystem;

constexpr ByteView kFormat = "loomsplit revision 1";
/// No answer reaches it, so later writes can't hide a loss.
constexpr Revision kLost = INT64_MAX;

/// Always as long, so that it is overwritten within one sector, and even on a full disk.
Bytes text_of(Revision revision, ByteView disk = "") {
  return with_checksum(Bytes(kFormat).append(disk), fmt::format("{:019}", revision));
}

std::optional<Revision> read_floor(const fs::path& file, ByteView disk = "") {
  if (!fs::exists(file)) return std::nullopt;
  const Bytes text = read_file(file);
  Revision revision = 0;
  const bool is_number = absl::SimpleAtoi(without_checksum(Bytes(kFormat).append(disk), text).value_or(""), &revision);
  return is_number && text == text_of(revision, disk) ? std::optional(revision) : std::nullopt;
}

}  // namespace

void RevisionFloor::create(const fs::path& file) { write_file_durably(file, text_of(0), 0600); }

bool RevisionFloor::is_untouched(const fs::path& file) { return read_floor(file) == 0; }

RevisionFloor::RevisionFloor(fs::path file, Copy copy) : path_(std::move(file)), copy_(std::move(copy)) {
  constexpr Revision kOfAnyMember = 1;
  const std::optional<Revision> found = read_floor(path_);
  if (!found) write_file_durably(path_, text_of(kOfAnyMember), 0600);
  wanted_ = durable_ = std::max(found.value_or(kOfAnyMember), read_floor(copy_.file, copy_.disk).value_or(0));
}

void RevisionFloor::admit(Revision floor, Revision answered) {
  raise(answered < floor ? kLost : answered);
  if (const std::optional<std::string> cause = loss()) fail(ErrorKind::unavailable, "{}", *cause);
}

void RevisionFloor::condemn() { raise(kLost); }

std::optional<std::string> RevisionFloor::loss() const {
  if (wanted_ != kLost) return std::nullopt;
  return "etcd's log has lost changes that were acknowledged. Mount the right disk, restore a backup, or go on without "
         "them: see `loomsplit recover --help`";
}

void RevisionFloor::raise(Revision revision) {
  for (Revision wanted = wanted_; wanted < revision && !wanted_.compare_exchange_weak(wanted, revision);) {
  }
  if (revision <= durable_) return;
  const std::lock_guard lock(mutex_);
  if (revision <= durable_) return;  // One sync serves all that waited.
  const Revision next = wanted_;
  const Bytes text = text_of(next);
  const Descriptor file(open(path_.c_str(), O_WRONLY | O_CLOEXEC));  // Anew, as the disk may have been mounted again.
  if (!file || pwrite(file.get(), text.data(), text.size(), 0) != std::ssize(text) || fdatasync(file.get()) != 0) {
    fail(ErrorKind::unavailable, "can't write {}: {}", path_.string(), std::generic_category().message(errno));
  }
  // The loss is this disk's alone: the right one may yet be put back.
  if (next != kLost && !copy_.file.empty()) {
    const Descriptor copy(open(copy_.file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
    if (copy) std::ignore = pwrite(copy.get(), text_of(next, copy_.disk).data(), text.size(), 0);
  }
  durable_ = next;
}

}  // namespace loomsplit::state
