#include "files/cells.h"

#include <absl/strings/numbers.h>
#include <xxhash.h>

#include "base/codec.h"
#include "base/parallel.h"
#include "graph/limits.h"

namespace loomsplit::files {
namespace {

using Pieces = std::vector<std::pair<uint64_t, Bytes>>;

/// The user can write to a draft too.
constexpr uint64_t kMostDraftBytes = uint64_t{512} << 20;
static_assert(limits::kMaxArrayBytes / s3::kMostParts < kMostDraftBytes);

uint64_t own_bytes(const Cell& cell) {
  uint64_t bytes = 0;
  for (const Range& range : cell.own) bytes += range.bytes.size();
  return bytes;
}

/// It ends a piece's name, but for its size. So no damage on the way back gets into an output.
std::string hash_in_name(ByteView contents) {
  return fmt::format("-{:016x}.", XXH3_64bits(contents.data(), contents.size()));
}

}  // namespace

void expect_no_part_missing(bool ok) {
  if (!ok) fail(ErrorKind::not_found, "parts of it were removed or changed while it was being written");
}

Bytes contents_of(const s3::Client& client, const std::string& bucket, const s3::Listed& listed) {
  expect_no_part_missing(listed.version.bytes > 0 && listed.version.bytes <= kMostDraftBytes);
  Bytes bytes(listed.version.bytes, '\0');
  const std::optional<s3::Version> found = client.read({bucket, listed.key}, 0, bytes);
  expect_no_part_missing(found && found->bytes == bytes.size());
  return bytes;
}

void CellWriter::for_each_group(const s3::Client& client, const s3::Object& draft, std::span<const Range> ranges,
                                const CellAt& cell_at, size_t threads,
                                const std::function<void(const CellWriter&)>& use) {
  std::vector<Cell> cells;
  for (auto [offset, rest] : ranges) {
    while (!rest.empty()) {
      const auto [begin, end] = cell_at(offset);
      if (cells.empty() || cells.back().begin != begin) cells.push_back({begin, end});
      cells.back().own.push_back({offset, rest.substr(0, end - offset)});
      rest.remove_prefix(cells.back().own.back().bytes.size());
      offset = end;
    }
  }
  std::array<std::vector<Cell>, 2> groups;
  for (const Cell& cell : cells) groups[own_bytes(cell) == cell.end - cell.begin ? 0 : 1].push_back(cell);
  parallel_for(groups.size(), groups.size(), [&](size_t index) {
    const CellWriter writer(client, draft, std::move(groups[index]), threads);
    if (!writer.cells_.empty()) use(writer);
  });
}

CellWriter::CellWriter(s3::Client client, s3::Object draft, std::vector<Cell> cells, size_t threads)
    : client_(std::move(client)), draft_(std::move(draft)), threads_(threads), cells_(std::move(cells)) {
  parallel_for(cells_.size(), threads_, [&](size_t index) {
    if (!is_whole_after_sharing(cells_[index])) cells_[index].own.clear();
  });
  std::erase_if(cells_, [](const Cell& cell) { return cell.own.empty(); });
}

/// Each worker lists after it has put, so at least the last sees all.
bool CellWriter::is_whole_after_sharing(Cell& cell) const {
  uint64_t bytes = own_bytes(cell);
  if (bytes == cell.end - cell.begin) return true;
  const s3::Object folder{draft_.bucket, fmt::format("{}pieces-{}/", draft_.key, cell.begin)};
  Pieces pieces;
  for (const Range& range : cell.own) pieces.emplace_back(range.offset, range.bytes);
  const Bytes contents = codec::encode(std::exchange(pieces, {}));
  const s3::Object own{draft_.bucket,
                       fmt::format("{}{}{}{}", folder.key, cell.own.front().offset, hash_in_name(contents), bytes)};
  client_.put(own, contents);
  for (const s3::Listed& other : client_.list(folder)) {
    uint64_t more = 0;
    if (other.key == own.key || !absl::SimpleAtoi(other.key.substr(other.key.rfind('.') + 1), &more)) continue;
    bytes += more;
    cell.others.push_back(other);
  }
  return bytes == cell.end - cell.begin;
}

Bytes CellWriter::join(const Cell& cell, uint64_t least_bytes) const {
  Bytes joined(std::max(cell.end - cell.begin, least_bytes), '\0');
  const auto place = [&](uint64_t offset, ByteView bytes) {
    expect_no_part_missing(cell.begin <= offset && offset <= cell.end && bytes.size() <= cell.end - offset);
    bytes.copy(joined.data() + (offset - cell.begin), bytes.size());
  };
  for (const Range& range : cell.own) place(range.offset, range.bytes);
  parallel_for(cell.others.size(), threads_, [&](size_t index) {
    const Bytes contents = contents_of(client_, draft_.bucket, cell.others[index]);
    expect_no_part_missing(cell.others[index].key.find(hash_in_name(contents)) != std::string::npos);
    for (const auto& piece : codec::decode<Pieces>(contents)) place(piece.first, piece.second);
  });
  return joined;
}

void CellWriter::for_each(uint64_t least_bytes, const std::function<void(size_t, ByteView)>& write) const {
  std::mutex joining;  // No plan allows for the copies, so there is one at a time.
  parallel_for(cells_.size(), threads_, [&](size_t index) {
    const Cell& cell = cells_[index];
    const ByteView first = cell.own.front().bytes;
    if (first.size() == std::max(cell.end - cell.begin, least_bytes)) return write(index, first);
    const std::lock_guard lock(joining);
    write(index, join(cell, least_bytes));
  });
}

}  // namespace loomsplit::files
