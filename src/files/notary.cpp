#include "files/notary.h"

#include <thread>

#include "base/codec.h"
#include "base/sleep.h"
#include "files/pass.h"
#include "files/storage.h"
#include "files/zarr_chunks.h"
#include "net/rpc.h"
#include "s3/examiner.h"
#include "s3/lender.h"

namespace loomsplit::files {
namespace {

constexpr std::string_view kHeading = "loomsplit notary 1\n";
/// An attempt loads its inputs when it starts.
constexpr auto kReadableFor = std::chrono::hours(24);
constexpr auto kUrlsLast = std::chrono::minutes(15);
constexpr Duration kAskTimeEvery = std::chrono::minutes(10), kAskTimeAgainAfter = std::chrono::seconds(1);
constexpr Duration kLongestAnswer = std::chrono::seconds(3);
/// For all submissions to one bucket. Publishing waits for the rest.
constexpr Duration kLongestExam = std::chrono::seconds(10);

struct Question {
  Bytes pass;
  std::optional<s3::Request> request;

  void serialize(auto& archive) { archive(pass, request); }
};

/// Passes and signatures go by the server's clock, which even a refusal tells.
void keep_time(const std::stop_token& stop, const std::shared_ptr<s3::Link>& link) {
  const s3::Sign unsigned_root = [](const s3::Request& /*request*/) { return "/"; };
  for (Duration pause{}; sleep_for(pause, stop);) {
    try {
      link->send({{"HEAD"}}, unsigned_root, {.stop = stop});
      pause = kAskTimeEvery;
    } catch (const std::exception&) {
      pause = kAskTimeAgainAfter;
    }
  }
}

s3::Object scratch_beside(const Destination& output) {
  return s3::parse_object(fmt::format("{}/{}/", folder_of(output.path), output.draft_name(0)));
}

bool bears_a_claim(const s3::Client& client, const std::string& path) {
  const s3::Object object = s3::parse_object(path.ends_with(".zarr") ? path + "/" + kZarrMetadata : path);
  return client.send({{"HEAD", object}}).headers.contains(kClaimHeader);
}

class Notaries {
 public:
  Notaries(const std::vector<net::Address>& addresses, const net::Credentials& credentials) {
    for (const net::Address& address : addresses) lines_.emplace_back(address, credentials);
  }

  /// One may lack the keys, or have new ones, so a refusal counts only if all that answer agree.
  Bytes ask(const Question& question) {
    const Bytes message = Bytes(kHeading) + codec::encode(question);
    Error failure(ErrorKind::unavailable, "there is no coordinator");
    for (size_t first = turn_, turn = first; turn < first + lines_.size(); turn_ = ++turn) {
      try {
        return lines_[turn % lines_.size()].call(message, kLongestAnswer);
      } catch (const Error& error) {
        if (failure.kind() == ErrorKind::unavailable) failure = error;
      }
    }
    throw failure;
  }

  std::shared_ptr<s3::Link> link() {
    const auto server = codec::decode<s3::Server>(ask({}));
    const std::lock_guard lock(mutex_);
    if (!link_ || link_->server() != server) link_ = std::make_shared<s3::Link>(server);
    return link_;
  }

 private:
  std::deque<net::RpcClient> lines_;
  std::atomic<size_t> turn_ = static_cast<uint32_t>(random_mark());
  std::mutex mutex_;
  std::shared_ptr<s3::Link> link_;
};

}  // namespace

struct Notary::Office {
  std::shared_ptr<s3::Link> link;
  s3::Sign sign;
  std::unique_ptr<s3::Lender> lender;
  Bytes key;  ///< Of passes.
  std::vector<std::string> own;
  bool lacks_word_on_http = false;
  std::unique_ptr<s3::Examiner> examiner =
      std::make_unique<s3::Examiner>(s3::Client(link, sign), s3::Duties::publishing);
  std::jthread timekeeper{keep_time, link};
};

Notary::Notary(const s3::Account& account, std::vector<std::string> own) {
  const auto link = std::make_shared<s3::Link>(account.server);
  office_ = std::make_shared<Office>(
      Office{link, s3::signing_with(link, account.keys), std::make_unique<s3::Lender>(link, account, kUrlsLast),
             s3::hmac(account.keys.secret_key, kHeading), std::move(own), s3::lacks_word_on_http(account)});
}

const Notary::Office& Notary::office() const {
  require(office_ != nullptr, "this cluster has no S3 server: its admin can name one, as with `loomsplit up --s3`");
  return *office_;
}

s3::Client Notary::client() const { return {office().link, office().sign}; }

s3::Client Notary::publisher(const Destination& output, const std::stop_token& stop) const {
  const auto sound_nodes = [&] { return office().examiner->sound_nodes(scratch_beside(output), stop); };
  const Storage storage({}, {}, output.path, [] {});
  return client().stopped_by(stop).only_at(naming("write", {output.path}, [&] { return storage.blame(sound_nodes); }));
}

void Notary::expect_not_own(const std::string& path) const {
  if (lies_in_any(path, office().own)) refuse_as_own();
}

void Notary::expect_readable(const Access& access, const std::string& path) const {
  if (!is_on_s3(path)) return;
  naming("read", {path}, [&] {
    if (!access.is_owner && !lies_in_any(path, access.readable) && !lies_in_any(path, access.writable))
      refuse_as_unlisted();
    expect_not_own(path);
  });
}

void Notary::expect_writable(const Access& access, const std::string& path) const {
  if (!is_on_s3(path)) return;
  naming("write", {path}, [&] {
    if (!access.is_owner && !lies_in_any(folder_of(path), access.writable)) refuse_as_unlisted();
    expect_not_own(path);
  });
}

void Notary::expect_safe_to_write(const Destination& output, const std::stop_token& stop) const {
  const std::string draft = folder_of(output.path) + "/" + output.draft_name(0);
  try {
    naming("write", {output.path}, [&] { office().lender->expect_safe_to_write(s3::parse_object(draft)); });
  } catch (const Error& error) {
    // The run can wait for a server that takes no writes just now, and no write is signed until it has been tried.
    if (error.kind() != ErrorKind::unavailable) throw;
    return;
  }
  // Likewise nothing is published until a node has passed.
  naming("write", {output.path},
         [&] { office().examiner->expect_no_flaw(scratch_beside(output), stop, kLongestExam); });
}

void Notary::expect_checked(const std::string& path) const {
  if (!is_on_s3(path) || !office().lacks_word_on_http) return;
  naming("read", {path},
         [] { fail(ErrorKind::denied, "{}: an admin must {}", s3::kHttpIsUnchecked, s3::kHowToAcceptHttp); });
}

void Notary::expect_checked_or_an_output(const std::string& path, const std::stop_token& stop) const {
  if (!is_on_s3(path) || !office().lacks_word_on_http) return;
  if (!naming("read", {path}, [&] { return bears_a_claim(client().stopped_by(stop), path); })) expect_checked(path);
}

std::optional<std::string> Notary::lacking_setting() const {
  if (!office_ || !office_->lacks_word_on_http) return std::nullopt;
  return fmt::format("inputs on S3 are refused, since {}: {}", s3::kHttpIsUnchecked, s3::kHowToAcceptHttp);
}

Bytes Notary::pass_to_read(const std::string& path) const { return pass_for({.inputs = {{0, {{path}}}}}, 0); }

Bytes Notary::pass_for(const WorkerFiles& files, uint32_t attempt) const {
  Pass pass;
  for (const auto& [array, input] : files.inputs) {
    if (is_on_s3(input.reference.path)) pass.inputs.push_back(input.reference.path);
  }
  for (const auto& [array, output] : files.outputs) {
    if (!is_on_s3(output.path)) continue;
    pass.outputs.push_back(output.path);
    pass.drafts.push_back(folder_of(output.path) + "/" + output.draft_name(attempt));
  }
  if (!office_ || (pass.inputs.empty() && pass.outputs.empty())) return "";
  pass.readable_until = office_->link->now() + kReadableFor;
  return pass.sealed_with(office_->key);
}

std::optional<Bytes> Notary::answer(ByteView message) const {
  if (!message.starts_with(kHeading)) return std::nullopt;
  const auto [sealed, request] = codec::decode<Question>(message.substr(kHeading.size()));
  const s3::Link& link = *office().link;
  if (!request) return codec::encode(link.server());
  const Pass pass = Pass::unsealed(sealed, office().key);
  if (!pass.covers(*request)) fail(ErrorKind::denied, "a worker uses only the objects that its orders name");
  expect_not_own(to_string(request->object));
  pass.expect_current(*request, link.now());
  return office().lender->sign(*request);
}

Machine::Connect signing_at(const std::vector<net::Address>& addresses, const net::Credentials& credentials) {
  return [notaries = std::make_shared<Notaries>(addresses, credentials)](const Access& access) {
    const std::shared_ptr<s3::Link> link = notaries->link();
    return s3::Client(link, [notaries, link, pass = access.pass](const s3::Request& request) {
      // Even a refusal shows that the server is there.
      return request.object.bucket.empty() ? "/" : notaries->ask({pass, request});
    });
  };
}

}  // namespace loomsplit::files
