// etcd data that a coordinator has stopped using, and keeps for an operator.
#pragma once

#include "launch/config.h"

namespace loomsplit::launch {

/// Moves the data to `etcd/replaced`, in place of the last that went there.
void set_aside_replaced(const Config& config);
/// For data that may hold the only copy of a change. Only an operator removes it.
void set_aside_differing(const Config& config);
/// The first such data that is still there.
std::optional<std::filesystem::path> differing_data(const Config& config);
/// `mv differed data` puts one folder inside the other.
std::optional<std::filesystem::path> data_to_go_back_to(const Config& config);
/// Gives that the other's place, as the operator meant.
void finish_going_back(const Config& config);

/// Where `loomsplit recover` works on its copy, on the data's file system.
std::filesystem::path recovery_folder(const Config& config);
/// A command that was killed leaves that copy.
void discard_unfinished_recovery(const Config& config);

/// Nothing is collected from the store from now on, until this coordinator calls `allow_collection`.
void forbid_collection(const Config& config, state::Etcd& etcd);
void allow_collection(const Config& config, state::Etcd& etcd);

}  // namespace loomsplit::launch
