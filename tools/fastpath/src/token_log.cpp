#include "token_log.h"

#include <stdexcept>

std::string_view TokenLog::record_read(std::string_view data, double now) {
  static std::vector<uint32_t> event_token_ids;
  reads_.push_back({now, 0});
  std::string_view rest = data;
  if (offset_limit == 0) return data;
  while (const std::optional<std::string_view> event = take_chunk(rest)) {
    if (is_keepalive(*event)) {
      data = rest;
      continue;
    }
    const bool is_token_event = chat_head.empty() ? parser_->parse_native_event(*event, next_offset, event_token_ids)
                                : chat_head.starts_with("event: ")
                                    ? parser_->parse_response_events(*event, chat_head, next_offset, event_token_ids)
                                    : parser_->parse_chat_event(*event, chat_head, next_offset, event_token_ids);
    if (!is_token_event || next_offset + event_token_ids.size() >= offset_limit) break;
    record_tokens(event_token_ids);
    data = rest;
  }
  return data;
}

void TokenLog::record_tokens(std::span<const uint32_t> token_ids) {
  if (reads_.empty()) throw std::logic_error("record_read must precede record_tokens");
  token_ids_.insert(token_ids_.end(), token_ids.begin(), token_ids.end());
  reads_.back().token_count += token_ids.size();
  next_offset += token_ids.size();
  if (counter_) counter_->token_count += token_ids.size();
}

std::vector<double> TokenLog::get_token_times() const {
  std::vector<double> times;
  times.reserve(token_ids_.size());
  for (const Read& read : reads_) times.insert(times.end(), read.token_count, read.time);
  return times;
}

std::vector<double> TokenLog::get_read_times() const {
  std::vector<double> times;
  times.reserve(reads_.size());
  for (const Read& read : reads_) times.push_back(read.time);
  return times;
}
