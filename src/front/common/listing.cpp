#include "front/common/listing.hpp"

#include <algorithm>

namespace nearwire::front {
namespace {

using Effect = Instruction::Effect;
using Flow = Instruction::Flow;

constexpr int32_t kHighestNumber = 1023;

// Of the 32 instructions before a site, this many are odd in code, and in data. Random bytes give 14.
constexpr int kSample = 32;
constexpr int kMostOdditiesInCode = 2;
constexpr int kFewestOdditiesInData = 5;

}  // namespace

// Decodes from 15 consecutive addresses until one boundary is left. False if that takes it past `limit`.
bool Listing::converge(uint32_t& position, uint32_t limit) const {
  for (uint32_t boundaries = (1U << kLongestInstruction) - 1; boundaries != 1;) {
    if (position >= limit) return false;
    const int length = decode(&code_[position], code_.data() + code_.size()).length;
    boundaries = (boundaries | 1U << length) & ~1U;
    const int step = __builtin_ctz(boundaries);
    boundaries >>= step;
    position += step;
  }
  return true;
}

void Listing::list(uint32_t position, uint32_t until) {
  while (position < until && position < code_.size()) {
    Instruction instruction = decode(&code_[position], code_.data() + code_.size());
    if (instruction.length == 0) instruction = {.length = 1, .odd = true};
    if (position + kReach >= offset_) lines_[count_++] = {position, instruction};
    position += instruction.length;
    if (instruction.flow == Flow::kConditional || instruction.flow == Flow::kJump) {
      mark_target(long{position} + instruction.immediate);
    }
    if (instruction.flow == Flow::kJump || instruction.flow == Flow::kReturn) {
      // Some linkers pad with zeros, and an odd number of them would put the listing out of step.
      while (position < until && position < code_.size() && code_[position] == 0) ++position;
    }
  }
}

Listing::Verdict Listing::read(Code code, uint32_t offset) {
  code_ = code;
  offset_ = offset;
  count_ = 0;
  targets_[0] = targets_[1] = 0;
  uint32_t start = 0;
  for (uint32_t margin = 64; offset > kReach + margin; margin *= 8) {
    start = offset - kReach - margin;
    if (converge(start, offset - kReach)) break;
    start = 0;
  }
  list(start, offset + kSystemCallLength);
  call_ = count_ - 1;
  if (call_ < 0 || lines_[call_].instruction.flow != Flow::kSystemCall) return Verdict::kNotSystemCall;
  const int odd = oddities();
  const bool plausible = odd <= kMostOdditiesInCode || number() > 0;
  if (!plausible) return odd >= kFewestOdditiesInData ? Verdict::kNotSystemCall : Verdict::kDoubtful;
  return lines_[call_].offset == offset ? Verdict::kSystemCall : Verdict::kDoubtful;
}

int Listing::oddities() const {
  return static_cast<int>(std::count_if(lines_ + std::max(call_ - kSample, 0), lines_ + call_,
                                        [](const Line& line) { return line.instruction.odd; }));
}

void Listing::mark_target(long offset) {
  const auto bit = static_cast<uint64_t>(offset - offset_ + kLookBack);
  if (bit < kLookAround) targets_[bit / 64] |= 1UL << (bit % 64);
}

bool Listing::is_target(int line) const {
  const uint32_t offset = lines_[line].offset;
  if (landings_ != nullptr && (landings_[offset / 8] >> (offset % 8) & 1) != 0) return true;
  const uint32_t bit = offset - offset_ + kLookBack;
  return bit >= kLookAround || (targets_[bit / 64] >> (bit % 64) & 1) != 0;
}

// Follows the value of rax backwards, for as long as there is only one way to arrive.
int32_t Listing::number() const {
  uint8_t holder = kRax;
  for (int line = call_; line > 0 && !is_target(line); --line) {
    const Instruction& earlier = lines_[line - 1].instruction;
    if (earlier.flow == Flow::kConditional && !earlier.odd) continue;
    if (earlier.flow == Flow::kSystemCall && holder != kRax && holder != kRcx && holder != kR11) continue;
    if (earlier.effect == Effect::kUnknown) break;
    if (earlier.effect == Effect::kNone || earlier.destination != holder) continue;
    if (earlier.effect == Effect::kConstant && earlier.immediate >= 0 &&
        earlier.immediate <= kHighestNumber) {
      return earlier.immediate;
    }
    if (earlier.effect != Effect::kCopy) break;
    holder = earlier.source;
  }
  return Site::kAnyNumber;
}

// Each gives the bytes of the fewest whole instructions that make up `wanted`, or as many as can move.
int Listing::room_before(int wanted, uint32_t free_from) const {
  int room = 0;
  for (int line = call_; room < wanted && line > 0 && !is_target(line); --line) {
    // The stub changes the flags first, so a branch can move only with the comparison that it depends on.
    if (const Instruction& branch = lines_[line - 1].instruction; branch.flow == Flow::kConditional) {
      if (branch.odd || line < 2 || is_target(line - 1)) break;
      const auto& [offset, comparison] = lines_[line - 2];
      if (comparison.compares && comparison.movable && offset >= free_from)
        room += branch.length + comparison.length;
      break;
    }
    const auto& [offset, earlier] = lines_[line - 1];
    if (!earlier.movable || earlier.effect == Effect::kUnknown || offset < free_from) break;
    // Signal handlers are shown the start of the room, and must find the stack as it is there.
    if (earlier.effect != Effect::kNone && earlier.destination == kRsp) break;
    room += earlier.length;
  }
  return room;
}

int Listing::room_after(int wanted) const {
  int room = 0;
  for (int line = call_ + 1; room < wanted && line < count_ && !is_target(line); ++line) {
    const Instruction& later = lines_[line].instruction;
    if (!later.movable) break;
    room += later.length;
    if (later.flow != Flow::kNext) break;
  }
  return room;
}

void Listing::plan(Site& site, uint32_t free_from, const uint8_t* landings) {
  list(offset_ + kSystemCallLength, offset_ + kReach - kLookBack + kLongestInstruction);
  landings_ = landings;
  site.number = static_cast<int16_t>(number());
  // What comes before sets up the call, so it is less likely than what follows to be a case of a switch,
  // whose jumps cannot be seen.
  constexpr int kWanted = kJumpLength - kSystemCallLength;
  int before = room_before(kJumpLength, free_from);
  if (before < kJumpLength) before = room_before(kWanted, free_from);
  int after = 0;
  if (before < kWanted) {
    after = room_after(kWanted);
    before = room_before(kWanted - after, free_from);
  }
  if (before + after < kWanted) return;
  site.before = static_cast<uint8_t>(before);
  site.after = static_cast<uint8_t>(after);
}

}  // namespace nearwire::front
