#include "store/site/site.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "store/digest.h"
#include "store/site/place.h"

namespace loomsplit::store {

/// `files::Gate` keeps users' references out of a folder that has it.
constexpr char kLabelName[] = "LOOMSPLIT-STORE";
constexpr char kWorkersMark[] = "WORKERS-REACH-THIS";

Site::Site(SiteOptions options)
    : options_(std::move(options)), visitor_(options_.patience), place_(open_place(options_, visitor_)) {}

Site::~Site() = default;

void Site::visit(const std::function<void()>& action) {
  std::unique_lock lock(mutex_), probe(probe_mutex_, std::defer_lock);
  if (!last_failure_.empty() && !probe.try_lock()) throw Error(ErrorKind::unavailable, last_failure_);
  lock.unlock();
  try {
    as_site_failure(action);
  } catch (const Error& error) {
    lock.lock();
    last_failure_ = error.what();
    throw;
  }
  lock.lock();
  last_failure_.clear();
}

std::string Site::path_of(const std::string& name) {
  const std::string cluster = options_.cluster();
  if (cluster.empty()) fail(ErrorKind::unavailable, "the site's store waits for the cluster's records");
  return fmt::format("{}/{}", cluster, name);
}

std::string Site::path_of(const SiteObject& object) {
  if (!was_labelled_) check_label();
  return path_of(name_of(object));
}

std::optional<std::string> Site::write_label() {
  try {
    as_site_failure([&] { place_->write_label(path_of(kLabelName)); });
    return std::nullopt;
  } catch (const Error& error) {
    return error.what();
  }
}

void Site::check_label() {
  const std::string label = path_of(kLabelName);
  visit([&] { was_labelled_ = place_->version(label).has_value(); });
  if (was_labelled_) return;
  fail(ErrorKind::unavailable,
       "the site's store lacks the file {}. Is it mounted, and its `location` right? To go on without its data, create "
       "that file",
       label);
}

bool Site::probe(const Nonce& name, ProbeStep step) {
  check_label();
  return as_site_failure([this, step, path = path_of(fmt::format("PROBE-{:02x}", fmt::join(name, "")))] {
    if (step == ProbeStep::make) place_->write_label(path);
    if (step == ProbeStep::remove) place_->remove(path);
    return place_->version(path).has_value();
  });
}

bool Site::is_exposed() {
  if (options_.account || options_.trusts_workers) return false;
  return as_site_failure([this, mark = path_of(kWorkersMark)] { return place_->version(mark).has_value(); });
}

std::optional<std::string> Site::objection() {
  const std::string mark = path_of(kWorkersMark);
  if (!is_exposed()) return place_->refusal_to_write(path_of("PROBE"));
  return fmt::format(
      "the site's folder takes no new data, since workers can read or spoil other runs' data there. If you trust them, "
      "add `trusted_workers = true` to [site_store]. If not, take the folder from them, delete the file {}, and "
      "restart a storage node",
      mark);
}

void Site::note_worker() {
  if (options_.account || options_.trusts_workers || is_exposed()) return;
  check_label();
  as_site_failure([&] { place_->write_label(path_of(kWorkersMark)); });
}

bool Site::is_anothers(const SiteObject& object) {
  return as_site_failure([this, path = path_of(object)] { return place_->is_anothers(path); });
}

SitePass Site::pass_to_write(const SiteObject& object, ByteView checksum) {
  require(!options_.account || checksum.size() == s3::checksum_of("").size(), "a write to a bucket needs a checksum");
  return as_site_failure([&, path = path_of(object)] { return place_->pass_to_write(path, checksum); });
}

SitePass Site::pass_to_read(const SiteObject& object) { return place_->pass_to_read(path_of(object)); }

std::optional<std::string> Site::settle(const SiteObject& object) {
  const std::optional<std::string> found = version(object);
  const auto sync_name = [this, path = path_of(object)] { return place_->sync_name(path); };
  return found && as_site_failure(sync_name) ? found : std::nullopt;
}

bool Site::read(const SiteObject& object, std::span<char> out) {
  const SitePass pass = pass_to_read(object);
  return is_found([&] { return visitor_.read(pass, out); }) &&
         digest_of({out.data(), out.size()}) == object.chunk.digest;
}

std::optional<std::string> Site::version(const SiteObject& object) {
  std::optional<std::string> tag;
  is_found([&, path = path_of(object)] {
    if (const auto found = place_->version(path); found && found->bytes == object.chunk.bytes) tag = found->etag;
    return tag.has_value();
  });
  return tag;
}

bool Site::is_found(const std::function<bool()>& look) {
  bool found = false;
  visit([&] { found = look(); });
  if (found) return true;
  check_label();
  visit([&] { found = look(); });
  return found;
}

std::vector<std::pair<SiteObject, uint64_t>> Site::list_from(const std::string& start, const s3::Patience& patience) {
  check_label();
  const std::string top = path_of("");
  std::vector<std::pair<SiteObject, uint64_t>> objects;
  for (const auto& [path, bytes] : as_site_failure([&] { return place_->list(top + start, patience); })) {
    if (const std::optional<SiteObject> object = object_named(path.substr(top.size())))
      objects.emplace_back(*object, bytes);
  }
  return objects;
}

std::vector<SiteObject> Site::list(const std::stop_token& stop, std::vector<ChunkRef>* whole) {
  std::vector<SiteObject> objects;
  for (const auto& [object, bytes] : list_from("", {.stop = stop})) {
    objects.push_back(object);
    if (whole != nullptr && bytes == object.chunk.bytes) whole->push_back(object.chunk);
  }
  return objects;
}

std::optional<Bytes> Site::search(const ChunkRef& chunk) {
  const std::string name = name_of({chunk});
  try {
    for (const auto& [object, size] : list_from(name.substr(0, name.rfind('-') + 1), options_.patience)) {
      if (Bytes bytes(chunk.bytes, '\0'); read(object, bytes)) return bytes;
    }
  } catch (const Error& error) {
    spdlog::debug("can't search for the chunk {}: {}", to_hex(chunk.digest), error.what());
  }
  return std::nullopt;
}

void Site::remove(const SiteObject& object) {
  as_site_failure([this, path = path_of(object)] { place_->remove(path); });
}

}  // namespace loomsplit::store
