#include "files/reader.h"

#include <absl/cleanup/cleanup.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cmath>
#include <csignal>
#include <cstring>

#include "base/parallel.h"
#include "base/system.h"
#include "files/launcher.h"

namespace loomsplit::files {
namespace {

/// The processor time that one answer may take, what each chunk adds, and the speed of the slowest codec.
constexpr double kSecondsAnAnswer = 10, kSecondsAChunk = 1e-4, kLeastBytesASecond = 2e6;
constexpr double kMostSecondsForChunks = 60;
/// For a read that gives no byte. A file may have to come from tape.
constexpr Duration kLongestWait = std::chrono::minutes(2);
constexpr Duration kLongestIdleGrant = std::chrono::seconds(3);
constexpr int kCheckEveryMs = 100;
/// Of processor time. A call that hangs takes a little whenever the system tries its server again.
constexpr double kLeastSecondsOfWork = 0.01;
/// Libraries reserve more addresses than they use, as when they double a buffer.
constexpr uint64_t kAddressesAByte = 3;
/// Whatever a parser says.
constexpr uint64_t kMostParserBytes = 3 * kMaxGrainBytes;
/// A read that took no more leaves its pages to the next, unless that has to wait.
constexpr uint64_t kMostReusedBytes = 64 << 20;

/// Of a tile that is one range of an object, and of the tiles that one core reads at once.
constexpr int64_t kSlabBytes = kMostFetchedBytes, kBytesAtOnce = 2 * kSlabBytes;
constexpr size_t kMostReadersACore = 8;
/// Of the ranges that opening an object fetches.
constexpr size_t kMostKept = 64, kMostKeptBytes = 64 << 10;

/// Smaller chunks of one object are fetched with their neighbours, which writers mostly put in row-major order.
constexpr int64_t kLeastLoneChunkBytes = 512 << 10;

Tiling tiling_of_an_object(const Tiling& usual, const Shape& grain) {
  Tiling slabs = usual;
  for (size_t axis = 0; axis < grain.size(); ++axis)
    slabs.tile[axis] = std::clamp<int64_t>(grain[axis], 1, usual.tile[axis]);
  if (slabs.tile_bytes() >= kLeastLoneChunkBytes) return usual;
  for (size_t axis = grain.size(); axis-- > 0;)
    slabs.tile[axis] =
        std::clamp<int64_t>(usual.type.shape[axis], 1, kSlabBytes / slabs.tile_bytes() * slabs.tile[axis]);
  return slabs;
}

Descriptor make_memory() {
  Descriptor memory(memfd_create("tile", MFD_CLOEXEC));
  if (!memory) fail_with_errno("make memory to share");
  return memory;
}

void grow(const Descriptor& memory, std::optional<SharedBytes>& mapped, size_t bytes) {
  if (mapped && mapped->span().size() >= bytes) return;
  if (ftruncate(memory.get(), static_cast<off_t>(bytes)) != 0) fail_with_errno("make memory to share");
  mapped.emplace(memory.get(), bytes);
}

}  // namespace

class Reader::Parser {
 public:
  Parser(const Machine& machine, const Descriptor& memory) {
    Descriptor other_end;
    std::tie(socket_, other_end) = make_sockets();
    pid_ = machine.launcher ? machine.launcher->start(other_end, memory)
                            : start_parser(machine.program, other_end, memory);
  }
  Parser(const Parser&) = delete;
  ~Parser() { end(); }

  int socket() const { return socket_.get(); }
  void signal(int number) const {
    if (pid_ > 0) kill(pid_, number);
  }

  double processor_seconds() const {
    clockid_t clock = 0;
    timespec time{};
    if (clock_getcpuclockid(pid_, &clock) == 0) clock_gettime(clock, &time);
    return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
  }

  /// It has capped itself, and can't undo that.
  void allow_more_memory(uint64_t bytes) const {
    rlimit limit{};
    if (prlimit(pid_, RLIMIT_AS, nullptr, &limit) != 0) return;
    limit.rlim_cur = std::min(limit.rlim_cur + bytes, limit.rlim_max);
    prlimit(pid_, RLIMIT_AS, &limit, nullptr);
  }

  [[noreturn]] void explain_end() {
    const int status = end();
    constexpr std::array kFromOutside{SIGKILL, SIGTERM, SIGHUP};
    if (!WIFSIGNALED(status) || std::ranges::count(kFromOutside, WTERMSIG(status)) > 0)
      fail(ErrorKind::unavailable, "the process that parses it has ended");
    fail(ErrorKind::invalid, "it is damaged: its parser crashed ({})", strsignal(WTERMSIG(status)));
  }

 private:
  int end() {
    int status = 0;
    if (pid_ == 0) return status;
    kill(pid_, SIGKILL);
    if (ends_soon() || !leave_behind()) TEMP_FAILURE_RETRY(waitpid(pid_, &status, 0));
    pid_ = 0;
    return status;
  }

  /// Even a killed process waits for a hung mount on which it has a file open.
  bool ends_soon() const {
    constexpr int kLongestEndMs = 2000;
    const Descriptor process(static_cast<int>(syscall(SYS_pidfd_open, pid_, 0)));
    pollfd watched{process.get(), POLLIN};
    return !process || TEMP_FAILURE_RETRY(poll(&watched, 1, kLongestEndMs)) != 0;
  }

  bool leave_behind() const {
    try {
      std::thread([pid = pid_] { TEMP_FAILURE_RETRY(waitpid(pid, nullptr, 0)); }).detach();
      return true;
    } catch (const std::exception&) {
      return false;
    }
  }

  Descriptor socket_;
  pid_t pid_ = 0;
};

Reader::Reader(const Machine& machine, const Access& access, Reference reference, std::function<void()> check)
    : machine_(machine),
      access_(access),
      reference_(std::move(reference)),
      callers_check_(std::move(check)),
      source_(make_source({})) {
  open({});
}

Reader::Reader(const Machine& machine, const Access& access, const Manifest& manifest, Check check)
    : machine_(machine),
      access_(access),
      reference_(manifest.reference),
      callers_check_(std::move(check)),
      source_(make_source({})) {
  open(manifest.tiling.type.shape);
}

Reader::Reader(const Reader& first, Twin)
    : machine_(first.machine_),
      access_(first.access_),
      reference_(first.reference_),
      callers_check_(first.callers_check_),
      source_(make_source(first.of_metadata_)),
      metadata_(first.metadata_) {
  source_.learn_from(first.source_);
  open(source_.is_on_s3() ? first.layout_.type.shape : Shape());
}

Source Reader::make_source(const Versions& known) {
  Machine machine = machine_;
  machine.moved = [this] { note_progress(); };
  return naming("read", reference_, [&] { return Source(machine, access_, reference_.path, check_, known); });
}

void Reader::open(const Shape& known_shape) {
  naming("read", reference_, [&] {
    expect_to_exist();
    memory_ = make_memory();
    parser_ = std::make_unique<Parser>(machine_, memory_);
    layout_ = ask<Layout>(OpenArray{reference_.name, known_shape}, 0);
    layout_.unpacking_bytes = std::min(layout_.unpacking_bytes, kMostParserBytes);
    layout_.copying_bytes = std::min(layout_.copying_bytes, layout_.unpacking_bytes);
    tiling_ = Tiling::of(layout_.type, layout_.grain);
    if (source_.is_on_s3() && of_last_answer_[""] != Version{}) tiling_ = tiling_of_an_object(tiling_, layout_.grain);
    if (source_.is_on_s3()) of_metadata_ = versions();
    is_open_ = true;
  });
}

Reader::~Reader() = default;

void Reader::expect_to_exist() {
  if (!source_.exists()) fail(ErrorKind::not_found, "there is no such {}", source_.is_on_s3() ? "array" : "file");
}

void Reader::fetch(const WantFile& wanted, std::span<char> out) {
  if (const auto kept = metadata_.find(wanted); kept != metadata_.end()) {
    kept->second.copy(out.data(), out.size());
  } else if (!out.empty() || !versions().contains(wanted.name)) {
    source_.fetch(wanted.name, wanted.offset, out);
    const size_t bytes = std::min<uint64_t>(out.size(), versions().at(wanted.name)[0]);
    if (!is_open_ && bytes <= kMostKeptBytes && metadata_.size() < kMostKept)
      metadata_[wanted].assign(out.data(), bytes);
  }
}

void Reader::hand_over(const WantFile& wanted) {
  if (!source_.is_on_s3())
    return source_.open(wanted.name, [this](const Descriptor& file) { send_message(parser_->socket(), Done{}, file); });
  const size_t bytes = std::min(wanted.bytes, kMostFetchedBytes);
  if (!fetched_) fetched_ = make_memory();
  grow(fetched_, fetched_bytes_, std::max<size_t>(bytes, 1));
  fetch(wanted, fetched_bytes_.value().span().first(bytes));
  const Version& version = of_last_answer_[wanted.name] = versions().at(wanted.name);
  if (version == Version{}) return send_message(parser_->socket(), Done{});
  send_message(parser_->socket(), Fetched{static_cast<uint64_t>(version[0])}, fetched_);
}

template <class Answer>
Answer Reader::ask(const Message& question, double more_seconds) {
  const double allowed = kSecondsAnAnswer + more_seconds;
  const double before = parser_->processor_seconds();
  double worked = before;
  moved_at_ = Clock::now();
  of_last_answer_.clear();
  send_message(parser_->socket(), question);
  // It counts its looks, so that a pause of the whole machine is no silence.
  for (Duration silence{};; silence += std::chrono::milliseconds(kCheckEveryMs)) {
    pollfd watched{parser_->socket(), POLLIN};
    const bool has_spoken = poll(&watched, 1, kCheckEveryMs) > 0;
    check_();
    const double seconds = parser_->processor_seconds();
    require(seconds - before < allowed, "it is damaged: parsing it takes over {:.0f} s", allowed);
    if (has_spoken || seconds > worked + kLeastSecondsOfWork) {
      worked = seconds;
      silence = {};
      regain_memory();
      note_progress();
    }
    const std::string& storage = source_.storage().name();
    if (silence > kLongestWait) throw StorageOutage(storage, storage + " doesn't answer");
    if (!has_spoken) continue;
    std::optional<Message> message = receive_message(parser_->socket());
    if (!message) parser_->explain_end();
    if (std::holds_alternative<Moved>(*message)) continue;
    if (auto* answer = std::get_if<Answer>(&*message)) return std::move(*answer);
    if (const auto* refusal = std::get_if<Refusal>(&*message)) {
      expect_to_exist();
      if (refusal->may_pass) throw StorageOutage(storage, refusal->reason);
      throw Error(ErrorKind::invalid, refusal->reason);
    }
    require(std::holds_alternative<WantFile>(*message), "it is damaged: its parser talks nonsense");
    hand_over(std::get<WantFile>(*message));
  }
}

double Reader::chunks_in(const Box& box) const {
  int64_t chunks = 1;
  for (size_t axis = 0; axis < box.rank(); ++axis) {
    const int64_t extent = std::max<int64_t>(layout_.grain[axis], 1);
    chunks *= (box.end(axis) - 1) / extent - box.start[axis] / extent + 1;
  }
  return static_cast<double>(chunks);
}

double Reader::seconds_for_chunks(const Box& box) const {
  return std::min(chunks_in(box) * kSecondsAChunk, kMostSecondsForChunks);
}

uint64_t Reader::bytes_to_read(const Box& box) const {
  const uint64_t values = Type{tiling_.type.dtype, box.size}.bytes();
  const uint64_t beside = chunks_in(box) > 1 ? layout_.unpacking_bytes : layout_.copying_bytes;
  return std::max(layout_.unpacking_bytes, values + beside) + (source_.is_on_s3() ? kMostFetchedBytes : 0);
}

void Reader::take_memory(uint64_t bytes) {
  if (taken_bytes_ > kMostReusedBytes) give_back_memory();
  grant_.reset();
  has_lost_grant_ = false;
  const auto while_waiting = [this] {
    give_back_memory();
    check_();
  };
  if (machine_.take_memory) grant_ = machine_.take_memory(bytes, while_waiting);
  taken_bytes_ = bytes;
}

void Reader::note_progress() {
  moved_at_ = Clock::now();
  machine_.moved();
}

/// Other users' reads must not wait for one whose storage hangs.
void Reader::keep_memory_if_moving() {
  if (!grant_) return;
  has_lost_grant_ = Clock::now() - moved_at_ > kLongestIdleGrant;
  has_lost_grant_ ? grant_.reset() : grant_->renew();
}

void Reader::regain_memory() {
  if (!std::exchange(has_lost_grant_, false)) return;
  parser_->signal(SIGSTOP);
  grant_ = machine_.take_memory(taken_bytes_, check_);
  parser_->signal(SIGCONT);
}

void Reader::give_back_memory() {
  if (std::exchange(taken_bytes_, 0) == 0) return;
  for (const std::optional<SharedBytes>* shared : {&buffer_, &fetched_bytes_}) {
    if (*shared) madvise((*shared)->span().data(), (*shared)->span().size(), MADV_REMOVE);
  }
  grant_.reset();
}

ByteView Reader::read(const Box& box) {
  return naming("read", reference_, [&] {
    const Type type{tiling_.type.dtype, box.size};
    const size_t room = buffer_ ? buffer_->span().size() : 0, needed = std::max(type.bytes(), tiling_.tile_bytes());
    take_memory(bytes_to_read(box));
    if (room < needed) {
      grow(memory_, buffer_, needed);
      parser_->allow_more_memory(kAddressesAByte * (needed - room + (room == 0 ? layout_.unpacking_bytes : 0)));
    }
    // A chunk is unpacked whole, even if it reaches far beyond the array.
    auto chunk_bytes = static_cast<double>(size_of(type.dtype));
    for (const int64_t extent : layout_.grain) chunk_bytes *= static_cast<double>(std::max<int64_t>(extent, 1));
    const double unpacked = std::max<double>(needed, chunks_in(box) * std::min<double>(chunk_bytes, kMaxGrainBytes));
    ask<Done>(box, seconds_for_chunks(box) + unpacked / kLeastBytesASecond);
    const ByteView elements(buffer_.value().span().data(), type.bytes());
    validate(type, elements);
    return elements;
  });
}

Versions Reader::versions_of(const Box& box) {
  naming("read", reference_, [&] { ask<Done>(LocateBox{box}, seconds_for_chunks(box)); });
  of_last_answer_.insert(of_metadata_.begin(), of_metadata_.end());
  return of_last_answer_;
}

size_t Reader::readers_for(size_t cores) const {
  return std::min<size_t>(cores * kBytesAtOnce / tiling_.tile_bytes(),
                          cores * (source_.is_on_s3() ? kMostReadersACore : 1));
}

void Reader::share_out(size_t count, size_t most, const std::function<void(Reader&, size_t)>& work) {
  const size_t readers = std::max<size_t>(std::min(most, source_.is_on_s3() ? count : count / 2), 1);
  std::atomic<size_t> next = 0;
  parallel_for(readers, readers, [&](size_t number) {
    const absl::Cleanup stop_the_others = [&] { next = count; };
    // A parser ends with the thread that started it.
    const std::unique_ptr<Reader> twin(number > 0 && next < count ? new Reader(*this, Twin{}) : nullptr);
    for (size_t index = next++; index < count; index = next++) work(twin ? *twin : *this, index);
    if (number == 0) give_back_memory();  // Its twins may be waiting for that.
  });
}

}  // namespace loomsplit::files
