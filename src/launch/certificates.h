// A cluster's certificate authority, and its machines' certificates.
#pragma once

#include <string>

#include "launch/config.h"
#include "net/tls.h"

namespace loomsplit::launch {

/// Only voters' certificates carry this name, and etcd accepts no others as its peers.
inline constexpr char kCoordinatorName[] = "coordinator.loomsplit.invalid";

/// In PEM format.
struct CertifiedKey {
  std::string certificate;
  std::string key;
};

/// It can vouch for no host but the coordinators', so a browser that trusts it can't be fooled about other sites.
CertifiedKey make_authority(const std::vector<CoordinatorRef>& coordinators);

/// For both ends of a connection. A coordinator gives its `host`; a certificate without one can't pose as the API,
/// and lacks the client usage that etcd and `TlsRole::coordinator` ask for. Unless it is `shared`, its holder may go
/// by no other name.
CertifiedKey issue(const CertifiedKey& authority, const std::string& name, const std::string& host = {},
                   bool shared = false);

/// The same authority for further hosts. Only etcd trusts it, so that a voter can be added with no other machine's
/// files changed.
CertifiedKey widened(const CertifiedKey& authority, const std::vector<CoordinatorRef>& voters);
/// A second certificate for the machine's key, which names its host.
std::string certify_host(const CertifiedKey& authority, const CoordinatorRef& voter, const std::string& key);
/// For that key, and signed by itself.
std::string untrusted_certificate(const std::string& key);
bool have_one_key(const std::string& certificate, const std::string& other);

/// Writes the three files that a machine needs. The authority's key is not among them.
void write_tls_files(const net::TlsFiles& files, const CertifiedKey& authority, const CertifiedKey& machine);

}  // namespace loomsplit::launch
