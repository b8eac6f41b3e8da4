// Cache misses that are started together overlap.
#pragma once

#include <cstddef>
#include <cstdint>

constexpr size_t kCacheLineBytes = 64;

// The memory need not be allocated any more.
struct MemoryRange {
  const void* address = nullptr;
  size_t size = 0;

  void prefetch() const {
    for (size_t offset = 0; offset < size; offset += kCacheLineBytes) {
      __builtin_prefetch(static_cast<const char*>(address) + offset);
    }
  }
};

// Returns the start of `object`, with the reference counts that std::make_shared puts before it.
inline MemoryRange get_header_range(const void* object) {
  return {reinterpret_cast<const void*>(reinterpret_cast<uintptr_t>(object) - 2 * sizeof(void*)), 2 * kCacheLineBytes};
}

template <typename Object>
MemoryRange get_memory_range(const Object* object) {
  return {get_header_range(object).address, sizeof(Object) + kCacheLineBytes + alignof(Object)};
}
