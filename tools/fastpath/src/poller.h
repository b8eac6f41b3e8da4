// An epoll instance that is polled without blocking.
#pragma once

#include <sys/epoll.h>

#include <cstdint>
#include <memory>
#include <vector>

class Poller {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    // Called shortly before handle_events(), when the handler itself is in the cache.
    virtual void prefetch_state() const {}
    // May be called although the descriptor is not ready.
    virtual void handle_events(uint32_t event_mask) = 0;
  };

  Poller();
  ~Poller();
  Poller(const Poller&) = delete;
  Poller& operator=(const Poller&) = delete;

  // Keeps `handler` alive until remove_handler().
  void add_handler(int descriptor, std::shared_ptr<Handler> handler);
  void change_event_mask(int descriptor, uint32_t previous_mask, uint32_t event_mask);
  // The caller must close `descriptor`, which removes it from the epoll instance.
  void remove_handler(int descriptor);
  // Calls the handler of each ready descriptor once.
  void poll();

 private:
  int epoll_descriptor_;
  std::vector<std::shared_ptr<Handler>> handlers_;  // By descriptor.
  std::vector<epoll_event> events_;
};
