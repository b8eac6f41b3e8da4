#include "tls_keys.h"

#include <nettle/memops.h>
#include <openssl/core_names.h>

#include <algorithm>

namespace {

constexpr size_t kTagBytes = 16;
constexpr size_t kMaxContentBytes = 16 << 10;

void check_result(bool is_success, const char* function_name) {
  if (!is_success) throw std::runtime_error(std::string(function_name) + " failed");
}

}  // namespace

std::string encode_integer(size_t value, size_t byte_count) {
  std::string bytes;
  while (byte_count-- > 0) bytes.push_back(value >> 8 * byte_count);
  return bytes;
}

std::string encode_vector(std::string_view content, size_t length_byte_count) {
  return encode_integer(content.size(), length_byte_count).append(content);
}

std::string encode_record_header(ContentType type, size_t content_size) {
  return {static_cast<char>(type), 3, 3, static_cast<char>(content_size >> 8), static_cast<char>(content_size)};
}

CipherSuite::CipherSuite(uint16_t suite_id, const nettle_cipher& block_cipher, const char* digest_name)
    : id(suite_id), cipher(block_cipher), digest_(EVP_MD_fetch(nullptr, digest_name, nullptr)) {
  const OwnedPointer<EVP_MAC, EVP_MAC_free> mac(EVP_MAC_fetch(nullptr, "HMAC", nullptr));
  check_result(digest_ && mac, "EVP_*_fetch");
  hmac_.reset(EVP_MAC_CTX_new(mac.get()));
  const OSSL_PARAM parameters[] = {
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, const_cast<char*>(digest_name), 0), OSSL_PARAM_END};
  check_result(hmac_ && EVP_MAC_CTX_set_params(hmac_.get(), parameters), "EVP_MAC_CTX_set_params");
}

std::string CipherSuite::compute_hash(std::string_view data) const {
  std::string hash(EVP_MD_get_size(digest_.get()), 0);
  check_result(EVP_Digest(data.data(), data.size(), get_mutable_bytes(hash), nullptr, digest_.get(), nullptr),
               "EVP_Digest");
  return hash;
}

std::string CipherSuite::compute_hmac(std::string_view key, std::string_view data) const {
  std::string mac(EVP_MD_get_size(digest_.get()), 0);
  size_t size;
  check_result(EVP_MAC_init(hmac_.get(), get_bytes(key), key.size(), nullptr) &&
                   EVP_MAC_update(hmac_.get(), get_bytes(data), data.size()) &&
                   EVP_MAC_final(hmac_.get(), get_mutable_bytes(mac), &size, mac.size()),
               "EVP_MAC_*");
  return mac;
}

std::string CipherSuite::expand_label(std::string_view secret, std::string_view label, std::string_view context,
                                      size_t size) const {
  if (size == 0) size = secret.size();
  const std::string information =
      encode_integer(size, 2) + encode_vector(std::string("tls13 ").append(label), 1) + encode_vector(context, 1);
  return compute_hmac(secret, information + '\1').substr(0, size);
}

std::string CipherSuite::advance_secret(std::string_view secret, std::string_view key_material) const {
  const std::string zeros(EVP_MD_get_size(digest_.get()), 0);
  return compute_hmac(secret.empty() ? zeros : expand_label(secret, "derived", compute_hash({})),
                      key_material.empty() ? zeros : key_material);
}

void RecordCipher::set_secret(const CipherSuite& suite, std::string_view secret) {
  cipher_ = &suite.cipher;
  cipher_->set_encrypt_key(&round_keys_, get_bytes(suite.expand_label(secret, "key", {}, cipher_->key_size)));
  std::ranges::copy(suite.expand_label(secret, "iv", {}, initialization_vector_.size()),
                    initialization_vector_.begin());
  sequence_number_ = 0;
}

void RecordCipher::encrypt_records(ContentType type, std::string_view content, std::string& output) {
  for (size_t position = 0; position < content.size(); position += kMaxContentBytes) {
    const std::string_view fragment = content.substr(position, kMaxContentBytes);
    const size_t plaintext_size = fragment.size() + 1;
    const std::string header = encode_record_header(ContentType::kApplicationData, plaintext_size + kTagBytes);
    output.append(header).append(fragment).append(1, static_cast<char>(type)).append(kTagBytes, 0);
    uint8_t* const tag = get_mutable_bytes(output) + output.size() - kTagBytes;
    const std::string_view plaintext(output.data() + output.size() - kTagBytes - plaintext_size, plaintext_size);
    transform_record(gcm_encrypt, header, plaintext, tag - plaintext_size, tag);
  }
}

ContentType RecordCipher::decrypt_record(std::string_view record, std::string& output) {
  if (record.size() <= kRecordHeaderBytes + kTagBytes) throw TlsError("a record is shorter than its tag");
  const size_t start = output.size(), plaintext_size = record.size() - kRecordHeaderBytes - kTagBytes;
  output.resize(start + plaintext_size);
  uint8_t tag[kTagBytes];
  transform_record(gcm_decrypt, record.substr(0, kRecordHeaderBytes), record.substr(kRecordHeaderBytes, plaintext_size),
                   get_mutable_bytes(output) + start, tag);
  const bool is_authentic = memeql_sec(tag, record.data() + record.size() - kTagBytes, kTagBytes);
  // Zeros after the type are padding.
  const size_t type_index = std::string_view(output).substr(start).find_last_not_of('\0');
  if (!is_authentic || type_index == output.npos) {
    output.resize(start);
    throw TlsError("a record is not authentic, or has no type");
  }
  const auto type = static_cast<ContentType>(output[start + type_index]);
  output.resize(start + type_index);
  return type;
}

void RecordCipher::transform_record(decltype(gcm_encrypt) transform, std::string_view header, std::string_view input,
                                    uint8_t* output, uint8_t* tag) {
  auto nonce = initialization_vector_;
  for (size_t index = 0; index < sizeof sequence_number_; ++index)
    nonce.rbegin()[index] ^= sequence_number_ >> 8 * index;
  ++sequence_number_;
  // The hash key takes 4 KiB. Deriving it for each record is quicker than the cache misses of one for each connection.
  static gcm_key hash_key;
  gcm_set_key(&hash_key, &round_keys_, cipher_->encrypt);
  gcm_ctx context;
  gcm_set_iv(&context, &hash_key, nonce.size(), nonce.data());
  gcm_update(&context, &hash_key, header.size(), get_bytes(header));
  transform(&context, &hash_key, &round_keys_, cipher_->encrypt, input.size(), output, get_bytes(input));
  gcm_digest(&context, &hash_key, &round_keys_, cipher_->encrypt, kTagBytes, tag);
}
