#include "launch/etcd_upgrade.h"

#include "launch/etcd_command.h"
#include "launch/recovery.h"
#include "launch/witness.h"

namespace loomsplit::launch {
namespace {

/// Loomsplit 0.1.0 noted no release, and asked for 3.4.
EtcdRelease last_used(const MemberState& self) { return EtcdRelease::parse(self.etcd.empty() ? "3.4.21" : self.etcd); }

}  // namespace

EtcdProgram admit_etcd(const Config& config) {
  const EtcdProgram etcd = find_etcd();
  edit_member_state(config, [&](MemberState& self) {
    // Data that has lost its member state is only set aside.
    const bool will_be_opened = has_log(config) && (!self.old || self.recovering || !self.etcd.empty());
    if (will_be_opened && converts(etcd.release, last_used(self))) {
      fail(ErrorKind::refused,
           "etcd {} would convert {}, which {} can't read again. Go back to that, or take a backup and run "
           "`loomsplit upgrade-etcd --config {}`",
           etcd.release.name(), etcd_data(config).string(), self.etcd.empty() ? "3.4" : self.etcd,
           config.running_file().string());
    }
    self.etcd = etcd.release.name();
  });
  return etcd;
}

EtcdRelease upgrade_etcd(const Config& config) {
  const Descriptor lock = lock_stopped_coordinator(config);
  const EtcdRelease release = find_etcd().release;
  edit_member_state(config, [&](MemberState& self) {
    // Where no release is noted, the operator's word is all there is.
    if (!self.etcd.empty()) converts(release, last_used(self));
    self.etcd = release.name();
  });
  return release;
}

}  // namespace loomsplit::launch
