#pragma once

#include "sim/cluster/part.h"
#include "sim/cluster/shelf.h"
#include "sim/cluster/term.h"

namespace loomsplit::sim::cluster {

/// One process of a worker. It keeps the protocol and the timeouts of src/worker and src/transport.
class Node {
 public:
  Node(Stage& stage, Party party, std::string machine);

  Party party() const { return party_; }
  uint64_t incarnation() const { return hello_.incarnation; }
  const std::string& machine() const { return hello_.machine; }
  bool alive() const { return alive_; }
  bool paused() const { return alive_ && pauses_ > 0; }
  bool stuck() const { return stalls_ > 0; }
  const std::map<protocol::AttemptId, Part*>& parts() const { return parts_; }
  Shelf& shelf() { return shelf_; }

  void crash();
  void pause(Duration duration);
  /// It stops computing, and still sends heartbeats.
  void stall(Duration duration);
  /// Says again what it said in attempts that have ended.
  void repeat_old_messages();

  void receive(const Channel& channel, const protocol::ToWorker& message);
  void closed(const Channel& channel);

  // For its parts.
  void tell(protocol::ToScheduler message);
  /// Hands the peer's part of the attempt to `arrive`, once it has one, unless the attempt has ended there.
  void send(Node& peer, protocol::AttemptId attempt, std::function<void(Part&)> arrive);
  /// Waits out pauses. Does nothing after a crash.
  void after(Duration delay, Action action);
  bool reaches_store() const;
  /// It has logged all that it may without a scheduler.
  bool holds_back(protocol::AttemptId attempt) const;

 private:
  struct Line {
    protocol::Recap recap;
    uint64_t epoch = 0;  ///< Of the scheduler that started or adopted it.
    bool attached = true;
    int adoptions = 0;
  };

  void transmit(protocol::ToScheduler message);
  void end_all_but(const std::vector<protocol::AttemptId>& kept);
  void hand_over(protocol::AttemptId attempt);
  void beat();
  void search();
  void hang_up(const Channel& channel);
  void lose_scheduler();
  void start(const protocol::StartAttempt& order);
  void end(protocol::AttemptId attempt);
  void take(protocol::AttemptId attempt, std::function<void(Part&)> arrive);

  Stage& stage_;
  const Party party_;
  const protocol::Hello hello_;
  bool alive_ = true;
  int pauses_ = 0;
  int stalls_ = 0;
  int stalled_periods_ = 0;

  const Channel* scheduler_ = nullptr;
  std::vector<const Channel*> calling_;
  uint64_t epoch_ = 0;
  int silent_periods_ = 0;
  int periods_alone_ = 0;
  std::vector<protocol::ToScheduler> said_;

  std::map<store::Digest, std::shared_ptr<const runtime::LinkedPlan>> plans_;
  Shelf shelf_{stage_, *this};
  std::vector<std::unique_ptr<Part>> all_parts_;
  std::map<protocol::AttemptId, Part*> parts_;
  std::map<protocol::AttemptId, Line> lines_;  ///< For each of `parts_`.
  std::set<protocol::AttemptId> ended_;
  std::map<protocol::AttemptId, std::vector<std::function<void(Part&)>>> early_;
  std::map<Node*, std::shared_ptr<Wire>> wires_;
};

}  // namespace loomsplit::sim::cluster
