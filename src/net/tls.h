#pragma once

#include <filesystem>
#include <memory>
#include <string>

struct ssl_ctx_st;  // OpenSSL's SSL_CTX
struct x509_st;

namespace loomsplit::net {

/// Files in PEM format.
struct TlsFiles {
  std::filesystem::path ca;  ///< The authority that the other side's certificate must come from.
  std::filesystem::path certificate;
  std::filesystem::path key;
};

using TlsContext = std::shared_ptr<ssl_ctx_st>;

enum class TlsRole {
  member,       ///< Either end of mutual TLS 1.3. Needs all three files.
  coordinator,  ///< The same, but the other end's certificate must allow client use, as only coordinators' do.
  http_server,  ///< Asks for no client certificate, and ignores `ca`.
  http_client,  ///< The certificate and key are optional. With no `ca`, it trusts the system's authorities.
};

/// What a member's verified certificate says of its holder.
struct Holder {
  std::string name;  ///< The machine's, cut to `kLongestHolderName`.
  bool is_coordinator = false;
  bool has_fixed_name = false;  ///< Not set for a folder that machines share, nor by release 0.2.0.

  bool may_go_by(const std::string& machine) const;
};

/// The subject's organizational unit in a certificate that `has_fixed_name`.
inline constexpr char kFixedName[] = "fixed name";

constexpr size_t kLongestHolderName = 64;

Holder holder_of(x509_st* certificate);
Holder own_holder(const TlsContext& context);

/// Throws `invalid`, naming the file, if one can't be used.
TlsContext make_tls_context(const TlsFiles& files, TlsRole role);

}  // namespace loomsplit::net
