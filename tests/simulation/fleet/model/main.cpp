// Reads the commands of inputs.py, ordered by time, and prints one sample in each line: a name and its values.
#include <cstdio>
#include <deque>
#include <iostream>
#include <string>

#include "simulation.h"

constexpr int NEIGHBOR_DISTANCE = 3;

Simulation simulation;
std::deque<Stream> streams;

double read_number() {
  std::string text;
  std::cin >> text;
  return std::stod(text);
}

int read_integer() { return static_cast<int>(read_number()); }

void read_fleet() {
  std::vector<Pool>& pools = simulation.pools;
  int pool_count = read_integer();
  pools.resize(pool_count);
  for (int count = read_integer(); count > 0; count--)
    simulation.workers.push_back(
        {&pools.at(read_integer()), read_number(), read_number(), read_number(), read_integer(), read_integer()});
  for (Worker& worker : simulation.workers) worker.pool->workers.push_back(&worker);
  for (int index = 0; index < pool_count; index++) {
    pools[index].rank_workers();
    for (int offset = 1; offset < pool_count; offset++)
      if (std::min(offset, pool_count - offset) <= NEIGHBOR_DISTANCE)
        pools[index].neighbors.push_back(&pools[(index + offset) % pool_count]);
  }
}

void run_command(const std::string& command) {
  if (command == "request") {
    Pool* pool = &simulation.pools.at(read_integer());
    streams.push_back({pool, now, read_number(), read_number(), read_integer() > 0, read_integer() > 0});
    simulation.admit_stream(streams.back());
    return;
  }
  if (command == "review") {
    simulation.is_alarm = read_integer();
    simulation.grants_standbys = read_integer();
    simulation.check_pools(read_integer());
    std::printf("tokens %.0f\n", simulation.token_count);
    return;
  }
  Worker& worker = simulation.workers.at(read_integer());
  if (command == "probe") {
    for (Stalls stalls : simulation.probe_worker(worker))
      std::printf("%sprobe %g %g %g %g\n", stalls.name_prefix, stalls[CLOSE], stalls[SILENT], stalls[HANG],
                  stalls[NOTICE]);
  } else if (command == "connect") {
    simulation.connect_worker(worker);
  } else {  // The name of a fault.
    int mode = read_integer();
    if (mode == CLOSE) worker.pool->record_loss();
    for (Stalls stalls : simulation.probe_worker(worker))
      std::printf("%s%s %g\n", stalls.name_prefix, command.c_str(), stalls.at(mode));
    simulation.drop_worker(worker);
  }
}

// Without arguments, it prints the names of the parameters. Otherwise the arguments are their values.
int main(int argument_count, char** arguments) {
#define PRINT_NAME(name) std::puts(#name);
#define READ_VALUE(name) parameters.name = std::stod(*++arguments);
  if (argument_count == 1) {
    FOR_EACH_PARAMETER(PRINT_NAME)
    return 0;
  }
  FOR_EACH_PARAMETER(READ_VALUE)
  std::ios::sync_with_stdio(false);
  read_fleet();
  for (std::string command; std::cin >> command;) {
    simulation.advance_time(read_number());
    run_command(command);
  }
  simulation.advance_time(NEVER);
  std::printf("discarded %g\n", simulation.discarded_seconds / simulation.useful_seconds);
  for (const Stream& stream : streams) {
    if (stream.arrival_time < parameters.warmup_s) continue;
    std::printf("rejected %d\n", stream.predicted_at == 0);
    if (stream.first_token_at < NEVER) std::printf("first_token %g\n", stream.first_token_at - stream.arrival_time);
    if (stream.is_read_to_end && !stream.is_priority && stream.ended_at < NEVER)
      std::printf("duration %g\n", stream.ended_at - stream.arrival_time);
  }
}
