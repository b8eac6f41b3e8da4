// What the TLS connections of a process share: cipher suites, the key share, and the certificates that were verified.
#pragma once

#include <openssl/x509.h>

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "tls_keys.h"

class TlsContext {
 public:
  explicit TlsContext(const std::string& ca_file);

  const std::array<CipherSuite, 2>& get_suites() const { return suites_; }
  // All connections offer one X25519 key. A server's work is the same, and simulated answers need no forward secrecy.
  const std::string& get_key_share() const { return key_share_; }
  std::string compute_shared_secret(std::string_view server_key_share);
  // Throws TlsError unless the DER certificates of `chain` are valid for `host`, a name or an IP address, and the
  // first one's key made the ECDSA `signature` of `content`.
  void verify_server(const std::string& host, const std::vector<std::string>& chain, std::string_view content,
                     std::string_view signature);

 private:
  using KeyContext = OwnedPointer<EVP_PKEY_CTX, EVP_PKEY_CTX_free>;

  KeyContext verify_chain(const std::string& host, const std::vector<std::string>& chain) const;

  const std::array<CipherSuite, 2> suites_;
  OwnedPointer<X509_STORE, X509_STORE_free> authorities_;
  KeyContext key_exchange_;
  std::string key_share_;
  std::map<std::pair<std::string, std::vector<std::string>>, KeyContext> verifiers_;  // By host and chain.
};
