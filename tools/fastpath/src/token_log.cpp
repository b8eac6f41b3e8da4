#include "token_log.h"

#include <stdexcept>

std::string_view TokenLog::record_read(std::string_view data, double now) {
  static std::vector<uint32_t> event_token_ids;
  read_times_.push_back(now);
  std::string_view rest = data;
  if (offset_limit == 0) return data;
  while (const std::optional<std::string_view> event = take_chunk(rest)) {
    if (is_keepalive(*event)) {
      data = rest;
      continue;
    }
    const bool is_token_event = chat_head.empty()
                                    ? parser_->parse_native_event(*event, next_offset, event_token_ids)
                                    : parser_->parse_chat_event(*event, chat_head, next_offset, event_token_ids);
    if (!is_token_event || next_offset + event_token_ids.size() >= offset_limit) break;
    record_tokens(event_token_ids);
    data = rest;
  }
  return data;
}

void TokenLog::record_tokens(std::span<const uint32_t> token_ids) {
  if (read_times_.empty()) throw std::logic_error("record_read must precede record_tokens");
  token_ids_.insert(token_ids_.end(), token_ids.begin(), token_ids.end());
  token_times_.resize(token_ids_.size(), read_times_.back());
  next_offset += token_ids.size();
  if (counter_) counter_->token_count += token_ids.size();
}
