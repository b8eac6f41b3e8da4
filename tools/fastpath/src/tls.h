// The client side of TLS, on OpenSSL.
#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <string>

using TlsSession = std::unique_ptr<SSL, decltype(&SSL_free)>;

// Sessions offer an X25519 key share, as browsers do, verify the server, and are never resumed.
class TlsContext {
 public:
  explicit TlsContext(const std::string& ca_file);

  // `host` is the name or IP address for which the certificate must be valid.
  TlsSession create_session(int descriptor, const std::string& host) const;

 private:
  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context_;
};

// Converts the result of SSL_read() or SSL_write() into that of recv() or send(), and sets errno to match.
int convert_tls_result(const SSL* session, int result);
