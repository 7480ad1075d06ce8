#include "store/site/place.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "base/file.h"
#include "s3/examiner.h"
#include "s3/lender.h"

namespace loomsplit::store {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kLabel = "loomsplit site store 1\n";
constexpr std::chrono::minutes kPassesLast{5};
/// The next look learns the rest.
constexpr std::chrono::seconds kLongestExam{2};

/// If the location's group may write to it, then that group may add files and open those whose names it knows. It can
/// neither list nor delete the others.
class Folder : public Site::Place {
 public:
  explicit Folder(fs::path root) : root_(std::move(root)) {}

  void write_label(const std::string& path) override {
    make_folder_of(path, S_IXGRP);
    write_file_durably(root_ / path, kLabel);
  }

  SitePass pass_to_write(const std::string& path, ByteView) override {
    make_folder_of(path, S_IXGRP | S_IWGRP | S_ISVTX);
    return pass_to_read(path);
  }

  SitePass pass_to_read(const std::string& path) override { return {.target = root_ / path}; }

  bool sync_name(const std::string& path) override {
    const fs::path shard = (root_ / path).parent_path();
    try {
      sync_directory(shard);
      sync_directory(shard.parent_path());
      return true;
    } catch (const FileError& error) {
      if (error.error_number == EACCES) throw;  // That says nothing against another node's sync.
      spdlog::warn("{}", error.what());
      return false;
    }
  }

  bool is_anothers(const std::string& path) override {
    const auto owner_of = [](const fs::path& file) {
      struct stat status {};
      if (::lstat(file.c_str(), &status) != 0) fail_on_file("examine", file);
      return status.st_uid;
    };
    return owner_of(root_ / path) != owner_of((root_ / path).parent_path());
  }

  /// Opening the file shows that this account may read it, and gets past what NFS has cached about it.
  std::optional<s3::Version> version(const std::string& path) override {
    const Descriptor file(::open((root_ / path).c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
    if (!file && errno == ENOENT) return std::nullopt;
    struct stat status {};
    if (!file || ::fstat(file.get(), &status) != 0) fail_on_file("examine", path);
    return s3::Version{static_cast<uint64_t>(status.st_size),
                       fmt::format("{}.{}", status.st_ctim.tv_sec, status.st_ctim.tv_nsec)};
  }

  Listing list(const std::string& prefix, const s3::Patience&, const Moved& moved) override {
    const std::string start = root_ / prefix;
    Listing listing;
    const fs::path folder = fs::path(start).parent_path();
    if (!fs::exists(folder)) return listing;
    for (const fs::path& path : fs::recursive_directory_iterator(folder)) {
      moved();
      if (!path.native().starts_with(start)) continue;
      struct stat status {};
      listing.emplace_back(prefix + path.native().substr(start.size()),
                           ::lstat(path.c_str(), &status) == 0 ? status.st_size : 0);
    }
    return listing;
  }

  void remove(const std::string& path) override { fs::remove(root_ / path); }

 private:
  void make_folder_of(const std::string& path, mode_t for_group) {
    const fs::path folder = (root_ / path).parent_path();
    struct stat location {
    }, status{};
    if (::stat(root_.c_str(), &location) != 0) fail_on_file("examine", root_);
    if (::stat(folder.c_str(), &status) != 0) {
      if (::mkdir(folder.c_str(), S_IRWXU) != 0 && errno != EEXIST) fail_on_file("create", folder);
      sync_directory(folder.parent_path());
    }
    if ((location.st_mode & S_IWGRP) != 0 && (status.st_mode & S_IXGRP) == 0)
      ::chmod(folder.c_str(), S_IRWXU | S_ISGID | for_group);
  }

  const fs::path root_;
};

class Bucket : public Site::Place {
 public:
  Bucket(const SiteOptions& options, const s3::Keys& keys, const std::shared_ptr<s3::Link>& link)
      : root_(s3::parse_object(options.location)),
        link_(link),
        sign_(s3::signing_with(link, keys, kPassesLast)),
        client_(link, sign_, options.patience),
        lender_(link, {link->server(), keys, options.account->trusted_workers || options.trusts_workers == true},
                kPassesLast) {}

  void write_label(const std::string& path) override { client_.put(at(path), kLabel); }
  SitePass pass_to_write(const std::string& path, ByteView checksum) override {
    if (!has_passed_) examine(path);
    return {link_->server(), lender_.sign({"PUT", at(path), {}, {{s3::kChecksumHeader, Bytes(checksum)}}})};
  }
  SitePass pass_to_read(const std::string& path) override { return {link_->server(), lender_.sign({"GET", at(path)})}; }
  std::optional<std::string> refusal_to_write(const std::string& path) override {
    try {
      lender_.expect_safe_to_write(at(path));
    } catch (const Error& error) {
      if (error.kind() == ErrorKind::denied) return refusal_for(error);
    }
    try {
      examine(path);
    } catch (const Error& error) {
      if (error.kind() == ErrorKind::invalid) return refusal_for(error);
    }
    return std::nullopt;
  }
  /// The server has confirmed it to the writer.
  bool sync_name(const std::string&) override { return true; }
  bool is_anothers(const std::string&) override { return false; }

  std::optional<s3::Version> version(const std::string& path) override { return client_.find(at(path)); }

  Listing list(const std::string& prefix, const s3::Patience& patience, const Moved&) override {
    const s3::Object start = at(prefix);
    Listing listing;
    for (const s3::Listed& listed : s3::Client(link_, sign_, patience).list(start)) {
      if (listed.key.starts_with(start.key))
        listing.emplace_back(prefix + listed.key.substr(start.key.size()), listed.version.bytes);
    }
    return listing;
  }

  void remove(const std::string& path) override { client_.remove(at(path)); }

 private:
  /// A server that has passed stays in use until it shows a flaw.
  void examine(const std::string& path) {
    try {
      examiner_.sound_nodes(at(path.substr(0, path.find('/') + 1)), {}, kLongestExam);
      has_passed_ = true;
    } catch (const Error& error) {
      if (error.kind() == ErrorKind::invalid) has_passed_ = false;
      throw;
    }
  }

  static std::string refusal_for(const Error& error) {
    return fmt::format("the site's store takes no new data: {}", error.what());
  }

  s3::Object at(const std::string& path) const { return {root_.bucket, fs::path(root_.key) / path}; }

  const s3::Object root_;
  const std::shared_ptr<s3::Link> link_;
  const s3::Sign sign_;
  const s3::Client client_;
  const s3::Lender lender_;
  const s3::Examiner examiner_{client_, s3::Duties::keeping};
  std::atomic<bool> has_passed_ = false;
};

}  // namespace

std::unique_ptr<Site::Place> open_place(const SiteOptions& options, SiteVisitor& visitor) {
  if (!options.account) return std::make_unique<Folder>(options.location);
  return std::make_unique<Bucket>(options, options.account->keys, visitor.link_to(options.account->server));
}

}  // namespace loomsplit::store
