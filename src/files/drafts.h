#pragma once

#include <memory>
#include <span>

#include "files/machine.h"

namespace loomsplit::files {

struct Range {
  uint64_t offset = 0;  ///< In the row-major array.
  ByteView bytes;
};

/// What one machine finds in an output's folder.
struct Sight {
  std::vector<uint64_t> landmarks;  ///< See `landmarks_of`.
  bool has_draft = false;
  std::string doubt;  ///< See `doubt_about_mount`.

  void serialize(auto& archive) { archive(landmarks, has_draft, doubt); }
};

/// In the error of an output whose folder has none of its landmarks.
constexpr std::string_view kAnotherFolder = "not all workers share the folder that it had at the submission";

/// Stands for an attempt, in the name of an empty draft that shows which machines share a folder.
constexpr uint32_t kProbe = 0;

/// What `Output` does, for one kind of storage. Errors don't name the file.
class Drafts {
 public:
  virtual ~Drafts() = default;

  virtual void expect_room() const = 0;
  virtual void write(uint32_t attempt, const std::string& build, std::span<const Range> ranges,
                     const Check& check) const = 0;
  virtual void expect_publishable(uint32_t attempt, const std::string& build) const = 0;
  virtual void publish(uint32_t attempt, const std::string& build) const = 0;
  virtual void discard(uint32_t attempt, bool may_go_on) const = 0;

  virtual void withdraw(uint32_t /*attempt*/) const {}
  virtual void lay_probe() const {}
  virtual Sight look(uint32_t /*attempt*/) const { return {}; }
};

/// It lasts for one visit, and borrows the bytes that it writes.
std::unique_ptr<Drafts> drafts_in_folder(const Machine& machine, const Access& access, const Destination& destination,
                                         size_t cores, Lane::Visit& visit);
std::unique_ptr<Drafts> drafts_on_s3(const s3::Client& client, const Destination& destination, size_t cores);

[[noreturn]] inline void refuse_to_replace() {
  fail(ErrorKind::invalid, "it exists already, and a run replaces nothing: move it, or choose another name");
}

}  // namespace loomsplit::files
