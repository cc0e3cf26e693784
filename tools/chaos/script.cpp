#include "chaos/script.hpp"

#include <libdeflate.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "chaos/dice.hpp"

namespace nearwire::chaos {
namespace {

constexpr uint64_t kKiB = 1024;
constexpr uint64_t kMiB = 1024 * kKiB;
constexpr uint64_t kLongestStream = 256 * kMiB;

// One direction always fits in TCP's buffers, or two blocking ends could both be writing for ever.
void draw_traffic(Script& script, Dice& dice) {
  const uint64_t kind = dice.below(100);
  script.request_bytes = dice.scaled(1, 8 * kKiB);
  script.reply_bytes = dice.scaled(1, 8 * kKiB);
  script.window = dice.chance(60) ? 1 : dice.scaled(2, 4);
  script.burst = dice.scaled(8, 64);
  script.rounds = script.burst * dice.scaled(4, 400);
  script.longest_rest = 400 * kMillisecond;
  if (kind < 10) {  // brief: it ends at about the time it moves to rings
    script.rounds = dice.scaled(1, 32);
  } else if (kind < 25) {  // idle
    script.rounds = script.burst * dice.scaled(2, 6);
    script.longest_rest = 12 * kSecond;
  } else if (kind < 35) {  // busy: a seal finds it inside a call
    script.burst = script.rounds = dice.scaled(2000, 20'000);
  } else if (kind < 65) {  // bulk, at times more than a ring and TCP's buffers take together
    script.request_bytes = dice.scaled(16 * kKiB, dice.chance(10) ? 8 * kMiB : kMiB);
    script.burst = dice.scaled(1, 4);
    script.rounds = script.burst * dice.scaled(4, 100);
    if (dice.chance(50)) std::swap(script.request_bytes, script.reply_bytes);
  }
  const bool busy = script.burst >= 2000;
  if (!busy && dice.chance(30)) script.longest_delay = 40 * kMillisecond;
}

uint64_t word_at(uint64_t key, Role writer, uint64_t index) {
  if (writer == Role::kCaller && index == 0) return key;
  return Dice::mix(key + static_cast<uint64_t>(writer) + index * Dice::kStride);
}

}  // namespace

Script::Script(uint64_t key) {
  Dice dice(~key);
  draw_traffic(*this, dice);
  request_bytes = std::max<uint64_t>(request_bytes, sizeof key);
  rounds = std::min(rounds, kLongestStream / std::max(request_bytes, reply_bytes));
  shuts_down_early = dice.chance(50);
}

void fill(uint64_t key, Role writer, uint64_t offset, std::span<std::byte> bytes) {
  constexpr size_t kWord = sizeof(uint64_t);
  while (!bytes.empty()) {
    const uint64_t word = word_at(key, writer, offset / kWord);
    const size_t skip = offset % kWord;
    const size_t count = std::min(kWord - skip, bytes.size());
    if (count == kWord) {
      std::memcpy(bytes.data(), &word, kWord);
    } else {
      std::memcpy(bytes.data(), std::as_bytes(std::span(&word, 1)).subspan(skip).data(), count);
    }
    offset += count;
    bytes = bytes.subspan(count);
  }
}

uint32_t extend_digest(uint32_t digest, std::span<const std::byte> bytes) {
  return bytes.empty() ? digest : libdeflate_crc32(digest, bytes.data(), bytes.size());
}

}  // namespace nearwire::chaos
