// On a file system, a draft is the array in a hidden folder, and one step gives it its name.
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include "arrays/npy.h"
#include "base/parallel.h"
#include "base/rounding.h"
#include "files/drafts.h"
#include "files/gate.h"
#include "files/landmarks.h"
#include "files/marker.h"
#include "files/mount_tables.h"
#include "files/permissions.h"
#include "files/signature.h"
#include "files/zarr_chunks.h"

namespace loomsplit::files {
namespace {

namespace fs = std::filesystem;

/// A draft's folder holds the array, and empty files whose names say what was done to it.
constexpr const char* kArray = "array";
constexpr const char* kDiscarded = "discarded";
/// The output has its name, but that may not last.
constexpr const char* kUnsynced = "unsynced";
constexpr std::string_view kPartPrefix = "part-", kReceiptPrefix = "published-";

constexpr size_t kLeastShareBytes = 8 << 20, kWriteBytes = 1 << 20;
/// A sync shows no progress, so it gets the time that its bytes take at this speed, and more for others' before them.
constexpr double kLeastSyncedASecond = 4e6;
constexpr double kLeastSecondsASync = 100, kMostSecondsASync = 700;

/// The user can write to the folder too, so no link is followed.
Descriptor try_open(const Descriptor& folder, const std::string& name, int flags) {
  return Descriptor(openat(folder.get(), name.c_str(), flags | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, 0600));
}

Descriptor find_in(const Descriptor& folder, const std::string& name, int flags) {
  Descriptor file = try_open(folder, name, flags);
  check_lookup(static_cast<bool>(file));
  return file;
}

Descriptor open_in(const Descriptor& folder, const std::string& name, int flags) {
  Descriptor file = try_open(folder, name, flags);
  check_call(static_cast<bool>(file));
  return file;
}

Descriptor make_file(const Descriptor& folder, const std::string& name) {
  return open_in(folder, name, O_WRONLY | O_CREAT);
}

Descriptor make_folder(const Descriptor& folder, const std::string& name) {
  check_call(mkdirat(folder.get(), name.c_str(), 0700) == 0 || errno == EEXIST);
  return open_in(folder, name, O_DIRECTORY);
}

std::optional<struct stat> status_of(const Descriptor& folder, const std::string& name) {
  struct stat status {};
  if (fstatat(folder.get(), name.c_str(), &status, AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH) == 0) return status;
  check_call(errno == ENOENT || errno == ENOTDIR);
  return std::nullopt;
}

std::set<std::string> marks_in(const Descriptor& draft, std::string_view prefix) {
  if (!draft) return {};
  std::set<std::string> names = names_in(draft);
  std::erase_if(names, [&](const std::string& name) { return !name.starts_with(prefix); });
  return names;
}

/// Some file systems can't sync a folder, and need not.
bool try_sync(const Descriptor& file, Lane::Visit& visit, uint64_t bytes = 0) {
  visit.moved(
      from_seconds(std::min(kLeastSecondsASync + static_cast<double>(bytes) / kLeastSyncedASecond, kMostSecondsASync)));
  const int failure = fsync(file.get()) == 0 ? 0 : errno;
  visit.moved();
  errno = failure;
  return failure == 0 || (failure == EINVAL && S_ISDIR(status_of(file, "").value().st_mode));
}

void write_at(const Descriptor& opened, uint64_t offset, ByteView bytes, Lane::Visit& visit, const Check& check) {
  if (bytes.empty()) return;
  // NFS may widen a write to whole pages, over another machine's bytes, unless it is locked or synchronous.
  struct flock lock {};
  lock.l_type = F_WRLCK;
  lock.l_start = static_cast<off_t>(offset);
  lock.l_len = std::ssize(bytes);
  const bool is_locked = fcntl(opened.get(), F_OFD_SETLK, &lock) == 0;
  const Descriptor synchronous(is_locked ? -1 : open(path_through(opened).c_str(), O_WRONLY | O_DSYNC | O_CLOEXEC));
  const Descriptor& file = is_locked ? opened : synchronous;
  check_call(static_cast<bool>(file));
  Bytes piece;  // A write that hangs may go on once the memory of `bytes` is another run's.
  for (auto at = static_cast<off_t>(offset); !bytes.empty();) {
    check();
    visit.borrow([&] { piece = bytes.substr(0, kWriteBytes); });
    const ssize_t count = TEMP_FAILURE_RETRY(pwrite(file.get(), piece.data(), piece.size(), at));
    check_call(count > 0);
    visit.moved();
    sync_file_range(file.get(), at, count, SYNC_FILE_RANGE_WRITE);  // The disk works while the rest is copied.
    bytes.remove_prefix(count);
    at += count;
  }
}

/// One by one, since all together may take longer than storage may be silent.
void remove_chunks(const Descriptor& store, Lane::Visit& visit) {
  for (const std::string& name : marks_in(store, "")) {
    unlinkat(store.get(), name.c_str(), 0);
    visit.moved();
  }
}

std::vector<std::vector<Range>> share_out(std::span<const Range> ranges, size_t most) {
  uint64_t bytes = 0;
  for (const Range& range : ranges) bytes += range.bytes.size();
  const uint64_t each = std::max<uint64_t>(divide_up(bytes, most), kLeastShareBytes);
  std::vector<std::vector<Range>> shares(std::max<uint64_t>(divide_up(bytes, each), 1));
  for (uint64_t done = 0; auto [offset, rest] : ranges) {
    do {
      const ByteView part = rest.substr(0, each - done % each);
      shares[done / each].push_back({offset, part});
      rest.remove_prefix(part.size());
      offset += part.size();
      done += part.size();
    } while (!rest.empty());
  }
  return shares;
}

/// It stays the same when the array is renamed, and tells the array from any other of that name.
std::optional<std::string> receipt_for(const Descriptor& folder, const std::string& name, bool is_zarr,
                                       const std::string& build) {
  const auto status = status_of(folder, is_zarr ? name + "/" + kZarrMetadata : name);
  if (!status) return std::nullopt;
  return fmt::format("{}{}-{}-{}.{}-{:x}", kReceiptPrefix, status->st_ino, status->st_size, status->st_mtim.tv_sec,
                     status->st_mtim.tv_nsec, XXH3_64bits(build.data(), build.size()));
}

bool has_receipt_of_any_build(const Descriptor& draft, const std::string& receipt) {
  return !marks_in(draft, std::string_view(receipt).substr(0, receipt.rfind('-') + 1)).empty();
}

/// Two plain files, or two folders of those.
bool have_same_bytes(const Descriptor& one, const Descriptor& other, Lane::Visit& visit) {
  if (!one || !other) return false;
  const mode_t kind = status_of(one, "").value().st_mode & S_IFMT;
  if (kind != (status_of(other, "").value().st_mode & S_IFMT)) return false;
  if (S_ISDIR(kind)) {
    return std::ranges::all_of(names_in(one), [&](const std::string& name) {
      return have_same_bytes(find_in(one, name, O_RDONLY), find_in(other, name, O_RDONLY), visit);
    });
  }
  const auto next_piece = [&](const Descriptor& file) {
    Bytes piece(kWriteBytes, '\0');
    size_t done = 0;
    for (ssize_t count = 1; count > 0 && done < piece.size(); done += count) {
      count = TEMP_FAILURE_RETRY(read(file.get(), &piece[done], piece.size() - done));
      check_call(count >= 0);
    }
    visit.moved();
    visit.expect_caller();
    piece.resize(done);
    return piece;
  };
  for (Bytes piece; S_ISREG(kind) && (piece = next_piece(one)) == next_piece(other);) {
    if (piece.empty()) return true;
  }
  return false;
}

class FolderDrafts final : public Drafts {
 public:
  FolderDrafts(const Machine& machine, const Access& access, const Destination& destination, size_t cores,
               Lane::Visit& visit)
      : visit_(visit),
        machine_(machine),
        access_(access),
        destination_(destination),
        name_(fs::path(destination.path).filename()),
        cores_(cores),
        folder_(Gate(machine, access).open_folder_to_write(folder_of(destination.path))) {}

  void expect_room() const override;
  void write(uint32_t attempt, const std::string& build, std::span<const Range> ranges,
             const Check& check) const override;
  void expect_publishable(uint32_t attempt, const std::string& build) const override;
  void publish(uint32_t attempt, const std::string& build) const override;
  void discard(uint32_t attempt, bool may_go_on) const override;
  void lay_probe() const override { make_draft(kProbe); }
  Sight look(uint32_t attempt) const override;

 private:
  void expect_same_folder(ErrorKind otherwise) const;
  void expect_marker(ErrorKind otherwise) const;
  Descriptor make_draft(uint32_t attempt) const;
  void try_to_discard(uint32_t attempt, bool may_go_on) const;
  void take_back_if_unsynced(uint32_t attempt, const std::string& build) const;
  bool is_link_to_draft(uint32_t attempt) const;
  bool give_name(uint32_t attempt, const Descriptor& draft) const;
  void write_draft(uint32_t attempt, std::span<const Range> ranges, const Check& check) const;
  uint32_t publisher(uint32_t attempt, const std::string& build) const;
  std::string signature() const { return fmt::format("{:x}", destination_.mark); }
  bool is_own(uint32_t attempt, const std::string& receipt) const;
  bool has_the_drafts_bytes(uint32_t attempt) const;
  bool is_placeholder(uint32_t attempt) const;
  bool is_published(uint32_t attempt, const std::string& build) const { return publisher(attempt, build) > 0; }
  Descriptor whole_draft(uint32_t attempt) const;
  void share(const Descriptor& made, mode_t most) const;

  Lane::Visit& visit_;
  const Machine machine_;
  const Access access_;
  const Destination destination_;
  const std::string name_;
  const size_t cores_;
  Descriptor folder_;
};

void FolderDrafts::share(const Descriptor& made, mode_t most) const {
  if (!access_.is_owner) share_like(folder_, made, most);
}

/// An errand fails as `unavailable`, so that another machine gets it.
void FolderDrafts::expect_same_folder(ErrorKind otherwise) const {
  try {
    expect_mounted(folder_);
  } catch (const Error& error) {
    throw Error(error.kind() == ErrorKind::unavailable ? error.kind() : otherwise, error.what());
  }
  const std::vector<uint64_t>& known = destination_.landmarks;
  if (known.empty() || std::ranges::find_first_of(known, landmarks_of(machine_, folder_)) != known.end()) return;
  fail(otherwise, "{}: mend a machine that lacks a mount, and then resume it, which takes the folder as it is",
       kAnotherFolder);
}

void FolderDrafts::expect_marker(ErrorKind otherwise) const {
  if (const std::string doubt = doubt_about_mount(access_, folder_); !doubt.empty()) throw Error(otherwise, doubt);
}

Sight FolderDrafts::look(uint32_t attempt) const {
  expect_mounted(folder_);
  return {landmarks_of(machine_, folder_), status_of(folder_, destination_.draft_name(attempt)).has_value(),
          doubt_about_mount(access_, folder_)};
}

Descriptor FolderDrafts::make_draft(uint32_t attempt) const {
  visit_.expect_caller();
  Descriptor draft = make_folder(folder_, destination_.draft_name(attempt));
  share(draft, 03775);
  return draft;
}

void FolderDrafts::expect_room() const {
  expect_mounted(folder_);
  if (status_of(folder_, name_)) refuse_to_replace();
  check_call(faccessat(folder_.get(), ".", W_OK, 0) == 0);
}

void FolderDrafts::write_draft(uint32_t attempt, std::span<const Range> ranges, const Check& check) const {
  check();
  const Descriptor draft = make_draft(attempt);
  uint64_t bytes = 0;
  for (const Range& range : ranges) bytes += range.bytes.size();
  // If somebody removes the draft, later workers make a new one, which then lacks this.
  make_file(draft, fmt::format("{}{}.{}", kPartPrefix, ranges.front().offset, bytes));
  const auto make_shared = [&](const Descriptor& folder, const std::string& name) {
    Descriptor file = make_file(folder, name);
    share(file, 0664);
    return file;
  };
  const bool is_first = ranges.front().offset == 0;
  const Descriptor array = destination_.is_zarr() ? make_folder(draft, kArray) : make_shared(draft, kArray);
  if (destination_.is_zarr()) {
    // See `is_private_to_the_cluster`.
    share(array, (status_of(folder_, "").value().st_mode & S_IRGRP) != 0 ? 02775 : 02755);
    const ZarrChunks chunks(destination_.type);
    const std::string metadata = chunks.metadata();
    std::map<std::string, std::vector<Range>> by_file;
    if (is_first) by_file[kZarrMetadata] = {{0, metadata}};
    for (auto [offset, rest] : ranges) {
      while (!rest.empty()) {
        const auto [name, begin, end] = chunks.at(offset);
        by_file[name].push_back({offset - begin, rest.substr(0, end - offset)});
        rest.remove_prefix(by_file[name].back().bytes.size());
        offset = end;
      }
    }
    for (const auto& [name, parts] : by_file) {
      const Descriptor file = make_shared(array, name);
      if (name != kZarrMetadata) check_call(ftruncate(file.get(), chunks.file_bytes()) == 0);
      for (const Range& part : parts) write_at(file, part.offset, part.bytes, visit_, check);
      check_call(try_sync(file, visit_, chunks.file_bytes()));
    }
  } else {
    const Bytes header = arrays::npy_header(destination_.type);
    if (is_first) write_at(array, 0, header, visit_, check);
    for (const Range& range : ranges) write_at(array, header.size() + range.offset, range.bytes, visit_, check);
  }
  for (const Descriptor* each : {&array, &draft, &folder_}) check_call(try_sync(*each, visit_, bytes));
  check();
}

void FolderDrafts::write(uint32_t attempt, const std::string& build, std::span<const Range> ranges,
                         const Check& check) const {
  expect_same_folder(ErrorKind::not_found);
  // The folder of the submission needs its marker only for publishing, which can wait for it with no work lost.
  if (destination_.landmarks.empty()) expect_marker(ErrorKind::not_found);
  // The folder may have no room for two drafts.
  for (uint32_t earlier = 1; earlier < attempt; ++earlier) {
    visit_.expect_caller();
    if (ranges.front().offset == 0) take_back_if_unsynced(earlier, build);
    try_to_discard(earlier, /*may_go_on=*/true);
    visit_.moved();
  }
  try {
    const std::vector<std::vector<Range>> shares = share_out(ranges, cores_);
    parallel_for(shares.size(), cores_, [&](size_t index) { write_draft(attempt, shares[index], check); });
  } catch (...) {
    try_to_discard(attempt, /*may_go_on=*/false);  // This worker won't finish, so nobody will publish it.
    throw;
  }
}

/// A later attempt does this, so the run can't have succeeded with that one.
void FolderDrafts::take_back_if_unsynced(uint32_t attempt, const std::string& build) const {
  const Descriptor draft = find_in(folder_, destination_.draft_name(attempt), O_DIRECTORY);
  if (!draft || !status_of(draft, kUnsynced)) return;
  const std::optional<std::string> receipt = receipt_for(folder_, name_, destination_.is_zarr(), build);
  if (receipt && has_receipt_of_any_build(draft, *receipt))
    check_call(renameat(folder_.get(), name_.c_str(), draft.get(), "withdrawn") == 0);
  try_to_discard(attempt, /*may_go_on=*/false);
}

/// A run starts again after an upgrade. So it does after a restore, and then its receipts are gone.
bool FolderDrafts::is_own(uint32_t attempt, const std::string& receipt) const {
  for (; attempt > 0; --attempt) {
    if (has_receipt_of_any_build(find_in(folder_, destination_.draft_name(attempt), O_DIRECTORY), receipt)) return true;
  }
  const Descriptor output = find_in(folder_, name_, O_PATH);
  if (!output) return false;
  // Release 0.4.0 signed nothing, and noted no landmarks.
  const bool may_be_older = destination_.landmarks.empty() && destination_.type.bytes() > 0 && !has_attribute(output) &&
                            status_of(output, "").value().st_uid == geteuid();
  return may_be_older || bears_signature(output, signature());
}

bool FolderDrafts::has_the_drafts_bytes(uint32_t attempt) const {
  return destination_.type.bytes() == 0 ||
         have_same_bytes(find_in(whole_draft(attempt), kArray, O_RDONLY), find_in(folder_, name_, O_RDONLY), visit_);
}

/// This attempt, an earlier one, or 0 if the name is free.
uint32_t FolderDrafts::publisher(uint32_t attempt, const std::string& build) const {
  if (!status_of(folder_, name_) || is_placeholder(attempt)) return 0;
  const std::optional<std::string> receipt = receipt_for(folder_, name_, destination_.is_zarr(), build);
  // Every attempt of one build gives the same bits.
  for (uint32_t earlier = attempt; receipt && earlier > 0; --earlier) {
    if (status_of(folder_, destination_.draft_name(earlier) + "/" + *receipt)) return earlier;
  }
  if (!receipt || !is_own(attempt, *receipt) || !has_the_drafts_bytes(attempt)) refuse_to_replace();
  make_file(make_draft(attempt), *receipt);
  return attempt;
}

Descriptor FolderDrafts::whole_draft(uint32_t attempt) const {
  Descriptor draft = find_in(folder_, destination_.draft_name(attempt), O_DIRECTORY);
  int64_t written = 0;
  for (const std::string& name : marks_in(draft, kPartPrefix)) {
    if (uint64_t bytes = 0; absl::SimpleAtoi(name.substr(name.find('.') + 1), &bytes))
      written = static_cast<int64_t>(written + bytes);
  }
  if (written != destination_.type.bytes())
    fail(ErrorKind::not_found,
         "parts of it are missing: either they were removed, or not all workers share its folder");
  return draft;
}

void FolderDrafts::expect_publishable(uint32_t attempt, const std::string& build) const {
  expect_same_folder(ErrorKind::unavailable);
  expect_marker(ErrorKind::unavailable);
  if (destination_.type.bytes() == 0) {
    for (uint32_t earlier = 1; earlier < attempt; ++earlier) take_back_if_unsynced(earlier, build);
    if (!is_published(attempt, build)) write(attempt, build, std::array{Range{}}, [] {});
  }
  if (!is_published(attempt, build)) whole_draft(attempt);
}

bool FolderDrafts::is_link_to_draft(uint32_t attempt) const {
  std::error_code no_link;
  const std::string target = fs::read_symlink(path_through(folder_) / name_, no_link);
  errno = no_link.value();
  check_lookup(!no_link);
  return target.ends_with(destination_.draft_name(attempt) + "/" + kArray);
}

/// An earlier attempt's stays if its storage failed just then.
bool FolderDrafts::is_placeholder(uint32_t attempt) const {
  while (attempt > 0 && !is_link_to_draft(attempt)) --attempt;
  return attempt > 0;
}

/// No call here replaces data, and NFS has them all, unlike `RENAME_NOREPLACE`.
bool FolderDrafts::give_name(uint32_t attempt, const Descriptor& draft) const {
  const char* const name = name_.c_str();
  const auto rename = [&] { return renameat(draft.get(), kArray, folder_.get(), name) == 0; };
  if (destination_.is_zarr() || is_placeholder(attempt)) return rename();
  // BeeGFS may refuse a link between folders, or make a symbolic one. That holds the name until the array takes it.
  if (linkat(draft.get(), kArray, folder_.get(), name, 0) != 0) {
    if (errno != EPERM && errno != EXDEV && errno != EOPNOTSUPP) return false;
    if (symlinkat((destination_.draft_name(attempt) + "/" + kArray).c_str(), folder_.get(), name) != 0) return false;
  }
  const auto made = status_of(folder_, name_);
  return !made || !S_ISLNK(made->st_mode) || rename();
}

void FolderDrafts::publish(uint32_t attempt, const std::string& build) const {
  expect_same_folder(ErrorKind::unavailable);
  expect_marker(ErrorKind::unavailable);
  // A second sync succeeds though the first has lost its changes, so this attempt gets no other try.
  const auto expect_synced = [](bool is_synced) {
    if (!is_synced) fail(ErrorKind::refused, "its storage failed to sync it, so it may not last: write it again");
  };
  uint32_t named_by = publisher(attempt, build);
  if (named_by == 0) {
    const Descriptor draft = whole_draft(attempt);
    try_to_sign(find_in(draft, kArray, O_PATH), signature());  // First, since a receipt names the file's time.
    if (const auto receipt = receipt_for(draft, kArray, destination_.is_zarr(), build)) make_file(draft, *receipt);
    expect_synced(try_sync(draft, visit_));
    visit_.expect_caller();  // The run may have ended while its storage hung.
    const bool is_named = give_name(attempt, draft);
    const int number = errno;
    named_by = is_named ? attempt : publisher(attempt, build);
    errno = number;
    check_call(named_by > 0);
  }
  const Descriptor draft = find_in(folder_, destination_.draft_name(named_by), O_DIRECTORY);
  const bool is_synced = try_sync(folder_, visit_);
  if (!is_synced) try_open(draft, kUnsynced, O_WRONLY | O_CREAT);
  expect_synced(is_synced && !(draft && status_of(draft, kUnsynced)));
  unlinkat(draft.get(), kArray, 0);  // Or a slow repeat of this could give the name again, once the user has freed it.
}

void FolderDrafts::discard(uint32_t attempt, bool may_go_on) const {
  expect_same_folder(ErrorKind::unavailable);
  const Descriptor draft = find_in(folder_, destination_.draft_name(attempt), O_DIRECTORY);
  if (!draft) return check_call(errno == ENOENT);
  // Either this or `publish` gets the array, so nothing that is half removed is published.
  check_call(renameat(draft.get(), kArray, draft.get(), kDiscarded) == 0 || errno == ENOENT);
  if (is_link_to_draft(attempt)) check_call(unlinkat(folder_.get(), name_.c_str(), 0) == 0 || errno == ENOENT);
  std::error_code failure;
  const bool stays = may_go_on && !marks_in(draft, kReceiptPrefix).empty();
  remove_chunks(try_open(draft, kDiscarded, O_DIRECTORY), visit_);
  fs::remove_all(stays ? path_through(draft) / kDiscarded : path_through(folder_) / destination_.draft_name(attempt),
                 failure);
  if (failure) fail(ErrorKind::unavailable, "its draft can't be removed: {}", failure.message());
}

/// The scheduler sees to it in the end.
void FolderDrafts::try_to_discard(uint32_t attempt, bool may_go_on) const {
  try {
    if (status_of(folder_, destination_.draft_name(attempt))) discard(attempt, may_go_on);
  } catch (const Error&) {
    return;
  }
}

}  // namespace

std::unique_ptr<Drafts> drafts_in_folder(const Machine& machine, const Access& access, const Destination& destination,
                                         size_t cores, Lane::Visit& visit) {
  return std::make_unique<FolderDrafts>(machine, access, destination, cores, visit);
}

}  // namespace loomsplit::files
