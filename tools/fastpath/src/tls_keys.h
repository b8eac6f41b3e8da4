// TLS 1.3's key schedule and record protection (RFC 8446, sections 7.1 and 5.2).
// Records use Nettle's AES-GCM: OpenSSL 3 takes longer to pass a short record's parameters than to encrypt it.
#pragma once

#include <nettle/aes.h>
#include <nettle/gcm.h>
#include <nettle/nettle-meta.h>
#include <openssl/evp.h>

#include <array>
#include <cstdint>
#include <memory>
#include <stdexcept>
#include <string>
#include <string_view>

// The peer's bytes are malformed or not authentic.
struct TlsError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

template <auto free_object>
struct FunctionDeleter {
  void operator()(auto* object) const { free_object(object); }
};

template <typename Object, auto free_object>
using OwnedPointer = std::unique_ptr<Object, FunctionDeleter<free_object>>;

inline const uint8_t* get_bytes(std::string_view data) { return reinterpret_cast<const uint8_t*>(data.data()); }
inline uint8_t* get_mutable_bytes(std::string& data) { return reinterpret_cast<uint8_t*>(data.data()); }

std::string encode_integer(size_t value, size_t byte_count);
// Returns `content` after its length, which takes `length_byte_count` bytes.
std::string encode_vector(std::string_view content, size_t length_byte_count);

enum class ContentType : uint8_t { kChangeCipherSpec = 20, kAlert = 21, kHandshake = 22, kApplicationData = 23 };

constexpr size_t kRecordHeaderBytes = 5;

std::string encode_record_header(ContentType type, size_t content_size);

// Its algorithms are fetched once. OpenSSL 3.0 takes longer to find one than to run it.
class CipherSuite {
 public:
  CipherSuite(uint16_t suite_id, const nettle_cipher& block_cipher, const char* digest_name);

  std::string compute_hash(std::string_view data) const;
  std::string compute_hmac(std::string_view key, std::string_view data) const;
  // HKDF-Expand-Label. A `size` of 0 is that of the hash, which is also the maximum.
  std::string expand_label(std::string_view secret, std::string_view label, std::string_view context = {},
                           size_t size = 0) const;
  // Returns the secret of the next stage of the key schedule. An empty argument stands for zeros.
  std::string advance_secret(std::string_view secret, std::string_view key_material) const;

  const uint16_t id;
  const nettle_cipher& cipher;

 private:
  OwnedPointer<EVP_MD, EVP_MD_free> digest_;
  OwnedPointer<EVP_MAC_CTX, EVP_MAC_CTX_free> hmac_;
};

// One direction of a connection.
class RecordCipher {
 public:
  void set_secret(const CipherSuite& suite, std::string_view secret);
  bool has_secret() const { return cipher_ != nullptr; }
  // Appends as many records to `output` as `content` needs.
  void encrypt_records(ContentType type, std::string_view content, std::string& output);
  // Appends the content of the complete `record` to `output`, and returns its type.
  ContentType decrypt_record(std::string_view record, std::string& output);

 private:
  // `transform` is gcm_encrypt or gcm_decrypt. `output` may be the address of `input`.
  void transform_record(decltype(gcm_encrypt) transform, std::string_view header, std::string_view input,
                        uint8_t* output, uint8_t* tag);

  const nettle_cipher* cipher_ = nullptr;
  union {
    aes128_ctx aes128;
    aes256_ctx aes256;
  } round_keys_;
  std::array<uint8_t, 12> initialization_vector_;
  uint64_t sequence_number_ = 0;
};
