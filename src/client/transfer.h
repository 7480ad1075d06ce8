// Moves bytes to and from the cluster as chunks that are named by their SHA-256.
#pragma once

#include <functional>
#include <map>

#include "arrays/npy.h"
#include "client/session.h"

namespace loomsplit::client {

struct TransferOptions {
  /// Optional. Called from one thread at a time.
  std::function<void(uint64_t bytes_done, uint64_t bytes_in_all)> on_progress;
  std::stop_token stop;
};

/// The chunks that one request names. Only those that the cluster asks for are sent. The bytes must outlive it.
class Outbox {
 public:
  /// Both give the JSON that names the data in a request.
  Json add(ByteView bytes);
  Json add(const arrays::Array& array);

  /// A stop ends an upload, but not the request itself: the caller must learn of a run that it has made.
  Json post(Session& session, const std::string& target, const Json& body, const TransferOptions& options = {}) const;

 private:
  void upload(Session& session, const std::vector<store::Digest>& wanted, const TransferOptions& options) const;

  std::map<store::Digest, ByteView> chunks_;
};

/// Fetches the outputs of a run that has succeeded, and checks them against their hashes.
arrays::Arrays download_outputs(Session& session, const std::string& run, const TransferOptions& options = {});

/// Fetches an array that `target`, which has a query, serves in parts.
arrays::Array download_array(Session& session, const std::string& target, const Type& type);

/// Such as "/v1/runs/17".
std::string run_path(const std::string& run);

}  // namespace loomsplit::client
