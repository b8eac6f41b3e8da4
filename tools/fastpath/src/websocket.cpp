#include "websocket.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "report_format.h"

namespace {

// RFC 6455, section 5.2.
constexpr uint8_t kFinalBit = 0x80, kMaskBit = 0x80;
constexpr uint8_t kBinaryOpcode = 0x2, kCloseOpcode = 0x8;
constexpr uint8_t kLength16 = 126, kLength64 = 127;
constexpr std::string_view kNormalClosure = "\x03\xe8";

constexpr std::string_view kSwitchingProtocols = "HTTP/1.1 101 ";
constexpr size_t kMaxInputBytes = 16 << 20;

size_t count_length_bytes(uint8_t length_code) {
  return length_code == kLength64 ? 8 : length_code == kLength16 ? 2 : 0;
}

}  // namespace

WebSocket::WebSocket(std::shared_ptr<Poller> poller, std::shared_ptr<NetworkPath> path, Listener listener)
    : Socket(std::move(poller)), path_(std::move(path)), listener_(std::make_shared<Listener>(std::move(listener))) {}

void WebSocket::send_message(std::string message) {
  const bool is_logged = path_->logs_reports && message.starts_with(kReportTag);
  const double sent_at = is_logged ? get_monotonic_time() : 0;
  path_->outbound.transmit(
      DelayedMessage{std::static_pointer_cast<WebSocket>(shared_from_this()), std::move(message), sent_at},
      get_memory_range(this));
}

void WebSocket::DelayedMessage::operator()() const {
  if (!socket->is_open()) return;
  if (sent_at) socket->path_->report_log.push_back({sent_at, get_monotonic_time()});
  socket->write_frame(kBinaryOpcode, message);
}

void WebSocket::DelayedMessage::prefetch_state() const {
  MemoryRange{message.data(), 2 * kCacheLineBytes}.prefetch();
  socket->prefetch_output();
}

void WebSocket::send_close() {
  if (is_upgraded_) write_frame(kCloseOpcode, kNormalClosure);
  close();
}

void WebSocket::handle_data(std::string_view data) {
  input_ += data;
  size_t position = 0;
  while (is_open()) {
    const std::string_view rest = std::string_view(input_).substr(position);
    const size_t size = is_upgraded_ ? parse_frame(rest) : parse_response(rest);
    if (size == 0) break;
    position += size;
  }
  input_.erase(0, position);
  if (input_.size() > kMaxInputBytes) abort("a frame exceeds " + std::to_string(kMaxInputBytes) + " bytes");
}

void WebSocket::handle_tcp_connected() { path_->inbound.transmit(listener_->handle_tcp_connected); }

void WebSocket::handle_close(int error_number) {
  notify(&Listener::handle_close, error_number ? std::strerror(error_number) : "connection lost");
}

size_t WebSocket::parse_response(std::string_view data) {
  const size_t head_size = data.find("\r\n\r\n");
  if (head_size == data.npos) return 0;
  notify(&Listener::handle_response, std::string(data.substr(0, head_size)));
  is_upgraded_ = data.starts_with(kSwitchingProtocols);
  if (!is_upgraded_) close();
  return head_size + 4;
}

size_t WebSocket::parse_frame(std::string_view data) {
  if (data.size() < 2) return 0;
  const uint8_t first_byte = data[0], length_code = data[1];
  // Routers send no text, ping or fragment, and a server must not mask.
  if (first_byte != (kFinalBit | kBinaryOpcode) || (length_code & kMaskBit)) {
    abort(first_byte == (kFinalBit | kCloseOpcode) ? "closed by the router" : "unexpected WebSocket frame");
    return 0;
  }
  const size_t header_size = 2 + count_length_bytes(length_code);
  if (data.size() < header_size) return 0;
  uint64_t payload_size = header_size == 2 ? length_code : 0;
  for (const uint8_t byte : data.substr(2, header_size - 2)) payload_size = payload_size << 8 | byte;
  if (data.size() - header_size < payload_size) return 0;
  notify(&Listener::handle_message, std::string(data.substr(header_size, payload_size)));
  return header_size + payload_size;
}

void WebSocket::write_frame(uint8_t opcode, std::string_view payload) {
  static std::string frame;
  const uint8_t length_code = payload.size() > UINT16_MAX ? kLength64 : std::min<size_t>(payload.size(), kLength16);
  frame = {static_cast<char>(kFinalBit | opcode), static_cast<char>(kMaskBit | length_code)};
  for (size_t index = count_length_bytes(length_code); index-- > 0;) frame.push_back(payload.size() >> 8 * index);
  const auto mask = std::bit_cast<std::array<char, 4>>(static_cast<uint32_t>(random_()));
  frame.append(mask.data(), mask.size());
  for (size_t index = 0; index < payload.size(); ++index) frame.push_back(payload[index] ^ mask[index % 4]);
  write(frame);
}

void WebSocket::notify(std::function<void(const std::string&)> Listener::* callback, std::string argument) {
  if (!listener_) return;
  path_->inbound.transmit(
      [listener = listener_, callback, argument = std::move(argument)] { (*listener.*callback)(argument); });
}

void WebSocket::abort(std::string reason) {
  notify(&Listener::handle_close, std::move(reason));
  send_close();
}
