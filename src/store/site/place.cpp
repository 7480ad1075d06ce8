#include "store/site/place.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/file.h"

namespace loomsplit::store {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kLabel = "loomsplit site store 1\n";
constexpr std::chrono::minutes kPassesLast{5};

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

  /// Opening the file also shows that the writer's folder is this one.
  void settle(const std::string& path) override {
    open_file(root_ / path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
    const fs::path shard = (root_ / path).parent_path();
    sync_directory(shard);
    sync_directory(shard.parent_path());
  }

  std::optional<s3::Version> version(const std::string& path) override {
    struct stat status {};
    if (::stat((root_ / path).c_str(), &status) == 0) {
      return s3::Version{static_cast<uint64_t>(status.st_size),
                         fmt::format("{}.{}", status.st_ctim.tv_sec, status.st_ctim.tv_nsec)};
    }
    if (errno != ENOENT) fail_on_file("examine", path);
    return std::nullopt;
  }

  std::vector<std::string> list(const std::string& folder, const std::stop_token& stop) override {
    const std::string top = root_ / folder;
    std::vector<std::string> names;
    for (const fs::path& path : fs::recursive_directory_iterator(top)) {
      if (stop.stop_requested()) fail(ErrorKind::unavailable, "the listing was stopped");
      names.push_back(path.string().substr(top.size()));
    }
    return names;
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
        client_(link, sign_, options.patience) {}

  void write_label(const std::string& path) override { client_.put(at(path), kLabel); }
  SitePass pass_to_write(const std::string& path, ByteView checksum) override {
    s3::Request request{"PUT", at(path)};
    if (!checksum.empty()) request.headers[s3::kChecksumHeader] = checksum;
    return {link_->server(), sign_(request)};
  }
  SitePass pass_to_read(const std::string& path) override { return {link_->server(), sign_({"GET", at(path)})}; }
  /// The server has confirmed it to the writer.
  void settle(const std::string&) override {}

  std::optional<s3::Version> version(const std::string& path) override { return client_.find(at(path)); }

  std::vector<std::string> list(const std::string& folder, const std::stop_token& stop) override {
    const s3::Object top = at(folder);
    std::vector<std::string> names;
    for (const s3::Listed& listed : s3::Client(link_, sign_, {.stop = stop}).list(top)) {
      if (listed.key.starts_with(top.key)) names.push_back(listed.key.substr(top.key.size()));
    }
    return names;
  }

  void remove(const std::string& path) override { client_.remove(at(path)); }

 private:
  s3::Object at(const std::string& path) const { return {root_.bucket, fs::path(root_.key) / path}; }

  const s3::Object root_;
  const std::shared_ptr<s3::Link> link_;
  const s3::Sign sign_;
  const s3::Client client_;
};

}  // namespace

std::unique_ptr<Site::Place> open_place(const SiteOptions& options, SiteVisitor& visitor) {
  if (!options.account) return std::make_unique<Folder>(options.location);
  return std::make_unique<Bucket>(options, options.account->keys, visitor.link_to(options.account->server));
}

}  // namespace loomsplit::store
