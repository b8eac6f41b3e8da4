// Cache misses that are started together overlap.
#pragma once

#include <cstddef>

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

template <typename Object>
MemoryRange get_memory_range(const Object* object) {
  return {object, sizeof(Object) + kCacheLineBytes - alignof(Object)};
}
