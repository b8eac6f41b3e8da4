// The fixed fields of a report: see docs/worker-protocol.md.
#pragma once

#include <bit>
#include <cstdint>

static_assert(std::endian::native == std::endian::little, "reports are copied from memory");

constexpr char kReportTag = 0;
constexpr uint8_t kTokensKind = 0;

struct ReportHeader {
  char tag = kReportTag;
  uint8_t padding = 0;
  uint16_t step_count;
  uint32_t step_microseconds;
  uint32_t ping_sequence;
  uint32_t ping_delay_microseconds;
};

struct ItemHeader {
  uint8_t handle;
  uint8_t kind = kTokensKind;
  uint8_t finish_code = 0;
  uint8_t token_count;
  uint32_t epoch;
  uint32_t offset;
};

static_assert(sizeof(ReportHeader) == 16 && sizeof(ItemHeader) == 12);
