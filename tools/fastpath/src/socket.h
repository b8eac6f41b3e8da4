// An outgoing TCP connection, with or without TLS, that can fail in the ways that a machine does.
#pragma once

#include <sys/socket.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "poller.h"
#include "prefetch.h"
#include "tls_session.h"

struct Endpoint {
  // `ip_address` is what `host` resolves to. Without `tls_context` the connection is plaintext.
  Endpoint(std::string host, const std::string& ip_address, int port, std::shared_ptr<TlsContext> tls_context);

  std::string host;
  sockaddr_storage address{};
  socklen_t address_size;
  std::shared_ptr<TlsContext> tls_context;
};

// After close(), reset() or handle_close(), all methods do nothing.
class Socket : public Poller::Handler, public std::enable_shared_from_this<Socket> {
 public:
  explicit Socket(std::shared_ptr<Poller> poller) : poller_(std::move(poller)) {}

  // Returns errno if the attempt failed at once, otherwise 0. A `receive_buffer_bytes` of 0 is the system's default.
  int connect(std::shared_ptr<const Endpoint> endpoint, int receive_buffer_bytes);
  bool is_open() const { return descriptor_ >= 0; }
  // Queues what cannot be sent now. A failure is reported by a later poll. The first call starts the TLS handshake.
  void write(std::string_view data);
  void set_reading(bool is_reading);
  // While set, the kernel discards incoming segments before TCP sees them, so it sends no ACK and no RST.
  void set_dropping_packets(bool is_dropping);
  // Sends a FIN.
  void close();
  // Sends a RST. That leaves no TIME_WAIT state, which would exhaust the ephemeral ports.
  void reset();

 protected:
  void prefetch_output() const { MemoryRange{output_.data(), 3 * kCacheLineBytes}.prefetch(); }
  // handle_tcp_connected() is called only if this returns true, because it costs a system call.
  virtual bool awaits_tcp_connection() const { return false; }
  virtual void handle_tcp_connected() {}
  virtual void handle_data(std::string_view data) = 0;
  // The peer ended the connection (`error_number` is 0), or it failed.
  virtual void handle_close(int error_number) = 0;
  // Called once, when the socket closes for any reason, to drop references to the owner.
  virtual void release_callbacks() = 0;

 private:
  void handle_events(uint32_t event_mask) override;
  void read_input();
  void receive_records(std::string_view data);
  void flush_output();
  void update_event_mask();
  void close_descriptor();
  void fail(int error_number);

  std::shared_ptr<Poller> poller_;
  int descriptor_ = -1;
  int write_error_number_ = 0;
  bool is_reading_ = true;
  bool is_connecting_ = false;
  uint32_t event_mask_ = 0;
  std::string output_;
  std::shared_ptr<const Endpoint> tls_endpoint_;
  std::optional<TlsSession> tls_session_;
  std::string early_plaintext_;  // Written before the TLS handshake was complete.
};
