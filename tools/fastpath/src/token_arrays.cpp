#include "token_arrays.h"

#include <charconv>
#include <random>

std::vector<uint32_t> draw_token_ids(uint64_t seed, size_t count, uint32_t limit) {
  std::mt19937_64 random(seed);
  std::vector<uint32_t> token_ids(count);
  for (uint32_t& id : token_ids) id = (random() >> 32) * limit >> 32;
  return token_ids;
}

std::string encode_json_array(std::span<const uint32_t> values) {
  constexpr size_t kMaxDigits = 10;
  std::string text(2 + values.size() * (kMaxDigits + 1), '[');
  char* end = text.data() + 1;
  for (const uint32_t& value : values) {
    if (&value != values.data()) *end++ = ',';
    end = std::to_chars(end, end + kMaxDigits, value).ptr;
  }
  *end++ = ']';
  text.resize(end - text.data());
  return text;
}

std::pair<double, double> find_longest_gap(std::span<const double> times) {
  std::pair<double, double> longest;
  for (size_t index = 1; index < times.size(); ++index) {
    const double gap = times[index] - times[index - 1];
    if (gap > longest.first) longest = {gap, times[index]};
  }
  return longest;
}
