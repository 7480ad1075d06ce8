#include "launch/certificates.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "base/file.h"

namespace loomsplit::launch {
namespace {

constexpr int kValidDays = 20 * 365;

template <class T, auto release>
using Owned = std::unique_ptr<T, std::integral_constant<decltype(release), release>>;
using Key = Owned<EVP_PKEY, EVP_PKEY_free>;
using Certificate = Owned<X509, X509_free>;
using Buffer = Owned<BIO, BIO_free>;

void check(bool ok) {
  if (!ok) fail(ErrorKind::invalid, "can't make a certificate: {}", ERR_error_string(ERR_get_error(), nullptr));
}

Buffer reader(const std::string& text) { return Buffer(BIO_new_mem_buf(text.data(), static_cast<int>(text.size()))); }

std::string text_of(const Buffer& buffer) {
  char* data = nullptr;
  const long size = BIO_get_mem_data(buffer.get(), &data);
  return {data, static_cast<size_t>(size)};
}

Certificate certificate_in(const std::string& text) {
  Certificate certificate(PEM_read_bio_X509(reader(text).get(), nullptr, nullptr, nullptr));
  require(certificate != nullptr, "a certificate is damaged, or isn't in PEM format");
  return certificate;
}

Key key_in(const std::string& text) {
  return Key(PEM_read_bio_PrivateKey(reader(text).get(), nullptr, nullptr, nullptr));
}

Key new_key() { return Key(EVP_EC_gen("P-256")); }

class Draft {
 public:
  Draft(const std::string& common_name, Key key) : key_(std::move(key)), certificate_(X509_new()) {
    check(key_ && certificate_);
    X509* const certificate = certificate_.get();
    const Owned<BIGNUM, BN_free> serial(BN_new());
    check(BN_rand(serial.get(), 127, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) &&
          BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate)));
    // Valid from 1970, so that a machine whose clock is behind by any amount accepts it.
    check(ASN1_TIME_set(X509_getm_notBefore(certificate), 0) &&
          X509_time_adj_ex(X509_getm_notAfter(certificate), kValidDays, 0, nullptr));
    check(X509_set_version(certificate, X509_VERSION_3) && X509_set_pubkey(certificate, key_.get()));
    add_to_subject("CN", common_name.substr(0, net::kLongestHolderName));
    extend(NID_subject_key_identifier, "hash");
  }

  void add_to_subject(const char* field, const std::string& text) {
    check(X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate_.get()), field, MBSTRING_UTF8,
                                     reinterpret_cast<const unsigned char*>(text.c_str()), -1, -1, 0));
  }

  void extend(int kind, const std::string& value, X509* issuer = nullptr) {
    X509V3_CTX context{};
    X509V3_set_ctx(&context, issuer, certificate_.get(), nullptr, nullptr, 0);
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str()));
    check(extension && X509_add_ext(certificate_.get(), extension.get(), -1));
  }

  CertifiedKey sign_itself() { return sign(certificate_.get(), key_.get()); }

  CertifiedKey sign(X509* issuer, EVP_PKEY* issuer_key) {
    check(X509_set_issuer_name(certificate_.get(), X509_get_subject_name(issuer)));
    extend(NID_authority_key_identifier, "keyid:always", issuer);
    const Buffer certificate(BIO_new(BIO_s_mem())), key(BIO_new(BIO_s_mem()));
    check(X509_sign(certificate_.get(), issuer_key, EVP_sha256()) &&
          PEM_write_bio_X509(certificate.get(), certificate_.get()) &&
          PEM_write_bio_PrivateKey(key.get(), key_.get(), nullptr, nullptr, 0, nullptr, nullptr));
    return {text_of(certificate), text_of(key)};
  }

 private:
  Key key_;
  Certificate certificate_;
};

std::string permitted_name(const std::string& host) {
  if (!is_numeric_host(host)) return "permitted;DNS:" + host;
  const bool v6 = host.find(':') != std::string::npos;
  return fmt::format("permitted;IP:{}/{}", host, v6 ? "ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff" : "255.255.255.255");
}

CertifiedKey authority_for(const std::vector<CoordinatorRef>& coordinators, Key key) {
  Draft draft("Loomsplit cluster authority", std::move(key));
  draft.extend(NID_basic_constraints, "critical,CA:TRUE,pathlen:0");
  draft.extend(NID_key_usage, "critical,keyCertSign,cRLSign");
  // A kind of name that isn't listed at all is unrestricted.
  std::string names = fmt::format("critical,{},{}", permitted_name("loomsplit.invalid"), permitted_name("127.0.0.1"));
  for (const CoordinatorRef& coordinator : coordinators) names += "," + permitted_name(coordinator.host);
  draft.extend(NID_name_constraints, names);
  return draft.sign_itself();
}

CertifiedKey certify(const CertifiedKey& authority, Draft draft, const std::string& host, bool shared) {
  const Certificate issuer = certificate_in(authority.certificate);
  const Key issuer_key = key_in(authority.key);
  check(issuer_key && X509_check_private_key(issuer.get(), issuer_key.get()));
  if (!shared) draft.add_to_subject("OU", net::kFixedName);
  draft.extend(NID_basic_constraints, "critical,CA:FALSE");
  draft.extend(NID_key_usage, "critical,digitalSignature");
  draft.extend(NID_ext_key_usage, host.empty() ? "serverAuth" : "serverAuth,clientAuth");
  draft.extend(NID_subject_alt_name, host.empty() ? "DNS:member.loomsplit.invalid"
                                                  : fmt::format("DNS:{},{}:{}", kCoordinatorName,
                                                                is_numeric_host(host) ? "IP" : "DNS", host));
  return draft.sign(issuer.get(), issuer_key.get());
}

}  // namespace

CertifiedKey make_authority(const std::vector<CoordinatorRef>& coordinators) {
  return authority_for(coordinators, new_key());
}

CertifiedKey issue(const CertifiedKey& authority, const std::string& name, const std::string& host, bool shared) {
  return certify(authority, Draft(name, new_key()), host, shared);
}

CertifiedKey widened(const CertifiedKey& authority, const std::vector<CoordinatorRef>& voters) {
  return authority_for(voters, key_in(authority.key));
}

std::string certify_host(const CertifiedKey& authority, const CoordinatorRef& voter, const std::string& key) {
  return certify(authority, Draft(voter.name, key_in(key)), voter.host, /*shared=*/false).certificate;
}

std::string untrusted_certificate(const std::string& key) {
  return Draft("starting", key_in(key)).sign_itself().certificate;
}

bool have_one_key(const std::string& certificate, const std::string& other) {
  return EVP_PKEY_eq(X509_get0_pubkey(certificate_in(certificate).get()),
                     X509_get0_pubkey(certificate_in(other).get())) == 1;
}

void write_tls_files(const net::TlsFiles& files, const CertifiedKey& authority, const CertifiedKey& machine) {
  write_file_durably(files.ca, authority.certificate);
  write_file_durably(files.certificate, machine.certificate);
  write_file_durably(files.key, machine.key, 0600);
}

}  // namespace loomsplit::launch
