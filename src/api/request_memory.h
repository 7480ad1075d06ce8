#pragma once

#include <atomic>

#include "base/error.h"

namespace loomsplit::api {

/// One request's part of the memory that all requests may take as they are parsed and expanded.
class RequestMemory {
 public:
  static constexpr size_t kBytesInAll = size_t{2} << 30;
  /// Up to this, a request is served however much the others hold.
  static constexpr size_t kFreeBytes = size_t{256} << 10;

  explicit RequestMemory(std::atomic<size_t>& taken_by_all) : taken_by_all_(taken_by_all) {}
  RequestMemory(const RequestMemory&) = delete;
  ~RequestMemory() { taken_by_all_ -= taken_; }

  /// Call it before allocating. Throws `unavailable` if there is no room just now.
  void take(size_t bytes) {
    taken_ += bytes;
    if ((taken_by_all_ += bytes) <= kBytesInAll || taken_ <= kFreeBytes) return;
    fail(ErrorKind::unavailable, "the coordinator is busy with other large requests");
  }

 private:
  std::atomic<size_t>& taken_by_all_;
  size_t taken_ = 0;
};

}  // namespace loomsplit::api
