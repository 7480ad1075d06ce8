#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/time.h"

namespace loomsplit::api {

struct ServedRequest {
  std::string_view route;  ///< Such as "GET /v1/runs/{id}": never a client's text, which would make endless series.
  std::string_view user;
  std::string_view peer;
  int status = 0;
  Duration took{};
  size_t bytes_in = 0;
  size_t bytes_out = 0;
};

/// Counts and logs the requests that one server has answered.
class RequestMetrics {
 public:
  RequestMetrics();
  ~RequestMetrics();

  void record(const ServedRequest& request);
  std::string prometheus_text() const;

 private:
  struct Families;
  std::unique_ptr<Families> families_;
};

}  // namespace loomsplit::api
