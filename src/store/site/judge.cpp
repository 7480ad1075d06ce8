#include "store/site/judge.h"

#include <spdlog/spdlog.h>

#include "store/digest.h"
#include "store/site/site.h"

namespace loomsplit::store {

Verdict ObjectJudge::judge(const SiteObject& object, Scrutiny scrutiny) {
  try {
    const std::optional<std::string> version = site().version(object);
    update(object, [&](Finding& finding) {
      if (finding.flaw <= Flaw::absent) finding.flaw = version ? Flaw::none : Flaw::absent;
    });
    if (!version) return {Verdict::bad};
    const Finding known = finding_of(object);
    if (scrutiny < Scrutiny::afresh && known.good_version == std::hash<std::string>()(*version)) return {Verdict::good};
    if (scrutiny == Scrutiny::no_hashing) return {known.flaw == Flaw::bad ? Verdict::bad : Verdict::unknown};
    const auto bytes = std::make_unique_for_overwrite<char[]>(object.chunk.bytes);
    if (!read(object, {bytes.get(), object.chunk.bytes})) return {Verdict::bad};
    note_good(object, *version);
    return {Verdict::good};
  } catch (const Error& error) {
    // Repair takes over from here, and names the owner.
    if (site_works()) {
      update(object, [&](Finding& finding) { finding = {object.nonce, Flaw::unreadable}; });
      return {Verdict::unknown};
    }
    return {Verdict::unknown, fmt::format("can't check the chunk {}: {}", to_hex(object.chunk.digest), error.what())};
  }
}

bool ObjectJudge::read(const SiteObject& object, std::span<char> out) {
  const Instant began = Clock::now();
  // If the read fails, nothing vouches for the object until another succeeds.
  const Finding known = finding_of(object);
  update(object, [&](Finding& finding) { finding = {object.nonce, finding.flaw}; });
  const bool is_good = site().read(object, out);
  if (!is_good && finding_of(object).flaw == Flaw::none)
    spdlog::warn("the site's store has lost or damaged the chunk {}", to_hex(object.chunk.digest));
  update(object, [&](Finding& finding) {
    finding = is_good ? Finding{object.nonce, Flaw::none, known.good_version, began, known.sighting}
                      : Finding{object.nonce, finding.flaw == Flaw::absent ? Flaw::absent : Flaw::bad};
  });
  return is_good;
}

void ObjectJudge::note_good(const SiteObject& object, const std::string& version) {
  update(object, [&](Finding& finding) { finding.good_version = std::hash<std::string>()(version); });
}

void ObjectJudge::note_sent(const SiteObject& object, const std::string& version) {
  note_good(object, version);
  begin_upload(object);
}

bool ObjectJudge::Sighting::counts_for(const Uploader& uploader) const {
  return (request != 0 && request == uploader.request) ||
         (uploader.can_resend ? at : upload_ended_at) >= uploader.began;
}

Verdict ObjectJudge::judge_for_upload(const SiteObject& object, const Uploader& uploader, bool may_hash,
                                      Duration moment) {
  const Sighting last = finding_of(object).sighting;
  const bool counts = last.counts_for(uploader);
  if (!may_hash && !counts) return {};
  const bool is_fresh = counts && last.upload_ended_at == Instant::max() && last.at > Clock::now() - moment;
  const Scrutiny scrutiny = !may_hash ? Scrutiny::no_hashing : is_fresh ? Scrutiny::if_changed : Scrutiny::afresh;
  Verdict verdict = judge(object, scrutiny);
  if (verdict.kind != Verdict::good) return verdict;
  if (scrutiny == Scrutiny::afresh) begin_upload(object);
  if (uploader.request != 0) update(object, [&](Finding& finding) { finding.sighting.request = uploader.request; });
  return verdict;
}

void ObjectJudge::begin_upload(const SiteObject& object) {
  update(object, [](Finding& finding) { finding.sighting = {Clock::now(), Instant::max(), finding.sighting.request}; });
}

void ObjectJudge::end_upload(const SiteObject& object) {
  update(object, [](Finding& finding) {
    finding.sighting.upload_ended_at = std::min(finding.sighting.upload_ended_at, Clock::now());
  });
}

void ObjectJudge::forget_uploads(const SiteObject& object) {
  update(object, [](Finding& finding) { finding.sighting = {}; });
}

bool ObjectJudge::was_read_after(const SiteObject& object, Instant time) const {
  return finding_of(object).read_at > time;
}

void ObjectJudge::forget(const Digest& digest) {
  const std::lock_guard lock(mutex_);
  findings_.erase(digest);
}

bool ObjectJudge::site_works() const {
  try {
    site().check_label();
    return true;
  } catch (const Error&) {
    return false;
  }
}

Site& ObjectJudge::site() const {
  if (site_ == nullptr)
    fail(ErrorKind::unavailable, "a chunk is in the site's store, but there is no [site_store] here");
  return *site_;
}

ObjectJudge::Finding ObjectJudge::finding_of(const Digest& digest) const {
  const std::lock_guard lock(mutex_);
  const auto found = findings_.find(digest);
  return found == findings_.end() ? Finding() : found->second;
}

ObjectJudge::Finding ObjectJudge::finding_of(const SiteObject& object) const {
  const Finding finding = finding_of(object.chunk.digest);
  return finding.nonce == object.nonce ? finding : Finding{object.nonce};
}

void ObjectJudge::update(const SiteObject& object, const std::function<void(Finding&)>& change) {
  Finding finding = finding_of(object);
  change(finding);
  const std::lock_guard lock(mutex_);
  findings_[object.chunk.digest] = finding;
}

}  // namespace loomsplit::store
