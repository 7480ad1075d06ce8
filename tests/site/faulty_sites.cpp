#include "site/faulty_sites.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <openssl/evp.h>
#include <openssl/md5.h>
#include <sys/stat.h>

#include <fstream>
#include <set>

#include "net/http_server.h"
#include "unit/store/test_cluster.h"

namespace loomsplit::store {
namespace {

namespace fs = std::filesystem;

constexpr char kCluster[] = "ours";

bool is_object(const fs::path& path) {
  return object_named((path.parent_path().filename() / path.filename()).native()).has_value();
}

bool is_object_of(const fs::path& path, const ChunkRef& chunk) {
  return path.filename().native().starts_with(to_hex(chunk.digest));
}

class Folder;
std::atomic<Folder*> the_folder = nullptr;
/// A call that has hung may have been left behind by its caller.
std::atomic<int> calls_under_way = 0;
bool has_had_folder = false;

class Folder : public FaultySite {
 public:
  explicit Folder(Fails fails) : fails_(std::move(fails)) {
    has_had_folder = true;
    the_folder = this;
  }
  ~Folder() override {
    the_folder = nullptr;
    while (calls_under_way > 0) std::this_thread::yield();
  }

  SiteOptions options() const override {
    return {.location = root_, .cluster = [] { return kCluster; }, .trusts_workers = false};
  }

  void damage(const ChunkRef& chunk) override {
    for (const fs::path& path : objects()) {
      if (is_object_of(path, chunk)) spoil(path);
    }
  }

  void drop_unsynced() override {
    const std::lock_guard lock(mutex_);
    for (const fs::path& path : objects()) {
      if (unsynced_bytes_.contains(path) || unsynced_names_.contains(path) || failed_.contains(path)) fs::remove(path);
    }
  }

  void remove_objects() override {
    for (const fs::directory_entry& entry : fs::directory_iterator(root_ / kCluster)) {
      if (entry.is_directory()) fs::remove_all(entry);
    }
  }

  enum class Effect : uint8_t { none, create, sync };

  /// Returns whether the call fails, and then sets `errno`.
  bool call(const fs::path& path, Effect effect) {
    if (!path.native().starts_with(root_.native())) return false;
    const bool fails = fails_();
    const std::lock_guard lock(mutex_);
    if (effect == Effect::create) unsynced_names_.insert(*unsynced_bytes_.insert(path).first);
    if (effect == Effect::sync && fails) failed_.insert(path);
    if (effect == Effect::sync && !fails) {
      unsynced_bytes_.erase(path);
      std::erase_if(unsynced_names_, [&](const fs::path& name) { return name.parent_path() == path; });
    }
    if (fails) errno = EIO;
    return fails;
  }

 private:
  std::vector<fs::path> objects() const {
    std::vector<fs::path> paths;
    std::ranges::copy_if(fs::recursive_directory_iterator(root_), std::back_inserter(paths), is_object);
    return paths;
  }

  /// The system's clock for files is coarse, so it may take several writes to give one another version.
  static void spoil(const fs::path& path) {
    fs::permissions(path, fs::perms::owner_write, fs::perm_options::add);
    const auto write = [&] {
      std::fstream(path) << "damaged!";
      return fs::last_write_time(path);
    };
    for (const auto first = write(); write() == first;) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }

  const Fails fails_;
  const ScratchDirectory scratch_;
  const fs::path root_ = fs::canonical(scratch_.path());
  std::mutex mutex_;
  std::set<fs::path> unsynced_bytes_, unsynced_names_;
  std::set<fs::path> failed_;  ///< No later sync brings their bytes back.
};

class Bucket : public FaultySite {
 public:
  Bucket(Fails fails, bool has_bad_link) : fails_(std::move(fails)), has_bad_link_(has_bad_link) {}

  SiteOptions options() const override {
    return {.location = "s3://bucket/site",
            .account =
                s3::Account{{{"http://" + to_string(server_.address())}}, {"name", "secret"}, /*trusted_workers=*/true},
            .cluster = [] { return kCluster; }};
  }

  void damage(const ChunkRef& chunk) override {
    const std::lock_guard lock(mutex_);
    for (auto& [key, object] : objects_) {
      if (is_object_of(key, chunk)) object = {flipped(object.bytes), ++writes_, object.is_durable};
    }
  }

  void rot(const ChunkRef& chunk) override {
    const std::lock_guard lock(mutex_);
    for (auto& [key, object] : objects_) {
      if (is_object_of(key, chunk)) object.bytes = flipped(object.bytes);
    }
  }

  void drop_unsynced() override {
    const std::lock_guard lock(mutex_);
    std::erase_if(objects_, [](const auto& entry) { return !entry.second.is_durable; });
  }

  void remove_objects() override {
    const std::lock_guard lock(mutex_);
    std::erase_if(objects_, [](const auto& entry) { return is_object(entry.first); });
  }

 private:
  struct Object {
    Bytes bytes;
    uint64_t version = 0;
    bool is_durable = false;
  };

  static Bytes flipped(Bytes bytes) {
    bytes.back() ^= 1;
    return bytes;
  }

  static net::HttpResponse error(int status, std::string_view code) {
    return {status, {}, fmt::format("<Error><Code>{}</Code></Error>", code)};
  }

  net::HttpResponse answer(net::HttpRequest& request) {
    bool fails = fails_();
    // Only once for each name, or a writer would try again until its patience ends.
    const std::lock_guard lock(mutex_);
    if (fails && has_bad_link_ && !request.body.empty() && flipped_for_.insert(request.path).second) {
      request.body = flipped(request.body);
      fails = false;
    }
    const net::HttpResponse response = perform(request, /*is_durable=*/!fails);
    return fails ? error(403, "AccessDenied") : response;
  }

  net::HttpResponse perform(net::HttpRequest& request, bool is_durable) {
    if (request.query.contains("prefix")) return list(request.query.at("prefix"));
    const std::string key = request.path.substr(std::strlen("/bucket/"));
    if (request.method == "PUT") return put(key, request, is_durable);
    if (!objects_.contains(key)) return error(404, "NoSuchKey");
    if (request.method == "DELETE") {
      objects_.erase(key);
      return {};
    }
    const Object& object = objects_.at(key);
    const Bytes part = object.bytes.substr(0, std::stoul(request.headers["range"].substr(std::strlen("bytes=0-"))) + 1);
    const std::string range = fmt::format("bytes 0-{}/{}", part.size() - 1, object.bytes.size());
    return {206, {{"content-range", range}, {"etag", std::to_string(object.version)}}, part};
  }

  /// As on Amazon's service, a checksum is optional, but must be signed.
  net::HttpResponse put(const std::string& key, net::HttpRequest& request, bool is_durable) {
    const bool is_signed = request.query["X-Amz-SignedHeaders"].starts_with("content-md5");
    if (is_signed != request.headers.contains("content-md5")) return error(403, "AccessDenied");
    Bytes md5(MD5_DIGEST_LENGTH, '\0');
    EVP_Digest(request.body.data(), request.body.size(), reinterpret_cast<unsigned char*>(md5.data()), nullptr,
               EVP_md5(), nullptr);
    if (is_signed && request.headers["content-md5"] != absl::Base64Escape(md5)) return error(400, "BadDigest");
    objects_[key] = {request.body, ++writes_, is_durable};
    return {};
  }

  net::HttpResponse list(const std::string& prefix) const {
    std::string entries;
    for (const auto& [key, object] : objects_) {
      if (!key.starts_with(prefix)) continue;
      entries += fmt::format(
          "<Contents><Key>{}</Key><Size>{}</Size><LastModified>2020-01-01T00:00:00Z</LastModified></Contents>", key,
          object.bytes.size());
    }
    return {.body = fmt::format("<ListBucketResult>{}</ListBucketResult>", entries)};
  }

  const Fails fails_;
  const bool has_bad_link_;
  std::mutex mutex_;
  std::map<std::string, Object> objects_;
  std::set<std::string> flipped_for_;
  uint64_t writes_ = 0;
  net::HttpServer server_{{.address = {"127.0.0.1", 0}}, [this](net::HttpRequest& request) { return answer(request); }};
};

bool fails(const char* path, Folder::Effect effect = Folder::Effect::none) {
  ++calls_under_way;
  Folder* folder = the_folder;
  const bool has_failed = folder != nullptr && folder->call(path, effect);
  --calls_under_way;
  return has_failed;
}

bool fails(int file, Folder::Effect effect = Folder::Effect::none) {
  struct stat status {};
  if (::fstat(file, &status) != 0 || !(S_ISREG(status.st_mode) || S_ISDIR(status.st_mode))) return false;
  return fails(fs::read_symlink(fmt::format("/proc/self/fd/{}", file)).c_str(), effect);
}

}  // namespace

std::unique_ptr<FaultySite> faulty_folder(FaultySite::Fails fails) {
  return std::make_unique<Folder>(std::move(fails));
}

std::unique_ptr<FaultySite> faulty_bucket(FaultySite::Fails fails) {
  return std::make_unique<Bucket>(std::move(fails), /*has_bad_link=*/false);
}

std::unique_ptr<FaultySite> bucket_behind_a_bad_link(FaultySite::Fails fails) {
  return std::make_unique<Bucket>(std::move(fails), /*has_bad_link=*/true);
}

// The linker's `--wrap` sends the store's calls here.
extern "C" {
decltype(::open) __real_open;
decltype(::read) __real_read;
decltype(::write) __real_write;
decltype(::stat) __real_stat;
decltype(::lstat) __real_lstat;
decltype(::mkdir) __real_mkdir;
decltype(::unlink) __real_unlink;

int __wrap_open(const char* path, int flags, mode_t mode) {
  const bool creates = (flags & O_CREAT) != 0;
  return fails(path, creates ? Folder::Effect::create : Folder::Effect::none)
             ? -1
             : __real_open(path, flags, creates ? mode : 0);
}

ssize_t __wrap_read(int file, void* out, size_t size) { return fails(file) ? -1 : __real_read(file, out, size); }
ssize_t __wrap_write(int file, const void* in, size_t size) { return fails(file) ? -1 : __real_write(file, in, size); }
int __wrap_stat(const char* path, struct stat* out) { return fails(path) ? -1 : __real_stat(path, out); }
int __wrap_lstat(const char* path, struct stat* out) { return fails(path) ? -1 : __real_lstat(path, out); }
/// AddressSanitizer makes its reports' folder before it can run instrumented code.
[[gnu::no_sanitize_address]] int __wrap_mkdir(const char* path, mode_t mode) {
  return has_had_folder && fails(path) ? -1 : __real_mkdir(path, mode);
}
int __wrap_unlink(const char* path) { return fails(path) ? -1 : __real_unlink(path); }
/// What is durable is only noted, so no time is spent on the real disk.
int __wrap_fsync(int file) { return fails(file, Folder::Effect::sync) ? -1 : 0; }
}

}  // namespace loomsplit::store
