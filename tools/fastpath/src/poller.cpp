#include "poller.h"

#include <unistd.h>

#include <cerrno>
#include <span>
#include <system_error>
#include <utility>

namespace {

int check_result(int result, const char* function_name) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), function_name);
  return result;
}

}  // namespace

Poller::Poller() : epoll_descriptor_(check_result(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {}

Poller::~Poller() { close(epoll_descriptor_); }

void Poller::add_handler(int descriptor, std::shared_ptr<Handler> handler) {
  if (std::cmp_greater_equal(descriptor, registrations_.size())) registrations_.resize(descriptor + 1);
  registrations_[descriptor] = {std::move(handler)};
}

void Poller::set_event_mask(int descriptor, uint32_t event_mask) {
  const uint32_t previous_mask = std::exchange(registrations_[descriptor].event_mask, event_mask);
  if (event_mask == previous_mask) return;
  // A descriptor with an empty mask would still report errors and hangups.
  const int operation = !event_mask ? EPOLL_CTL_DEL : previous_mask ? EPOLL_CTL_MOD : EPOLL_CTL_ADD;
  epoll_event event{.events = event_mask, .data = {.fd = descriptor}};
  check_result(epoll_ctl(epoll_descriptor_, operation, descriptor, &event), "epoll_ctl");
}

void Poller::remove_handler(int descriptor) { registrations_[descriptor] = {}; }

void Poller::poll() {
  events_.resize(registrations_.size() + 1);
  const int event_count = check_result(epoll_wait(epoll_descriptor_, events_.data(), events_.size(), 0), "epoll_wait");
  for (const epoll_event& event : std::span(events_).first(event_count)) {
    // The copy keeps alive a handler that removes itself.
    if (std::shared_ptr<Handler> handler = registrations_[event.data.fd].handler) handler->handle_events(event.events);
  }
}
