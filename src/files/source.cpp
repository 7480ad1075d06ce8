#include "files/source.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <xxhash.h>

#include "s3/client.h"

namespace loomsplit::files {
namespace {

Version version_from(uint64_t bytes, ByteView signs) {
  const XXH128_hash_t hash = XXH3_128bits(signs.data(), signs.size());
  return std::bit_cast<Version>(std::array<uint64_t, 3>{bytes, hash.low64, hash.high64});
}

/// A link may be turned to a file that was written in the same tick. Inodes' numbers, and the folders above, can differ
/// between machines. A mount's cached times would change during a read, though the file doesn't.
Version version_of(const Descriptor& file) {
  if (!file) return {};
  struct statx fresh {};
  statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_BASIC_STATS, &fresh);
  struct stat status {};
  check_call(fstat(file.get(), &status) == 0);
  return version_from(status.st_size, fmt::format("{}.{} {}.{} {}", status.st_mtim.tv_sec, status.st_mtim.tv_nsec,
                                                  status.st_ctim.tv_sec, status.st_ctim.tv_nsec,
                                                  real_path_of(file).filename().string()));
}

Version version_of(const s3::Version& object) {
  require(!object.etag.empty() && !object.etag.starts_with("W/"),
          "the S3 server gives it no strong ETag, so a change would go unnoticed");
  return version_from(object.bytes, object.etag);
}

}  // namespace

Source::Source(const Machine& machine, const Access& access, std::string path, Check check, Versions versions)
    : path_(std::move(path)),
      check_(std::move(check)),
      moved_(machine.moved),
      storage_(machine, access, path_, check_),
      gate_(std::make_shared<Gate>(machine, access)),
      versions_(std::move(versions)) {
  if (files::is_on_s3(path_)) client_ = std::make_unique<s3::Client>(machine.s3(access));
}

Source::~Source() = default;

bool Source::exists() {
  if (!is_on_s3())
    return storage_.visit([gate = gate_, path = path_](Lane::Visit& /*visit*/) { return gate->exists(path); });
  return versions_.empty() || std::ranges::any_of(versions_, [](const auto& each) { return each.second != Version{}; });
}

std::string Source::path_of(const std::string& name) const {
  std::string path = name.empty() ? path_ : path_ + "/" + name;
  validate_path(path);
  return path;
}

void Source::note(const std::string& name, const Version& version) {
  require(versions_.try_emplace(name, version).first->second == version, "it changed while it was being read");
}

void Source::open(const std::string& name, const std::function<void(const Descriptor&)>& use) {
  storage_.visit([this, &name, &use, gate = gate_, path = path_of(name)](Lane::Visit& visit) {
    const Descriptor file = gate->open_to_read(path);
    const Version version = version_of(file);
    visit.borrow([&] {
      note(name, version);
      use(file);
    });
  });
}

void Source::fetch(const std::string& name, uint64_t offset, std::span<char> out) {
  const s3::Object object = s3::parse_object(path_of(name));
  std::optional<s3::Version> found;
  Instant noted = Clock::now();
  const auto check = [&] {
    if (const Instant last = client_->last_transfer(); last > noted) {
      noted = last;
      moved_();
    }
    check_();
  };
  run_checked(check, [&](const std::stop_token& stop) {
    const s3::Client client = client_->stopped_by(stop);
    if (object.key.empty()) return;
    found = storage_.blame([&] {
      return out.empty() ? client.find(object) : client.read(object, offset, out, "", etags_are_checksums_.get());
    });
  });
  note(name, found ? version_of(*found) : Version{});
}

void Source::look_at(const std::string& name) {
  if (is_on_s3()) {
    fetch(name, 0, {});
  } else {
    open(name, [](const Descriptor& /*file*/) {});
  }
}

void try_storage(const Machine& machine, const Access& access, const std::string& path, const Check& check) {
  if (!is_on_s3(path)) return Source(machine, access, path, check).look_at("");
  run_checked(check, [&](const std::stop_token& stop) { machine.s3(access).stopped_by(stop).send({{"HEAD"}}); });
}

}  // namespace loomsplit::files
