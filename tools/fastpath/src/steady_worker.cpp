#include "steady_worker.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <stdexcept>
#include <string>

#include "report_format.h"

namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
constexpr double kMaxReportedSeconds = 3600;

uint32_t convert_to_microseconds(double seconds) {
  return std::nearbyint(std::clamp(seconds, 0.0, kMaxReportedSeconds) * 1e6);
}

double compute_hold_seconds(const ReportPolicy& policy, double token_time) {
  const double period_seconds = policy.window_period_seconds, seconds = token_time - policy.window_start_time;
  const double phase_seconds = seconds - period_seconds * std::floor(seconds / period_seconds);
  const double wait_seconds = phase_seconds <= policy.window_duration_seconds ? 0 : period_seconds - phase_seconds;
  return std::max(policy.hold_seconds, wait_seconds);
}

template <typename Value>
void append_values(std::string& message, const Value* values, size_t count = 1) {
  message.append(reinterpret_cast<const char*>(values), count * sizeof(Value));
}

}  // namespace

SteadyWorker::SteadyWorker(std::shared_ptr<TimerGroup> timers, MessageSender sender, ReporterState reporter,
                           ReportPolicy policy, StepPlan steps, std::vector<SteadyJob> jobs)
    : timers_(std::move(timers)),
      sender_(std::move(sender)),
      policy_(policy),
      steps_(steps),
      state_{reporter, steps.step_end_time},
      jobs_(std::move(jobs)) {
  for (const SteadyJob& job : jobs_) {
    if (job.token_ids.size() < steps_.step_limit) {
      throw std::invalid_argument("a job has " + std::to_string(job.token_ids.size()) +
                                  " token_ids, fewer than step_limit");
    }
  }
  emit_times_.reserve(steps_.step_limit);
  schedule_report();
}

void SteadyWorker::handle_ping(uint32_t sequence, double window_period_seconds, double window_start_time,
                               double window_duration_seconds) {
  stop();
  policy_.window_period_seconds = window_period_seconds;
  policy_.window_start_time = window_start_time;
  policy_.window_duration_seconds = window_duration_seconds;
  state_.reporter.ping_sequence = sequence;
  state_.reporter.ping_received_at = timers_->get_time();
  schedule_report();
}

void SteadyWorker::stop() {
  timer_->cancel();
  const double now = timers_->get_time();
  for (State next_state = state_;; state_ = next_state) {
    const Event event = advance_state(next_state);
    if (event.time > now || event.sends_report) return;
    if (event.is_step) emit_times_.push_back(event.time);
  }
}

SteadyWorker::Event SteadyWorker::advance_state(State& state) const {
  ReporterState& reporter = state.reporter;
  if (state.completed_step_count < steps_.step_limit && state.step_end_time <= reporter.timer_due_time) {
    const double time = state.step_end_time;
    state.step_end_time += steps_.step_seconds;
    ++state.completed_step_count;
    if (reporter.flush_deadline == kInfinity) {
      reporter.flush_deadline = std::min(time + compute_hold_seconds(policy_, time),
                                         reporter.reported_at + policy_.max_flush_interval_seconds);
    }
    return {.time = time, .is_step = true, .sends_report = state.step_end_time >= reporter.flush_deadline};
  }
  const double time = reporter.timer_due_time;
  reporter.timer_due_time = reporter.reported_at + policy_.heartbeat_interval_seconds;
  const bool is_due = reporter.timer_due_time - time <= policy_.timer_resolution_seconds;
  return {.time = time, .is_step = false, .sends_report = is_due};
}

void SteadyWorker::schedule_report() {
  State state = state_;
  Event event = advance_state(state);
  while (!event.sends_report) event = advance_state(state);
  timer_ = timers_->call_at(event.time, ReportCallback{this}, get_memory_range(this));
}

void SteadyWorker::ReportCallback::prefetch_state() const {
  MemoryRange{worker->jobs_.data(), worker->jobs_.size() * sizeof(SteadyJob) + kCacheLineBytes}.prefetch();
  __builtin_prefetch(worker->emit_times_.data() + worker->emit_times_.size());
  for (const MemoryRange& target : worker->sender_.targets) target.prefetch();
}

void SteadyWorker::handle_report_due() {
  for (const SteadyJob& job : jobs_) __builtin_prefetch(job.token_ids.data() + job.sent_count);
  const double now = timers_->get_time();
  Event event;
  do {
    event = advance_state(state_);
    if (event.is_step) emit_times_.push_back(event.sends_report ? now : std::min(event.time, now));
  } while (!event.sends_report);
  send_report(now);
  ReporterState& reporter = state_.reporter;
  reporter.reported_at = now;
  reporter.flush_deadline = kInfinity;
  reporter.ping_sequence = 0;
  if (!event.is_step) reporter.timer_due_time = now + policy_.heartbeat_interval_seconds;
  schedule_report();
}

void SteadyWorker::send_report(double now) {
  static std::string message;
  const ReporterState& reporter = state_.reporter;
  const ReportHeader header{
      .step_count = static_cast<uint16_t>(steps_.step_count + 2 * state_.completed_step_count),
      .step_microseconds = convert_to_microseconds(state_.step_end_time - now),
      .ping_sequence = reporter.ping_sequence,
      .ping_delay_microseconds = reporter.ping_sequence ? convert_to_microseconds(now - reporter.ping_received_at) : 0,
  };
  message.clear();
  append_values(message, &header);
  const size_t pending_step_count = steps_.step_limit - state_.completed_step_count;
  for (SteadyJob& job : jobs_) {
    while (const size_t token_count =
               std::min<size_t>(job.token_ids.size() - pending_step_count - job.sent_count, UINT8_MAX)) {
      const ItemHeader item{
          .handle = job.handle,
          .token_count = static_cast<uint8_t>(token_count),
          .epoch = job.epoch,
          .offset = static_cast<uint32_t>(job.offset + job.sent_count),
      };
      append_values(message, &item);
      append_values(message, &job.token_ids[job.sent_count], token_count);
      job.sent_count += token_count;
    }
  }
  sender_.send(message);
}
