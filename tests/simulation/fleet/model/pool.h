// The decisions of nobleflow/scheduling/policy and slots/pool.py, with true speeds and without wallets.
#pragma once
#include "fleet.h"

struct Choice {
  Worker* worker = nullptr;
  double cost = NEVER;

  void keep_cheaper(Choice other) {
    if (other.cost < cost) *this = other;
  }
};

struct Pool {
  std::vector<Worker*> workers;  // The connected ones, fastest prefill first.
  std::vector<Pool*> neighbors;
  double median_seconds_per_work = 1, quick_seconds_per_work = 1, prefill_scale = 1, median_slot_count = 1;
  double slot_count = 1, available_slot_count = 0, idle_slot_count = 0, delay_budget = 0;
  double burst_score = 0, last_loss_time = 0;
  bool has_reserve = false, lends_ordinary_slots = false;

  void rank_workers() {
    if (workers.empty()) return;
    size_t middle_index = (workers.size() - 1) / 2, reserve_count = workers.size() * parameters.reserve_share;
    std::ranges::sort(workers, {}, &Worker::seconds_per_work);
    median_seconds_per_work = workers[middle_index]->seconds_per_work;
    quick_seconds_per_work = workers[workers.size() * parameters.quick_share]->seconds_per_work;
    double typical_seconds = parameters.typical_prefill_work * median_seconds_per_work;
    prefill_scale = std::max(1.0, typical_seconds / parameters.reference_prefill_seconds);
    std::vector<Worker*> ranked = workers;
    std::ranges::nth_element(ranked, ranked.begin() + middle_index, {}, &Worker::slot_count);
    median_slot_count = ranked[middle_index]->slot_count;
    std::ranges::nth_element(ranked, ranked.begin() + reserve_count, {}, [&](Worker* worker) {
      return worker->round_trip_seconds + get_standby_work() * worker->seconds_per_work;
    });
    for (size_t index = 0; index < ranked.size(); index++) ranked[index]->is_in_reserve = index < reserve_count;
    has_reserve = reserve_count > 0;
  }

  void count_slots() {
    double stream_count = 0, delayed_count = 0;
    slot_count = workers.empty();
    idle_slot_count = 0;
    for (Worker* worker : workers) {
      slot_count += worker->slot_count;
      stream_count += worker->stream_count;
      idle_slot_count += std::max(0, worker->count_idle_slots());
      if (worker->unready_standby_work > 0) delayed_count += worker->stream_count;
    }
    available_slot_count = slot_count * (1 - parameters.headroom_share) - stream_count;
    delay_budget = parameters.max_delayed_share * prefill_scale * stream_count - delayed_count;
  }

  double get_burst_score() const {
    return burst_score * std::exp((last_loss_time - now) / parameters.burst_decay_seconds);
  }

  void record_loss() {
    burst_score = get_burst_score() + 1;
    last_loss_time = now;
  }

  double compute_burst_factor(bool is_priority = false) const {
    if (is_priority) return 1;
    double ratio = (get_burst_score() - parameters.burst_min_score) / (1 + parameters.burst_share * workers.size());
    return 1 + (parameters.max_burst_factor - 1) * std::clamp(ratio, 0.0, 1.0);
  }

  double get_available_ratio() const {
    return std::min(available_slot_count / slot_count, parameters.ample_available_ratio);
  }

  // Returns the pool that a new stream asks first. `sample` is uniform in [0, 1).
  Pool* select_first_pool(double sample) {
    if (!lends_ordinary_slots) return this;
    auto compute_share = [&](Pool* other) {
      double difference = other->get_available_ratio() - get_available_ratio() - parameters.tolerated_difference;
      return parameters.gain * std::max(0.0, difference) / (neighbors.size() + 1);
    };
    double total_share = 0;
    for (Pool* other : neighbors) total_share += compute_share(other);
    sample *= std::max(1.0, total_share / parameters.max_share);
    for (Pool* other : neighbors)
      if ((sample -= compute_share(other)) < 0) return other;
    return this;
  }

  Worker* select_first_worker(const Stream& stream) const {
    if (available_slot_count <= 0) return nullptr;
    double work = compute_work(stream.prompt_token_count) / prefill_scale;
    double quick_limit = has_reserve ? 0 : parameters.quick_worker_slowness * quick_seconds_per_work;
    Choice choice;
    for (Worker* worker : workers) {
      int free_count = worker->count_free_slots(), stream_count = worker->stream_count;
      if (free_count <= 0) continue;
      double prefill_seconds = work * worker->seconds_per_work;
      double seconds = prefill_seconds + worker->predict_wait_seconds() / prefill_scale;
      bool is_slot_kept = worker->seconds_per_work < quick_limit && free_count == 1 && stream_count > 0;
      double cost =
          parameters.decode_cost * worker->measured_step_seconds * (1 + parameters.batch_slowdown * stream_count);
      cost += parameters.standby_cost * (free_count - worker->count_idle_slots() + is_slot_kept);
      cost /= prefill_scale;
      double disruption_factor = std::max(1.0, prefill_seconds - parameters.disruptive_prefill_seconds / 2);
      cost += parameters.interference_cost * prefill_seconds * stream_count * disruption_factor;
      cost += parameters.reserve_cost * worker->is_in_reserve;
      cost += seconds * seconds + parameters.late_cost * std::max(0.0, seconds - parameters.late_seconds);
      cost += parameters.late_cost * prefill_seconds * worker->unready_standby_work * quick_seconds_per_work /
              prefill_scale;
      if (cost >= choice.cost) continue;
      double speed = median_seconds_per_work / worker->seconds_per_work;
      double used_share = (stream_count + 1) / std::min<double>(worker->slot_count, median_slot_count);
      cost += parameters.speed_cost * prefill_scale * speed * speed * used_share;
      choice.keep_cheaper({worker, cost});
    }
    return choice.worker;
  }

  // The result's cost is its predicted time to first token, at most `max_seconds`.
  Choice select_replacement(const Stream& stream, double max_seconds) const {
    double token_count = stream.count_context_tokens(), work = compute_work(token_count);
    double target_seconds =
        std::min(parameters.handoff_target_seconds * compute_burst_factor(stream.is_priority), max_seconds);
    auto predict_seconds = [&](Worker* worker) {
      return worker->predict_wait_seconds() + worker->predict_prefill_seconds(0, token_count);
    };
    Choice choice;
    for (Worker* worker : workers) {
      double seconds = work * worker->seconds_per_work;
      if (seconds > max_seconds || seconds - target_seconds > std::max(0.0, choice.cost)) break;
      if (worker->count_free_slots() <= 0 || worker == stream.primary || worker == stream.standby) continue;
      double late_seconds = predict_seconds(worker) - target_seconds;
      choice.keep_cheaper({worker, late_seconds > 0 ? late_seconds : -seconds});
    }
    if (!choice.worker || predict_seconds(choice.worker) > max_seconds) return {};
    return {choice.worker, predict_seconds(choice.worker)};
  }

  double get_standby_work() const { return parameters.warm_standby_seconds * prefill_scale / quick_seconds_per_work; }

  // Returns the shortest context that gets a standby in that kind of slot.
  double count_min_standby_tokens(bool is_standby_slot) const {
    auto compute_factor = [&](double count) {
      return std::sqrt(std::min(1.0, count / slot_count / parameters.ample_share));
    };
    if (available_slot_count <= 0 || compute_burst_factor() >= 2) return NEVER;
    double work = get_standby_work(), factor = compute_factor(available_slot_count);
    if (is_standby_slot) return count_tokens(work / factor * parameters.standby_slot_threshold_factor);
    if (delay_budget < 0 || idle_slot_count <= 0) return NEVER;
    if (!lends_ordinary_slots) work = std::max(work, parameters.long_stall_seconds / quick_seconds_per_work);
    return count_tokens(work / factor / compute_factor(idle_slot_count));
  }

  Choice select_standby(const Stream& stream, double threshold_factor) const {
    double token_count = stream.count_context_tokens();
    double rank = stream.count_ranked_tokens() / threshold_factor;
    if (stream.is_priority ? available_slot_count <= 0 : rank < count_min_standby_tokens(true)) return {};
    bool uses_any_slot = stream.is_priority || rank >= count_min_standby_tokens(false);
    double slack_seconds = stream.token_count > 0 ? 0 : std::max(0.0, stream.predicted_at - now);
    double work = compute_work(token_count), risked_seconds = work * quick_seconds_per_work;
    double weight = parameters.exposure_cost * std::pow(risked_seconds, 2) / prefill_scale;
    double round_trip_cost = parameters.round_trip_cost, stream_cost = 0;
    if (stream.is_priority) {
      risked_seconds += parameters.priority_risk_seconds;
      weight = parameters.priority_exposure_cost * std::pow(risked_seconds, 2) / prefill_scale;
      round_trip_cost = parameters.priority_round_trip_cost;
      stream_cost = parameters.priority_stream_cost;
    }
    Choice choice;
    for (Worker* worker : workers) {
      bool has_slot = worker->has_free_standby_slot() || (uses_any_slot && worker->count_idle_slots() > 0);
      if (!has_slot || worker->is_in_reserve || worker == stream.primary) continue;
      double seconds = worker->get_chunk_wait_seconds() + worker->stream_queue_seconds + worker->standby_queue_seconds;
      double cost = weight * std::max(0.0, seconds + worker->predict_prefill_seconds(0, token_count) - slack_seconds);
      cost += round_trip_cost * worker->round_trip_seconds + stream_cost * worker->stream_count;
      if (!worker->has_free_standby_slot())
        cost += parameters.standby_speed_cost * median_seconds_per_work / worker->seconds_per_work;
      cost += work * worker->seconds_per_work / prefill_scale *
              (parameters.standby_work_cost + parameters.standby_delay_cost * worker->stream_count);
      choice.keep_cheaper({worker, cost});
    }
    return choice;
  }
};
