// Work on whole prompts and answers, for which Python would create an object for each token.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <utility>
#include <vector>

// Returns `count` uniform values below `limit`, which depend only on the arguments.
std::vector<uint32_t> draw_token_ids(uint64_t seed, size_t count, uint32_t limit);
std::string encode_json_array(std::span<const uint32_t> values);
// Returns the longest interval between consecutive `times`, and its end. Both are 0 if there is none.
std::pair<double, double> find_longest_gap(std::span<const double> times);
