#include "event_parser.h"

#include <charconv>
#include <stdexcept>

namespace {

constexpr std::string_view kLineEnd = "\r\n";
constexpr std::string_view kWordStarts = " ,;";

bool take_text(std::string_view& data, std::string_view text) {
  if (!data.starts_with(text)) return false;
  data.remove_prefix(text.size());
  return true;
}

std::optional<uint32_t> take_number(std::string_view& data, int base = 10) {
  uint32_t number;
  const auto [end, error] = std::from_chars(data.data(), data.data() + data.size(), number, base);
  const size_t digit_count = end - data.data();
  // JSON allows no leading zero, but a chunk's size does.
  if (error != std::errc{} || (base == 10 && digit_count > 1 && data[0] == '0')) return std::nullopt;
  data.remove_prefix(digit_count);
  return number;
}

}  // namespace

std::optional<std::string_view> take_chunk(std::string_view& data) {
  std::string_view rest = data;
  const std::optional<uint32_t> size = take_number(rest, 16);
  if (!size || !take_text(rest, kLineEnd) || rest.size() < *size) return std::nullopt;
  const std::string_view content = rest.substr(0, *size);
  rest.remove_prefix(*size);
  if (!take_text(rest, kLineEnd)) return std::nullopt;
  data = rest;
  return content;
}

bool is_keepalive(std::string_view event) { return event == ": keepalive\n\n"; }

EventParser::EventParser(std::vector<std::string> texts, uint32_t word_token_count)
    : texts_(std::move(texts)), word_token_count_(word_token_count) {
  if (texts_.empty()) throw std::invalid_argument("texts must not be empty");
  for (uint32_t id = 0; id < texts_.size(); ++id) ids_by_text_.try_emplace(texts_[id], id);
}

bool EventParser::parse_native_event(std::string_view event, size_t offset, std::vector<uint32_t>& token_ids) const {
  if (!take_text(event, "event: tokens\nid: ")) return false;
  const std::optional<uint32_t> event_id = take_number(event);
  if (!take_text(event, "\ndata: {\"offset\":") || take_number(event) != offset) return false;
  if (!take_text(event, ",\"token_ids\":[")) return false;
  token_ids.clear();
  do {
    const std::optional<uint32_t> id = take_number(event);
    if (!id || *id >= word_token_count_) return false;
    token_ids.push_back(*id);
  } while (take_text(event, ","));
  for (size_t index = 0; index < token_ids.size(); ++index) {
    if (!take_text(event, index == 0 ? "],\"texts\":[\"" : "\",\"")) return false;
    if (!take_text(event, texts_[token_ids[index] % texts_.size()])) return false;
  }
  return event == "\"]}\n\n" && event_id == offset + token_ids.size() - 1;
}

bool EventParser::parse_chat_event(std::string_view event, std::string_view head, size_t offset,
                                   std::vector<uint32_t>& token_ids) const {
  constexpr std::string_view kTail = "\"},\"finish_reason\":null}]}\n\n";
  if (!take_text(event, head)) return false;
  const std::optional<uint32_t> sequence_number = take_number(event);
  if (!take_text(event, R"(,"choices":[{"index":0,"delta":{"content":")") || !event.ends_with(kTail)) return false;
  event.remove_suffix(kTail.size());
  token_ids.clear();
  do {
    const std::string_view word = event.substr(0, event.find_first_of(kWordStarts, 1));
    const auto entry = ids_by_text_.find(word);
    if (entry == ids_by_text_.end()) return false;
    token_ids.push_back(entry->second);
    event.remove_prefix(word.size());
  } while (!event.empty());
  return sequence_number == offset + token_ids.size();
}

bool EventParser::parse_response_events(std::string_view events, std::string_view head, size_t offset,
                                        std::vector<uint32_t>& token_ids) const {
  constexpr size_t kFirstDeltaNumber = 4;
  token_ids.clear();
  do {
    if (!take_text(events, head) || take_number(events) != kFirstDeltaNumber + offset + token_ids.size()) return false;
    if (!take_text(events, R"(,"delta":")")) return false;
    const auto entry = ids_by_text_.find(events.substr(0, events.find('"')));
    if (entry == ids_by_text_.end()) return false;
    token_ids.push_back(entry->second);
    events.remove_prefix(entry->first.size());
    if (!take_text(events, "\"}\n\n")) return false;
  } while (!events.empty());
  return true;
}
