// A fourth voter runs etcd and its keeper beside three coordinators, and never schedules. Their processes read and
// write only through their own three members, any two of which meet every majority of four.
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
