// S3 renames nothing. So an attempt's draft is multipart uploads to the final names, which only publishing completes,
// and a hidden prefix with the lists of those.
#include <xxhash.h>

#include <set>

#include "arrays/npy.h"
#include "base/codec.h"
#include "base/parallel.h"
#include "base/rounding.h"
#include "files/cells.h"
#include "files/pass.h"
#include "files/zarr_chunks.h"

namespace loomsplit::files {
namespace {

using s3::Replace;

/// Of whoever publishes or discards.
constexpr size_t kSmallRequestsAtOnce = 256;
/// A part may span so many, since some servers read the list of all parts for each later request.
constexpr uint64_t kMostCellsAPart = 8;
constexpr const char* kZarrAttributes = ".zattrs";
/// In a draft, with the claim: one upload of each chunk has ended.
constexpr const char* kPublished = "published";
/// In a draft, with the claim: a write that takes the name may be on its way.
constexpr const char* kNaming = "naming";
/// In a draft: a try of that write may still land, though another has.
constexpr const char* kNamingAgain = "naming-again";
/// In a draft: it is written only to be dated.
constexpr const char* kClock = "clock";
/// How long a write that takes the name is valid, or a removal under that name.
constexpr std::chrono::seconds kOnItsWayFor(45);
constexpr std::string_view kListPrefix = "uploads-";

struct Sent {
  std::string upload, etag;  ///< The second is of a chunk's only part, once that is written.

  void serialize(auto& archive) { archive(upload, etag); }
};
/// By name within the destination.
using UploadList = std::multimap<std::string, Sent>;

void side_by_side(const std::function<void()>& first, const std::function<void()>& second) {
  std::future<void> other = std::async(std::launch::async, second);
  first();
  other.get();
}

class S3Drafts : public Drafts {
 public:
  S3Drafts(s3::Client client, Destination destination, size_t cores)
      : client_(std::move(client)), destination_(std::move(destination)), threads_(2 * cores + 2) {}

  void expect_room() const override {
    if (client_.find(at(""))) refuse_to_replace();
    s3::Page page;
    do {
      page = client_.list_page(s3::parse_object(destination_.path + "/"), page.next, 1);
      if (!page.objects.empty()) refuse_to_replace();
    } while (!page.next.empty());
  }

  void write(uint32_t attempt, const std::string& build, std::span<const Range> ranges,
             const Check& check) const override {
    run_checked(check, [&](const std::stop_token& stop) {
      write_with(client_.stopped_by(stop), attempt, claim_of(build), ranges);
    });
  }

  void discard(uint32_t attempt, bool /*may_go_on*/) const override { discard_but(attempt, {}); }

 protected:
  void abort_uploads_but(uint32_t attempt, std::set<std::string> ended) const {
    std::vector<s3::Upload> uploads;
    for (const auto& [name, sent] : uploads_of(attempt, "")) {
      if (ended.insert(sent.upload).second) uploads.push_back({at(name), sent.upload});
    }
    parallel_for(uploads.size(), kSmallRequestsAtOnce, [&](size_t index) { client_.abort(uploads[index]); });
  }

  void discard_but(uint32_t attempt, std::set<std::string> ended) const {
    abort_uploads_but(attempt, std::move(ended));
    remove_all(draft(attempt));
  }

  void remove_all(const s3::Object& prefix) const {
    const std::vector<s3::Listed> left = client_.list(prefix);
    parallel_for(left.size(), kSmallRequestsAtOnce, [&](size_t index) {
      client_.remove({at("").bucket, left[index].key});
    });
  }

  virtual void write_with(const s3::Client& client, uint32_t attempt, const std::string& claim,
                          std::span<const Range> ranges) const = 0;

  /// Every attempt of one build gives the same bits, so what bears this needn't be written again.
  std::string claim_of(const std::string& build) const {
    return fmt::format("{:016x}-{:016x}", destination_.mark, XXH3_64bits(build.data(), build.size()));
  }

  s3::Object at(const std::string& name) const {
    return s3::parse_object(name.empty() ? destination_.path : destination_.path + "/" + name);
  }

  s3::Object draft(uint32_t attempt, const std::string& name = "") const {
    return s3::parse_object(
        fmt::format("{}/{}/{}", folder_of(destination_.path), destination_.draft_name(attempt), name));
  }

  s3::Object list_at(uint32_t attempt, const std::string& name) const {
    return draft(attempt, std::string(kListPrefix) + name);
  }

  /// From all the lists whose names start so.
  UploadList uploads_of(uint32_t attempt, const std::string& start) const {
    const std::vector<s3::Listed> lists = client_.list(list_at(attempt, start));
    std::vector<UploadList> each(lists.size());
    parallel_for(lists.size(), kSmallRequestsAtOnce, [&](size_t index) {
      each[index] = codec::decode<UploadList>(contents_of(client_, at("").bucket, lists[index]));
    });
    UploadList all;
    for (UploadList& list : each) all.merge(list);
    return all;
  }

  /// The first to list one wins. The others give the array's first worker a head start, so that few begin in vain.
  s3::Upload agree_on_upload(const s3::Client& client, uint32_t attempt, const std::string& claim,
                             const std::string& name, Duration head_start = {}) const {
    const s3::Object agreed = list_at(attempt, name + claim);
    std::optional<Bytes> list = client.get(agreed);
    for (Duration pause = std::chrono::milliseconds(10); !list && pause < head_start; pause *= 2) {
      std::this_thread::sleep_for(pause);
      list = client.get(agreed);
    }
    if (!list) {
      const Bytes own = codec::encode(UploadList{{name, {client.begin_upload(at(name), {{kClaimHeader, claim}}).id}}});
      list = client.put(agreed, own, Replace::no) ? own : client.get(agreed);
      if (list != own) client.put(list_at(attempt, fmt::format("spare-{}", random_mark())), own);
    }
    return only_upload_in(list ? codec::decode<UploadList>(*list) : UploadList());
  }

  s3::Upload only_upload_in(const UploadList& list) const {
    expect_no_part_missing(list.size() == 1);
    return {at(list.begin()->first), list.begin()->second.upload};
  }

  /// Throws if another's object is there.
  bool has_own(const s3::Object& object, const std::string& claim) const {
    if (!client_.find(object)) return false;
    s3::Reply reply = client_.send({{"HEAD", object}});
    if (!reply.ok()) throw reply.error();
    if (reply.headers[kClaimHeader] != claim) refuse_to_replace();
    return true;
  }

  /// The claim of this run that the text has, with whatever build. Empty if there is none.
  std::string claim_in(const std::string& text) const {
    const size_t place = text.find(fmt::format("{:016x}", destination_.mark));
    return place == text.npos ? "" : text.substr(place, claim_of("").size());
  }

  std::string claim_header_of(const s3::Object& object) const {
    return client_.send({{"HEAD", object}}).headers[kClaimHeader];
  }

  /// False if the name is taken or the upload has ended, which an earlier try may have done.
  bool complete(const s3::Upload& upload, const auto& parts) const {
    try {
      return client_.complete(upload, parts(), Replace::no);
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::not_found) throw;
      return false;
    }
  }

  const s3::Client client_;
  const Destination destination_;
  const size_t threads_;  ///< Of a worker, which mostly wait.
};

/// All workers add parts to one upload. The object bears the claim.
class NpyDrafts final : public S3Drafts {
 public:
  using S3Drafts::S3Drafts;

  void expect_publishable(uint32_t attempt, const std::string& build) const override {
    if (is_published(attempt, build)) return;
    if (destination_.type.bytes() == 0) write_with(client_, attempt, claim_of(build), std::array{Range{}});
    upload_of(attempt, build);
  }

  void publish(uint32_t attempt, const std::string& build) const override {
    if (is_published(attempt, build)) return;
    const s3::Upload upload = upload_of(attempt, build);
    expect_no_part_missing(complete(upload, [&] { return whole_parts(upload); }) || is_published(attempt, build));
  }

 private:
  void write_with(const s3::Client& client, uint32_t attempt, const std::string& claim,
                  std::span<const Range> ranges) const override {
    const bool is_first = ranges.front().offset == 0;
    std::vector<Range> shifted;
    if (is_first) shifted.push_back({0, header_});
    for (const Range& range : ranges) shifted.push_back({header_.size() + range.offset, range.bytes});
    const Duration head_start = is_first ? Duration{} : std::chrono::seconds(2);
    const std::shared_future<s3::Upload> agreed =
        std::async(is_first ? std::launch::async : std::launch::deferred,
                   [&] { return agree_on_upload(client, attempt, claim, "", head_start); });
    const auto cell_at = [&](uint64_t offset) {
      const uint64_t begin = offset - offset % cell_bytes_;
      const Range& own = *std::prev(std::ranges::upper_bound(shifted, offset, {}, &Range::offset));
      const uint64_t whole = offset == begin ? (own.offset + own.bytes.size() - begin) / cell_bytes_ : 0;
      return std::pair(begin, std::min(begin + std::clamp<uint64_t>(whole, 1, kMostCellsAPart) * cell_bytes_, bytes_));
    };
    CellWriter::for_each_group(client, draft(attempt), shifted, cell_at, threads_, [&](const CellWriter& writer) {
      const s3::Upload upload = std::shared_future(agreed).get();
      writer.for_each(0, [&](size_t index, ByteView bytes) {
        client.put_part(upload, 1 + writer.cells()[index].begin / cell_bytes_, bytes);
      });
    });
  }

  s3::Upload upload_of(uint32_t attempt, const std::string& build) const {
    return only_upload_in(uploads_of(attempt, claim_of(build)));
  }

  s3::Parts whole_parts(const s3::Upload& upload) const {
    s3::Parts parts = client_.list_parts(upload);
    uint64_t bytes = 0;
    for (const auto& [number, part] : parts) {
      expect_no_part_missing((number - 1) * cell_bytes_ == bytes);
      bytes += part.bytes;
    }
    expect_no_part_missing(bytes == bytes_);
    return parts;
  }

  /// A run starts again after an upgrade, and another build may give other bits.
  bool is_published(uint32_t attempt, const std::string& build) const {
    try {
      return has_own(at(""), claim_of(build));
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::invalid || claim_in(claim_header_of(at(""))).empty()) throw;
      const bool is_empty = destination_.type.bytes() == 0;
      if (is_empty ? client_.get(at("")) != header_
                   : !client_.consists_of(at(""), whole_parts(upload_of(attempt, build))))
        throw;
      return true;
    }
  }

  const Bytes header_ = arrays::npy_header(destination_.type);
  const uint64_t bytes_ = header_.size() + destination_.type.bytes();
  const uint64_t cell_bytes_ = std::max<uint64_t>(s3::kLeastPartBytes, divide_up(bytes_, s3::kMostParts));
};

/// Each chunk is an upload. Publishing first takes the name, with attributes that hold the claim, and writes the
/// metadata last. No reader sees an array until then.
class ZarrDrafts final : public S3Drafts {
 public:
  using S3Drafts::S3Drafts;

  void expect_publishable(uint32_t attempt, const std::string& build) const override {
    const std::string claim = claim_of(build);
    if (is_published_by_any_build(attempt, claim)) return;
    if (destination_.type.bytes() == 0) client_.put(list_at(attempt, claim), codec::encode(UploadList()));
    whole_chunks(attempt, claim);
  }

  void publish(uint32_t attempt, const std::string& build) const override { publish_as(attempt, claim_of(build)); }

  void withdraw(uint32_t attempt) const override {
    stop_publishers(attempt);
    const bool may_be_named = is_naming_on_its_way(attempt);
    const std::string claim = claim_on_the_name();
    if (may_be_named && (claim.empty() || is_naming_on_its_way(attempt, kNamingAgain))) wait_for_naming();
    unless_hopeless([&] {
      if (!claim.empty() && !is_published(claim)) remove_half_made_store(attempt, claim);
    });
  }

  void discard(uint32_t attempt, bool /*may_go_on*/) const override {
    std::set<std::string> ended;
    if (const Bytes claim = client_.get(draft(attempt, kPublished)).value_or(""); !claim.empty()) {
      unless_hopeless([&] {
        for (const auto& [name, sent] : whole_chunks(attempt, claim)) ended.insert(sent.upload);
      });
    }
    discard_but(attempt, std::move(ended));
  }

 private:
  /// False if parts are missing, or another's objects are in the way.
  static bool unless_hopeless(const std::function<void()>& work) {
    try {
      work();
      return true;
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::not_found && error.kind() != ErrorKind::invalid) throw;
      return false;
    }
  }

  void stop_publishers(uint32_t attempt) const {
    for (uint32_t each = attempt; each > 0; --each) {
      // In this order no publisher, however slow, can add a chunk or the metadata afterwards: see `write_once`.
      remove_all(list_at(each, fmt::format("{:016x}", destination_.mark)));
      abort_uploads_but(each, {});
    }
  }

  std::string claim_on_the_name() const {
    return claim_in(client_.get(at(kZarrAttributes)).value_or("") + claim_header_of(at(kZarrMetadata)));
  }

  /// By the clock that judges signatures, and never ahead of it. An answer's `Date` may be a balancer's.
  s3::WallTime servers_time(uint32_t attempt) const {
    client_.put(draft(attempt, kClock), kClock);
    const std::vector<s3::Listed> listed = client_.list(draft(attempt, kClock));
    if (listed.empty()) fail(ErrorKind::unavailable, "its draft was removed just now");
    return listed.front().modified;
  }

  bool is_recent(uint32_t attempt, const s3::Listed& note) const {
    return servers_time(attempt) < note.modified + kOnItsWayFor + s3::kMostSkew;
  }

  bool is_naming_on_its_way(uint32_t attempt, const char* kind = kNaming) const {
    for (uint32_t each = attempt; each > 0; --each) {
      for (const s3::Listed& note : client_.list(draft(each, kind))) {
        if (is_recent(attempt, note)) return true;
      }
    }
    return false;
  }

  [[noreturn]] static void wait_for_naming() {
    fail(ErrorKind::unavailable, "a write that takes its name may be on its way");
  }

  /// Every run that has this path finds it.
  s3::Object notice_of_removal(const std::string& name = "") const {
    const Destination any_run{.mark = XXH3_64bits(destination_.path.data(), destination_.path.size())};
    return s3::parse_object(
        fmt::format("{}/{}/removing-{}", folder_of(destination_.path), any_run.draft_name(kProbe), name));
  }

  void expect_no_removal_on_its_way(uint32_t attempt) const {
    for (const s3::Listed& notice : client_.list(notice_of_removal())) {
      if (is_recent(attempt, notice))
        fail(ErrorKind::unavailable, "a half-made store is still being removed from there");
      client_.remove({at("").bucket, notice.key});
    }
  }

  bool has_a_later_draft(uint32_t attempt) const {
    s3::Object all = draft(attempt);
    all.key.erase(all.key.rfind('-') + 1);
    return std::ranges::any_of(client_.list(all), [&](const s3::Listed& each) {
      return std::strtoul(&each.key[all.key.size()], nullptr, 10) > attempt;
    });
  }

  /// False if the store is no longer this attempt's and half made.
  ///
  /// A removal that came late could hit the next store of this name, which would then read as zeros. So each is signed,
  /// for a short time, before a notice is put up, and is sent only if the store is still the old one after that. A
  /// publisher waits until the notice has gone, which says that all were answered, or has outlived them.
  bool remove_own(uint32_t attempt, const std::string& claim, std::span<const s3::Object> objects) const {
    std::vector<std::function<void()>> removals;
    const s3::Validity validity{servers_time(attempt), kOnItsWayFor};
    for (const s3::Object& object : objects) removals.push_back(client_.prepare_removal(object, validity));
    const s3::Object notice = notice_of_removal(std::to_string(random_mark()));
    client_.put(notice, claim);
    const bool is_due = !has_a_later_draft(attempt) && !client_.find(at(kZarrMetadata)) &&
                        client_.get(at(kZarrAttributes)) == attributes_of(claim);
    parallel_for(is_due ? objects.size() : 0, kSmallRequestsAtOnce, [&](size_t index) {
      if (objects[index] == at(kZarrAttributes) || bears(objects[index], claim)) removals[index]();
    });
    client_.remove(notice);
    return is_due;
  }

  bool bears(const s3::Object& object, const std::string& claim) const {
    bool is_own = false;
    unless_hopeless([&] { is_own = has_own(object, claim); });
    return is_own;
  }

  /// The attributes go last, since they say whose the rest is.
  void remove_half_made_store(uint32_t attempt, const std::string& claim) const {
    std::vector<s3::Object> chunks;
    for (const s3::Listed& each : client_.list(s3::parse_object(destination_.path + "/"))) {
      if (each.key != at(kZarrAttributes).key) chunks.push_back({at("").bucket, each.key});
    }
    for (size_t first = 0; first < chunks.size(); first += kSmallRequestsAtOnce) {
      if (!remove_own(attempt, claim,
                      std::span(chunks).subspan(first, std::min(kSmallRequestsAtOnce, chunks.size() - first))))
        return;
    }
    remove_own(attempt, claim, std::array{at(kZarrAttributes)});
  }

  static std::string attributes_of(const std::string& claim) { return fmt::format(R"({{"loomsplit": "{}"}})", claim); }

  void write_with(const s3::Client& client, uint32_t attempt, const std::string& claim,
                  std::span<const Range> ranges) const override {
    const auto cell_at = [&](uint64_t offset) {
      const ZarrChunks::Chunk chunk = chunks_.at(offset);
      return std::pair(chunk.begin, chunk.end);
    };
    CellWriter::for_each_group(client, draft(attempt), ranges, cell_at, threads_,
                               [&](const CellWriter& writer) { write_chunks(client, attempt, claim, writer); });
  }

  void write_chunks(const s3::Client& client, uint32_t attempt, const std::string& claim,
                    const CellWriter& writer) const {
    const auto list_of = [&](const std::string& kind) {
      return list_at(attempt, fmt::format("{}-{}", kind, writer.cells().front().own.front().offset));
    };
    UploadList list;
    std::vector<UploadList::iterator> entries;
    for (const Cell& cell : writer.cells()) entries.push_back(list.emplace(chunks_.at(cell.begin).name, Sent()));
    parallel_for(entries.size(), 2 * threads_, [&](size_t index) {
      entries[index]->second.upload = client.begin_upload(at(entries[index]->first), {{kClaimHeader, claim}}).id;
    });
    const auto write_chunk = [&](size_t index, ByteView bytes) {
      auto& [name, sent] = *entries[index];
      sent.etag = client.put_part({at(name), sent.upload}, 1, bytes).etag;
    };
    // The first list is for whoever discards the draft, if this worker dies.
    side_by_side([&, planned = codec::encode(list)] { client.put(list_of("planned"), planned); },
                 [&] { writer.for_each(chunks_.file_bytes(), write_chunk); });
    client.put(list_of(claim), codec::encode(list));
  }

  std::vector<UploadList::value_type> whole_chunks(uint32_t attempt, const std::string& claim) const {
    const UploadList written = uploads_of(attempt, claim);
    std::vector<UploadList::value_type> all;
    for (uint64_t offset = 0; std::cmp_less(offset, destination_.type.bytes()); offset = chunks_.at(offset).end) {
      const auto found = written.find(chunks_.at(offset).name);
      expect_no_part_missing(found != written.end());
      all.push_back(*found);
    }
    return all;
  }

  bool has_the_name(const std::string& claim) const {
    const std::optional<Bytes> attributes = client_.get(at(kZarrAttributes));
    if (attributes && *attributes != attributes_of(claim)) refuse_to_replace();
    return attributes.has_value();
  }

  bool is_published(const std::string& claim) const {
    try {
      expect_room();
      return false;
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::invalid) throw;
      if (has_the_name(claim)) return has_own(at(kZarrMetadata), claim);
      if (has_own(at(kZarrMetadata), claim)) take_back_unless_whole(claim);
      throw;
    }
  }

  /// A run starts again after an upgrade, and another build may give other bits. So a store that one has begun is
  /// removed, and a whole one is compared.
  bool is_published_by_any_build(uint32_t attempt, const std::string& claim) const {
    try {
      return is_published(claim);
    } catch (const Error& error) {
      const std::string earlier = error.kind() == ErrorKind::invalid ? claim_on_the_name() : "";
      if (earlier.empty() || earlier == claim) throw;
      stop_publishers(attempt - 1);
      if (!is_published(earlier)) {
        remove_half_made_store(attempt, earlier);
        return is_published(claim);
      }
      if (client_.get(at(kZarrMetadata)) != chunks_.metadata()) throw;
    }
    const std::vector<UploadList::value_type> all = whole_chunks(attempt, claim);
    parallel_for(all.size(), threads_, [&](size_t index) {
      const s3::Version part{static_cast<uint64_t>(chunks_.file_bytes()), all[index].second.etag};
      if (!client_.consists_of(at(all[index].first), {{1, part}})) refuse_to_replace();
    });
    return true;
  }

  /// A plain `PUT` may take effect at any time, even once the user has removed the store. But an attempt has one upload
  /// for each name, which ends once, at the latest when it is discarded. False as for `complete`.
  bool write_once(uint32_t attempt, const std::string& claim, const std::string& name, ByteView contents) const {
    const s3::Upload upload = agree_on_upload(client_, attempt, claim, name);
    return complete(upload, [&] {
      s3::Parts parts{{1, client_.put_part(upload, 1, contents)}};
      // A publisher that was paused may have begun it after the draft had gone.
      expect_no_part_missing(!client_.list(list_at(attempt, claim)).empty() && client_.find(at(kZarrAttributes)));
      return parts;
    });
  }

  /// A plain `PUT` can't be recalled, and a late one would take the name again once the user has freed it. So it is
  /// signed for a short time, before a note is put up, and nothing follows until each try has landed, failed or
  /// expired.
  /// False if the name was taken meanwhile.
  bool write_attributes(uint32_t attempt, const std::string& claim) const {
    const bool may_be_named = is_naming_on_its_way(attempt);
    const bool is_named = has_the_name(claim);
    if (may_be_named && (!is_named || is_naming_on_its_way(attempt, kNamingAgain))) wait_for_naming();
    if (is_named) return true;
    const auto create =
        client_.prepare_creation(at(kZarrAttributes), attributes_of(claim), {servers_time(attempt), kOnItsWayFor});
    client_.put(draft(attempt, kNaming), claim);
    // Nothing comes between the tries, so that a balancer gives them to different nodes.
    constexpr int kMostTries = 4;
    std::optional<bool> is_new;
    int unanswered = 0;
    for (int tries = 1; !is_new.has_value(); ++tries) {
      try {
        is_new = create();
      } catch (const Error& error) {
        const bool may_pass = error.kind() == ErrorKind::unavailable;
        if (may_pass && dynamic_cast<const s3::TurnedAway*>(&error) == nullptr) ++unanswered;
        if (may_pass && tries < kMostTries) continue;
        if (unanswered == 0) client_.remove(draft(attempt, kNaming));
        if (unanswered > 1) client_.put(draft(attempt, kNamingAgain), claim);
        throw;
      }
    }
    if (unanswered <= (*is_new ? 0 : 1)) return *is_new;
    client_.put(draft(attempt, kNamingAgain), claim);
    wait_for_naming();
  }

  /// False if the array has been published meanwhile. Other programs write the metadata first, and no attributes.
  bool take_the_name(uint32_t attempt, const std::string& claim) const {
    const bool is_own = write_attributes(attempt, claim);
    client_.remove(draft(attempt, kNaming));
    expect_no_part_missing(is_own || has_the_name(claim));
    try {
      return !has_own(at(kZarrMetadata), claim);
    } catch (const Error& error) {
      if (error.kind() == ErrorKind::invalid) client_.remove(at(kZarrAttributes));
      throw;
    }
  }

  /// The user may remove a store that looks half made.
  bool has_all_chunks() const {
    std::map<std::string, uint64_t> sizes;
    for (const s3::Listed& each : client_.list(s3::parse_object(destination_.path + "/")))
      sizes[each.key] = each.version.bytes;
    for (uint64_t offset = 0; std::cmp_less(offset, destination_.type.bytes()); offset = chunks_.at(offset).end) {
      if (std::cmp_not_equal(sizes[at(chunks_.at(offset).name).key], chunks_.file_bytes())) return false;
    }
    return true;
  }

  /// For metadata without its attributes. The store may have been removed while that was on its way, and then reads as
  /// zeros. Or its user has just changed the attributes.
  void take_back_unless_whole(const std::string& claim) const {
    const bool is_whole = has_all_chunks();
    if (!is_whole && has_own(at(kZarrMetadata), claim)) client_.remove(at(kZarrMetadata));
    expect_no_part_missing(is_whole);
  }

  void write_metadata(uint32_t attempt, const std::string& claim) const {
    expect_no_part_missing(write_once(attempt, claim, kZarrMetadata, chunks_.metadata()) ||
                           has_own(at(kZarrMetadata), claim));
    if (client_.get(at(kZarrAttributes)) != attributes_of(claim)) take_back_unless_whole(claim);
  }

  void publish_as(uint32_t attempt, const std::string& claim) const {
    if (is_published_by_any_build(attempt, claim)) return;
    const std::vector<UploadList::value_type> all = whole_chunks(attempt, claim);
    expect_no_removal_on_its_way(attempt);
    if (take_the_name(attempt, claim)) complete_store(attempt, claim, all);
  }

  /// A publisher that was held up may take the name again after the user has removed the store.
  void give_back_an_empty_name(const std::string& claim) const {
    const s3::Page page = client_.list_page(s3::parse_object(destination_.path + "/"), "", 2);
    if (page.objects.size() == 1 && page.next.empty() && client_.get(at(kZarrAttributes)) == attributes_of(claim))
      client_.remove(at(kZarrAttributes));
  }

  void complete_store(uint32_t attempt, const std::string& claim,
                      const std::vector<UploadList::value_type>& all) const {
    try {
      complete_chunks(attempt, claim, all);
    } catch (const Error& error) {
      if (error.kind() == ErrorKind::not_found) give_back_an_empty_name(claim);
      throw;
    }
    write_metadata(attempt, claim);
  }

  void complete_chunks(uint32_t attempt, const std::string& claim,
                       const std::vector<UploadList::value_type>& all) const {
    parallel_for(all.size(), kSmallRequestsAtOnce, [&](size_t index) {
      const s3::Upload upload{at(all[index].first), all[index].second.upload};
      const auto parts = [&] { return s3::Parts{{1, {.etag = all[index].second.etag}}}; };
      if (complete(upload, parts)) return;
      expect_no_part_missing(has_own(upload.object, claim));
      client_.abort(upload);
    });
    side_by_side([&] { expect_no_part_missing(has_all_chunks()); },
                 [&] { client_.put(draft(attempt, kPublished), claim); });
  }

  const ZarrChunks chunks_{destination_.type};
};

}  // namespace

std::unique_ptr<Drafts> drafts_on_s3(const s3::Client& client, const Destination& destination, size_t cores) {
  if (destination.is_zarr()) return std::make_unique<ZarrDrafts>(client, destination, cores);
  return std::make_unique<NpyDrafts>(client, destination, cores);
}

}  // namespace loomsplit::files
