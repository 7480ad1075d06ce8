#include "launch/etcd_database.h"

#include <endian.h>
#include <fcntl.h>
#include <unistd.h>

#include <optional>

#include "base/file.h"

namespace loomsplit::launch {
namespace {

namespace fs = std::filesystem;

// The file is a B+ tree of pages, in the machine's order of bytes. Places are offsets in the file.
struct Page {
  enum Kind : uint16_t { branch = 1, leaf = 2 };
  uint64_t number;
  uint16_t kind, elements;
  uint32_t overflow;
};
/// Follows each of the first two pages' headers. The sound one with the later transaction counts.
struct Meta {
  uint32_t magic, version, page_bytes, flags;
  uint64_t root, sequence, free_list, pages, transaction, checksum;
};
struct BranchElement {
  uint32_t to_key, key_bytes;
  uint64_t child;
};
/// The value follows the key.
struct LeafElement {
  uint32_t flags, to_key, key_bytes, value_bytes;
};
/// A value that is a tree itself. If it has no root, its only page follows.
struct Bucket {
  uint64_t root, sequence;
};

/// FNV-1a.
uint64_t checksum_of(const Meta& meta) {
  uint64_t sum = 0xcbf29ce484222325;
  for (const char byte : ByteView(reinterpret_cast<const char*>(&meta), offsetof(Meta, checksum))) {
    sum = (sum ^ static_cast<uint8_t>(byte)) * 0x100000001b3;
  }
  return sum;
}

class Database {
 public:
  explicit Database(const fs::path& path) : path_(path), file_(open_file(path, O_RDONLY)), size_(fs::file_size(path)) {
    std::optional<Meta> newest = meta_at(0), second;
    // Only a sound one tells how long a page is, and so where the second is.
    for (uint64_t place = 1 << 10; !second && place <= 1 << 24; place *= 2) {
      if (!newest || newest->page_bytes == place) second = meta_at(place);
    }
    if (second && (!newest || second->transaction > newest->transaction)) newest = second;
    if (!newest) fail_as_damaged();
    meta_ = *newest;
  }

  /// The place of the value.
  std::optional<uint64_t> find(ByteView bucket_name, ByteView key) const {
    const std::optional<uint64_t> bucket = find_under(meta_.root * meta_.page_bytes, bucket_name);
    if (!bucket) return std::nullopt;
    const uint64_t root = at<Bucket>(*bucket).root;
    return find_under(root == 0 ? *bucket + sizeof(Bucket) : root * meta_.page_bytes, key);
  }

  template <class Value>
  Value at(uint64_t place) const {
    Value value{};
    read(&value, sizeof value, place);
    return value;
  }

 private:
  [[noreturn]] void fail_as_damaged() const { fail(ErrorKind::invalid, "{} is damaged", path_.string()); }

  void read(void* buffer, size_t bytes, uint64_t place) const {
    if (place > size_ || bytes > size_ - place) fail_as_damaged();
    if (!std::cmp_equal(pread(file_.get(), buffer, bytes, static_cast<off_t>(place)), bytes))
      fail_on_file("read", path_);
  }

  std::optional<Meta> meta_at(uint64_t page) const {
    if (page + sizeof(Page) + sizeof(Meta) > size_) return std::nullopt;
    const auto meta = at<Meta>(page + sizeof(Page));
    const bool is_sound = meta.magic == 0xED0CDAED && meta.version == 2 && meta.checksum == checksum_of(meta);
    return is_sound ? std::optional(meta) : std::nullopt;
  }

  Bytes key_of(const auto& element, uint64_t place) const {
    constexpr uint32_t kLongestKey = 1 << 15;
    if (element.key_bytes > kLongestKey) fail_as_damaged();
    Bytes key(element.key_bytes, '\0');
    read(key.data(), key.size(), place + element.to_key);
    return key;
  }

  std::optional<uint64_t> find_under(uint64_t page, ByteView key, int depth = 0) const {
    constexpr int kDeepest = 64;
    const auto header = at<Page>(page);
    if (depth > kDeepest || (header.kind != Page::branch && header.kind != Page::leaf)) fail_as_damaged();
    for (uint64_t number = header.elements; number-- > 0;) {
      static_assert(sizeof(BranchElement) == sizeof(LeafElement));
      const uint64_t place = page + sizeof(Page) + number * sizeof(LeafElement);
      if (header.kind == Page::leaf) {
        if (const auto leaf = at<LeafElement>(place); key_of(leaf, place) == key)
          return place + leaf.to_key + key.size();
      } else if (const auto branch = at<BranchElement>(place); key_of(branch, place) <= key) {
        return find_under(branch.child * meta_.page_bytes, key, depth + 1);
      }
    }
    return std::nullopt;
  }

  const fs::path path_;
  const Descriptor file_;
  const uint64_t size_;
  Meta meta_{};
};

}  // namespace

uint64_t applied_index(const fs::path& database) {
  if (!fs::exists(database) || fs::is_empty(database)) return 0;
  const Database tree(database);
  const std::optional<uint64_t> place = tree.find("meta", "consistent_index");
  return place ? be64toh(tree.at<uint64_t>(*place)) : 0;
}

}  // namespace loomsplit::launch
