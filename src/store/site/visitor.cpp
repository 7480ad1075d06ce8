#include "store/site/visitor.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/file.h"

namespace loomsplit::store {
namespace {

/// Storage nodes and workers may have different accounts, of one group.
constexpr mode_t kObjectMode = 0440;

bool read_exactly(const std::string& path, std::span<char> out) {
  const std::filesystem::path top = std::filesystem::path(path).parent_path().parent_path();
  const Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
  // Without the cluster's folder, it is this machine that lacks the mount. A purge may remove the object's own.
  if (!file && errno == ENOENT && ::access(top.c_str(), F_OK) == 0) return false;
  struct stat status {};
  if (!file || ::fstat(file.get(), &status) != 0) fail_on_file("open", path);
  if (std::cmp_not_equal(status.st_size, out.size())) return false;
  while (!out.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(::read(file.get(), out.data(), out.size()));
    if (count < 0) fail_on_file("read", path);
    if (count == 0) return false;
    out = out.subspan(count);
  }
  return true;
}

}  // namespace

std::string own_account() { return fmt::format("{} {}", ::geteuid(), read_file("/proc/sys/kernel/random/boot_id")); }

void rethrow_as_site_failure() {
  std::string cause;
  try {
    throw;
  } catch (const FileError& error) {
    cause = std::generic_category().message(error.error_number);
  } catch (const std::filesystem::filesystem_error& error) {
    cause = error.code().message();
  } catch (const Error& error) {
    cause = error.what();
  }
  fail(ErrorKind::unavailable, "can't use the site's store: {}", cause);
}

bool SiteVisitor::read(const SitePass& pass, std::span<char> out) {
  if (!pass.server) return read_exactly(pass.target, out);
  const std::optional<s3::Version> version = client_for(*pass.server, pass.target).read({}, 0, out);
  return version && version->bytes == out.size();
}

void SiteVisitor::write(const SitePass& pass, ByteView bytes, const std::string& checksum) {
  if (pass.server) {
    const s3::Request request{.method = "PUT", .headers = {{s3::kChecksumHeader, checksum}}};
    const s3::Reply reply = client_for(*pass.server, pass.target).send({.request = request, .body = bytes});
    if (!reply.ok()) throw reply.error();
    return;
  }
  const Descriptor file = open_file(pass.target, O_WRONLY | O_CREAT | O_EXCL, kObjectMode);
  absl::Cleanup unless_synced = [&] { ::unlink(pass.target.c_str()); };
  ::fchmod(file.get(), kObjectMode);  // Whatever the umask. Not every file system has modes.
  write_all(file, bytes, pass.target);
  if (::fsync(file.get()) != 0) fail_on_file("sync", pass.target);
  std::move(unless_synced).Cancel();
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
