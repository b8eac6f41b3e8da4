// What one client connection received, and when.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "event_parser.h"

struct TokenCounter {
  uint64_t token_count = 0;
};

class TokenLog {
 public:
  // Each token is added to `counter`, unless that is null.
  TokenLog(std::shared_ptr<EventParser> parser, std::shared_ptr<TokenCounter> counter)
      : parser_(std::move(parser)), counter_(std::move(counter)) {}

  // Records a read, and the token events at its start that end before offset_limit.
  // Returns the bytes that follow those events and any keepalives among them.
  std::string_view record_read(std::string_view data, double now);
  // Records tokens from next_offset on, which arrived in the last read.
  void record_tokens(std::span<const uint32_t> token_ids);

  const std::vector<uint32_t>& get_token_ids() const { return token_ids_; }
  double get_last_read_time() const { return reads_.empty() ? 0 : reads_.back().time; }
  std::vector<double> get_token_times() const;
  std::vector<double> get_read_times() const;

  size_t next_offset = 0;
  // Must be 0 unless the next byte starts both a chunk and an event.
  size_t offset_limit = 0;
  // For the OpenAI APIs: the bytes of a token event before its sequence number. Empty for the native API.
  std::string chat_head;

 private:
  struct Read {
    double time;
    size_t token_count;
  };

  std::shared_ptr<EventParser> parser_;
  std::shared_ptr<TokenCounter> counter_;
  std::vector<uint32_t> token_ids_;
  std::vector<Read> reads_;
};
