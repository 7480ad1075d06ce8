#include "api/request_metrics.h"

#include <prometheus/counter.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>
#include <spdlog/spdlog.h>

namespace loomsplit::api {
namespace {

const prometheus::Histogram::BucketBoundaries kSecondsBuckets{0.001, 0.003, 0.01, 0.03, 0.1, 0.3, 1, 3, 10, 30};

/// Polls and chunks are too many to log by default.
spdlog::level::level_enum level_of(const ServedRequest& request) {
  if (request.status >= 500) return spdlog::level::warn;
  const bool routine = request.route.starts_with("GET ") || request.route == "POST /v1/chunks";
  return request.status == 200 && routine ? spdlog::level::debug : spdlog::level::info;
}

}  // namespace

struct RequestMetrics::Families {
  prometheus::Registry registry;
  prometheus::Family<prometheus::Counter>& requests = prometheus::BuildCounter()
                                                          .Name("loomsplit_api_requests_total")
                                                          .Help("Requests answered, by route and HTTP status.")
                                                          .Register(registry);
  prometheus::Family<prometheus::Counter>& bytes = prometheus::BuildCounter()
                                                       .Name("loomsplit_api_bytes_total")
                                                       .Help("Bytes in the bodies of requests and of answers.")
                                                       .Register(registry);
  prometheus::Family<prometheus::Histogram>& seconds = prometheus::BuildHistogram()
                                                           .Name("loomsplit_api_request_seconds")
                                                           .Help("Time to answer, with a long poll's wait.")
                                                           .Register(registry);
  prometheus::Counter& bytes_in = bytes.Add({{"direction", "in"}});
  prometheus::Counter& bytes_out = bytes.Add({{"direction", "out"}});
};

RequestMetrics::RequestMetrics() : families_(std::make_unique<Families>()) {}
RequestMetrics::~RequestMetrics() = default;

void RequestMetrics::record(const ServedRequest& request) {
  const std::string route(request.route);
  families_->requests.Add({{"route", route}, {"status", std::to_string(request.status)}}).Increment();
  families_->seconds.Add({{"route", route}}, kSecondsBuckets).Observe(to_seconds(request.took));
  families_->bytes_in.Increment(static_cast<double>(request.bytes_in));
  families_->bytes_out.Increment(static_cast<double>(request.bytes_out));
  spdlog::log(level_of(request), R"(request route="{}" status={} user={} peer={} seconds={:.4f} in={} out={})", route,
              request.status, request.user.empty() ? "-" : request.user, request.peer, to_seconds(request.took),
              request.bytes_in, request.bytes_out);
}

std::string RequestMetrics::prometheus_text() const {
  return prometheus::TextSerializer().Serialize(families_->registry.Collect());
}

}  // namespace loomsplit::api
