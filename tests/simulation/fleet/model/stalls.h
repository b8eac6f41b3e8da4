// The stall that the loss of a worker causes. Routers add the fixed times below, which were measured on the product.
#pragma once
#include "pool.h"

constexpr double COMMIT_SECONDS = 0.04, MARGIN_SECONDS = 0.08, NOTICE_SECONDS = 2, REPORT_INTERVAL_SECONDS = 0.1;
constexpr double CALM_DETECTION_SECONDS = 0.195, ALARM_DETECTION_SECONDS = 0.14;

enum DropMode { CLOSE, SILENT, HANG, NOTICE, DROP_MODE_COUNT };

struct Replacement {
  Worker* worker;
  double seconds;
};

inline double compute_promotion_seconds(const Stream& stream) {
  Worker& worker = *stream.standby;
  double seconds = worker.round_trip_seconds, token_count = stream.count_context_tokens();
  seconds += worker.chunk_stream ? worker.get_chunk_wait_seconds() : worker.compute_decode_seconds() / 2;
  const Job& own_job = worker.find_job(stream);
  for (const Job* job = worker.jobs.data(); job != &own_job; job++)
    if (!job->is_standby) seconds += worker.compute_prefill_seconds(worker.get_next_position(*job), job->end_position);
  // A prefill that is running does not wait for the router's frame.
  if (worker.chunk_stream == &stream && worker.unready_standby_work > 0) seconds -= worker.round_trip_seconds / 2;
  return seconds +
         worker.compute_prefill_seconds(std::min(worker.get_next_position(own_job), token_count - 1), token_count);
}

inline Replacement find_replacement(const Stream& stream) {
  Pool& pool = *stream.pool;
  double standby_seconds = stream.standby ? compute_promotion_seconds(stream) : NEVER;
  Choice choice = pool.select_replacement(stream, standby_seconds - parameters.min_gain_seconds);
  double burst_factor = pool.compute_burst_factor(stream.is_priority);
  if (!stream.standby && choice.cost > parameters.comparison_threshold_seconds * burst_factor) {
    double max_seconds = choice.cost - parameters.min_gain_seconds;
    for (Pool* other : pool.neighbors) choice.keep_cheaper(other->select_replacement(stream, max_seconds));
  }
  Worker* worker = choice.worker;
  if (!worker) return {stream.standby, standby_seconds};
  double seconds = worker->predict_wait_seconds() + worker->compute_prefill_seconds(0, stream.count_context_tokens());
  return {worker, seconds + (worker->pool == &pool ? 0 : COMMIT_SECONDS / 2)};
}

// The stream's worker fails now, and its replacement responds `replacement_seconds` after it is asked.
inline double compute_stall_seconds(const Stream& stream, int mode, double replacement_seconds, bool is_alarm) {
  const Worker& worker = *stream.primary;
  double step_seconds =
      worker.chunk_stream ? worker.event_time - worker.step_start_time : worker.compute_decode_seconds();
  double token_age_seconds = worker.chunk_stream ? now - worker.step_start_time : step_seconds / 2;
  double seconds = COMMIT_SECONDS + replacement_seconds;
  if (mode == CLOSE) return token_age_seconds + seconds;
  if (mode == NOTICE) return std::max(parameters.max_interference_seconds, seconds - NOTICE_SECONDS);
  if (mode == HANG && worker.chunk_stream) {
    seconds += 1.1 * step_seconds + MARGIN_SECONDS;
  } else {
    seconds += is_alarm && !worker.chunk_stream ? ALARM_DETECTION_SECONDS : CALM_DETECTION_SECONDS;
    seconds += token_age_seconds - std::fmod(token_age_seconds, REPORT_INTERVAL_SECONDS);
  }
  return std::max(stream.is_priority ? parameters.priority_fence_delay_seconds : parameters.fence_delay_seconds,
                  seconds);
}
