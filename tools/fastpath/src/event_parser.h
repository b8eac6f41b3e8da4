// Recognizes a correct token event that fills one HTTP chunk. Any other input is left to the general parser in Python.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

// Removes one complete chunk from the front of `data` and returns its content.
std::optional<std::string_view> take_chunk(std::string_view& data);

bool is_keepalive(std::string_view event);

class EventParser {
 public:
  // Token `id` spells texts[id % texts.size()] if it is less than `word_token_count`. No text needs a JSON escape.
  EventParser(std::vector<std::string> texts, uint32_t word_token_count);
  EventParser(const EventParser&) = delete;
  EventParser& operator=(const EventParser&) = delete;

  // Each replaces `token_ids` by the event's.

  // Returns whether `event` is a `tokens` event from `offset`, with the right event id and texts.
  bool parse_native_event(std::string_view event, size_t offset, std::vector<uint32_t>& token_ids) const;
  // Returns whether `event` is a chat chunk that starts with `head` and holds known words from `offset`.
  // Each word gives the lowest id that spells it.
  bool parse_chat_event(std::string_view event, std::string_view head, size_t offset,
                        std::vector<uint32_t>& token_ids) const;
  // The same for consecutive deltas of the Responses API, each of one word.
  bool parse_response_events(std::string_view events, std::string_view head, size_t offset,
                             std::vector<uint32_t>& token_ids) const;

 private:
  std::vector<std::string> texts_;
  uint32_t word_token_count_;
  std::unordered_map<std::string_view, uint32_t> ids_by_text_;
};
