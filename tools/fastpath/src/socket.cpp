#include "socket.h"

#include <linux/filter.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <stdexcept>
#include <utility>

namespace {

constexpr int kReadBufferBytes = 64 << 10;

template <typename Value>
void set_option(int descriptor, int level, int option, const Value& value) {
  setsockopt(descriptor, level, option, &value, sizeof value);
}

}  // namespace

Endpoint::Endpoint(std::string host_name, const std::string& ip_address, int port, std::shared_ptr<TlsContext> context)
    : host(std::move(host_name)), tls_context(std::move(context)) {
  addrinfo hints{}, *result;
  hints.ai_flags = AI_NUMERICHOST;
  if (getaddrinfo(ip_address.c_str(), std::to_string(port).c_str(), &hints, &result) != 0) {
    throw std::invalid_argument("ip_address=" + ip_address + " is not an IPv4 or IPv6 address");
  }
  address_size = result->ai_addrlen;
  std::memcpy(&address, result->ai_addr, address_size);
  freeaddrinfo(result);
}

int Socket::connect(std::shared_ptr<const Endpoint> endpoint, int receive_buffer_bytes) {
  descriptor_ = socket(endpoint->address.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (descriptor_ < 0) {
    const int error_number = errno;
    release_callbacks();
    return error_number;
  }
  poller_->add_handler(descriptor_, shared_from_this());
  set_option(descriptor_, IPPROTO_TCP, TCP_NODELAY, 1);
  if (receive_buffer_bytes) set_option(descriptor_, SOL_SOCKET, SO_RCVBUF, receive_buffer_bytes);
  const auto* address = reinterpret_cast<const sockaddr*>(&endpoint->address);
  if (::connect(descriptor_, address, endpoint->address_size) < 0 && errno != EINPROGRESS) {
    const int error_number = errno;
    close();
    return error_number;
  }
  if (endpoint->tls_context) tls_endpoint_ = std::move(endpoint);
  is_connecting_ = awaits_tcp_connection();
  update_event_mask();
  return 0;
}

void Socket::write(std::string_view data) {
  if (!is_open()) return;
  const bool is_blocked = !output_.empty();
  if (tls_endpoint_ && !tls_session_)
    tls_session_.emplace(tls_endpoint_->tls_context.get(), tls_endpoint_->host, output_);
  if (!tls_session_) {
    output_ += data;
  } else if (tls_session_->is_established()) {
    tls_session_->encrypt_data(data, output_);
  } else {
    early_plaintext_ += data;
  }
  // Until TCP is connected, send() returns EAGAIN.
  if (!is_blocked) flush_output();
}

void Socket::set_reading(bool is_reading) {
  is_reading_ = is_reading;
  if (is_open()) update_event_mask();
}

void Socket::set_dropping_packets(bool is_dropping) {
  if (!is_open()) return;
  if (is_dropping) {
    sock_filter drop_instruction = BPF_STMT(BPF_RET | BPF_K, 0);
    set_option(descriptor_, SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{.len = 1, .filter = &drop_instruction});
  } else {
    set_option(descriptor_, SOL_SOCKET, SO_DETACH_FILTER, 0);
  }
}

void Socket::close() {
  if (!is_open()) return;
  const std::shared_ptr<Socket> self = shared_from_this();
  close_descriptor();
  release_callbacks();
}

void Socket::reset() {
  if (!is_open()) return;
  set_option(descriptor_, SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1, .l_linger = 0});
  close();
}

void Socket::handle_events(uint32_t event_mask) {
  if (is_connecting_ && (event_mask & EPOLLOUT)) {
    is_connecting_ = false;
    if (!(event_mask & (EPOLLERR | EPOLLHUP))) handle_tcp_connected();
  }
  if (!output_.empty() || (event_mask & EPOLLOUT)) flush_output();
  if (is_reading_ && (event_mask & ~EPOLLOUT)) {
    read_input();
  } else if (write_error_number_) {
    fail(write_error_number_);
  }
}

void Socket::read_input() {
  static char buffer[kReadBufferBytes];
  const ssize_t size = recv(descriptor_, buffer, sizeof buffer, 0);
  if (size <= 0) {
    const int error_number = size < 0 ? errno : 0;
    if (error_number != EAGAIN || write_error_number_) fail(write_error_number_ ? write_error_number_ : error_number);
  } else if (tls_session_) {
    receive_records({buffer, static_cast<size_t>(size)});
  } else {
    handle_data({buffer, static_cast<size_t>(size)});
  }
}

void Socket::receive_records(std::string_view data) {
  static std::string plaintext;
  plaintext.clear();
  std::optional<int> error_number;
  try {
    if (!tls_session_->receive_data(data, plaintext, output_)) error_number = 0;
  } catch (const TlsError&) {
    error_number = EPROTO;
  }
  // As from a browser, Finished and the request are separate segments.
  if (!output_.empty()) flush_output();
  if (!early_plaintext_.empty() && tls_session_->is_established()) write(std::exchange(early_plaintext_, {}));
  if (!plaintext.empty()) handle_data(plaintext);
  if (error_number && is_open()) fail(*error_number);
}

void Socket::flush_output() {
  while (!output_.empty() && !write_error_number_) {
    const ssize_t size = send(descriptor_, output_.data(), output_.size(), MSG_NOSIGNAL);
    if (size > 0) {
      output_.erase(0, size);
    } else if (errno == EAGAIN) {
      break;
    } else {
      write_error_number_ = errno;
    }
  }
  update_event_mask();
}

void Socket::update_event_mask() {
  const bool is_writing = is_connecting_ || write_error_number_ || !output_.empty();
  const uint32_t event_mask = (is_reading_ ? EPOLLIN : 0u) | (is_writing ? EPOLLOUT : 0u);
  poller_->change_event_mask(descriptor_, std::exchange(event_mask_, event_mask), event_mask);
}

void Socket::close_descriptor() {
  tls_session_.reset();
  poller_->remove_handler(descriptor_);
  ::close(std::exchange(descriptor_, -1));
}

void Socket::fail(int error_number) {
  close_descriptor();
  handle_close(error_number);
  release_callbacks();
}
