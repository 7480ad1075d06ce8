// An extra voter runs etcd and its keeper beside three or five coordinators, and never schedules. It makes the voters
// an even number, so that any two majorities share two of them, and one may forget. That holds for etcd's leader too,
// since the coordinators' processes have a majority of all voters confirm each read and write.
//
// One that is added to a running cluster is in no configuration but its own. It tells the coordinators' keepers, which
// take its certificate's word, and keep the news in their `MemberState`.
#pragma once

#include "launch/config.h"
#include "launch/member_state.h"

namespace loomsplit::launch {

ExtraVoter configured_voter(const Config& config);

/// The configuration with that voter, if there is one. An authority from before a change of keys is left out.
Config with_voter(Config config, const ExtraVoter& voter);

}  // namespace loomsplit::launch
