#pragma once

#include <algorithm>

#include "coordinator/run_service.h"
#include "coordinator/service/janitor.h"
#include "coordinator/service/router.h"
#include "store/node_watch.h"

namespace loomsplit::coordinator {

/// Does on the caller's thread and machine all that needn't be the scheduler's: hashing, store calls and JSON.
class Front : public RunService {
 public:
  Front(Router& router, state::Etcd& etcd, store::Client& store, Compilers& compilers, const Janitor& janitor,
        const store::NodeWatch& store_watch)
      : router_(router),
        etcd_(etcd),
        store_(store),
        compilers_(compilers),
        janitor_(janitor),
        store_watch_(store_watch) {}

  std::vector<Receipt> submit_batch(const Change& change, std::vector<Submission> submissions) override;
  void foresee(const Caller& caller, const Submission& submission) override;
  std::optional<std::vector<Receipt>> earlier_receipts(const Change& change) override;
  JsonText status(const Caller& caller, RunId run, Duration wait) override;
  std::pair<JsonText, std::optional<Outputs>> status_and_outputs(const Caller& caller, RunId run,
                                                                 Duration wait) override;
  void check_visible(const Caller& caller, RunId run) override { router_.call(caller, call::Watch{run}); }
  JsonText report(const Caller& caller, RunId run) override;
  JsonText partition(const Caller& caller, RunId run) override;
  JsonText queue(const Caller& caller) override;
  Outputs outputs(const Caller& caller, RunId run) override;
  LogPage logged(const Caller& caller, RunId run, uint64_t from, Duration wait,
                 const std::optional<std::string>& build) override;
  std::vector<LogSample> log_samples(const Caller& caller, RunId run) override;
  SavedPage saved(const Caller& caller, RunId run, uint64_t from, const std::optional<std::string>& build) override;
  TiledArray saved_value(const Caller& caller, RunId run, uint64_t index) override;
  std::vector<LoopState> states(const Caller& caller, RunId run, const std::optional<std::string>& loop) override;
  store::Blob timeline(const Caller& caller, RunId run) override;
  JsonText cancel(const Change& change, RunId run) override;
  JsonText resume(const Change& change, RunId run, std::optional<double> time_limit) override;
  void erase(const Change& change, RunId run) override;
  JsonText list(const Caller& caller, const RunQuery& query) override;
  NamedArrays inputs_of(const Caller& caller, const std::string& key) override;
  std::pair<std::string, files::RunFiles> files_of(const Caller& caller, RunId run) override;
  JsonText workers(const Caller& caller) override;
  void set_drained(const Change& change, const std::string& name, bool drained) override;
  UserLimits set_limits(const Change& change, const std::string& user, const UserLimits& limits,
                        const std::map<Bytes, Bytes>& marks) override;
  UserLimits limits(const Caller& caller, const std::string& user) override;
  uint64_t stored_bytes(const Caller& caller, const std::string& user) override;
  void check_quota(const Caller& caller, std::vector<store::ChunkRef> more) override;
  JsonText write(const Change& change, const std::function<Write()>& prepare) override;
  void refuse(const Change& change, const Error& refusal) override;
  Lease renew(const std::optional<Lease>& lease) override;
  void void_leases(const std::string& user) override;
  std::string metrics() override;
  void check_build() override { router_.check_build(); }
  Health health() override;

 private:
  /// Less than clients wait for a coordinator. They ask again if it wasn't enough.
  static constexpr Duration kSettlingTime = std::chrono::seconds(2);

  static Duration capped(Duration wait) { return std::clamp<Duration>(wait, {}, kMaxWait); }
  void add_store_troubles(Health& health, const CoordinatorsHealth& coordinators) const;
  void add_full_records(Health& health) const;
  bool has_just_recovered(const CoordinatorsHealth& coordinators);
  RunView with_report(RunView view);
  JsonText status_of(RunView view);
  JsonText status_after(const Change& change, RunView answer);
  RunView settled_view(const Caller& caller, RunId run, bool awaits_checkpoint = false);

  Router& router_;
  state::Etcd& etcd_;
  store::Client& store_;
  Compilers& compilers_;
  const Janitor& janitor_;
  const store::NodeWatch& store_watch_;
  std::atomic<Instant> recovery_seen_at_ = Instant();
};

}  // namespace loomsplit::coordinator
