// A worker's WebSocket. Everything that it sends and reports passes through the worker's NetworkPath.
#pragma once

#include <functional>
#include <memory>
#include <random>
#include <string>

#include "network_path.h"
#include "socket.h"

class WebSocket : public Socket {
 public:
  struct Listener {
    // Receives the head of the response to the upgrade request. Frames are parsed only after the status 101.
    std::function<void(const std::string&)> handle_response;
    std::function<void(const std::string&)> handle_message;
    std::function<void(const std::string&)> handle_close;
    std::function<void()> handle_tcp_connected;
  };

  WebSocket(std::shared_ptr<Poller> poller, std::shared_ptr<NetworkPath> path, Listener listener);

  // Sends one binary message after the outbound delay.
  void send_message(std::string message);
  std::array<MemoryRange, 4> list_send_targets() const {
    return {get_header_range(this), get_memory_range(&path_), get_memory_range(path_.get()),
            get_memory_range(&path_->outbound.get_timers())};
  }
  // Sends a close frame and a FIN at once.
  void send_close();

 private:
  struct DelayedMessage {
    std::shared_ptr<WebSocket> socket;
    std::string message;
    double sent_at;  // 0 unless the message is logged.

    void operator()() const;
    void prefetch_state() const;
  };

  bool awaits_tcp_connection() const override { return true; }
  void handle_tcp_connected() override;
  void handle_data(std::string_view data) override;
  void handle_close(int error_number) override;
  void release_callbacks() override { listener_.reset(); }

  // These two return the number of bytes that they consumed, or 0 if more are needed.
  size_t parse_response(std::string_view data);
  size_t parse_frame(std::string_view data);
  void write_frame(uint8_t opcode, std::string_view payload);
  void notify(std::function<void(const std::string&)> Listener::* callback, std::string argument);
  void abort(std::string reason);

  std::shared_ptr<NetworkPath> path_;
  std::shared_ptr<Listener> listener_;
  bool is_upgraded_ = false;
  std::string input_;
  std::minstd_rand random_{std::random_device{}()};
};
