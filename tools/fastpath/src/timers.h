// The timers of all clients and workers of a load process.
//
// Thousands of other callbacks run between a timer's creation and its due time, so its cost is its cache misses. A
// timer and its closure are therefore one allocation, which is prefetched together with the object that it will use.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "prefetch.h"

using Clock = std::function<double()>;

// Returns the same time as Python's time.monotonic().
double get_monotonic_time();

class TimerGroup;

class Timer {
 public:
  virtual ~Timer() = default;
  virtual void cancel() = 0;

 private:
  friend class TimerGroup;
  friend class TimerQueue;

  virtual void run_callback() = 0;
  virtual void prefetch_state() const = 0;

  std::shared_ptr<TimerGroup> group_;
};

template <typename Callback>
class CallbackTimer final : public Timer {
 public:
  explicit CallbackTimer(Callback callback) : callback_(std::move(callback)) {}

  void cancel() override { callback_.reset(); }

 private:
  void run_callback() override {
    if (!callback_) return;
    // The callback usually refers to the timer's owner, so keeping it would be a reference cycle.
    Callback callback = std::move(*callback_);
    cancel();
    callback();
  }

  // A callback may have this method too. It is called one timer ahead, when the timer's target is in the cache.
  void prefetch_state() const override {
    if constexpr (requires { callback_->prefetch_state(); }) {
      if (callback_) callback_->prefetch_state();
    }
  }

  std::optional<Callback> callback_;
};

// Runs timers in order of due time, and those with equal times in order of creation.
// It is a timing wheel with a slot for each millisecond, and a heap for the slots that have started.
class TimerQueue {
 public:
  explicit TimerQueue(Clock clock);

  double get_time() const { return clock_(); }
  std::optional<double> get_next_due_time() const;
  void add_timer(double due_time, std::shared_ptr<Timer> timer, MemoryRange target);
  // Runs the timers that are due by `end_time`, including those that they create.
  void run_until(double end_time);

 private:
  struct Entry {
    double due_time;
    uint64_t sequence;
    std::shared_ptr<Timer> timer;
    MemoryRange target;

    bool operator>(const Entry& other) const {
      return due_time != other.due_time ? due_time > other.due_time : sequence > other.sequence;
    }
  };

  void push_entry(Entry entry);
  void start_next_slot();

  Clock clock_;
  int64_t started_slot_;
  uint64_t next_sequence_ = 0;
  std::vector<Entry> heap_;
  std::array<std::vector<Entry>, 1024> wheel_;
};

// Timers that can be held together, which freezes a machine or one direction of its network.
class TimerGroup : public std::enable_shared_from_this<TimerGroup> {
 public:
  explicit TimerGroup(std::shared_ptr<TimerQueue> queue) : queue_(std::move(queue)) {}

  double get_time() const { return queue_->get_time(); }

  // `target` is memory that `callback` will read.
  template <typename Callback>
  std::shared_ptr<Timer> call_at(double due_time, Callback callback, MemoryRange target = {}) {
    std::shared_ptr<Timer> timer = std::make_shared<CallbackTimer<Callback>>(std::move(callback));
    timer->group_ = shared_from_this();
    queue_->add_timer(due_time, timer, target);
    return timer;
  }

  void hold() { is_held_ = true; }
  // Runs the timers that became due since hold(), in order.
  void release();

 private:
  friend class TimerQueue;

  void run_timer(std::shared_ptr<Timer> timer);

  std::shared_ptr<TimerQueue> queue_;
  bool is_held_ = false;
  std::vector<std::shared_ptr<Timer>> held_timers_;
};
