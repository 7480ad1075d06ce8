#include "transport/mesh.h"

#include "transport/switchboard.h"

namespace loomsplit::transport {

Communicator::Communicator(Switchboard& switchboard, std::unique_ptr<CommunicatorState> state)
    : switchboard_(switchboard), state_(std::move(state)) {}

Communicator::~Communicator() { close(); }

void Communicator::start(Receiver& receiver) { switchboard_.start(*state_, receiver); }
void Communicator::open_bulletin(Rank rank, Rank members) { switchboard_.open_bulletin(*state_, rank, members); }
void Communicator::send(Packets packets) { switchboard_.send(*state_, packets); }
void Communicator::finish() { switchboard_.finish(*state_); }
void Communicator::close() { switchboard_.close(*state_); }
bool Communicator::receiving() const { return state_->receiving_ticks > 0; }
bool Communicator::spans_machines() const { return state_->spans_machines.load(std::memory_order_relaxed); }

Mesh::Mesh(const MeshOptions& options) : switchboard_(std::make_unique<Switchboard>(options)) {}

Mesh::~Mesh() = default;

const net::Address& Mesh::address() const { return switchboard_->address(); }

std::unique_ptr<Communicator> Mesh::open(AttemptKey key, const std::vector<Peer>& peers, FailureHandler on_failure) {
  auto state = std::make_unique<CommunicatorState>(key, std::move(on_failure));
  CommunicatorState& opened = *state;
  auto communicator = std::make_unique<Communicator>(*switchboard_, std::move(state));
  switchboard_->open(opened, peers);
  return communicator;
}

bool Mesh::poll() { return switchboard_->poll(); }
void Mesh::sleep(Duration timeout) { switchboard_->sleep(timeout); }
void Mesh::begin_batch() { switchboard_->begin_batch(); }
void Mesh::end_batch() { switchboard_->end_batch(); }
bool Mesh::uses_only_rings() const { return switchboard_->uses_only_rings(); }
void Mesh::wake() { switchboard_->wake(); }
void Mesh::doubt_links() { switchboard_->doubt_links(); }
LinkTroubles Mesh::troubles() const { return switchboard_->troubles(); }
LinkTimes Mesh::link_times() const { return switchboard_->link_times(); }

}  // namespace loomsplit::transport
