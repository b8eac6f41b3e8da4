#include "timers.h"

#include <algorithm>
#include <chrono>

namespace {

int64_t get_slot(double time) { return std::clamp(time * 1000, 0.0, 1e18); }

}  // namespace

double get_monotonic_time() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

TimerQueue::TimerQueue(Clock clock) : clock_(std::move(clock)), started_slot_(get_slot(clock_())) {}

std::optional<double> TimerQueue::get_next_due_time() const {
  if (!heap_.empty()) return heap_.front().due_time;
  std::optional<double> due_time;
  for (int64_t slot = started_slot_ + 1; slot <= started_slot_ + std::ssize(wheel_); ++slot) {
    for (const Entry& entry : wheel_[slot % wheel_.size()]) {
      due_time = std::min(due_time.value_or(entry.due_time), entry.due_time);
    }
    if (due_time && get_slot(*due_time) <= slot) break;
  }
  return due_time;
}

void TimerQueue::add_timer(double due_time, std::shared_ptr<Timer> timer, MemoryRange target) {
  Entry entry{due_time, next_sequence_++, std::move(timer), target};
  const int64_t slot = get_slot(due_time);
  slot <= started_slot_ ? push_entry(std::move(entry)) : wheel_[slot % wheel_.size()].push_back(std::move(entry));
}

void TimerQueue::run_until(double end_time) {
  for (;; start_next_slot()) {
    while (!heap_.empty() && heap_.front().due_time <= end_time) {
      std::pop_heap(heap_.begin(), heap_.end(), std::greater{});
      std::shared_ptr<Timer> timer = std::move(heap_.back().timer);
      heap_.pop_back();
      if (!heap_.empty()) {
        heap_.front().timer->prefetch_state();
        // One of these two runs after the next.
        for (size_t index = 1; index < std::min<size_t>(3, heap_.size()); ++index) heap_[index].target.prefetch();
        get_memory_range(heap_.front().timer->group_.get()).prefetch();
      }
      TimerGroup& group = *timer->group_;
      group.run_timer(std::move(timer));
    }
    if (started_slot_ >= get_slot(end_time)) return;
  }
}

void TimerQueue::push_entry(Entry entry) {
  heap_.push_back(std::move(entry));
  std::push_heap(heap_.begin(), heap_.end(), std::greater{});
}

void TimerQueue::start_next_slot() {
  std::vector<Entry>& entries = wheel_[++started_slot_ % wheel_.size()];
  for (Entry& entry : entries) {
    if (get_slot(entry.due_time) > started_slot_) continue;
    MemoryRange{entry.timer.get(), 2 * kCacheLineBytes}.prefetch();
    push_entry(std::move(entry));
  }
  std::erase_if(entries, [](const Entry& entry) { return !entry.timer; });
}

void TimerGroup::release() {
  is_held_ = false;
  for (auto& timer : std::exchange(held_timers_, {})) run_timer(std::move(timer));
}

void TimerGroup::run_timer(std::shared_ptr<Timer> timer) {
  is_held_ ? held_timers_.push_back(std::move(timer)) : timer->run_callback();
}
