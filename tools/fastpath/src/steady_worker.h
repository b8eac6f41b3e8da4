// A worker between two events: it runs equal decode steps, and sends their tokens, heartbeats and ping echoes.
//
// It continues from the state of SimulatedGenerator and Reporter, whose rules it follows, and returns that state when
// it stops. It makes no decision: first and last tokens, prefills and the routers' frames are left to the agent.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "timers.h"

// Times are monotonic. The fields have the names of Reporter's.
struct ReporterState {
  double reported_at;
  double flush_deadline;
  double timer_due_time;
  uint32_t ping_sequence;
  double ping_received_at;
};

struct ReportPolicy {
  double hold_seconds;
  double max_flush_interval_seconds;
  double heartbeat_interval_seconds;
  double timer_resolution_seconds;
  double window_period_seconds;
  double window_start_time;
  double window_duration_seconds;
};

struct StepPlan {
  uint64_t step_count;   // As in a report: it rises when a step starts and when one ends.
  double step_end_time;  // Of the running step.
  double step_seconds;   // Of each later step.
  size_t step_limit;     // How many steps to complete, starting with the running one.
};

struct SteadyJob {
  uint8_t handle;
  uint32_t epoch;
  uint32_t offset;                  // Of the first of token_ids.
  std::vector<uint32_t> token_ids;  // The unsent tokens, then one for each of step_limit steps.
  size_t sent_count = 0;
};

// Steps and heartbeat checks that send nothing get no timer: they are computed when the next report is scheduled.
class SteadyWorker {
 public:
  struct MessageSender {
    std::function<void(std::string_view)> send;
    std::array<MemoryRange, 4> targets{};  // What `send` reads.
    std::shared_ptr<void> owner{};         // Inside `send`, it would move the closure to an allocation of its own.
  };

  // Starts at once. Each job must have at least step_limit tokens.
  SteadyWorker(std::shared_ptr<TimerGroup> timers, MessageSender sender, ReporterState reporter, ReportPolicy policy,
               StepPlan steps, std::vector<SteadyJob> jobs);
  ~SteadyWorker() { timer_->cancel(); }
  SteadyWorker(const SteadyWorker&) = delete;
  SteadyWorker& operator=(const SteadyWorker&) = delete;

  void handle_ping(uint32_t sequence, double window_period_seconds, double window_start_time,
                   double window_duration_seconds);
  // Brings the state up to date for the getters.
  void stop();

  const ReporterState& get_reporter_state() const { return state_.reporter; }
  double get_step_end_time() const { return state_.step_end_time; }
  const std::vector<SteadyJob>& get_jobs() const { return jobs_; }
  // Returns when each completed step emitted its tokens.
  const std::vector<double>& get_emit_times() const { return emit_times_; }

 private:
  struct State {
    ReporterState reporter;
    double step_end_time;
    size_t completed_step_count = 0;
  };

  // The end of a step, or a check of the heartbeat.
  struct Event {
    double time;
    bool is_step;
    bool sends_report;
  };

  struct ReportCallback {
    SteadyWorker* worker;

    void operator()() const { worker->handle_report_due(); }
    void prefetch_state() const;
  };

  // Applies the next event to `state`, except for the effects of its report.
  Event advance_state(State& state) const;
  void schedule_report();
  void handle_report_due();
  void send_report(double now);

  std::shared_ptr<TimerGroup> timers_;
  MessageSender sender_;
  ReportPolicy policy_;
  const StepPlan steps_;
  State state_;
  std::vector<SteadyJob> jobs_;
  std::vector<double> emit_times_;
  std::shared_ptr<Timer> timer_;
};
