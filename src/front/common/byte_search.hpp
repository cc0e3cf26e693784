// Looks for patterns in machine code, 64 addresses at a time. It uses vector registers.
#pragma once

#include <emmintrin.h>

#include <algorithm>

#include "front/common/sites.hpp"

namespace nearwire::front {

// For each of 16 addresses, whether the byte at some distance has this value in the bits of `mask`.
[[gnu::always_inline]] inline __m128i has_byte(const uint8_t* addresses, int distance, uint8_t value,
                                               uint8_t mask = 0xff) {
  const __m128i bytes = _mm_loadu_si128(reinterpret_cast<const __m128i*>(addresses + distance));
  return _mm_cmpeq_epi8(bytes & _mm_set1_epi8(static_cast<char>(mask)),
                        _mm_set1_epi8(static_cast<char>(value)));
}

// Calls `visit` with each offset that `match` picks out. `match` may look two bytes ahead.
template <typename Match, typename Visit>
[[gnu::always_inline]] inline void for_each_match(Code code, Match match, Visit visit) {
  constexpr size_t kStep = 64;
  constexpr size_t kAhead = 2048;  // the processor's own prefetching stops at each page
  uint8_t last[kStep + 2];
  for (size_t base = 0; base < code.size(); base += kStep) {
    const uint8_t* bytes = &code[base];
    __builtin_prefetch(bytes + kAhead);
    if (base + sizeof(last) > code.size()) {
      std::fill(std::copy(bytes, code.data() + code.size(), last), std::end(last), 0);
      bytes = last;
    }
    uint64_t found = 0;
#pragma GCC unroll 4
    for (size_t part = 0; part < kStep; part += sizeof(__m128i)) {
      found |= static_cast<uint64_t>(_mm_movemask_epi8(match(bytes + part))) << part;
    }
    for (; found != 0; found &= found - 1) visit(static_cast<uint32_t>(base + __builtin_ctzl(found)));
  }
}

}  // namespace nearwire::front
