#include "tls_session.h"

#include <openssl/rand.h>

#include <algorithm>

using namespace std::string_literals;

namespace {

constexpr size_t kMessageHeaderBytes = 4, kRandomBytes = 32;
constexpr size_t kSupportedGroups = 10, kSignatureAlgorithms = 13, kSupportedVersions = 43, kPskKeyExchangeModes = 45,
                 kKeyShare = 51;
const std::string kTls12 = "\3\3", kTls13 = "\3\4", kX25519 = "\0\x1d"s, kEcdsaP256Sha256 = "\4\3";
const std::string kSignaturePrefix = std::string(64, ' ') + "TLS 1.3, server CertificateVerify\0"s;

// These three remove what they return from the front of `data`.

std::string_view take_bytes(std::string_view& data, size_t size) {
  if (data.size() < size) throw TlsError("a handshake message is truncated");
  const std::string_view bytes = data.substr(0, size);
  data.remove_prefix(size);
  return bytes;
}

size_t take_integer(std::string_view& data, size_t byte_count) {
  size_t value = 0;
  for (const uint8_t byte : take_bytes(data, byte_count)) value = value << 8 | byte;
  return value;
}

std::string_view take_vector(std::string_view& data, size_t length_byte_count) {
  return take_bytes(data, take_integer(data, length_byte_count));
}

// Removes a record or message whose header ends with its length. Returns an empty view if it is incomplete.
std::string_view take_frame(std::string_view& data, size_t header_size, size_t length_byte_count) {
  if (data.size() < header_size) return {};
  std::string_view length_field = data.substr(header_size - length_byte_count);
  const size_t size = header_size + take_integer(length_field, length_byte_count);
  return data.size() < size ? std::string_view() : take_bytes(data, size);
}

std::string encode_extension(size_t type, std::string_view content) {
  return encode_integer(type, 2) + encode_vector(content, 2);
}

std::string draw_random_bytes() {
  std::string bytes(kRandomBytes, 0);
  if (RAND_bytes(get_mutable_bytes(bytes), bytes.size()) != 1) throw std::runtime_error("RAND_bytes failed");
  return bytes;
}

}  // namespace

TlsSession::TlsSession(TlsContext* context, std::string host, std::string& output)
    : handshake_(std::make_unique<Handshake>()) {
  std::string suite_ids;
  for (const CipherSuite& suite : context->get_suites()) suite_ids += encode_integer(suite.id, 2);
  // The session id and the offer to take tickets make the server do all that it does for a browser.
  const std::string extensions =
      encode_extension(kSupportedGroups, encode_vector(kX25519, 2)) +
      encode_extension(kSignatureAlgorithms, encode_vector(kEcdsaP256Sha256, 2)) +
      encode_extension(kSupportedVersions, encode_vector(kTls13, 1)) +
      encode_extension(kPskKeyExchangeModes, encode_vector("\1", 1)) +
      encode_extension(kKeyShare, encode_vector(kX25519 + encode_vector(context->get_key_share(), 2), 2));
  const std::string random = draw_random_bytes();
  const std::string body = kTls12 + random + encode_vector(random, 1) + encode_vector(suite_ids, 2) +
                           encode_vector("\0"s, 1) + encode_vector(extensions, 2);
  handshake_->context = context;
  handshake_->host = std::move(host);
  handshake_->transcript = static_cast<char>(MessageType::kClientHello) + encode_vector(body, 3);
  output += encode_record_header(ContentType::kHandshake, handshake_->transcript.size()) + handshake_->transcript;
}

void TlsSession::encrypt_data(std::string_view data, std::string& output) {
  writer_.encrypt_records(ContentType::kApplicationData, data, output);
}

bool TlsSession::receive_data(std::string_view data, std::string& plaintext, std::string& output) {
  if (!partial_record_.empty()) data = partial_record_.append(data);
  for (std::string_view record; !(record = take_frame(data, kRecordHeaderBytes, 2)).empty();) {
    if (!receive_record(record, plaintext, output)) return false;
  }
  partial_record_ = std::string(data);
  return true;
}

bool TlsSession::receive_record(std::string_view record, std::string& plaintext, std::string& output) {
  auto type = static_cast<ContentType>(record[0]);
  if (type == ContentType::kChangeCipherSpec && handshake_) return true;
  const size_t start = plaintext.size();
  if (reader_.has_secret()) {
    type = reader_.decrypt_record(record, plaintext);
  } else {
    plaintext += record.substr(kRecordHeaderBytes);
  }
  if (type == ContentType::kApplicationData && is_established()) return true;
  partial_message_.append(plaintext, start);
  plaintext.resize(start);
  if (type == ContentType::kAlert) return false;
  if (type != ContentType::kHandshake) throw TlsError("a record has an unexpected type");
  std::string_view messages = partial_message_;
  for (std::string_view message; !(message = take_frame(messages, kMessageHeaderBytes, 3)).empty();) {
    receive_message(message, output);
  }
  partial_message_ = std::string(messages);
  return true;
}

void TlsSession::receive_message(std::string_view message, std::string& output) {
  const auto type = static_cast<MessageType>(message[0]);
  if (type != (handshake_ ? handshake_->expected_type : MessageType::kNewSessionTicket)) {
    throw TlsError("a handshake message has an unexpected type");
  }
  if (is_established()) return;
  Handshake& handshake = *handshake_;
  const bool signs_transcript = type == MessageType::kCertificateVerify || type == MessageType::kFinished;
  const std::string transcript_hash = signs_transcript ? handshake.suite->compute_hash(handshake.transcript) : "";
  handshake.transcript += message;
  std::string_view body = message.substr(kMessageHeaderBytes);
  if (type == MessageType::kServerHello) {
    receive_server_hello(body);
    handshake.expected_type = MessageType::kEncryptedExtensions;
  } else if (type == MessageType::kEncryptedExtensions) {
    handshake.expected_type = MessageType::kCertificate;
  } else if (type == MessageType::kCertificate) {
    receive_certificates(body);
    handshake.expected_type = MessageType::kCertificateVerify;
  } else if (type == MessageType::kCertificateVerify) {
    if (take_bytes(body, 2) != kEcdsaP256Sha256) throw TlsError("the server's signature is not ECDSA with P-256");
    handshake.context->verify_server(handshake.host, handshake.certificates, kSignaturePrefix + transcript_hash,
                                     take_vector(body, 2));
    handshake.expected_type = MessageType::kFinished;
  } else if (message == encode_finished(handshake.server_secret, transcript_hash)) {
    finish_handshake(output);
  } else {
    throw TlsError("the server's Finished is invalid");
  }
}

void TlsSession::receive_server_hello(std::string_view body) {
  Handshake& handshake = *handshake_;
  take_bytes(body, kTls12.size() + kRandomBytes);
  take_vector(body, 1);  // The session id.
  const auto& suites = handshake.context->get_suites();
  const auto suite = std::ranges::find(suites, take_integer(body, 2), &CipherSuite::id);
  take_bytes(body, 1);  // The compression method.
  std::string_view key_share;
  for (std::string_view extensions = take_vector(body, 2); !extensions.empty();) {
    const size_t type = take_integer(extensions, 2);
    std::string_view content = take_vector(extensions, 2);
    if (type == kKeyShare && take_bytes(content, 2) == kX25519) key_share = take_vector(content, 2);
  }
  if (suite == suites.end() || key_share.empty())
    throw TlsError("the server chose a suite or group that was not offered");
  handshake.suite = &*suite;
  handshake.secret =
      suite->advance_secret(suite->advance_secret({}, {}), handshake.context->compute_shared_secret(key_share));
  const std::string transcript_hash = suite->compute_hash(handshake.transcript);
  handshake.client_secret = suite->expand_label(handshake.secret, "c hs traffic", transcript_hash);
  handshake.server_secret = suite->expand_label(handshake.secret, "s hs traffic", transcript_hash);
  writer_.set_secret(*suite, handshake.client_secret);
  reader_.set_secret(*suite, handshake.server_secret);
}

void TlsSession::receive_certificates(std::string_view body) {
  take_vector(body, 1);  // The context of a request.
  for (std::string_view entries = take_vector(body, 3); !entries.empty();) {
    handshake_->certificates.emplace_back(take_vector(entries, 3));
    take_vector(entries, 2);  // Extensions.
  }
}

void TlsSession::finish_handshake(std::string& output) {
  const CipherSuite& suite = *handshake_->suite;
  const std::string transcript_hash = suite.compute_hash(handshake_->transcript);
  output += encode_record_header(ContentType::kChangeCipherSpec, 1) + '\1';
  writer_.encrypt_records(ContentType::kHandshake, encode_finished(handshake_->client_secret, transcript_hash), output);
  const std::string master_secret = suite.advance_secret(handshake_->secret, {});
  writer_.set_secret(suite, suite.expand_label(master_secret, "c ap traffic", transcript_hash));
  reader_.set_secret(suite, suite.expand_label(master_secret, "s ap traffic", transcript_hash));
  handshake_.reset();
}

std::string TlsSession::encode_finished(std::string_view secret, std::string_view transcript_hash) const {
  const CipherSuite& suite = *handshake_->suite;
  const std::string mac = suite.compute_hmac(suite.expand_label(secret, "finished"), transcript_hash);
  return static_cast<char>(MessageType::kFinished) + encode_vector(mac, 3);
}
