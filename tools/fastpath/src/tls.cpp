#include "tls.h"

#include <openssl/err.h>

#include <cerrno>
#include <stdexcept>

TlsContext::TlsContext(const std::string& ca_file) : context_(SSL_CTX_new(TLS_client_method()), SSL_CTX_free) {
  if (!context_ || !SSL_CTX_load_verify_file(context_.get(), ca_file.c_str())) {
    ERR_clear_error();
    throw std::invalid_argument("cannot load ca_file=" + ca_file);
  }
  SSL_CTX_set_verify(context_.get(), SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set1_groups_list(context_.get(), "X25519:P-256:P-384");
  // A record then takes one system call instead of two.
  SSL_CTX_set_read_ahead(context_.get(), 1);
  SSL_CTX_set_mode(context_.get(),
                   SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER | SSL_MODE_RELEASE_BUFFERS);
}

TlsSession TlsContext::create_session(int descriptor, const std::string& host) const {
  TlsSession session(SSL_new(context_.get()), SSL_free);
  if (!session || !SSL_set_fd(session.get(), descriptor) || !SSL_set1_host(session.get(), host.c_str())) {
    throw std::runtime_error("cannot create a TLS session for host=" + host);
  }
  SSL_set_connect_state(session.get());
  return session;
}

int convert_tls_result(const SSL* session, int result) {
  if (result > 0) return result;
  const int system_error = errno;
  const int error = SSL_get_error(session, result);
  // The thread's error queue must be empty before the next operation on any session.
  if (error == SSL_ERROR_SSL || error == SSL_ERROR_SYSCALL) ERR_clear_error();
  switch (error) {
    case SSL_ERROR_ZERO_RETURN:
      return 0;
    case SSL_ERROR_WANT_READ:
    case SSL_ERROR_WANT_WRITE:
      errno = EAGAIN;
      return -1;
    default:
      errno = error == SSL_ERROR_SYSCALL && system_error != EAGAIN ? system_error : EPROTO;
      return -1;
  }
}
