#include "coordinator/coordinator.h"

#include "coordinator/service/front.h"
#include "coordinator/service/lookout.h"
#include "coordinator/service/usher.h"
#include "protocol/build.h"
#include "protocol/link_server.h"

namespace loomsplit::coordinator {
namespace {

/// Each forwarded long poll holds a thread.
constexpr size_t kMaxForwardedCalls = 4096;

const Policy& checked(const Policy& policy) {
  require(policy.max_fruitless_attempts >= 1, "max_fruitless_attempts must be at least 1");
  require(policy.time_limit > Duration{}, "the default time limit must be above 0");
  require(policy.retention > Duration{} && policy.max_ended_runs > 0, "results must be kept for some time");
  return policy;
}

state::ElectionOptions election_options(const Options& options, net::Address address, Driver& driver) {
  if (!options.advertised_host.empty()) address.host = options.advertised_host;
  return {
      .name = options.name,
      .address = net::to_string(address),
      .build = protocol::this_build(),
      .most_have_this_build = [coordinators_health =
                                   options.coordinators_health] { return coordinators_health().most_have_this_build; },
      .abstains =
          [coordinators_health = options.coordinators_health] {
            const CoordinatorsHealth health = coordinators_health();
            // Its term would drop the others' checkpoints, or end its successor's.
            return health.most_have_another_build || health.may_be_replaced;
          },
      .is_working = [&driver] { return !driver.is_stalled(); },
      .on_elected =
          [&driver, coordinators_health = options.coordinators_health](const state::Term& term) {
            driver.set_least_retention(from_seconds(coordinators_health().longest_retention));
            driver.begin_term(term);
          },
      .on_deposed = [&driver] { driver.end_term(); }};
}

Policy policy_here(const Options& options) {
  // More would only fill the nodes' links, which carry the scheduler's heartbeats too (journal/keeping-up.md).
  constexpr uint32_t kWritersANode = 4;
  Policy policy = checked(options.policy);
  if (!options.has_site) policy.store_writers = kWritersANode * options.storage_nodes.size();
  policy.compiler_memory_bytes = compiler_memory(policy);
  return policy;
}

}  // namespace

struct Coordinator::Parts {
  explicit Parts(const Options& options)
      : credentials(options.credentials),
        sealing(options.sealing),
        notary(options.notary),
        etcd(options.etcd),
        store(options.storage_nodes, options.credentials, {.near = options.name}),
        store_watch(options.storage_nodes, options.credentials),
        compilers(options.compiler, options.storage_nodes, options.credentials, options.policy, options.name),
        driver(policy_here(options), etcd, store, compilers, options.black_box, sealing, credentials, notary),
        workers(options.listen, options.credentials,
                {.is_elected = [this] { return driver.elected(); },
                 .accept =
                     [this](const auto& channel) {
                       std::optional<net::ChannelHandlers> handlers = driver.accept(channel);
                       return handlers ? std::move(*handlers) : doorman.turn_away(channel);
                     },
                 .on_seekers = std::bind_front(&Doorman::hear, &doorman)}),
        peers({.address = options.peer_listen,
               .credentials = options.credentials.among_coordinators(),
               .max_threads = kMaxForwardedCalls},
              [this](ByteView request) { return answer_forwarded(driver, request); }),
        election(std::in_place, etcd, election_options(options, peers.address(), driver)),
        router(driver, *election, options.credentials.among_coordinators(), options.coordinators_health),
        lookout(std::in_place, router, driver, *election, doorman, store_watch),
        usher(std::in_place, router, driver, store_watch),
        janitor(std::in_place, router, etcd, store,
                JanitorOptions{.next_return = [this] { return store_watch.next_return(); },
                               .short_of_room = [this] { return store_watch.short_of_room(); },
                               .check_store = options.check_store,
                               .site = options.site}),
        front(router, etcd, store, compilers, *janitor, store_watch) {}

  /// Ending the term lets forwarded calls return, and keeps the workers' leaving from being recorded as their failure.
  ~Parts() {
    janitor.reset();
    usher.reset();
    lookout.reset();
    election.reset();
    driver.end_term();
  }

  const net::Credentials credentials;
  const std::function<store::Sealing()> sealing;
  const files::Notary notary;
  state::Etcd etcd;
  store::Client store;
  store::NodeWatch store_watch;
  Doorman doorman;
  Compilers compilers;
  Driver driver;
  protocol::LinkServer workers;
  net::RpcServer peers;
  std::optional<state::Election> election;
  Router router;
  std::optional<Lookout> lookout;
  std::optional<Usher> usher;
  std::optional<Janitor> janitor;
  Front front;
};

Coordinator::Coordinator(const Options& options) : parts_(std::make_unique<Parts>(options)) {}
Coordinator::~Coordinator() = default;

bool Coordinator::may_leave(const std::function<bool(bool has_had_scheduler)>& is_deserted) {
  return parts_->usher->may_leave(is_deserted);
}

bool Coordinator::follows_another_build() const { return parts_->usher->follows_another_build(); }

RunService& Coordinator::runs() { return parts_->front; }
Compilers& Coordinator::compilers() { return parts_->compilers; }
store::Client& Coordinator::store() { return parts_->store; }
state::Etcd& Coordinator::etcd() { return parts_->etcd; }
store::Sealing Coordinator::sealing() const { return parts_->sealing(); }
FileErrands Coordinator::file_errands(const files::Access& access, const std::stop_token& stop) {
  return {parts_->credentials, parts_->notary, parts_->router.call({}, call::FileDesks{}), access, stop};
}
net::Address Coordinator::address() const { return parts_->workers.address(); }
void Coordinator::set_extra_roots(UsersLiveChunks roots, NameHolders name_holders) {
  parts_->janitor->set_extra_roots(std::move(roots), std::move(name_holders));
}

}  // namespace loomsplit::coordinator
