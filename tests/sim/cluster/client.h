#pragma once

#include "sim/cluster/courier.h"

namespace loomsplit::sim::cluster {

/// Sees one job through, one call at a time, and holds each answer against the earlier ones and the reference.
class Client {
 public:
  Client(Stage& stage, size_t job, std::string user, Duration start);

  /// It cancels the run at its next call, and resumes it a little later.
  void cancel_soon() { wants_cancel_ = true; }
  bool done() const { return done_; }
  /// What it was told is what etcd holds.
  void check_durable() const;

 private:
  void act();
  coordinator::Request next_request();
  void upload(coordinator::Request& request);
  void hear(const coordinator::Reply& reply);
  void check(const coordinator::RunView& view);
  void check_log(std::vector<coordinator::LogEntry> entries, bool complete);

  Stage& stage_;
  Courier courier_{stage_, [this](coordinator::Request& request) { upload(request); }};
  const size_t number_;
  const std::string user_;
  coordinator::RunId run_ = 0;
  std::optional<coordinator::RunRecord> last_;
  std::vector<coordinator::LogEntry> log_;
  uint64_t saved_ = 0;
  uint64_t audited_ = 0;  ///< Of the saved values.
  bool wants_cancel_ = false;
  bool may_be_cancelled_ = false;
  bool may_be_resumed_ = false;
  bool is_at_rest_ = false;
  bool done_ = false;
};

}  // namespace loomsplit::sim::cluster
