// Exhaustive search of a segment that replaces members. journal/member-replacement.md has the abstractions and results.
//
// Usage: configuration_model PROCESSES MAX_TERM MAX_LOG MAX_GENERATION [WEAKENING]
// It exits with 1 after printing a shortest counterexample.
#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

using u8 = uint8_t;
using ProcessSet = u8;
constexpr int PROCESS_CAPACITY = 4, TERM_CAPACITY = 3, LOG_CAPACITY = 4, GENERATION_CAPACITY = 3;
int process_count, max_term, max_log, max_generation;

enum Weakening {
  NONE,
  COMMIT_WITH_ANY_TWO,
  ELECT_WITH_ANY_TWO,
  ADOPT_BEFORE_COMMIT,
  ACCEPT_OLDER_GENERATION,
  ADDED_MEMBER_IS_NORMAL,
  RETURNING_MEMBER_IS_NORMAL,
  FORGET_DEPARTURE,
  FORMER_MEMBERS_MAY_FORGET,
  ANY_BOOT_IS_NAMED,
  WEAKENING_COUNT
} weakening;
const char* WEAKENING_NAMES[] = {
    "none",
    "commit_with_any_two",
    "elect_with_any_two",
    "adopt_before_commit",
    "accept_older_generation",
    "added_member_is_normal",
    "returning_member_is_normal",
    "forget_departure",
    "former_members_may_forget",
    "any_boot_is_named",
};

bool contains(ProcessSet set, int index) { return set >> index & 1; }

// An entry holds its term in the high bits. The low bits are the members of a configuration entry, and 0 for data.
struct Log {
  u8 length, entries[LOG_CAPACITY];
  int get_last_term() const { return length ? entries[length - 1] >> 4 : 0; }
  int get_rank() const { return get_last_term() * 8 + length; }
  void truncate(int new_length) {
    while (length > new_length) entries[--length] = 0;
  }
  bool starts_with(const Log& prefix) const {
    return length >= prefix.length && !memcmp(entries, prefix.entries, prefix.length);
  }
  // Return the index of the entry that proposes the generation after `generation`, or -1.
  int find_pending_configuration(int generation) const {
    for (int index = 0; index < length; index++)
      if (entries[index] & 15 && generation-- == 0) return index;
    return -1;
  }
};

enum Role : u8 { FOLLOWER, CANDIDATE, LEADER };

struct Process {
  // Durable. A process without a copy keeps `generation`, the one at which it left.
  u8 has_copy, generation, term;
  ProcessSet members;
  Log log;
  // Volatile.
  u8 role, has_voted, is_recovering, has_restarted, is_named;
  ProcessSet reporters, voters, normal_voters;
  u8 acked_lengths[PROCESS_CAPACITY];
  // For the assumption: the process has lost synced state, which included this generation.
  u8 is_lossy, lost_generation;
  // A configuration names the boot that it adds. Any boot is taken for that one if no earlier boot knew the generation.
  u8 highest_generation;
};

// What one leader sent in one term and generation. Every prefix stays deliverable forever.
struct SentAppends {
  ProcessSet members;
  u8 sender;
  Log log;
};

struct State {
  Process processes[PROCESS_CAPACITY];
  SentAppends appends[TERM_CAPACITY][GENERATION_CAPACITY];
  ProcessSet configurations[GENERATION_CAPACITY], retained_voters;
  Log committed;
  u8 commit_term, won_terms, violation;
};

enum Violation : u8 { NO_VIOLATION, TWO_LEADERS, LEADER_LACKS_ENTRY, COMMIT_CONFLICT };
const char* VIOLATION_NAMES[] = {"", "two leaders in one term", "a leader lacks a committed entry",
                                 "conflicting commits"};

enum ActionKind : u8 {
  PROPOSE,
  REPLICATE,
  COMMIT,
  CAMPAIGN,
  VOTE,
  WIN,
  LEARN_CONFIGURATION,
  REPORT_TERM,
  RECOVER,
  LOSE_DISK
};
struct Action {
  u8 kind, process, first, second;
};

void step_down(Process& process) {
  process.role = FOLLOWER;
  process.voters = process.normal_voters = 0;
  memset(process.acked_lengths, 0, PROCESS_CAPACITY);
}

void raise_term(Process& process, int term) {
  if (term <= process.term) return;
  process.term = term;
  process.has_voted = 0;
  step_down(process);
}

bool has_adopted_term(const Process& process, int index) {
  return !process.is_recovering || (process.reporters | 1 << index) == process.members;
}

void finish_recovery(Process& process) {
  process.is_recovering = process.is_named = process.reporters = process.is_lossy = process.lost_generation = 0;
}

void send_appends(State& state, int index) {
  const Process& leader = state.processes[index];
  state.appends[leader.term - 1][leader.generation] = {leader.members, u8(index), leader.log};
}

// Return the members that a pending configuration entry keeps, or 0 if the log holds none.
ProcessSet get_retained_voters(const Process& process) {
  int index = process.log.find_pending_configuration(process.generation);
  return index < 0 ? 0 : process.members & process.log.entries[index];
}

void adopt_configuration(State& state, int index, int generation, ProcessSet members) {
  Process& process = state.processes[index];
  bool is_added = generation && !contains(state.configurations[generation - 1], index);
  process.is_named = is_added && (generation > process.highest_generation || weakening == ANY_BOOT_IS_NAMED);
  process.highest_generation = std::max<int>(process.highest_generation, generation);
  if (!contains(members, index)) {
    Process departed{};
    departed.highest_generation = process.highest_generation;
    departed.generation = weakening == FORGET_DEPARTURE ? 0 : generation;
    departed.has_restarted = process.has_restarted;
    if (generation < process.lost_generation) departed.is_lossy = 1, departed.lost_generation = process.lost_generation;
    process = departed;
    return;
  }
  if (!process.has_copy) {
    process.has_copy = process.term = process.has_voted = 1;
    // The header names the boots of generation 0.
    process.is_recovering = generation ? weakening != ADDED_MEMBER_IS_NORMAL : process.has_restarted;
  } else if (generation > process.generation + 1 && weakening != RETURNING_MEMBER_IS_NORMAL) {
    step_down(process);
    process.is_recovering = 1;
  }
  process.generation = generation;
  process.members = members;
  process.reporters = 0;
  if (process.role != LEADER) return step_down(process);
  for (int peer = 0; peer < PROCESS_CAPACITY; peer++)
    if (!contains(members, peer)) process.acked_lengths[peer] = 0;
  send_appends(state, index);
}

void publish_configuration(State& state, int index, ProcessSet members) {
  const Process& leader = state.processes[index];
  state.configurations[leader.generation + 1] = members;
  state.retained_voters |= leader.members & members;
  // The disk of a removed member matters only if that member carried the segment into an earlier generation.
  for (int peer = 0; peer < process_count; peer++)
    if (!contains(members | state.retained_voters, peer))
      state.processes[peer].is_lossy = state.processes[peer].lost_generation = 0;
  adopt_configuration(state, index, leader.generation + 1, members);
}

void merge_log(Log& log, const Log& source, int length) {
  for (int index = 0; index < length; index++) {
    if (index < log.length && log.entries[index] >> 4 == source.entries[index] >> 4) continue;
    log.truncate(index);
    log.entries[log.length++] = source.entries[index];
  }
}

// Return whether `receiver` handles a message that `sender` sent in `generation`.
bool accepts_message(const Process& receiver, int sender, int generation) {
  if (!receiver.has_copy) return false;
  if (weakening == ACCEPT_OLDER_GENERATION && generation < receiver.generation) return true;
  return generation == receiver.generation && contains(receiver.members, sender);
}

bool propose(State& state, int index, ProcessSet members) {
  Process& leader = state.processes[index];
  if (leader.role != LEADER || leader.log.length == max_log) return false;
  if (members) {
    bool is_single_change = std::popcount(u8(members & leader.members)) == 2 && std::popcount(members) <= 3;
    bool is_allowed = leader.generation < max_generation && !get_retained_voters(leader) && contains(members, index);
    if (!is_single_change || !is_allowed || members == leader.members) return false;
  }
  leader.log.entries[leader.log.length++] = leader.term << 4 | members;
  send_appends(state, index);
  if (members && weakening == ADOPT_BEFORE_COMMIT) publish_configuration(state, index, members);
  return true;
}

bool replicate(State& state, int index, int term, int generation, int length) {
  Process& follower = state.processes[index];
  const SentAppends& sent = state.appends[term - 1][generation];
  if (!contains(sent.members, index) || sent.sender == index || length > sent.log.length) return false;
  if (!accepts_message(follower, sent.sender, generation) || term < follower.term) return false;
  raise_term(follower, term);
  step_down(follower);
  merge_log(follower.log, sent.log, length);
  Process& leader = state.processes[sent.sender];
  if (leader.role == LEADER && leader.term == term && leader.generation == generation && !follower.is_recovering)
    leader.acked_lengths[index] = std::max<int>(leader.acked_lengths[index], length);
  return true;
}

bool commit(State& state, int index, int length) {
  Process& leader = state.processes[index];
  if (leader.role != LEADER || length > leader.log.length || leader.log.entries[length - 1] >> 4 != leader.term)
    return false;
  ProcessSet holders = 1 << index;
  for (int peer = 0; peer < process_count; peer++) holders |= (leader.acked_lengths[peer] >= length) << peer;
  int configuration_index = leader.log.find_pending_configuration(leader.generation);
  bool has_configuration = 0 <= configuration_index && configuration_index < length;
  if (std::popcount(holders) < 2) return false;
  if (has_configuration && get_retained_voters(leader) & ~holders && weakening != COMMIT_WITH_ANY_TWO) return false;
  Log prefix = leader.log;
  prefix.truncate(length);
  if (prefix.starts_with(state.committed)) {
    if (prefix.length > state.committed.length) state.commit_term = std::max(state.commit_term, leader.term);
    state.committed = prefix;
  } else if (!state.committed.starts_with(prefix)) {
    state.violation = COMMIT_CONFLICT;
  }
  if (has_configuration) publish_configuration(state, index, leader.log.entries[configuration_index] & 15);
  return true;
}

bool vote(State& state, int index, int candidate_index) {
  Process &voter = state.processes[index], &candidate = state.processes[candidate_index];
  if (candidate.role != CANDIDATE || !contains(candidate.members, index)) return false;
  if (!accepts_message(voter, candidate_index, candidate.generation)) return false;
  raise_term(voter, candidate.term);
  bool can_vote = voter.term == candidate.term && !voter.has_voted && has_adopted_term(voter, index);
  if (can_vote && candidate.log.get_rank() >= voter.log.get_rank()) {
    voter.has_voted = 1;
    candidate.voters |= 1 << index;
    candidate.normal_voters |= !voter.is_recovering << index;
  }
  return true;
}

bool win(State& state, int index) {
  Process& candidate = state.processes[index];
  if (candidate.role != CANDIDATE) return false;
  if (candidate.voters != candidate.members && std::popcount(candidate.normal_voters) < 2) return false;
  if (get_retained_voters(candidate) & ~candidate.voters && weakening != ELECT_WITH_ANY_TWO) return false;
  step_down(candidate);
  candidate.role = LEADER;
  finish_recovery(candidate);
  if (contains(state.won_terms, candidate.term)) state.violation = TWO_LEADERS;
  if (candidate.term > state.commit_term && !candidate.log.starts_with(state.committed))
    state.violation = LEADER_LACKS_ENTRY;
  state.won_terms |= 1 << candidate.term;
  send_appends(state, index);
  return true;
}

bool lose_disk(State& state, int index) {
  Process& process = state.processes[index];
  if (!process.has_copy && !process.generation) return false;
  int generation = 0;
  while (generation + 1 < GENERATION_CAPACITY && state.configurations[generation + 1]) generation++;
  ProcessSet counted =
      state.configurations[generation] | (weakening == FORMER_MEMBERS_MAY_FORGET ? 0 : state.retained_voters);
  for (int peer = 0; peer < process_count; peer++)
    if (peer != index && contains(counted, index) && contains(counted, peer) && state.processes[peer].is_lossy)
      return false;
  u8 lost_generation = std::max(process.generation, process.lost_generation);
  u8 highest_generation = process.highest_generation;
  process = {};
  process.highest_generation = highest_generation;
  process.has_restarted = 1;
  if (contains(counted, index)) process.is_lossy = 1, process.lost_generation = lost_generation;
  return true;
}

// Return whether the action is enabled.
bool apply_action(State& state, Action action) {
  int index = action.process, peer_index = action.first;
  Process& process = state.processes[index];
  switch (action.kind) {
    case PROPOSE:
      return propose(state, index, action.first);
    case REPLICATE:
      return replicate(state, index, action.first >> 4, action.first & 15, action.second);
    case COMMIT:
      return commit(state, index, action.first);
    case VOTE:
      return vote(state, index, peer_index);
    case WIN:
      return win(state, index);
    case LOSE_DISK:
      return lose_disk(state, index);
    case CAMPAIGN:
      if (!process.has_copy || process.term == max_term || !has_adopted_term(process, index)) return false;
      raise_term(process, process.term + 1);
      process.role = CANDIDATE;
      process.has_voted = 1;
      process.voters = 1 << index;
      process.normal_voters = !process.is_recovering << index;
      return true;
    case LEARN_CONFIGURATION: {
      ProcessSet members = state.configurations[action.first];
      bool is_joining = !process.has_copy && contains(members, index);
      if (!members || action.first < process.generation + !is_joining) return false;
      adopt_configuration(state, index, action.first, members);
      return true;
    }
    case REPORT_TERM: {
      Process& peer = state.processes[peer_index];
      if (!process.has_copy || has_adopted_term(process, index) || !contains(process.members, peer_index)) return false;
      if (!accepts_message(peer, index, process.generation)) return false;
      raise_term(process, peer.term);
      process.reporters |= 1 << peer_index;
      process.has_voted |= has_adopted_term(process, index);
      if (process.is_named && has_adopted_term(process, index)) finish_recovery(process);
      return true;
    }
    case RECOVER: {
      const Process& leader = state.processes[peer_index];
      if (!process.is_recovering || !has_adopted_term(process, index) || leader.role != LEADER) return false;
      if (!replicate(state, index, leader.term, leader.generation, leader.log.length)) return false;
      finish_recovery(process);
      return true;
    }
  }
  return false;
}

std::vector<Action> list_actions() {
  std::vector<Action> actions;
  for (u8 index = 0; index < process_count; index++) {
    for (u8 members = 0; members < 1 << process_count; members++)
      if (!members || std::popcount(members) >= 2) actions.push_back({PROPOSE, index, members, 0});
    for (u8 generation = 0; generation <= max_generation; generation++) {
      actions.push_back({LEARN_CONFIGURATION, index, generation, 0});
      for (u8 term = 1; term <= max_term; term++)
        for (u8 length = 0; length <= max_log; length++)
          actions.push_back({REPLICATE, index, u8(term << 4 | generation), length});
    }
    for (u8 length = 1; length <= max_log; length++) actions.push_back({COMMIT, index, length, 0});
    for (u8 peer = 0; peer < process_count; peer++)
      for (u8 kind : {VOTE, REPORT_TERM, RECOVER})
        if (peer != index) actions.push_back({kind, index, peer, 0});
    for (u8 kind : {CAMPAIGN, WIN, LOSE_DISK}) actions.push_back({kind, index, 0, 0});
  }
  return actions;
}

State build_initial_state() {
  State state{};
  state.configurations[0] = 0b111;
  state.won_terms = 1 << 1;
  for (int index = 0; index < 3; index++) adopt_configuration(state, index, 0, state.configurations[0]);
  state.processes[0].role = LEADER;
  send_appends(state, 0);
  return state;
}

// Drop what cannot influence any later step, so that equivalent states are stored once.
void normalize(State& state) {
  for (int index = 0; index < process_count; index++) {
    Process& process = state.processes[index];
    if (weakening != FORGET_DEPARTURE) process.has_restarted &= !process.has_copy && !process.generation && index < 3;
    if (process.has_copy && !has_adopted_term(process, index)) process.has_voted = 1;
    if (process.is_lossy && process.lost_generation <= process.generation) process.lost_generation = 0;
    bool can_be_added = false;
    for (int generation = 1; generation <= process.highest_generation; generation++)
      can_be_added |= contains(state.configurations[generation] & ~state.configurations[generation - 1], index);
    if (!can_be_added) process.highest_generation = 0;
  }
}

std::string format_set(ProcessSet set) {
  std::string text;
  for (int index = 0; index < PROCESS_CAPACITY; index++)
    if (contains(set, index)) text += char('A' + index);
  return text;
}

std::string format_action(Action action) {
  std::string name = format_set(1 << action.process), peer = format_set(1 << (action.first & 3));
  std::string first = std::to_string(action.first);
  switch (action.kind) {
    case PROPOSE:
      return name + " proposes " + (action.first ? "configuration " + format_set(action.first) : "data");
    case REPLICATE:
      return name + " receives " + std::to_string(action.second) + " entries of term " +
             std::to_string(action.first >> 4) + ", generation " + std::to_string(action.first & 15);
    case COMMIT:
      return name + " commits " + first + " entries";
    case CAMPAIGN:
      return name + " campaigns";
    case VOTE:
      return name + " receives the vote request of " + peer;
    case WIN:
      return name + " wins";
    case LEARN_CONFIGURATION:
      return name + " learns generation " + first;
    case REPORT_TERM:
      return name + " learns the term of " + peer;
    case RECOVER:
      return name + " recovers from " + peer;
    default:
      return name + " loses its disk";
  }
}

// An open-addressing set of 64-bit fingerprints.
class VisitedSet {
 public:
  bool insert(const State& state) {
    if (++size_ > slots_.size() * 3 / 4) {
      std::vector<uint64_t> old(slots_.size() * 2);
      old.swap(slots_);
      for (uint64_t fingerprint : old)
        if (fingerprint) insert(fingerprint);
    }
    bool is_new =
        insert(std::hash<std::string_view>{}({reinterpret_cast<const char*>(&state), sizeof state}) | 1ull << 63);
    size_ -= !is_new;
    return is_new;
  }

 private:
  bool insert(uint64_t fingerprint) {
    size_t index = fingerprint & (slots_.size() - 1);
    while (slots_[index] && slots_[index] != fingerprint) index = (index + 1) & (slots_.size() - 1);
    return std::exchange(slots_[index], fingerprint) == 0;
  }
  std::vector<uint64_t> slots_ = std::vector<uint64_t>(1 << 16);
  size_t size_ = 0;
};

int search_states() {
  struct Step {
    uint32_t parent;
    Action action;
  };
  std::vector<Action> actions = list_actions();
  std::vector<Step> steps{{}};
  std::vector<State> frontier{build_initial_state()}, next_frontier;
  VisitedSet visited;
  visited.insert(frontier[0]);
  size_t last_generation_count = 0;
  for (uint32_t state_index = 0; !frontier.empty(); frontier.swap(next_frontier), next_frontier.clear()) {
    for (const State& state : frontier) {
      last_generation_count += state.configurations[max_generation] != 0;
      State next = state;
      for (Action action : actions) {
        if (!apply_action(next, action)) continue;
        normalize(next);
        if (memcmp(&next, &state, sizeof state) && visited.insert(next)) {
          steps.push_back({state_index, action});
          next_frontier.push_back(next);
          if (next.violation) {
            std::vector<std::string> lines;
            for (size_t index = steps.size() - 1; index; index = steps[index].parent)
              lines.push_back(format_action(steps[index].action));
            printf("%s after %zu steps\n", VIOLATION_NAMES[next.violation], lines.size());
            for (; !lines.empty(); lines.pop_back()) printf("  %s\n", lines.back().c_str());
            return 1;
          }
        }
        next = state;
      }
      state_index++;
    }
  }
  printf("no violation in %zu states, %zu of them in the last generation\n", steps.size(), last_generation_count);
  return 0;
}

int main(int argument_count, char** arguments) {
  int* bounds[] = {&process_count, &max_term, &max_log, &max_generation};
  int limits[] = {PROCESS_CAPACITY, TERM_CAPACITY, LOG_CAPACITY, GENERATION_CAPACITY - 1};
  bool is_valid = argument_count == 5 || argument_count == 6;
  for (int index = 0; is_valid && index < 4; index++) {
    *bounds[index] = atoi(arguments[index + 1]);
    is_valid = 0 <= *bounds[index] && *bounds[index] <= limits[index];
  }
  std::string_view name = argument_count == 6 ? arguments[5] : "none";
  weakening = Weakening(std::find(WEAKENING_NAMES, WEAKENING_NAMES + WEAKENING_COUNT, name) - WEAKENING_NAMES);
  if (!is_valid || process_count < 3 || !max_term || weakening == WEAKENING_COUNT) {
    fprintf(stderr,
            "usage: configuration_model PROCESSES(3-4) MAX_TERM(1-3) MAX_LOG(0-4) MAX_GENERATION(0-2) [WEAKENING]\n");
    return 2;
  }
  return search_states();
}
