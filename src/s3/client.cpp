#include "s3/client.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/time/time.h>
#include <openssl/evp.h>
#include <xxhash.h>

#include <set>

#include "s3/xml.h"

namespace loomsplit::s3 {
namespace {

constexpr int kPartial = 206, kConditionFailed = 412, kPastTheEnd = 416;

void expect_sense(bool ok) {
  if (!ok) fail(ErrorKind::unavailable, "the S3 server's answer makes no sense");
}

Reply successful(Reply reply) {
  if (!reply.ok()) throw reply.error();
  return reply;
}

Document document_in(Reply reply, std::string_view root) {
  Document document = parse_xml(successful(std::move(reply)).body);
  expect_sense(document.root == root);
  return document;
}

uint64_t number_in(const std::string& text) {
  uint64_t number = 0;
  expect_sense(absl::SimpleAtoi(text, &number));
  return number;
}

/// Where the next page starts, or nothing.
std::string continuation(Document& page, const std::string& field, const std::string& last) {
  if (page.fields["IsTruncated"] != "true") return "";
  expect_sense(!page.fields[field].empty() && page.fields[field] != last);
  return page.fields[field];
}

/// A missing bucket, or a proxy's 404, must not pass for a missing object.
bool is_absent(const Reply& reply) { return reply.code == "NoSuchKey"; }

std::map<std::string, std::string> condition_for(Replace replace) {
  if (replace == Replace::yes) return {};
  return {{"if-none-match", "*"}};
}

/// TCP's checksum lets damage pass, and S3 has none for a range.
class Readings {
 public:
  explicit Readings(const Server& server) : is_guarded_(is_guarded(server)) {}

  bool confirm(ByteView bytes, const Version& version, EtagsAreChecksums* siblings = nullptr) {
    constexpr size_t kMost = 8;
    if (is_guarded_) return true;
    const bool may_be_checksum = bytes.size() == version.bytes && looks_like_md5(version.etag);
    if (may_be_checksum && is_md5_of(bytes, version.etag)) {
      if (siblings != nullptr) *siblings = true;
      return true;
    }
    const bool is_repeat = !seen_.emplace(XXH3_64bits(bytes.data(), bytes.size()), version.bytes, version.etag).second;
    const bool is_refuted = may_be_checksum && siblings != nullptr && *siblings;
    if (is_repeat && !is_refuted) return true;
    if (++tries_ == kMost) fail(ErrorKind::unavailable, "the S3 server's answers are damaged on their way");
    return false;
  }

 private:
  static bool looks_like_md5(std::string_view etag) {
    constexpr size_t kDigits = 32;
    const auto is_digit = [](char each) { return absl::ascii_isxdigit(each) && !absl::ascii_isupper(each); };
    return etag.size() == kDigits + 2 && std::ranges::all_of(etag.substr(1, kDigits), is_digit);
  }

  static bool is_md5_of(ByteView bytes, const std::string& etag) {
    Bytes md5;
    return absl::Base64Unescape(checksum_of(bytes), &md5) && etag == '"' + absl::BytesToHexString(md5) + '"';
  }

  const bool is_guarded_;
  size_t tries_ = 0;
  std::set<std::tuple<uint64_t, uint64_t, std::string>> seen_;
};

}  // namespace

Sign signing_with(std::shared_ptr<const Link> link, Keys keys, std::chrono::seconds lifetime) {
  Signer signer(link->server(), std::move(keys));
  return [link = std::move(link), signer = std::move(signer), lifetime](const Request& request) {
    const WallTime told = link->now(), own = WallTime::clock::now();
    if (const std::optional<WallTime> known = link->judges_time())
      return signer.sign(request, std::clamp(*known, std::min(told, own), std::max(told, own)), lifetime);
    const auto apart = std::chrono::floor<std::chrono::seconds>(std::chrono::abs(told - own));
    if (apart > std::chrono::days(1)) return signer.sign(request, told, lifetime);
    return signer.sign(request, std::min(told, own), lifetime + apart);
  };
}

Client Client::stopped_by(const std::stop_token& stop) const {
  Client copy = *this;
  copy.patience_.stop = stop;
  return copy;
}

Client Client::only_at(Nodes nodes) const {
  Client copy = *this;
  copy.patience_.only_at = std::move(nodes);
  return copy;
}

/// The answer to a `HEAD` wouldn't say what is missing.
std::optional<Version> Client::find(const Object& object) const {
  char first = 0;
  return read_unchecked(object, 0, {&first, 1});
}

std::optional<Bytes> Client::get(const Object& object) const {
  for (Readings readings(link_->server());;) {
    Reply reply = send({{"GET", object}});
    if (is_absent(reply)) return std::nullopt;
    reply = successful(std::move(reply));
    if (readings.confirm(reply.body, {reply.body.size(), reply.headers["etag"]})) return std::move(reply.body);
  }
}

std::optional<Version> Client::read(const Object& object, uint64_t offset, std::span<char> out, const std::string& etag,
                                    EtagsAreChecksums* siblings) const {
  for (Readings readings(link_->server());;) {
    bool is_encrypted = false;  // Its ETag may then be anything.
    std::optional<Version> version = read_once(object, offset, out, etag, is_encrypted);
    if (!version || version->bytes <= offset) return version;
    const ByteView bytes(out.data(), std::min<size_t>(out.size(), version->bytes - offset));
    if (readings.confirm(bytes, *version, is_encrypted ? nullptr : siblings)) return version;
  }
}

std::optional<Version> Client::read_unchecked(const Object& object, uint64_t offset, std::span<char> out,
                                              const std::string& etag) const {
  bool is_encrypted = false;
  return read_once(object, offset, out, etag, is_encrypted);
}

std::optional<Version> Client::read_once(const Object& object, uint64_t offset, std::span<char> out,
                                         const std::string& etag, bool& is_encrypted) const {
  Call call{{"GET", object}, {{"range", fmt::format("bytes={}-{}", offset, offset + out.size() - 1)}}, {}, out};
  if (!etag.empty()) call.headers["if-match"] = etag;
  Reply reply = send(call);
  if (is_absent(reply)) return std::nullopt;
  if (reply.status == kConditionFailed) throw Changed();
  const bool is_past_the_end = reply.status == kPastTheEnd;
  reply = successful(is_past_the_end ? send({{"HEAD", object}}) : std::move(reply));

  is_encrypted = reply.headers.contains("x-amz-server-side-encryption");
  const bool is_partial = reply.status == kPartial;
  const std::string& range = reply.headers["content-range"];
  const uint64_t sent = reply.body.empty() ? number_in(reply.headers["content-length"]) : reply.body.size();
  const Version version{is_partial ? number_in(range.substr(range.find('/') + 1)) : sent, reply.headers["etag"]};
  const uint64_t count = std::min<uint64_t>(out.size(), version.bytes - std::min(offset, version.bytes));
  if ((!etag.empty() && version.etag != etag) || (is_past_the_end && count > 0)) throw Changed();
  if (count == 0) return version;
  expect_sense(sent == count && (is_partial ? range.starts_with(fmt::format("bytes {}-", offset)) : offset == 0));
  std::ranges::copy(reply.body, out.begin());
  return version;
}

bool Client::consists_of(const Object& object, const Parts& parts) const {
  constexpr uint64_t kPieceBytes = 8 << 20, kMd5Bytes = 16;
  const std::optional<Version> whole = find(object);
  if (!whole) return false;
  const std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> hash(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  uint64_t offset = 0;
  Bytes piece, md5(kMd5Bytes, '\0');
  for (const auto& [number, part] : parts) {
    ensure(hash && EVP_DigestInit(hash.get(), EVP_md5()) == 1, "MD5 failed");
    for (const uint64_t end = offset + part.bytes; offset < end; offset += piece.size()) {
      piece.resize(std::min(kPieceBytes, end - offset));
      if (end > whole->bytes || !read(object, offset, piece, whole->etag)) return false;
      EVP_DigestUpdate(hash.get(), piece.data(), piece.size());
    }
    EVP_DigestFinal(hash.get(), reinterpret_cast<uint8_t*>(md5.data()), nullptr);
    if (part.etag.find(absl::BytesToHexString(md5)) == std::string::npos) return false;
  }
  return offset == whole->bytes;
}

bool Client::put(const Object& object, ByteView bytes, Replace replace) const {
  Reply reply = send({.request = {"PUT", object, {}, condition_for(replace)}, .body = bytes});
  return reply.status != kConditionFailed && successful(std::move(reply)).ok();
}

void Client::remove(const Object& object) const {
  if (Reply reply = send({{"DELETE", object}}); !is_absent(reply)) successful(std::move(reply));
}

Client Client::for_one_try(const Request& request) const {
  const auto once = [url = sign_(request), is_sent = false](const Request& /*request*/) mutable {
    if (std::exchange(is_sent, true)) fail(ErrorKind::unavailable, "the S3 server didn't answer a change");
    return url;
  };
  return {link_,
          once,
          {.silence = patience_.silence,
           .retrying = {},
           .stop = patience_.stop,
           .has_one_try = true,
           .only_at = patience_.only_at}};
}

std::function<void()> Client::prepare_removal(const Object& object, const Validity& validity) const {
  return [object, client = for_one_try(limited({"DELETE", object}, validity))] { client.remove(object); };
}

std::function<bool()> Client::prepare_creation(const Object& object, Bytes bytes, const Validity& validity) const {
  Request request{"PUT", object, {}, condition_for(Replace::no)};
  request.headers[kChecksumHeader] = checksum_of(bytes);
  return [object, bytes = std::move(bytes), client = for_one_try(limited(request, validity))] {
    return Client(client).put(object, bytes, Replace::no);  // Each copy has one try.
  };
}

Page Client::list_page(const Object& prefix, const std::string& from, uint32_t most) const {
  Request request{"GET", {prefix.bucket}};
  request.query = {{"list-type", "2"}, {"prefix", prefix.key}, {"max-keys", std::to_string(most)}};
  if (!from.empty()) request.query["continuation-token"] = from;
  Document document = document_in(send({request}), "ListBucketResult");
  Page page{.next = continuation(document, "NextContinuationToken", from)};
  for (Fields& entry : document.lists["Contents"]) {
    absl::Time modified;
    expect_sense(absl::ParseTime(absl::RFC3339_full, entry["LastModified"], &modified, nullptr));
    page.objects.push_back({entry["Key"], {number_in(entry["Size"]), entry["ETag"]}, absl::ToChronoTime(modified)});
  }
  return page;
}

std::vector<Listed> Client::list(const Object& prefix, uint32_t page) const {
  std::vector<Listed> all;
  Page last;
  do {
    last = list_page(prefix, last.next, page);
    std::ranges::move(last.objects, std::back_inserter(all));
  } while (!last.next.empty());
  return all;
}

Upload Client::begin_upload(const Object& object, const std::map<std::string, std::string>& headers) const {
  Document document =
      document_in(send({{"POST", object, {{"uploads", ""}}, headers}}), "InitiateMultipartUploadResult");
  expect_sense(!document.fields["UploadId"].empty());
  return {object, document.fields["UploadId"]};
}

Version Client::put_part(const Upload& upload, uint32_t number, ByteView bytes) const {
  const Request request{"PUT", upload.object, {{"partNumber", std::to_string(number)}, {"uploadId", upload.id}}};
  return {bytes.size(), successful(send({.request = request, .body = bytes})).headers["etag"]};
}

bool Client::complete(const Upload& upload, const Parts& parts, Replace replace) const {
  std::string body = "<CompleteMultipartUpload>";
  for (const auto& [number, part] : parts)
    body += fmt::format("<Part><PartNumber>{}</PartNumber><ETag>{}</ETag></Part>", number, escape_xml(part.etag));
  body += "</CompleteMultipartUpload>";
  const Request request{"POST", upload.object, {{"uploadId", upload.id}}, condition_for(replace)};
  Reply reply = send({.request = request, .body = body});
  if (reply.status == kConditionFailed || reply.code == "PreconditionFailed") return false;
  document_in(std::move(reply), "CompleteMultipartUploadResult");
  return true;
}

void Client::abort(const Upload& upload) const {
  if (upload.id.empty()) return;  // A server might take that for the removal of the object.
  Reply reply = send({{"DELETE", upload.object, {{"uploadId", upload.id}}}});
  if (reply.code != "NoSuchUpload") successful(std::move(reply));
}

Parts Client::list_parts(const Upload& upload, uint32_t page) const {
  Request request{"GET", upload.object, {{"uploadId", upload.id}, {"max-parts", std::to_string(page)}}};
  Parts parts;
  for (std::string& marker = request.query["part-number-marker"] = "0"; !marker.empty();) {
    Document document = document_in(send({request}), "ListPartsResult");
    for (Fields& entry : document.lists["Part"])
      parts[number_in(entry["PartNumber"])] = {number_in(entry["Size"]), entry["ETag"]};
    marker = continuation(document, "NextPartNumberMarker", marker);
  }
  return parts;
}

}  // namespace loomsplit::s3
