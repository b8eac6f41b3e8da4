#include "timers.h"

#include <algorithm>
#include <chrono>
#include <utility>

double get_monotonic_time() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

std::optional<double> TimerQueue::get_next_due_time() const {
  return heap_.empty() ? std::nullopt : std::optional(heap_.front().due_time);
}

void TimerQueue::add_timer(double due_time, std::shared_ptr<Timer> timer) {
  heap_.push_back({due_time, next_sequence_++, std::move(timer)});
  std::push_heap(heap_.begin(), heap_.end(), std::greater{});
}

void TimerQueue::run_until(double end_time) {
  while (!heap_.empty() && heap_.front().due_time <= end_time) {
    std::pop_heap(heap_.begin(), heap_.end(), std::greater{});
    std::shared_ptr<Timer> timer = std::move(heap_.back().timer);
    heap_.pop_back();
    if (timer->callback_) timer->group_->run_timer(timer);
  }
}

std::shared_ptr<Timer> TimerGroup::call_at(double due_time, Callback callback) {
  auto timer = std::make_shared<Timer>(std::move(callback), shared_from_this());
  queue_->add_timer(due_time, timer);
  return timer;
}

std::shared_ptr<Timer> TimerGroup::call_later(double delay_seconds, Callback callback) {
  return call_at(get_time() + delay_seconds, std::move(callback));
}

void TimerGroup::release() {
  is_held_ = false;
  for (auto& timer : std::exchange(held_timers_, {})) run_timer(std::move(timer));
}

void TimerGroup::run_timer(std::shared_ptr<Timer> timer) {
  if (is_held_) {
    held_timers_.push_back(std::move(timer));
  } else if (Callback callback = std::exchange(timer->callback_, nullptr)) {
    // The callback usually refers to the timer's owner, so keeping it would be a reference cycle.
    callback();
  }
}
