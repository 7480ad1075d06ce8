#include "coordinator/scheduler/records/stored.h"

#include <cereal/types/set.hpp>

#include "base/codec.h"

namespace loomsplit::coordinator {
namespace {

template <class T>
constexpr uint8_t kFormatVersion = 1;
template <>
constexpr uint8_t kFormatVersion<ClusterRecord> = 3;
template <>
constexpr uint8_t kFormatVersion<RunRecord> = 6;
template <>
constexpr uint8_t kFormatVersion<RunDetail> = 8;

/// A record as an earlier version stored it.
template <class T, int kVersion>
struct Earlier {
  T value;
  void serialize(auto& archive) {
    if constexpr (kVersion == 1) value.serialize_version_1(archive);
    if constexpr (kVersion == 2) value.serialize_version_2(archive);
    if constexpr (kVersion == 3) value.serialize_version_3(archive);
    if constexpr (kVersion == 4) value.serialize_version_4(archive);
    if constexpr (kVersion == 5) value.serialize_version_5(archive);
    if constexpr (kVersion == 7) value.serialize_version_7(archive);
  }
  static_assert((1 <= kVersion && kVersion <= 5) || kVersion == 7);
};

/// In version 1 a checkpoint's pieces were whole values, and had no boxes. Only the build that saved them reads them.
/// A report had no placement, and listed only durable checkpoints.
struct DetailVersion1 {
  struct Piece {
    runtime::SavedPiece piece;
    void serialize(auto& archive) { archive(piece.position, piece.offset, piece.bytes); }
  };
  struct Note {
    CheckpointNote note;
    void serialize(auto& archive) { archive(note.attempt, note.point, note.bytes, note.date); }
  };
  using Parts = std::vector<std::pair<store::Blob, std::vector<Piece>>>;

  RunDetail rest;
  std::vector<std::pair<runtime::CheckpointName, Parts>> checkpoints;
  std::vector<Note> notes;

  void serialize(auto& archive) {
    Report& report = rest.report;
    archive(rest.submission, checkpoints, rest.log);
    archive(report.workers, report.peak_memory_bytes, report.resumed_from, report.loops, report.messages,
            report.activity.computing, notes);
    archive(rest.outputs, rest.timeline, rest.layout, rest.build);
  }
};

RunDetail upgrade(DetailVersion1 old) {
  for (const auto& [name, parts] : old.checkpoints) {
    std::vector<protocol::SavedPieces> saved;
    for (const auto& [blob, pieces] : parts) {
      protocol::SavedPieces& part = saved.emplace_back(protocol::SavedPieces{blob});
      for (const auto& [piece] : pieces) part.pieces.push_back(piece);
    }
    old.rest.checkpoints.push_back({name, std::move(saved)});
  }
  for (const auto& [note] : old.notes) old.rest.report.activity.checkpoints.push_back(note);
  return std::move(old.rest);
}

/// In version 6 an output's folder had no landmarks.
struct DetailVersion6 {
  struct Output {
    files::Destination destination;
    void serialize(auto& archive) { archive(destination.path, destination.type, destination.mark); }
  };

  RunDetail rest;
  files::RunFiles files;
  std::map<std::string, Output> outputs;

  void serialize(auto& archive) {
    rest.serialize_version_5(archive);
    archive(files.access, files.inputs, outputs, rest.report.lenders, rest.durable_at, rest.meaning);
  }
};

RunDetail upgrade(DetailVersion6 old) {
  for (const auto& [name, output] : old.outputs) old.files.outputs[name] = output.destination;
  old.rest.adopt(std::move(old.files));
  return std::move(old.rest);
}

/// Visits the log and the list of saved values of each build.
void for_each_build(const RunDetail& detail, const auto& visit) {
  for (const Emitted& earlier : *detail.earlier_builds) visit(earlier.log, earlier.saved);
  visit(detail.log, detail.saved);
}

}  // namespace

std::vector<protocol::WorkerId> Report::team(size_t rank) const {
  std::vector<protocol::WorkerId> ids{workers.at(rank)};
  if (rank < lenders.size()) ids.insert(ids.end(), lenders[rank].begin(), lenders[rank].end());
  return ids;
}

void RunDetail::adopt(files::RunFiles files) {
  if (files.empty() == submission->files.empty()) return;
  Submission whole = *submission;
  whole.files = std::move(files);
  submission = std::move(whole);
}

void RunDetail::adopt_team(std::optional<uint32_t> team) {
  if (team == submission->options.team) return;
  Submission whole = *submission;
  whole.options.team = team;
  submission = std::move(whole);
}

void RunDetail::pass_to(const std::string& next_build) {
  if (build == next_build) return;
  if (log.size() + saved.size() > 0) {
    std::vector<Emitted> all = *earlier_builds;
    all.push_back({build, log, saved});
    earlier_builds = std::move(all);
  }
  build = next_build;
  checkpoints.clear();
  quick_checkpoints.clear();
  log.start_again();
  log_samples = {};
  early_values = {};
  saved.start_again();
  early_saves = {};
}

template <class T>
Bytes to_stored(const T& value) {
  return static_cast<char>(kFormatVersion<T>) + codec::encode(value);
}

template <class T>
T from_stored(ByteView bytes) {
  require(!bytes.empty(), "a stored record is empty");
  const auto version = static_cast<uint8_t>(bytes.front());
  if constexpr (std::same_as<T, ClusterRecord>) {
    if (version == 1) return codec::decode<Earlier<T, 1>>(bytes.substr(1)).value;
    if (version == 2) return codec::decode<Earlier<T, 2>>(bytes.substr(1)).value;
  }
  if constexpr (std::same_as<T, RunDetail>) {
    if (version == 1) return upgrade(codec::decode<DetailVersion1>(bytes.substr(1)));
    if (version == 2) return codec::decode<Earlier<T, 2>>(bytes.substr(1)).value;
    if (version == 3) return codec::decode<Earlier<T, 3>>(bytes.substr(1)).value;
    if (version == 4) return codec::decode<Earlier<T, 4>>(bytes.substr(1)).value;
    if (version == 5) return codec::decode<Earlier<T, 5>>(bytes.substr(1)).value;
    if (version == 6) return upgrade(codec::decode<DetailVersion6>(bytes.substr(1)));
    if (version == 7) return codec::decode<Earlier<T, 7>>(bytes.substr(1)).value;
  }
  if constexpr (std::same_as<T, RunRecord>) {
    if (version == 1) return codec::decode<Earlier<T, 1>>(bytes.substr(1)).value;
    if (version == 2) return codec::decode<Earlier<T, 2>>(bytes.substr(1)).value;
    if (version == 3) return codec::decode<Earlier<T, 3>>(bytes.substr(1)).value;
    if (version == 4) return codec::decode<Earlier<T, 4>>(bytes.substr(1)).value;
    if (version == 5) return codec::decode<Earlier<T, 5>>(bytes.substr(1)).value;
  }
  require(version == kFormatVersion<T>, "a stored record has format {}, and this Loomsplit reads format {}: upgrade it",
          version, kFormatVersion<T>);
  return codec::decode<T>(bytes.substr(1));
}

template Bytes to_stored(const RunRecord&);
template Bytes to_stored(const ClusterRecord&);
template Bytes to_stored(const RequestRecord&);
template Bytes to_stored(const UsageRecord&);
template Bytes to_stored(const RunDetail&);
template Bytes to_stored(const std::vector<LogEntry>&);
template Bytes to_stored(const std::vector<EarlyValue>&);
template Bytes to_stored(const std::vector<protocol::SavedPieces>&);
template Bytes to_stored(const std::vector<StoredTile>&);
template RunRecord from_stored(ByteView);
template ClusterRecord from_stored(ByteView);
template RequestRecord from_stored(ByteView);
template UsageRecord from_stored(ByteView);
template RunDetail from_stored(ByteView);
template std::vector<LogEntry> from_stored(ByteView);

std::vector<StoredTile> tiles_in(ByteView data) { return from_stored<std::vector<StoredTile>>(data); }

void append_tile_chunks(ByteView data, std::vector<store::ChunkRef>& chunks) {
  for (const StoredTile& tile : tiles_in(data)) append_chunks(tile.blob, chunks);
}

RunDetail open_detail(const Document& document, const ReadDocument& read) {
  auto detail = from_stored<RunDetail>(document.is_inline() ? document.text : read(document));
  if (detail.submitted.bytes > 0) {
    detail.submission = Shared<Submission>::lazily(
        [read, first = detail.submitted] { return *from_stored<RunDetail>(read(first)).submission; });
  }
  using Parts = std::vector<protocol::SavedPieces>;
  for (Checkpoint& checkpoint : detail.checkpoints) {
    if (checkpoint.stored_parts.chunks.empty()) continue;
    checkpoint.parts = Shared<Parts>::lazily(
        [read, parts = Document::whole(checkpoint.stored_parts)] { return from_stored<Parts>(read(parts)); });
  }
  return detail;
}

RunDetail read_whole_detail(const Document& document, const ReadDocument& read) {
  RunDetail detail = open_detail(document, read);
  std::ignore = *detail.submission;
  for (const Checkpoint& checkpoint : detail.checkpoints) std::ignore = *checkpoint.parts;
  for (EarlyValues* early : {&detail.early_values, &detail.early_saves}) {
    for (auto& [values, blob] : early->segments)
      values = from_stored<std::vector<EarlyValue>>(read(Document::whole(blob)));
  }
  return detail;
}

void append_sealed_chunks(const RunDetail& detail, const ReadBlob& read, std::vector<store::ChunkRef>& chunks) {
  for (const EarlyValues::Segment& segment : detail.early_saves.segments) {
    for (const EarlyValue& value : from_stored<std::vector<EarlyValue>>(read(segment.blob)))
      append_tile_chunks(value.data, chunks);
  }
  for_each_build(detail, [&](const Log& /*log*/, const Log& saved) {
    for (const LogSegment& segment : saved.segments) {
      if (segment.blob.chunks.empty()) continue;
      for (const LogEntry& entry : from_stored<std::vector<LogEntry>>(read(segment.blob)))
        append_tile_chunks(entry.data, chunks);
    }
  });
}

void append_chunks(const store::Blob& blob, std::vector<store::ChunkRef>& chunks) {
  chunks.insert(chunks.end(), blob.chunks.begin(), blob.chunks.end());
}

void append_chunks(const Submission& submission, std::vector<store::ChunkRef>& chunks) {
  append_chunks(submission.graph, chunks);
  for (const auto& [name, array] : submission.inputs) append_chunks(array.blob, chunks);
}

void append_chunks(const RunDetail& detail, bool may_execute, std::vector<store::ChunkRef>& chunks) {
  append_made_chunks(detail, may_execute, chunks);
  if (may_execute || detail.keeps_state) append_chunks(*detail.submission, chunks);
}

void append_made_chunks(const RunDetail& detail, bool may_execute, std::vector<store::ChunkRef>& chunks) {
  for (const auto& [name, array] : detail.outputs) append_chunks(array.blob, chunks);
  append_chunks(detail.timeline, chunks);
  append_chunks(detail.submitted.blob, chunks);
  for (const Checkpoint& checkpoint : detail.checkpoints) append_chunks(checkpoint.stored_parts, chunks);
  for_each_build(detail, [&](const Log& log, const Log& saved) {
    for (const LogSegment& segment : log.segments) append_chunks(segment.blob, chunks);
    for (const LogSegment& segment : saved.segments) append_chunks(segment.blob, chunks);
    for (const LogEntry& entry : saved.tail) append_tile_chunks(entry.data, chunks);
  });
  for (const EarlyValues* early : {&detail.early_values, &detail.early_saves}) {
    for (const EarlyValues::Segment& segment : early->segments) append_chunks(segment.blob, chunks);
  }
  if (!may_execute && !detail.keeps_state) return;
  detail.early_saves.for_each([&](const EarlyValue& value) { append_tile_chunks(value.data, chunks); });
  for (const Checkpoint& checkpoint : detail.checkpoints) {
    for (const protocol::SavedPieces& part : *checkpoint.parts) append_chunks(part.blob, chunks);
  }
}

uint64_t footprint_of(const LogEntry& entry) {
  constexpr uint64_t kFixedBytes = 64;
  constexpr uint64_t kBytesPerLoop = 32;
  return kFixedBytes + entry.name.size() + kBytesPerLoop * entry.path.size() + entry.data.size();
}

}  // namespace loomsplit::coordinator
