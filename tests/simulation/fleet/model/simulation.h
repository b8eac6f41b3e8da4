// Runs a schedule's requests and worker drops through the pools.
#pragma once
#include <array>
#include <queue>
#include <random>
#include <utility>

#include "stalls.h"

constexpr double ADMISSION_SECONDS = 0.1, STANDBY_RETRY_SECONDS = 1, STEP_SAMPLE_WEIGHT = 0.15;
constexpr int REVIEWS_PER_SECOND = 4;

// For each drop mode, the stall of one stream.
struct Stalls : std::array<double, DROP_MODE_COUNT> {
  const char* name_prefix = "";
};

struct Simulation {
  std::vector<Pool> pools;
  std::vector<Worker> workers;
  bool is_alarm = false, grants_standbys = false;
  double token_count = 0, useful_seconds = 0, discarded_seconds = 0;
  std::mt19937 random;

  void advance_time(double end_time) {
    while (!events.empty() && events.top().first <= end_time) {
      auto [time, worker] = events.top();
      events.pop();
      now = time;
      if (time != worker->event_time) continue;
      worker->chunk_stream ? complete_chunk(*worker) : decode_tokens(*worker);
      remove_finished_streams(*worker);
      start_step(*worker);
    }
    now = end_time;
  }

  void admit_stream(Stream& stream) {
    Worker* worker =
        stream.pool->select_first_pool(std::uniform_real_distribution()(random))->select_first_worker(stream);
    for (Pool* other : stream.pool->neighbors)
      if (!worker) worker = other->select_first_worker(stream);
    if (!worker) return;
    worker->pool->available_slot_count--;
    stream.predicted_at = now + ADMISSION_SECONDS + worker->predict_wait_seconds() +
                          worker->predict_prefill_seconds(0, stream.prompt_token_count);
    add_job(*worker, stream, ADMISSION_SECONDS, false);
    double min_token_count = stream.is_priority ? 0 : stream.pool->count_min_standby_tokens(has_standby_slots);
    if (grants_standbys && stream.prompt_token_count >= min_token_count)
      start_standby(stream, ADMISSION_SECONDS + worker->round_trip_seconds + COMMIT_SECONDS);
  }

  void check_pools(bool lends_ordinary_slots) {
    review_count++;
    for (Worker& worker : workers) {
      decode_tokens(worker);
      if (worker.decoding_count && !worker.chunk_stream)
        worker.measured_step_seconds =
            std::lerp(worker.measured_step_seconds, worker.compute_decode_seconds(), STEP_SAMPLE_WEIGHT);
      if ((review_count + (worker.pool - pools.data())) % REVIEWS_PER_SECOND == 0) extend_standbys(worker);
      has_standby_slots |= worker.standby_slot_count > 0;
    }
    double min_token_count = NEVER;
    for (Pool& pool : pools) {
      pool.lends_ordinary_slots = lends_ordinary_slots;
      pool.count_slots();
      min_token_count = std::min(min_token_count, pool.count_min_standby_tokens(has_standby_slots));
    }
    bool is_due = lends_ordinary_slots || has_standby_slots || review_count % REVIEWS_PER_SECOND == 0;
    if (grants_standbys && is_due && min_token_count < NEVER) start_standbys(min_token_count);
  }

  // Returns the stalls of the worker's streams if it failed now, and changes nothing. The first token's wait is none.
  std::vector<Stalls> probe_worker(const Worker& worker) {
    std::vector<Stalls> stalls;
    std::vector<Replacement> reservations;
    for (Stream* stream : list_streams(worker)) {
      auto [other, seconds] = find_replacement(*stream);
      stalls.emplace_back().name_prefix = stream->is_priority ? "priority_" : "";
      for (int mode = 0; mode < DROP_MODE_COUNT && stream->token_count > 0; mode++)
        stalls.back()[mode] = compute_stall_seconds(*stream, mode, seconds, is_alarm);
      if (!other || other == stream->standby) continue;
      reservations.insert(reservations.begin(), {other, other->stream_queue_seconds});
      other->stream_queue_seconds += other->compute_prefill_seconds(0, stream->count_context_tokens());
      other->stream_count++;
    }
    for (auto [other, queue_seconds] : reservations) {
      other->stream_queue_seconds = queue_seconds;
      other->stream_count--;
    }
    return stalls;
  }

  // A stream that finds no slot is interrupted, so the model does not apply to a fleet that loses most of its available
  // slots.
  void drop_worker(Worker& worker) {
    decode_tokens(worker);
    std::erase(worker.pool->workers, &worker);
    for (Stream* stream : list_streams(worker)) {
      Worker* other = find_replacement(*stream).worker;
      remove_job(*stream, false);
      if (other && other == stream->standby) {
        promote_standby(*stream);
        continue;
      }
      remove_job(*stream, true);
      if (other) add_job(*other, *stream, COMMIT_SECONDS, false);
    }
    while (!worker.jobs.empty()) remove_job(*worker.jobs.back().stream, true);
    worker.pool->rank_workers();
  }

  void connect_worker(Worker& worker) {
    worker.pool->workers.push_back(&worker);
    worker.pool->rank_workers();
  }

 private:
  using Event = std::pair<double, Worker*>;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events;
  long review_count = 0;
  bool has_standby_slots = false;

  static void sort_longest_first(std::vector<Stream*>& streams) {
    std::ranges::stable_sort(streams, std::greater{}, &Stream::count_ranked_tokens);
  }

  static std::vector<Stream*> list_streams(const Worker& worker) {
    std::vector<Stream*> streams;
    for (const Job& job : worker.jobs)
      if (!job.is_standby) streams.push_back(job.stream);
    sort_longest_first(streams);
    return streams;
  }

  void add_tokens(Worker& worker, double count) {
    for (Job& job : worker.jobs)
      if (job.is_decoding()) job.stream->token_count += count;
    token_count += count * worker.decoding_count;
    if (now >= parameters.warmup_s && now < parameters.duration_s)
      useful_seconds += count * worker.compute_decode_seconds();
    worker.step_start_time = now;
  }

  void decode_tokens(Worker& worker) {
    if (!worker.chunk_stream)
      add_tokens(worker, worker.decoding_count ? (now - worker.step_start_time) / worker.compute_decode_seconds() : 0);
  }

  void complete_chunk(Worker& worker) {
    add_tokens(worker, 1);
    for (Job& job : worker.jobs) {
      if (job.stream != worker.chunk_stream) continue;
      job.position = std::min(worker.chunk_end_position, job.end_position);
      if (!job.is_decoding()) continue;
      job.stream->token_count++;
      job.stream->first_token_at = std::min(job.stream->first_token_at, now + worker.round_trip_seconds / 2);
    }
    worker.chunk_stream = nullptr;
  }

  void remove_finished_streams(Worker& worker) {
    for (size_t index = worker.jobs.size(); index-- > 0;) {
      Stream& stream = *worker.jobs[index].stream;
      if (!worker.jobs[index].is_decoding() || stream.token_count < stream.answer_token_count - 1e-6) continue;
      stream.ended_at = now + worker.round_trip_seconds / 2;
      worker.pool->available_slot_count++;
      remove_job(stream, false);
      remove_job(stream, true);
    }
  }

  // Call it after any change of the worker's jobs. A running chunk continues.
  void start_step(Worker& worker) {
    if (!worker.chunk_stream) {
      Job* next_job = nullptr;
      double remaining_count = NEVER;
      worker.decoding_count = 0;
      worker.event_time = NEVER;
      for (Job& job : worker.jobs) {
        worker.decoding_count += job.is_decoding();
        if (job.is_decoding())
          remaining_count =
              std::min(remaining_count, std::max(0.0, job.stream->answer_token_count - job.stream->token_count));
        else if (job.start_time > now)
          worker.event_time = std::min(worker.event_time, job.start_time);
        else if (job.is_prefilling() && (!next_job || (next_job->is_standby && !job.is_standby)))
          next_job = &job;
      }
      if (next_job) {
        double seconds = worker.start_chunk(*next_job);
        bool is_useful = !next_job->is_standby && next_job->stream->token_count == 0;
        if (now >= parameters.warmup_s && now < parameters.duration_s)
          (is_useful ? useful_seconds : discarded_seconds) += seconds;
        worker.event_time = now + seconds + worker.compute_decode_seconds();
      } else if (worker.decoding_count) {
        worker.event_time = std::min(worker.event_time, now + remaining_count * worker.compute_decode_seconds());
      }
      if (worker.event_time < NEVER) events.emplace(worker.event_time, &worker);
    }
    worker.update_predictions();
  }

  void add_job(Worker& worker, Stream& stream, double delay_seconds, bool is_standby) {
    decode_tokens(worker);
    worker.jobs.push_back(
        {&stream, stream.count_context_tokens(), now + delay_seconds + worker.round_trip_seconds / 2, is_standby});
    (is_standby ? worker.standby_count : worker.stream_count)++;
    (is_standby ? stream.standby : stream.primary) = &worker;
    while (worker.standby_count && worker.count_idle_slots() < 0) {
      auto rank_job = [](const Job& job) { return job.is_standby ? job.stream->count_ranked_tokens() : NEVER; };
      remove_job(*std::ranges::min(worker.jobs, {}, rank_job).stream, true);
    }
    start_step(worker);
  }

  void remove_job(Stream& stream, bool is_standby) {
    Worker* worker = std::exchange(is_standby ? stream.standby : stream.primary, nullptr);
    if (!worker) return;
    decode_tokens(*worker);
    std::erase_if(worker->jobs, [&](const Job& job) { return job.stream == &stream; });
    (is_standby ? worker->standby_count : worker->stream_count)--;
    if (is_standby) stream.standby_retry_at = now + STANDBY_RETRY_SECONDS;
    start_step(*worker);
  }

  void promote_standby(Stream& stream) {
    Worker& worker = *(stream.primary = std::exchange(stream.standby, nullptr));
    decode_tokens(worker);
    Job& job = worker.find_job(stream);
    job.is_standby = false;
    job.end_position = stream.count_context_tokens() + 1;
    worker.standby_count--;
    worker.stream_count++;
    start_step(worker);
  }

  void extend_standbys(Worker& worker) {
    for (Job& job : worker.jobs) {
      double end = job.stream->count_context_tokens();
      double lag_seconds = (compute_work(end) - compute_work(job.end_position)) * worker.seconds_per_work;
      double max_seconds = job.stream->is_priority ? parameters.max_priority_lag_seconds : parameters.max_lag_seconds;
      if (!job.is_standby || lag_seconds <= max_seconds) continue;
      if (!job.is_prefilling()) job.chunked_token_count = job.free_chunk_count = 0;
      job.end_position = end;
      start_step(worker);
    }
  }

  void start_standbys(double min_token_count) {
    std::vector<Stream*> streams;
    for (const Worker& worker : workers)
      for (const Job& job : worker.jobs) {
        bool is_due = !job.stream->standby && now >= std::max(job.start_time, job.stream->standby_retry_at);
        if (is_due && job.stream->count_ranked_tokens() >= min_token_count) streams.push_back(job.stream);
      }
    sort_longest_first(streams);
    std::vector<int> attempt_counts(pools.size());
    for (Stream* stream : streams)
      if (++attempt_counts[stream->pool - pools.data()] <= parameters.max_starts_per_round) start_standby(*stream, 0);
  }

  void start_standby(Stream& stream, double delay_seconds) {
    const std::vector<Pool*>& neighbors = stream.pool->neighbors;
    Worker* worker = stream.pool->select_standby(stream, 1).worker;
    if (!worker && !neighbors.empty())
      worker = neighbors[random() % neighbors.size()]->select_standby(stream, parameters.at_risk_factor).worker;
    if (!worker) return;
    worker->pool->idle_slot_count -= !worker->has_free_standby_slot();
    worker->pool->delay_budget -= worker->stream_count;
    add_job(*worker, stream, delay_seconds, true);
  }
};
