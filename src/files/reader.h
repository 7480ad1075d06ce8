#pragma once

#include <memory>
#include <optional>

#include "files/manifest.h"
#include "files/parser_line.h"
#include "files/source.h"

namespace loomsplit::files {

/// Reads an array in a user's file, of any format. It parses nothing itself: it starts a confined process, opens the
/// files that this asks for, and trusts none of its answers. Errors name the file. Not thread-safe.
class Reader {
 public:
  Reader(
      const Machine& machine, const Access& access, Reference reference, Check check = [] {});
  /// For `load`, which checks that the file is still the manifest's.
  Reader(const Machine& machine, const Access& access, const Manifest& manifest, Check check);
  ~Reader();

  const Reference& reference() const { return reference_; }
  const Tiling& tiling() const { return tiling_; }
  /// Of all the files that it has looked for, as they were when it first did.
  const Versions& versions() const { return source_.versions(); }

  /// The box's elements, row-major and little-endian. They last until the next call. The box isn't empty.
  /// It may wait for the machine's memory, and keeps that as long.
  ByteView read(const Box& box);
  /// Of the objects that the box's values depend on, with the metadata. It reads none of them.
  Versions versions_of(const Box& box);

  /// How many readers so many cores should have: on S3 more than one each, since a reader has one request in flight.
  size_t readers_for(size_t cores) const;
  /// Calls `work` for each index below `count`. Up to `most` readers take part, on other threads.
  void share_out(size_t count, size_t most, const std::function<void(Reader& reader, size_t index)>& work);

 private:
  class Parser;
  struct Twin {};

  /// It asks the server for nothing that opening `first` has brought.
  Reader(const Reader& first, Twin);

  Source make_source(const Versions& known);
  void open(const Shape& known_shape);
  void fetch(const WantFile& wanted, std::span<char> out);
  template <class Answer>
  Answer ask(const Message& question, double more_seconds);
  void hand_over(const WantFile& wanted);
  void expect_to_exist();
  double chunks_in(const Box& box) const;
  double seconds_for_chunks(const Box& box) const;
  uint64_t bytes_to_read(const Box& box) const;
  void take_memory(uint64_t bytes);
  void give_back_memory();
  void keep_memory_if_moving();
  void regain_memory();
  void note_progress();

  const Machine machine_;
  const Access access_;
  const Reference reference_;
  std::unique_ptr<MemoryGrant> grant_;
  const Check callers_check_;
  const Check check_ = [this] {
    keep_memory_if_moving();
    callers_check_();
  };
  Instant moved_at_;
  bool has_lost_grant_ = false;
  Source source_;
  Versions of_metadata_, of_last_answer_;
  std::map<WantFile, Bytes> metadata_;
  bool is_open_ = false;
  Tiling tiling_;
  Layout layout_;
  uint64_t taken_bytes_ = 0;  ///< For the last read, unless they were given back.
  Descriptor memory_, fetched_;
  std::optional<SharedBytes> buffer_, fetched_bytes_;
  std::unique_ptr<Parser> parser_;
};

}  // namespace loomsplit::files
