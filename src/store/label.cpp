#include "store/label.h"

#include <algorithm>
#include <cerrno>
#include <sstream>

#include "base/file.h"
#include "store/digest.h"

namespace loomsplit::store {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kHeading = "loomsplit label 1\n";

Bytes text_of(const Label& label) {
  const Bytes text = fmt::format("{}{} {} {}\n", kHeading, label.cluster, label.store, label.mark);
  return fmt::format("{}{}\n", text, to_hex(digest_of(text)));
}

Disk disk_labelled(const Bytes& text) {
  Label label;
  std::istringstream(text.substr(std::min(text.size(), kHeading.size()))) >> label.cluster >> label.store >> label.mark;
  return text == text_of(label) ? Disk{Disk::labelled, label} : Disk{Disk::illegible};
}

}  // namespace

bool has_store(const fs::path& directory) {
  std::error_code error;
  const bool exists = fs::exists(directory / "chunks", error);
  if (error) fail(ErrorKind::unavailable, "can't examine {}: {}", directory.string(), error.message());
  return exists;
}

bool has_chunks(const fs::path& directory) {
  return has_store(directory) &&
         std::ranges::any_of(
             fs::recursive_directory_iterator(directory / "chunks", fs::directory_options::skip_permission_denied),
             [](const fs::path& path) { return is_hex_digest(path.filename().string()); });
}

Disk examine_disk(const fs::path& directory) {
  if (!has_store(directory)) return {};
  Bytes text;
  try {
    text = read_file(directory / "LABEL");
  } catch (const FileError& error) {
    if (error.error_number == ENOENT) return {has_store(directory) ? Disk::unlabelled : Disk::empty};
    if (error.error_number != EIO) throw;
  }
  // It is read before and after every write, and seldom changes.
  thread_local std::pair<Bytes, Disk> last{"", {Disk::illegible}};
  if (text != last.first) last = {text, disk_labelled(text)};
  return last.second;
}

void replace_label(const fs::path& directory, const Label& label) {
  write_file_durably(directory / "LABEL", text_of(label), 0600);
}

void write_label(const fs::path& directory, const Label& label) {
  // In this order, an interruption leaves nothing that passes for a store of an earlier release.
  create_directories_durably(directory, 0700);
  replace_label(directory, label);
  create_directories_durably(directory / "chunks", 0700);
}

}  // namespace loomsplit::store
