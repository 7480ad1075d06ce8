// A new series of etcd converts the data as it starts, and the old one can't read it again. So the data's release is
// noted beside it, and only an operator's command moves it on.
#pragma once

#include "launch/config.h"
#include "launch/etcd_release.h"

namespace loomsplit::launch {

/// Finds etcd, and notes its release. Throws if it would convert this coordinator's data, or can't use it.
EtcdProgram admit_etcd(const Config& config);

/// `loomsplit upgrade-etcd`: lets the installed etcd convert a stopped coordinator's data when it next starts.
EtcdRelease upgrade_etcd(const Config& config);

}  // namespace loomsplit::launch
