#include "store/site/site.h"

#include <fmt/ranges.h>

#include "store/digest.h"
#include "store/site/place.h"

namespace loomsplit::store {

/// `files::Gate` keeps users' references out of a folder that has it.
constexpr char kLabelName[] = "LOOMSPLIT-STORE";
constexpr char kWorkersMark[] = "WORKERS-REACH-THIS";

Site::Site(SiteOptions options)
    : options_(std::move(options)), visitor_(options_.patience), place_(open_place(options_, visitor_)) {}

Site::~Site() = default;

void Site::expect_answer() {
  const std::lock_guard lock(mutex_);
  if (silence_) throw Error(ErrorKind::unavailable, *silence_);
}

auto Site::visit(const std::string& path, auto work, const std::stop_token& stop) {
  const auto at_place = [place = place_, path, work](const Moved& moved) { return work(*place, path, moved); };
  return as_site_failure([&] { return visitor_.way().go(/*is_folder=*/!options_.account, path, at_place, stop); });
}

template <class Result>
Result Site::call(Result (Place::*method)(const std::string&), const std::string& path) {
  expect_answer();
  return visit(path, [method](Place& place, const std::string& at, const Moved&) { return (place.*method)(at); });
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
    visit(path_of(kLabelName), [](Place& place, const std::string& at, const Moved&) { place.write_label(at); });
    return std::nullopt;
  } catch (const Error& error) {
    return error.what();
  }
}

void Site::check_label() {
  expect_answer();
  check_label_anyway();
}

void Site::check_label_anyway() {
  const std::string label = path_of(kLabelName);
  const Instant began = Clock::now();
  try {
    was_labelled_ =
        visit(label, [](Place& place, const std::string& at, const Moved&) { return place.version(at).has_value(); });
    const std::lock_guard lock(mutex_);
    silence_.reset();
  } catch (const Error& error) {
    const std::lock_guard lock(mutex_);
    if (silence_ || Clock::now() - began >= visitor_.way().slow_failure()) silence_ = error.what();
    throw;
  }
  if (was_labelled_) return;
  fail(ErrorKind::unavailable,
       "the site's store lacks the file {}. Is it mounted, and its `location` right? To go on without its data, create "
       "that file",
       label);
}

bool Site::probe(const Nonce& name, ProbeStep step) {
  check_label();
  const std::string path = path_of(fmt::format("PROBE-{:02x}", fmt::join(name, "")));
  if (step == ProbeStep::make) call(&Place::write_label, path);
  if (step == ProbeStep::remove) call(&Place::remove, path);
  return call(&Place::version, path).has_value();
}

bool Site::has_seen_worker() { return call(&Place::version, path_of(kWorkersMark)).has_value(); }

bool Site::is_exposed() { return lacks_word_on_workers() || (shuts_workers_out() && has_seen_worker()); }

std::optional<std::string> Site::objection() {
  if (lacks_word_on_workers()) return fmt::format("the site's store takes no new data, since {}", kAskAboutWorkers);
  const std::string mark = path_of(kWorkersMark);
  if (!is_exposed()) return place_->refusal_to_write(path_of("PROBE"));
  return fmt::format(
      "the site's folder takes no new data, since workers can read or spoil other runs' data there. If you trust them, "
      "set `trusted_workers = true` in [site_store]. If not, take the folder from them, delete the file {}, and "
      "restart a storage node",
      mark);
}

void Site::note_worker() {
  if (!shuts_workers_out() || has_seen_worker()) return;
  check_label();
  call(&Place::write_label, path_of(kWorkersMark));
}

bool Site::is_anothers(const SiteObject& object) { return call(&Place::is_anothers, path_of(object)); }

SitePass Site::pass_to_write(const SiteObject& object, ByteView checksum) {
  require(!options_.account || checksum.size() == s3::checksum_of("").size(), "a write to a bucket needs a checksum");
  expect_answer();
  return visit(path_of(object), [checksum = Bytes(checksum)](Place& place, const std::string& at, const Moved&) {
    return place.pass_to_write(at, checksum);
  });
}

SitePass Site::pass_to_read(const SiteObject& object) { return place_->pass_to_read(path_of(object)); }

std::optional<std::string> Site::settle(const SiteObject& object) {
  const std::optional<std::string> found = version(object);
  return found && call(&Place::sync_name, path_of(object)) ? found : std::nullopt;
}

bool Site::read(const SiteObject& object, std::span<char> out) {
  const SitePass pass = pass_to_read(object);
  expect_answer();
  return is_found([&] { return as_site_failure([&] { return visitor_.read(pass, out, Caching::bypass); }); }) &&
         digest_of({out.data(), out.size()}) == object.chunk.digest;
}

std::optional<std::string> Site::version(const SiteObject& object) {
  std::optional<std::string> tag;
  is_found([&, path = path_of(object)] {
    if (const auto found = call(&Place::version, path); found && found->bytes == object.chunk.bytes) tag = found->etag;
    return tag.has_value();
  });
  return tag;
}

bool Site::is_found(const std::function<bool()>& look) {
  if (look()) return true;
  check_label();
  return look();
}

std::vector<std::pair<SiteObject, uint64_t>> Site::list_from(const std::string& start, const s3::Patience& patience) {
  const std::string top = path_of("");
  std::vector<std::pair<SiteObject, uint64_t>> objects;
  const auto list = [patience](Place& place, const std::string& at, const Moved& moved) {
    return place.list(at, patience, moved);
  };
  for (const auto& [path, bytes] : visit(top + start, list, patience.stop)) {
    if (const std::optional<SiteObject> object = object_named(path.substr(top.size())))
      objects.emplace_back(*object, bytes);
  }
  check_label();
  return objects;
}

std::vector<SiteObject> Site::list(const std::stop_token& stop, std::vector<ChunkRef>* whole) {
  check_label_anyway();
  std::vector<SiteObject> objects;
  for (const auto& [object, bytes] : list_from("", {.stop = stop, .lateness = {}})) {
    objects.push_back(object);
    if (whole != nullptr && bytes == object.chunk.bytes) whole->push_back(object.chunk);
  }
  return objects;
}

std::optional<Bytes> Site::search(const ChunkRef& chunk) {
  const std::string name = name_of({chunk});
  check_label();
  std::optional<Error> failure;
  for (const auto& [object, size] : list_from(name.substr(0, name.rfind('-') + 1), options_.patience)) {
    try {
      if (Bytes bytes(chunk.bytes, '\0'); read(object, bytes)) return bytes;
    } catch (const Error& error) {
      failure = error;
    }
  }
  if (failure) throw *failure;
  return std::nullopt;
}

void Site::remove(const SiteObject& object) { call(&Place::remove, path_of(object)); }

}  // namespace loomsplit::store
