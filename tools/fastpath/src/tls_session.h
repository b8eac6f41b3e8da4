// The client side of one TLS 1.3 connection (RFC 8446), without I/O.
//
// It offers what a browser and a benchmark's router agree on: AES-GCM, an X25519 key share and ECDSA with P-256. It
// verifies the server and never resumes a session. journal/load-generator.md says why this is not libssl.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "tls_context.h"

class TlsSession {
 public:
  // Appends ClientHello to `output`. `host` is the name or IP address for which the certificate must be valid.
  // `context` must outlive the session.
  TlsSession(TlsContext* context, std::string host, std::string& output);

  bool is_established() const { return !handshake_; }
  // Requires is_established().
  void encrypt_data(std::string_view data, std::string& output);
  // Appends application data to `plaintext`, and handshake records to `output`. Returns false if the server has ended
  // the connection. Throws TlsError.
  bool receive_data(std::string_view data, std::string& plaintext, std::string& output);

 private:
  enum class MessageType : uint8_t {
    kClientHello = 1,
    kServerHello = 2,
    kNewSessionTicket = 4,
    kEncryptedExtensions = 8,
    kCertificate = 11,
    kCertificateVerify = 15,
    kFinished = 20,
  };

  struct Handshake {
    TlsContext* context;
    std::string host;
    MessageType expected_type = MessageType::kServerHello;
    const CipherSuite* suite = nullptr;
    std::string transcript, secret, client_secret, server_secret;
    std::vector<std::string> certificates;
  };

  bool receive_record(std::string_view record, std::string& plaintext, std::string& output);
  void receive_message(std::string_view message, std::string& output);
  void receive_server_hello(std::string_view body);
  void receive_certificates(std::string_view body);
  void finish_handshake(std::string& output);
  std::string encode_finished(std::string_view secret, std::string_view transcript_hash) const;

  RecordCipher reader_, writer_;
  std::unique_ptr<Handshake> handshake_;
  std::string partial_record_, partial_message_;
};
