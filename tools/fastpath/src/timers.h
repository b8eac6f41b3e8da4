// The timers of all clients and workers of a load process.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

using Callback = std::function<void()>;
using Clock = std::function<double()>;

// Returns the same time as Python's time.monotonic().
double get_monotonic_time();

class TimerGroup;

class Timer {
 public:
  Timer(Callback callback, std::shared_ptr<TimerGroup> group)
      : callback_(std::move(callback)), group_(std::move(group)) {}

  void cancel() { callback_ = nullptr; }

 private:
  friend class TimerGroup;
  friend class TimerQueue;

  Callback callback_;
  std::shared_ptr<TimerGroup> group_;
};

// Runs timers in order of due time, and those with equal times in order of creation.
class TimerQueue {
 public:
  explicit TimerQueue(Clock clock) : clock_(std::move(clock)) {}

  double get_time() const { return clock_(); }
  std::optional<double> get_next_due_time() const;
  void add_timer(double due_time, std::shared_ptr<Timer> timer);
  // Runs the timers that are due by `end_time`, including those that they create.
  void run_until(double end_time);

 private:
  struct Entry {
    double due_time;
    uint64_t sequence;
    std::shared_ptr<Timer> timer;

    bool operator>(const Entry& other) const {
      return due_time != other.due_time ? due_time > other.due_time : sequence > other.sequence;
    }
  };

  Clock clock_;
  std::vector<Entry> heap_;
  uint64_t next_sequence_ = 0;
};

// Timers that can be held together, which freezes a machine or one direction of its network.
class TimerGroup : public std::enable_shared_from_this<TimerGroup> {
 public:
  explicit TimerGroup(std::shared_ptr<TimerQueue> queue) : queue_(std::move(queue)) {}

  double get_time() const { return queue_->get_time(); }
  std::shared_ptr<Timer> call_at(double due_time, Callback callback);
  std::shared_ptr<Timer> call_later(double delay_seconds, Callback callback);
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
