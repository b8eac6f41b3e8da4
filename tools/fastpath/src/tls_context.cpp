#include "tls_context.h"

#include <openssl/err.h>

namespace {

using Key = OwnedPointer<EVP_PKEY, EVP_PKEY_free>;

constexpr size_t kX25519Bytes = 32;

void free_certificates(STACK_OF(X509) * certificates) { sk_X509_pop_free(certificates, X509_free); }

[[noreturn]] void throw_tls_error(const std::string& message) {
  // Python's ssl module shares the thread's error queue.
  ERR_clear_error();
  throw TlsError(message);
}

}  // namespace

TlsContext::TlsContext(const std::string& ca_file)
    : suites_{CipherSuite(0x1301, nettle_aes128, "SHA256"), CipherSuite(0x1302, nettle_aes256, "SHA384")},
      authorities_(X509_STORE_new()),
      key_share_(kX25519Bytes, 0) {
  if (!X509_STORE_load_file(authorities_.get(), ca_file.c_str())) {
    ERR_clear_error();
    throw std::invalid_argument("cannot load ca_file=" + ca_file);
  }
  const Key key(EVP_PKEY_Q_keygen(nullptr, nullptr, "X25519"));
  key_exchange_.reset(EVP_PKEY_CTX_new(key.get(), nullptr));
  size_t size = key_share_.size();
  if (EVP_PKEY_derive_init(key_exchange_.get()) != 1 ||
      !EVP_PKEY_get_raw_public_key(key.get(), get_mutable_bytes(key_share_), &size)) {
    throw std::runtime_error("cannot create an X25519 key");
  }
}

std::string TlsContext::compute_shared_secret(std::string_view server_key_share) {
  const Key server_key(
      EVP_PKEY_new_raw_public_key_ex(nullptr, "X25519", nullptr, get_bytes(server_key_share), server_key_share.size()));
  std::string secret(kX25519Bytes, 0);
  size_t size = secret.size();
  if (!server_key || EVP_PKEY_derive_set_peer_ex(key_exchange_.get(), server_key.get(), 0) != 1 ||
      EVP_PKEY_derive(key_exchange_.get(), get_mutable_bytes(secret), &size) != 1) {
    throw_tls_error("the server's key share is invalid");
  }
  return secret;
}

void TlsContext::verify_server(const std::string& host, const std::vector<std::string>& chain, std::string_view content,
                               std::string_view signature) {
  auto entry = verifiers_.find({host, chain});
  if (entry == verifiers_.end()) entry = verifiers_.emplace(std::pair(host, chain), verify_chain(host, chain)).first;
  const std::string sha256 = suites_[0].compute_hash(content);
  if (EVP_PKEY_verify(entry->second.get(), get_bytes(signature), signature.size(), get_bytes(sha256), sha256.size()) !=
      1) {
    throw_tls_error("the server's signature is invalid");
  }
}

TlsContext::KeyContext TlsContext::verify_chain(const std::string& host, const std::vector<std::string>& chain) const {
  const OwnedPointer<STACK_OF(X509), free_certificates> certificates(sk_X509_new_null());
  for (const std::string& encoded : chain) {
    const uint8_t* position = get_bytes(encoded);
    X509* const certificate = d2i_X509(nullptr, &position, encoded.size());
    if (!certificate) throw_tls_error("a certificate is malformed");
    sk_X509_push(certificates.get(), certificate);
  }
  X509* const leaf = sk_X509_value(certificates.get(), 0);
  const OwnedPointer<X509_STORE_CTX, X509_STORE_CTX_free> verification(X509_STORE_CTX_new());
  if (!leaf || !X509_STORE_CTX_init(verification.get(), authorities_.get(), leaf, certificates.get())) {
    throw_tls_error("the server sent no certificate");
  }
  X509_VERIFY_PARAM* const parameters = X509_STORE_CTX_get0_param(verification.get());
  if (!X509_VERIFY_PARAM_set1_ip_asc(parameters, host.c_str()))
    X509_VERIFY_PARAM_set1_host(parameters, host.c_str(), 0);
  KeyContext verifier(EVP_PKEY_CTX_new(X509_get0_pubkey(leaf), nullptr));
  if (X509_verify_cert(verification.get()) != 1 || EVP_PKEY_verify_init(verifier.get()) != 1) {
    throw_tls_error("the certificate is not valid for host=" + host);
  }
  return verifier;
}
