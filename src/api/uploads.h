#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "api/json.h"
#include "base/lru_cache.h"
#include "coordinator/ticket.h"
#include "state/etcd.h"
#include "store/client.h"

namespace loomsplit::api {

/// How long an uploaded array is kept, unless its owner asks for another time.
constexpr std::chrono::hours kUploadRetention{30 * 24};

/// Well below `JanitorOptions::max_etcd_bytes`, so that arrays can't leave etcd without room for runs.
constexpr uint64_t kMaxEtcdBytesForUploads = uint64_t{2} << 30;

/// The arrays that users keep in the cluster. Each has a small record in etcd, and its list of chunks in the store.
/// Descriptions are {id, name, dtype, shape, bytes, expires_at}.
class Uploads {
 public:
  /// `age` gives the cluster's age in seconds. New arrays are refused while etcd has `max_etcd_bytes` in use.
  Uploads(store::Client& store, state::Etcd& etcd, std::function<double()> age, std::chrono::seconds default_retention,
          uint64_t max_etcd_bytes = kMaxEtcdBytesForUploads);

  static std::string id_of(const coordinator::StoredArray& array);

  /// The array's chunks must be within their grace. Its id follows from its contents, so adding it again gives the same
  /// upload, which then lasts until the later of the two times. The write's answer is its description.
  coordinator::Write addition(const std::string& user, const coordinator::StoredArray& array, const std::string& name,
                              std::optional<double> keep_seconds);
  /// It does nothing if there is no such array.
  static coordinator::Write removal(const std::string& user, const std::string& id);
  coordinator::Write removal_if_expired(const std::string& user, const std::string& id);

  // These two throw `not_found`.
  Json describe(const std::string& user, const std::string& id);
  coordinator::StoredArray get(const std::string& user, const std::string& id);
  /// Those of many that a single look at the user's records finds, which saves a model a round trip for each weight.
  std::map<std::string, coordinator::StoredArray> get_some(const std::string& user, const std::set<std::string>& ids);

  Json list(const std::string& user);
  /// Expired arrays count until they are erased.
  size_t count(const std::string& user);
  /// Up to `most` arrays that have expired, as users and ids. They are everyone's if no user is given.
  std::vector<std::pair<std::string, std::string>> expired(const std::optional<std::string>& user,
                                                           size_t most = SIZE_MAX);

  /// For the store's collector. An array keeps its chunks until it is erased, since a wrong clock could show it again.
  coordinator::UploadedChunks live_chunks();
  /// See `coordinator::NameHolders`.
  std::vector<std::string> holders_of(const std::vector<store::ChunkRef>& lost);

 private:
  void check_room_for_another(const std::string& user);
  Json find(const std::string& user, const std::string& id);
  std::shared_ptr<const store::Blob> chunks_of(const Json& record);

  store::Client& store_;
  state::Etcd& etcd_;
  const std::function<double()> age_;
  const std::chrono::seconds default_retention_;
  const uint64_t max_etcd_bytes_;
  LruCache<std::vector<store::ChunkRef>, store::Blob> chunk_lists_;
};

}  // namespace loomsplit::api
