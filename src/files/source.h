#pragma once

#include <span>

#include "files/gate.h"
#include "files/storage.h"
#include "files/versions.h"

namespace loomsplit::files {

/// The files or objects of one location. An empty name is that itself. It throws if one shows two versions, and its
/// errors don't name the location. Not thread-safe.
class Source {
 public:
  Source(const Machine& machine, const Access& access, std::string path, Check check, Versions versions = {});
  ~Source();

  bool is_on_s3() const { return client_ != nullptr; }
  /// Of all that it has looked for.
  const Versions& versions() const { return versions_; }
  /// On S3, where a folder is only its objects' names, as far as it has looked.
  bool exists();

  const Storage& storage() const { return storage_; }

  /// Only on a file system. See `Gate::open_to_read`. The file is open only during `use`, which must not block.
  void open(const std::string& name, const std::function<void(const Descriptor&)>& use);
  /// Only on S3. Fills as much of `out` as the object has from `offset` on.
  void fetch(const std::string& name, uint64_t offset, std::span<char> out);
  void look_at(const std::string& name);
  /// For a twin, which doesn't fetch the metadata again.
  void learn_from(const Source& first) { etags_are_checksums_ = first.etags_are_checksums_; }

 private:
  std::string path_of(const std::string& name) const;
  void note(const std::string& name, const Version& version);

  const std::string path_;
  const Check check_;
  const std::function<void()> moved_;
  const Storage storage_;
  std::shared_ptr<Gate> gate_;  ///< A call that was left behind shares it, so nothing may follow an error.
  std::unique_ptr<s3::Client> client_;
  std::shared_ptr<std::atomic<bool>> etags_are_checksums_ = std::make_shared<std::atomic<bool>>();
  Versions versions_;
};

/// Throws `unavailable` unless the storage of that location answers. It needs no pass.
void try_storage(const Machine& machine, const Access& access, const std::string& path, const Check& check);

}  // namespace loomsplit::files
