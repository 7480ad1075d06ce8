#include "store/site/visitor.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "net/spare_buffers.h"

namespace loomsplit::store {
namespace {

/// Storage nodes and workers may have different accounts, of one group.
constexpr mode_t kObjectMode = 0440;
/// A slow folder shows after each of these that it still moves.
constexpr size_t kStepBytes = 256 << 10;

std::string file_of(const SitePass& pass) { return pass.target.substr(0, pass.target.find('?')); }

void write_new(const std::string& path, ByteView bytes, const Moved& moved) {
  const Descriptor file = open_file(path, O_WRONLY | O_CREAT | O_EXCL, kObjectMode);
  absl::Cleanup unless_synced = [&] { ::unlink(path.c_str()); };
  ::fchmod(file.get(), kObjectMode);  // Whatever the umask. Not every file system has modes.
  for (size_t offset = 0; offset < bytes.size(); offset += kStepBytes) {
    write_all(file, bytes.substr(offset, kStepBytes), path);
    moved();
  }
  if (::fsync(file.get()) != 0) fail_on_file("sync", path);
  std::move(unless_synced).Cancel();
}

bool read_exactly(const std::string& path, std::span<char> out, Caching caching, const Moved& moved) {
  const std::filesystem::path top = std::filesystem::path(path).parent_path().parent_path();
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
  // Without the cluster's folder, it is this machine that lacks the mount. A purge may remove the object's own.
  if (!file && errno == ENOENT && ::access(top.c_str(), F_OK) == 0) return false;
  struct stat status {};
  if (!file || ::fstat(file.get(), &status) != 0) fail_on_file("open", path);
  if (std::cmp_not_equal(status.st_size, out.size())) return false;
  if (caching == Caching::bypass) ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  while (!out.empty()) {
    moved();
    const ssize_t count = TEMP_FAILURE_RETRY(::read(file.get(), out.data(), std::min(out.size(), kStepBytes)));
    if (count < 0) fail_on_file("read", path);
    if (count == 0) return false;
    out = out.subspan(count);
  }
  return true;
}

}  // namespace

std::string own_account() { return fmt::format("{} {}", ::geteuid(), read_file("/proc/sys/kernel/random/boot_id")); }

bool SiteVisitor::read(const SitePass& pass, std::span<char> out, Caching caching) {
  if (pass.server) {
    const std::optional<s3::Version> version = way_.go(/*is_folder=*/false, file_of(pass), [&](const Moved&) {
      return client_for(*pass.server, pass.target).read_unchecked({}, 0, out);
    });
    return version && version->bytes == out.size();
  }
  const auto work = [path = pass.target, size = out.size(), caching](const Moved& moved) {
    Bytes bytes = net::take_buffer(size);
    bytes.resize(size);
    return read_exactly(path, bytes, caching, moved) ? std::optional(std::move(bytes)) : std::nullopt;
  };
  std::optional<Bytes> found = way_.go(/*is_folder=*/true, pass.target, work);
  if (!found) return false;
  std::ranges::copy(*found, out.begin());
  net::give_back(*std::move(found));
  return true;
}

void SiteVisitor::write(const SitePass& pass, ByteView bytes, const std::string& checksum) {
  if (!pass.server) {
    return way_.go(/*is_folder=*/true, pass.target,
                   [path = pass.target, copy = Bytes(bytes)](const Moved& moved) { write_new(path, copy, moved); });
  }
  const s3::Request request{.method = "PUT", .headers = {{s3::kChecksumHeader, checksum}}};
  const s3::Reply reply = client_for(*pass.server, pass.target).send({.request = request, .body = bytes});
  if (!reply.ok()) throw reply.error();
}

void SiteVisitor::knock(const SitePass& pass, const std::stop_token& stop) {
  if (pass.server) {
    client_for(*pass.server, file_of(pass)).stopped_by(stop).send({{"HEAD"}});
    return;
  }
  // No cache has the answer for a new name.
  const std::string path = fmt::format("{}.{}", pass.target, Clock::now().time_since_epoch().count());
  way_.go(/*is_folder=*/true, "", [path](const Moved&) { return ::access(path.c_str(), F_OK); }, stop);
}

std::shared_ptr<s3::Link> SiteVisitor::link_to(const s3::Server& server) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<s3::Link>& link = links_[server];
  if (!link) link = std::make_shared<s3::Link>(server);
  return link;
}

s3::Client SiteVisitor::client_for(const s3::Server& server, const std::string& target) {
  return {link_to(server), [&target](const s3::Request&) { return target; }, patience_};
}

}  // namespace loomsplit::store
