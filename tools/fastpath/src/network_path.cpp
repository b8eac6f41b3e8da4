#include "network_path.h"

#include <algorithm>

DelayLine::DelayLine(std::shared_ptr<TimerQueue> queue, double delay_seconds, double mean_jitter_seconds, uint32_t seed)
    : timers_(std::make_shared<TimerGroup>(std::move(queue))),
      delay_seconds_(delay_seconds),
      mean_jitter_seconds_(mean_jitter_seconds),
      random_(seed) {}

double DelayLine::draw_due_time() {
  const double jitter_seconds = mean_jitter_seconds_ * std::exponential_distribution{}(random_);
  last_due_time_ = std::max(last_due_time_, timers_->get_time() + delay_seconds_ + jitter_seconds);
  return last_due_time_;
}
