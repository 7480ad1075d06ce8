// Checks each storage node's store against the cluster's records. `roster.h` has the rules; this carries them out.
#pragma once

#include <condition_variable>
#include <thread>

#include "coordinator/coordinators_health.h"
#include "launch/config.h"
#include "launch/roster.h"
#include "store/node_set.h"
#include "store/seals.h"
#include "store/site/trouble.h"

namespace loomsplit::launch {

/// Every coordinator has one, which works on its own threads from construction to destruction. Thread-safe.
class Registrar {
 public:
  using AskHealth = std::function<coordinator::CoordinatorsHealth()>;

  Registrar(const Config& config, state::EtcdOptions etcd, AskHealth coordinators_health);
  ~Registrar();

  /// Adds the nodes that wait, and why.
  void report(coordinator::CoordinatorsHealth& health) const;
  /// As the records last had it.
  store::Sealing sealing() const;
  /// Null if the cluster has none, or has yet to use it.
  store::Site* site() const;
  /// Asks the node and the records afresh. Throws `unavailable` unless those name its store and its process.
  /// The node then knows of every replacement so far.
  void check(size_t node);
  /// Waits a few seconds at most, until each node that answers has been checked once.
  void await_first_checks();

 private:
  struct Watch {
    std::shared_ptr<store::NodeSet> line;
    bool was_checked = false;
    bool waits = true;  ///< It answers and doesn't serve, or hasn't been asked yet.
    std::string refusal;
    std::optional<store::SiteReport> site;
  };

  void watch(size_t node);
  /// Returns how long to rest.
  Duration tend(size_t node, const store::Standing& standing);
  void label_site();
  void note_site(size_t node, std::optional<store::SiteReport> report);
  /// One that isn't known to have `[site_store]`.
  std::optional<std::string> node_without_site() const;
  void end_trial(size_t node);
  Bytes ask(size_t node, const store::Request& request);
  void connect_afresh(size_t node);
  store::Standing standing_of(size_t node);
  /// Nothing from a node of release 0.3.0.
  template <class Reply>
  std::optional<Reply> ask_if_known(size_t node, const store::Request& request);
  std::optional<store::Tenancy> tell_tenants(size_t node, const store::Tenants& tenants);
  /// Whether the process that answers for the node may have its place. If so, `roster` gives it that.
  bool seat(size_t node, Roster& roster, const store::Disk& judged);
  void note_roster(const Roster& roster);
  void note_waiting(size_t node, bool waits);
  void note(size_t node, const std::string& refusal);

  const Config config_;
  const AskHealth coordinators_health_;
  std::stop_source stop_;
  state::Etcd etcd_;
  const std::vector<store::NodeRef> nodes_;
  const net::Credentials credentials_;
  mutable std::mutex mutex_;
  std::condition_variable checked_;
  std::vector<Watch> watches_;
  store::Sealing sealing_;
  bool awaits_stores_ = false;
  bool is_site_unused_ = false;
  std::string cluster_;
  std::optional<std::string> site_trouble_;  ///< Of this coordinator's own.
  const std::shared_ptr<store::Site> site_;
  std::vector<std::jthread> threads_;
};

/// For `loomsplit recover`, which gives up the other coordinators' disks, and may go back to older records.
void open_roster_after_recovery(const Config& config, state::Etcd& etcd);

}  // namespace loomsplit::launch
