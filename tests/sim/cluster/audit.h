// The checks on what the scheduler stores and answers.
#pragma once

#include "protocol/to_worker.h"
#include "sim/cluster/stage.h"

namespace loomsplit::sim::cluster {

/// Before the record replaces the one in etcd.
void audit_write(Stage& stage, const coordinator::RunRecord& record);
/// Nothing that a durable record needs has been collected.
void audit_moves(const Stage& stage, const coordinator::RunRecord& record);
void audit_chunks(const Stage& stage, const coordinator::RunRecord& record);
void audit_start(Stage& stage, uint64_t epoch, const protocol::StartAttempt& order);

/// Each name's values are the reference's first ones, or if `complete`, all of them.
void audit_log(const Job& job, const std::vector<coordinator::LogEntry>& entries, bool complete);
/// The same for saved values, which it reads from the store. Gives the most tiles that one has.
size_t audit_saved(const Stage& stage, const Job& job, const coordinator::Log& saved, bool complete);
/// Of a run that has succeeded, however many attempts that took.
void audit_counts(const Job& job, const coordinator::Report& report);
void audit_outputs(const Stage& stage, const Job& job, const coordinator::Outputs& outputs);

}  // namespace loomsplit::sim::cluster
