// What is said on one connection. Everything follows from the connection's key, which is also the first eight
// bytes that the caller sends. So both ends, and the checker, know every byte that should arrive.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "chaos/clock.hpp"

namespace nearwire::chaos {

enum class Role : uint32_t { kCaller, kAnswerer };

inline Role other(Role role) {
  return role == Role::kCaller ? Role::kAnswerer : Role::kCaller;
}

// The caller sends requests, and the answerer sends a reply for each. Then the caller shuts down, the
// answerer closes at the end of its stream, and the caller closes at the end of its own.
struct Script {
  explicit Script(uint64_t key);

  uint64_t request_bytes = 0;
  uint64_t reply_bytes = 0;
  uint64_t window = 1;  // requests that may be unanswered at once
  uint64_t rounds = 0;
  uint64_t burst = 1;             // the caller rests after this many rounds
  Time longest_rest = 0;          // between bursts
  Time longest_delay = 0;         // a slow reader stops this long, four times a message
  bool shuts_down_early = false;  // after its last request, not after its last reply
};

// The bytes that `writer` sends, from `offset` on.
void fill(uint64_t key, Role writer, uint64_t offset, std::span<std::byte> bytes);

// CRC-32 of a stream so far. It starts at 0.
uint32_t extend_digest(uint32_t digest, std::span<const std::byte> bytes);

}  // namespace nearwire::chaos
