#pragma once

#include <gmock/gmock.h>

#include "worker/host.h"

namespace loomsplit::worker {

class MockHost : public Host {
 public:
  using StartAttempt = protocol::StartAttempt;
  using Flag = std::atomic<bool>;

  MOCK_METHOD(Instant, now, ());
  MOCK_METHOD(std::shared_ptr<Channel>, call, (size_t));
  MOCK_METHOD(void, tick_soon, ());
  MOCK_METHOD(std::shared_ptr<AttemptHost>, open, (const StartAttempt&, transport::FailureHandler));
  MOCK_METHOD(void, time_routes, (const protocol::TimeRoutes&, std::function<void(std::vector<double>)>));
  MOCK_METHOD(void, call_roll, (const protocol::CallRoll&, std::function<void(protocol::RollCalled)>));
  MOCK_METHOD(std::shared_ptr<CheckpointCopy>, allocate, (uint64_t));
  MOCK_METHOD(std::shared_ptr<void>, lend_memory, (uint64_t));
  MOCK_METHOD(std::span<cores::Contact>, contacts, ());
  MOCK_METHOD(void, in_turn, (Job));
  MOCK_METHOD(void, in_background, (Chore, Job));
  MOCK_METHOD(void, on_compute_thread, (Job));
  MOCK_METHOD(void, compute, (std::shared_ptr<Attempt>));
  MOCK_METHOD(void, wake, ());
  MOCK_METHOD(WorkerHealth, check_health, ());
  MOCK_METHOD(Duration, measure_round_trip, (size_t));
  MOCK_METHOD(std::shared_ptr<const runtime::LinkedPlan>, load_plan, (const StartAttempt&));
  MOCK_METHOD(LoadedInputs, load_inputs, (const plan::WorkerPlan&, const StartAttempt&, const Flag&, const Job&));
  MOCK_METHOD(runtime::Resume, load_checkpoint, (const plan::WorkerPlan&, const protocol::ResumePoint&, const Flag&));
  MOCK_METHOD(std::vector<store::Blob>, put, (protocol::AttemptId, std::span<const ByteView>, const Flag&));
  MOCK_METHOD(store::Blob, put_checkpoint, (ByteView, store::Claim, const std::function<void()>&));
  MOCK_METHOD(Duration, call_shelf, (const protocol::ShelfPass&, const net::BulkRequest&, const net::StillWanted&));
  MOCK_METHOD(void, try_storage, (const files::Access&, const protocol::Storage&));
};

}  // namespace loomsplit::worker
