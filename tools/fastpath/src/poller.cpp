#include "poller.h"

#include <unistd.h>

#include <cerrno>
#include <system_error>
#include <utility>

#include "prefetch.h"

namespace {

constexpr size_t kHandlerBytes = 16 * kCacheLineBytes;

int check_result(int result, const char* function_name) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), function_name);
  return result;
}

}  // namespace

Poller::Poller() : epoll_descriptor_(check_result(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")) {}

Poller::~Poller() { close(epoll_descriptor_); }

void Poller::add_handler(int descriptor, std::shared_ptr<Handler> handler) {
  if (std::cmp_greater_equal(descriptor, handlers_.size())) handlers_.resize(descriptor + 1);
  handlers_[descriptor] = std::move(handler);
}

void Poller::change_event_mask(int descriptor, uint32_t previous_mask, uint32_t event_mask) {
  if (event_mask == previous_mask) return;
  // A descriptor with an empty mask would still report errors and hangups.
  const int operation = !event_mask ? EPOLL_CTL_DEL : previous_mask ? EPOLL_CTL_MOD : EPOLL_CTL_ADD;
  epoll_event event{.events = event_mask, .data = {.fd = descriptor}};
  check_result(epoll_ctl(epoll_descriptor_, operation, descriptor, &event), "epoll_ctl");
}

void Poller::remove_handler(int descriptor) { handlers_[descriptor] = {}; }

void Poller::poll() {
  events_.resize(handlers_.size() + 1);
  const int event_count = check_result(epoll_wait(epoll_descriptor_, events_.data(), events_.size(), 0), "epoll_wait");
  const auto find_handler = [&](int index) {
    return index < event_count ? handlers_[events_[index].data.fd].get() : nullptr;
  };
  for (int index = 0; index < event_count; ++index) {
    if (const Handler* later_handler = find_handler(index + 2)) MemoryRange{later_handler, kHandlerBytes}.prefetch();
    if (const Handler* next_handler = find_handler(index + 1)) next_handler->prefetch_state();
    // The copy keeps alive a handler that removes itself.
    const epoll_event& event = events_[index];
    if (std::shared_ptr<Handler> handler = handlers_[event.data.fd]) handler->handle_events(event.events);
  }
}
