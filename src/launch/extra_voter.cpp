#include "launch/extra_voter.h"

#include <sys/mman.h>

#include "launch/certificates.h"

namespace loomsplit::launch {

ExtraVoter configured_voter(const Config& config) {
  if (!config.voter) return {};
  ExtraVoter voter{config.voter->name, config.voter->host};
  for (const auto& [name, port] : kPorts) voter.ports[name] = config.voter->ports.*port;
  if (!config.voter_authority.empty()) voter.authority = read_file(config.voter_authority);
  return voter;
}

Config with_voter(Config config, const ExtraVoter& voter) {
  if (voter.name.empty()) return config;
  config.voter = {voter.name, voter.host};
  for (const auto& [name, port] : kPorts) config.voter->ports.*port = voter.ports.at(name);
  config.etcd_authority.reset();
  if (!voter.authority.empty() && have_one_key(voter.authority, read_file(config.tls.ca))) {
    config.etcd_authority = std::make_shared<const Descriptor>(memfd_create("authority", MFD_CLOEXEC));
    write_all(*config.etcd_authority, voter.authority, "the voter's authority");
  }
  return config;
}

}  // namespace loomsplit::launch
