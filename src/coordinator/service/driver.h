// Runs the scheduler for as long as this coordinator is elected, and connects it to the world.
#pragma once

#include <future>
#include <memory>

#include "coordinator/compiler/compilers.h"
#include "coordinator/policy.h"
#include "coordinator/scheduler/records/calls.h"
#include "files/notary.h"
#include "net/channel.h"
#include "state/election.h"
#include "store/client.h"
#include "store/seals.h"

namespace loomsplit::coordinator {

/// Thread-safe, and never blocks.
class Driver {
 public:
  Driver(
      const Policy& policy, state::Etcd& etcd, store::Client& store, Compilers& compilers, const Descriptor& black_box,
      std::function<store::Sealing()> sealing = [] { return store::Sealing(); },
      const net::Credentials& credentials = {}, const files::Notary& notary = {});
  ~Driver();

  /// Overrides a shorter one of the policy's, also within a term.
  void set_least_retention(Duration retention);
  void begin_term(const state::Term& term);
  void end_term();
  bool elected() const;
  /// The scheduler's thread has been away for longer than workers wait.
  bool is_stalled() const;

  /// Takes a worker's channel, unless there is no scheduler here.
  std::optional<net::ChannelHandlers> accept(const std::shared_ptr<net::Channel>& channel);

  /// The promise is broken if there is no scheduler here, or it goes before it can answer.
  std::future<Reply> call(Request request);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace loomsplit::coordinator
