#include "formats/file.h"

#include <sys/file.h>
#include <unistd.h>

#include "files/gate.h"
#include "files/parser_line.h"

namespace loomsplit::formats {
namespace {

/// A request takes as long as about so many bytes do.
constexpr uint64_t kBytesOfARequest = 128 << 10;
/// HDF5 reads a header in several pieces.
constexpr size_t kLeastRequestBytes = 4 << 10;
constexpr uint64_t kLongReadBytes = 1 << 20;
/// HDF5 reads a node of its index before the last few chunks that lie in front of that.
constexpr uint64_t kKeptBytes = 2 << 20;

/// Even slow storage gives so much long before it counts as silent.
constexpr uint64_t kMostBytesACall = 1 << 20;

uint64_t answers = 0;

void tell_of_progress() {
  static Instant told = Clock::now();
  if (Clock::now() < told + std::chrono::seconds(1)) return;
  told = Clock::now();
  files::send_message(STDIN_FILENO, files::Moved{});
}

}  // namespace

bool File::ask(uint64_t offset, uint64_t bytes) {
  bytes = std::min(bytes, files::kMostFetchedBytes);
  files::send_message(STDIN_FILENO, files::WantFile{name_, offset, bytes});
  window_ = Descriptor();
  const std::optional<files::Message> answer = files::receive_message(STDIN_FILENO, &window_);
  if (!answer) std::_Exit(EXIT_SUCCESS);
  answer_ = ++answers;
  if (!window_) return false;
  is_object_ = std::holds_alternative<files::Fetched>(*answer);
  if (is_object_) {
    size_ = std::get<files::Fetched>(*answer).size;
    begin_ = offset;
    end_ = std::min(offset + bytes, size_);
  } else {
    const off_t size = lseek(window_.get(), 0, SEEK_END);
    files::check_call(size >= 0);
    end_ = size_ = size;
  }
  return true;
}

std::optional<File> File::open(const std::string& name, uint64_t first_bytes) {
  File file(name);
  return file.ask(0, first_bytes) ? std::optional(std::move(file)) : std::nullopt;
}

std::optional<Bytes> File::read_whole(const std::string& name) {
  std::optional<File> file = open(name, files::kMostFetchedBytes);
  return file ? std::optional(file->read_bytes(0, file->size())) : std::nullopt;
}

/// Short reads that follow each other closely get ever more at once.
size_t File::read_some(uint64_t offset, std::span<char> out) {
  const auto follows = [&](uint64_t begin, uint64_t end) {
    return begin <= offset && offset <= end + kBytesOfARequest;
  };
  if (!is_object_ || out.size() >= kLongReadBytes || offset >= size_) return read_directly(offset, out);
  if (ahead_.empty() || !follows(ahead_begin_, ahead_begin_ + ahead_.size())) {
    if (holds(offset) || begin_ == end_ || !follows(end_, end_)) return read_directly(offset, out);
    ahead_.clear();
    ahead_begin_ = offset;
  }
  if (const uint64_t end = ahead_begin_ + ahead_.size(); offset + out.size() > end) {
    const uint64_t more =
        std::min(size_ - end, 2 * std::max(offset + out.size() - end, std::min(ahead_.size(), kKeptBytes)));
    ahead_.erase(0, ahead_.size() - std::min(ahead_.size(), kKeptBytes));
    ahead_begin_ = end - ahead_.size();
    ahead_.resize(ahead_.size() + more);
    require(read_directly(end, std::span(ahead_).last(more)) == more, "it is cut short");
  }
  return ahead_.copy(out.data(), out.size(), offset - ahead_begin_);
}

bool File::holds(uint64_t offset) const { return answer_ == answers && begin_ <= offset && offset < end_; }

size_t File::read_directly(uint64_t offset, std::span<char> out) {
  size_t done = 0;
  for (ssize_t count = 1; count > 0 && done < out.size() && offset < size_; done += count, offset += count) {
    if (is_object_ && !holds(offset)) ask(offset, std::max(out.size() - done, kLeastRequestBytes));
    const size_t wanted = std::min<uint64_t>({out.size() - done, end_ - offset, kMostBytesACall});
    count = TEMP_FAILURE_RETRY(pread(window_.get(), &out[done], wanted, static_cast<off_t>(offset - begin_)));
    files::check_call(count >= 0);
    tell_of_progress();
  }
  return done;
}

void File::read_exactly(uint64_t offset, std::span<char> out) {
  require(read_some(offset, out) == out.size(), "it is cut short");
}

Bytes File::read_bytes(uint64_t offset, uint64_t count) {
  Bytes bytes(count, '\0');
  read_exactly(offset, bytes);
  return bytes;
}

bool File::is_locked() const {
  const bool is_locked = flock(window_.get(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK;
  flock(window_.get(), LOCK_UN);
  return is_locked;
}

}  // namespace loomsplit::formats
