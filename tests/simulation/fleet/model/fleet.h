// The worker model of workloads/README.md. Between prefill chunks, decoding is continuous and needs no events.
#pragma once
#include <algorithm>
#include <cmath>
#include <limits>
#include <vector>

constexpr double NEVER = std::numeric_limits<double>::max();
constexpr double BATCH_COST_RATIO = 0.15, WORK_PER_SQUARED_TOKEN = 1e-4;

// inputs.py reads each from the product or the workload, where it has the same name.
// clang-format off
#define FOR_EACH_PARAMETER(F) \
  F(prefill_chunk_tokens) F(warmup_s) F(duration_s) F(typical_prefill_work) \
  F(warm_standby_seconds) F(reserve_share) F(headroom_share) F(handoff_target_seconds) F(fence_delay_seconds) \
  F(comparison_threshold_seconds) F(max_interference_seconds) F(long_stall_seconds) F(priority_fence_delay_seconds) \
  F(priority_exposure_cost) F(priority_risk_seconds) F(priority_round_trip_cost) F(priority_stream_cost) \
  F(max_priority_lag_seconds) F(standby_work_cost) F(speed_cost) \
  F(decode_cost) F(batch_slowdown) F(interference_cost) \
  F(late_cost) F(late_seconds) F(standby_cost) F(reserve_cost) F(quick_worker_slowness) F(exposure_cost) \
  F(standby_speed_cost) F(standby_delay_cost) F(round_trip_cost) F(disruptive_prefill_seconds) \
  F(standby_slot_threshold_factor) F(ample_share) F(max_delayed_share) F(at_risk_factor) \
  F(gain) F(max_share) F(tolerated_difference) F(ample_available_ratio) \
  F(burst_decay_seconds) F(burst_min_score) F(burst_share) F(max_burst_factor) \
  F(reference_prefill_seconds) F(quick_share) F(max_top_up_tokens) F(max_lag_seconds) F(max_starts_per_round) \
  F(min_gain_seconds)
#define DECLARE_PARAMETER(name) double name;
inline struct { FOR_EACH_PARAMETER(DECLARE_PARAMETER) } parameters;
// clang-format on

inline double now;

inline double compute_work(double token_count) { return token_count * (1 + token_count * WORK_PER_SQUARED_TOKEN); }

inline double count_tokens(double work) {
  return (std::sqrt(1 + 4 * WORK_PER_SQUARED_TOKEN * work) - 1) / (2 * WORK_PER_SQUARED_TOKEN);
}

struct Pool;
struct Worker;

struct Stream {
  Pool* pool;
  double arrival_time, prompt_token_count, answer_token_count;
  bool is_read_to_end, is_priority;
  double token_count = 0, predicted_at = 0, standby_retry_at = 0, first_token_at = NEVER, ended_at = NEVER;
  Worker *primary = nullptr, *standby = nullptr;

  double count_context_tokens() const { return prompt_token_count + token_count; }
  // A priority stream outranks any context, and meets any finite threshold.
  double count_ranked_tokens() const { return is_priority * 1e9 + count_context_tokens(); }
};

struct Job {
  Stream* stream;
  double end_position, start_time;
  bool is_standby;
  double position = 0, chunked_token_count = 0;
  int free_chunk_count = 0;

  bool is_prefilling() const { return position < end_position; }
  bool is_decoding() const { return !is_standby && !is_prefilling(); }
};

struct Worker {
  Pool* pool;
  double seconds_per_work, single_step_seconds, round_trip_seconds;
  int slot_count, standby_slot_count;
  double measured_step_seconds = single_step_seconds;
  bool is_in_reserve = false;
  std::vector<Job> jobs = {};
  int stream_count = 0, standby_count = 0, decoding_count = 0;
  double step_start_time = 0, event_time = NEVER;
  // The running chunk.
  Stream* chunk_stream = nullptr;
  double chunk_end_position = 0;
  // Predictions, without the running chunk.
  double stream_queue_seconds = 0, standby_queue_seconds = 0, unready_standby_work = 0;

  int count_free_slots() const { return slot_count - stream_count; }
  int count_idle_slots() const { return count_free_slots() - std::max(0, standby_count - standby_slot_count); }
  bool has_free_standby_slot() const { return standby_count < standby_slot_count; }
  double get_chunk_wait_seconds() const { return chunk_stream ? event_time - now : 0; }
  double get_next_position(const Job& job) const {
    return job.stream == chunk_stream ? chunk_end_position : job.position;
  }
  Job& find_job(const Stream& stream) { return *std::ranges::find(jobs, &stream, &Job::stream); }

  double compute_decode_seconds() const {
    return decoding_count ? single_step_seconds * (1 + BATCH_COST_RATIO * (decoding_count - 1)) : 0;
  }

  // As a router does, which knows neither the batch nor the chunks that the time limit adds.
  double predict_prefill_seconds(double start, double end) const {
    double chunk_count = std::ceil((end - start) / parameters.prefill_chunk_tokens);
    return (compute_work(end) - compute_work(start)) * seconds_per_work + chunk_count * measured_step_seconds;
  }

  double compute_prefill_seconds(double start, double end) const {
    double seconds = (compute_work(end) - compute_work(start)) * seconds_per_work;
    if (!decoding_count) return seconds;
    double free_count = std::ceil((end - start) / parameters.prefill_chunk_tokens);
    double count = std::max(free_count, std::ceil(seconds / get_max_chunk_seconds()));
    return seconds + count * compute_decode_seconds() + (count - free_count) * single_step_seconds;
  }

  double get_max_chunk_seconds() const { return parameters.max_interference_seconds - single_step_seconds; }

  // Until the prefill of a stream that is sent now would start, plus the return of its first token.
  double predict_wait_seconds() const {
    return std::max(round_trip_seconds, get_chunk_wait_seconds() + stream_queue_seconds + round_trip_seconds / 2);
  }

  // Returns the chunk's own time. Each chunk that the time limit adds costs a decode step.
  double start_chunk(Job& job) {
    double end = std::min(job.end_position, job.position + parameters.prefill_chunk_tokens);
    double start_work = compute_work(job.position);
    if (decoding_count) end = std::min(end, count_tokens(start_work + get_max_chunk_seconds() / seconds_per_work));
    job.chunked_token_count += end - job.position;
    bool is_free = job.free_chunk_count * parameters.prefill_chunk_tokens < job.chunked_token_count;
    job.free_chunk_count += is_free;
    chunk_stream = job.stream;
    chunk_end_position = end;
    return (compute_work(end) - start_work) * seconds_per_work + (is_free ? 0 : single_step_seconds);
  }

  void update_predictions() {
    stream_queue_seconds = standby_queue_seconds = unready_standby_work = 0;
    for (const Job& job : jobs) {
      if (!job.is_prefilling()) continue;
      double& queue_seconds = job.is_standby ? standby_queue_seconds : stream_queue_seconds;
      queue_seconds += predict_prefill_seconds(get_next_position(job), job.end_position);
      if (job.is_standby && job.end_position - job.position > parameters.max_top_up_tokens)
        unready_standby_work += compute_work(job.end_position);
    }
  }
};
