#pragma once

#include <atomic>
#include <functional>

#include "s3/account.h"
#include "store/site/visitor.h"

namespace loomsplit::store {

struct SiteOptions {
  std::string location;                ///< A folder's absolute path, or "s3://BUCKET/PREFIX".
  std::optional<s3::Account> account;  ///< For the latter.
  /// Its id, which names its own part of the location. Empty while that isn't known.
  std::function<std::string()> cluster;
  /// The admin's word that workers may reach other runs' objects, or that none reaches the folder. See `is_exposed`.
  std::optional<bool> trusts_workers;
  s3::Patience patience{.silence = std::chrono::seconds(10), .retrying = std::chrono::seconds(3), .lateness = {}};
};

/// For a folder about whose workers the admin has said nothing.
constexpr char kAskAboutWorkers[] =
    "workers that reach the site's folder can read or spoil other runs' data there. If you trust them, add "
    "`trusted_workers = true` to [site_store]. If not, let none reach it, and add `trusted_workers = false`";

/// The site's store, for those who hold its keys: storage nodes and coordinators. Blocking and thread-safe. Its
/// failures are all `unavailable`.
class Site {
 public:
  explicit Site(SiteOptions options);
  ~Site();

  /// Once in a cluster's life. The label tells the store from a bare mount point, or from the wrong bucket.
  /// Gives the cause if it fails.
  std::optional<std::string> write_label();
  /// Throws unless that is there. If it is slow to fail, the store is *silent*: every call that would wait for it
  /// fails at once, so that a node's threads stay free, and no writer gets a pass.
  void check_label();
  /// The same, but it asks even a silent store, which ends that state.
  void check_label_anyway();

  /// Returns whether that probe is there afterwards.
  bool probe(const Nonce& name, ProbeStep step);

  bool lacks_word_on_workers() const { return !options_.account && !options_.trusts_workers.has_value(); }
  /// Why it takes no new data, though it works.
  std::optional<std::string> objection();
  /// Whether workers that aren't trusted reach the folder, or may for all that the admin has said. It can't keep them
  /// to their own runs: with the nodes' account they can read any object, and with another change those that they
  /// wrote.
  bool is_exposed();
  /// Durably, and for all nodes.
  void note_worker();
  /// Whether the object is a file of another account than the nodes'.
  bool is_anothers(const SiteObject& object);

  /// A bucket takes only bytes with that `s3::checksum_of`, so a pass can't change its object. Without one it throws
  /// `invalid`.
  SitePass pass_to_write(const SiteObject& object, ByteView checksum);
  SitePass pass_to_read(const SiteObject& object);
  /// Makes an object durable that a pass's bearer has written, and gives its `version`. Nothing if it isn't there, or a
  /// sync has failed: a later one could then succeed, and mean nothing.
  std::optional<std::string> settle(const SiteObject& object);

  /// Returns whether the object is there, with its chunk's bytes.
  bool read(const SiteObject& object, std::span<char> out);
  /// Changes whenever the object is written. Nothing unless it is there, with its chunk's size.
  std::optional<std::string> version(const SiteObject& object);
  /// Leaves out files of other names. `whole` gets the chunks that have an object of the right size.
  std::vector<SiteObject> list(const std::stop_token& stop, std::vector<ChunkRef>* whole = nullptr);
  /// The chunk's bytes, from any object that has them. It throws if it can't tell that none does.
  std::optional<Bytes> search(const ChunkRef& chunk);
  void remove(const SiteObject& object);

  class Place;

 private:
  void expect_answer();
  bool shuts_workers_out() const { return !options_.account && options_.trusts_workers != true; }
  bool has_seen_worker();
  /// Gives what `work(place, path, moved)` does. See `SiteWay::go`.
  auto visit(const std::string& path, auto work, const std::stop_token& stop = {});
  /// The same for a method that takes just the path, unless the store is silent.
  template <class Result>
  Result call(Result (Place::*method)(const std::string&), const std::string& path);
  /// Absence counts only where the label is.
  bool is_found(const std::function<bool()>& look);
  /// The objects whose names start so, each with the size that it has.
  std::vector<std::pair<SiteObject, uint64_t>> list_from(const std::string& start, const s3::Patience& patience);
  std::string path_of(const std::string& name);
  /// The same, once the label has been seen.
  std::string path_of(const SiteObject& object);

  const SiteOptions options_;
  SiteVisitor visitor_;
  const std::shared_ptr<Place> place_;
  std::atomic<bool> was_labelled_ = false;
  std::mutex mutex_;
  std::optional<std::string> silence_;
};

}  // namespace loomsplit::store
