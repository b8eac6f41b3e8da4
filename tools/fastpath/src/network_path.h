// The injected delay between a worker and its routers.
#pragma once

#include <memory>
#include <random>
#include <vector>

#include "timers.h"

// One direction. Callbacks run in order, each after the fixed delay and an exponential jitter.
class DelayLine {
 public:
  DelayLine(std::shared_ptr<TimerQueue> queue, double delay_seconds, double mean_jitter_seconds, uint32_t seed);

  template <typename Callback>
  void transmit(Callback callback, MemoryRange target = {}) {
    timers_->call_at(draw_due_time(), std::move(callback), target);
  }

  TimerGroup& get_timers() { return *timers_; }

 private:
  double draw_due_time();

  std::shared_ptr<TimerGroup> timers_;
  double delay_seconds_;
  double mean_jitter_seconds_;
  double last_due_time_ = 0;
  std::minstd_rand random_;
};

struct ReportTimes {
  double sent_at;     // When the agent sent the report.
  double written_at;  // When it reached the socket.
};

struct NetworkPath {
  NetworkPath(const std::shared_ptr<TimerQueue>& queue, double rtt_seconds, double mean_jitter_seconds, uint32_t seed)
      : outbound(queue, rtt_seconds / 2, mean_jitter_seconds, seed),
        inbound(queue, rtt_seconds / 2, mean_jitter_seconds, ~seed) {}

  DelayLine outbound;
  DelayLine inbound;
  bool logs_reports = false;
  std::vector<ReportTimes> report_log;
};
