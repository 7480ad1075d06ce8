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
Bytes text_of(Revision revision) { return with_checksum(kFormat, fmt::format("{:019}", revision)); }

std::optional<Revision> read_floor(const fs::path& file) {
  if (!fs::exists(file)) return std::nullopt;
  const Bytes text = read_file(file);
  Revision revision = 0;
  const bool is_number = absl::SimpleAtoi(without_checksum(kFormat, text).value_or(""), &revision);
  return is_number && text == text_of(revision) ? std::optional(revision) : std::nullopt;
}

}  // namespace

void RevisionFloor::create(const fs::path& file) { write_file_durably(file, text_of(0), 0600); }

bool RevisionFloor::is_untouched(const fs::path& file) { return read_floor(file) == 0; }

RevisionFloor::RevisionFloor(fs::path file) : path_(std::move(file)) {
  constexpr Revision kOfAnyMember = 1;
  const std::optional<Revision> found = read_floor(path_);
  if (!found) write_file_durably(path_, text_of(kOfAnyMember), 0600);
  wanted_ = durable_ = found.value_or(kOfAnyMember);
}

void RevisionFloor::admit(Revision floor, Revision answered) {
  raise(answered < floor ? kLost : answered);
  if (const std::optional<std::string> cause = loss()) fail(ErrorKind::unavailable, "{}", *cause);
}

std::optional<std::string> RevisionFloor::loss() const {
  if (wanted_ != kLost) return std::nullopt;
  return "etcd's log has lost changes that were acknowledged. Restore a backup, or go on without them: see `loomsplit "
         "recover --help`";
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
  durable_ = next;
}

}  // namespace loomsplit::state
