#include "front/common/listing.hpp"

#include <sys/syscall.h>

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

// Whether every path from `offset` sets the flags anew before it reads them. The kernel keeps the flags
// across a system call, and compilers know that, but a stub does not keep them.
bool flags_are_dead(Code code, uint64_t offset) {
  struct Path {
    uint64_t offset;
    uint8_t live;  // the flags that are still those of before the call
    bool operator==(const Path&) const = default;
  };
  Path paths[32];
  size_t count = 0;
  paths[count++] = {offset, kAllFlags};
  for (size_t done = 0; done < count; ++done) {
    for (auto [at, live] = paths[done]; live != 0;) {
      const Instruction next =
          at < code.size() ? decode(&code[at], code.data() + code.size()) : Instruction{};
      if (next.length == 0 || (next.flags_read & live) != 0) return false;
      at += next.length;
      live &= ~next.flags_ended;
      if (next.flow != Flow::kJump && next.flow != Flow::kConditional) continue;
      if (const Path taken{at + next.immediate, live}; std::count(paths, paths + count, taken) == 0) {
        if (count == std::size(paths)) return false;
        paths[count++] = taken;
      }
      if (next.flow == Flow::kJump) break;
    }
  }
  return true;
}

}  // namespace

// A short function that comes after a table or zeros is listed as more of those, and perhaps out of step.
bool follows_its_number(Code code, uint32_t offset) {
  for (uint32_t start = offset - std::min<uint32_t>(offset, Landings::kBehind); start < offset; ++start) {
    Instruction next = decode(&code[start], &code[offset]);
    const bool is_number =
        next.effect == Effect::kConstant && next.immediate >= 0 && next.immediate <= kHighestNumber;
    if (next.destination != kRax || (!is_number && next.effect != Effect::kCopy)) continue;
    for (uint32_t at = start; next.effect != Effect::kUnknown && !next.odd;
         next = decode(&code[at], &code[offset])) {
      at += next.length;
      if (at == offset) return true;
    }
  }
  return false;
}

bool runs_on_as_code(Code code, uint64_t offset) {
  for (int count = 0; count < kSample && offset < code.size(); ++count) {
    const Instruction next = decode(&code[offset], code.data() + code.size());
    if (next.length == 0 || next.odd) return false;
    if (next.flow == Flow::kReturn || next.flow == Flow::kJump) break;
    offset += next.length;
  }
  return true;
}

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
      targets_.add(long{position} + instruction.immediate - offset_);
    }
    if (instruction.flow == Flow::kJump || instruction.flow == Flow::kReturn) {
      // Some linkers pad with zeros, and an odd number of them would put the listing out of step.
      while (position < until && position < code_.size() && code_[position] == 0) ++position;
    }
  }
}

// False if there is no instruction to list.
bool Listing::list_up_to(Code code, uint32_t offset) {
  code_ = code;
  offset_ = offset;
  count_ = 0;
  targets_ = {};
  landings_ = {};
  uint32_t start = 0;
  for (uint32_t margin = 64; offset > kReach + margin; margin *= 8) {
    start = offset - kReach - margin;
    if (converge(start, offset - kReach)) break;
    start = 0;
  }
  list(start, offset + kSystemCallLength);
  call_ = count_ - 1;
  return call_ >= 0;
}

uint8_t Listing::base_set_at(Code code, uint32_t offset) {
  return list_up_to(code, offset) && oddities() < kFewestOdditiesInData ? lines_[call_].instruction.sets_base
                                                                        : 0;
}

bool Listing::is_instruction_at(Code code, uint32_t offset) {
  return list_up_to(code, offset) && lines_[call_].offset == offset &&
         (oddities() <= kMostOdditiesInCode || number() > 0);
}

Listing::Verdict Listing::read(Code code, uint32_t offset) {
  if (!list_up_to(code, offset)) return Verdict::kNotSystemCall;
  const bool is_listed = lines_[call_].instruction.flow == Flow::kSystemCall;
  const int odd = oddities();
  if (is_listed && (odd <= kMostOdditiesInCode || number() > 0))
    return lines_[call_].offset == offset ? Verdict::kSystemCall : Verdict::kDoubtful;
  if (is_listed && odd < kFewestOdditiesInData) return Verdict::kDoubtful;
  return odd > kMostOdditiesInCode && follows_its_number(code, offset) ? Verdict::kDoubtful
                                                                       : Verdict::kNotSystemCall;
}

int Listing::oddities() const {
  return static_cast<int>(std::count_if(lines_ + std::max(call_ - kSample, 0), lines_ + call_,
                                        [](const Line& line) { return line.instruction.odd; }));
}

bool Listing::is_target(int line) const {
  return targets_.has(distance_of(line)) || landings_.all.has(distance_of(line));
}

// A uprobe runs a function's first instruction as it is in the file, and puts its first byte back afterwards.
bool Listing::can_move(int line, uint32_t free_from) const {
  return lines_[line].instruction.movable && lines_[line].offset >= free_from &&
         !landings_.functions.has(distance_of(line));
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
      if (const Instruction& comparison = lines_[line - 2].instruction;
          comparison.compares && can_move(line - 2, free_from))
        room += branch.length + comparison.length;
      break;
    }
    const Instruction& earlier = lines_[line - 1].instruction;
    if (!can_move(line - 1, free_from) || earlier.effect == Effect::kUnknown) break;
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
    if (lines_[line - 1].instruction.flow == Flow::kReturn)
      return room + (is_unused_padding(line) ? later.length : 0);
    if (!later.movable) break;
    room += later.length;
  }
  return room;
}

bool Listing::is_unused_padding(int line) const {
  const auto& [offset, earlier] = lines_[line - 1];
  return (earlier.flow == Flow::kReturn || earlier.flow == Flow::kJump) &&
         offset + earlier.length == lines_[line].offset && lines_[line].instruction.pads && !is_target(line);
}

// Gives 0 if there is none before the next site.
uint32_t Listing::padding_for_jump() const {
  for (int line = call_ + 1; line < count_ && lines_[line].instruction.flow != Flow::kSystemCall; ++line) {
    if (is_unused_padding(line) && lines_[line].instruction.length >= kJumpLength) return lines_[line].offset;
  }
  return 0;
}

void Listing::plan(Site& site, uint32_t free_from, const Landings& landings) {
  list(offset_ + kSystemCallLength, offset_ + kReach);
  landings_ = landings;
  site.number = static_cast<int16_t>(number());
  if (landings_.are_computed) {
    // Some builds of glibc take a lock inside printf, which has computed jumps.
    if (site.number != SYS_futex) site.number = Site::kAnyNumber;
    return;
  }
  const bool returns = site.number != SYS_exit && site.number != SYS_exit_group;
  if (offset_ < free_from || landings_.functions.has(0) ||
      (returns && !flags_are_dead(code_, offset_ + kSystemCallLength)))
    return;
  // Best is a `syscall` that stays, where debuggers and profilers can find its caller.
  int before = room_before(kJumpLength, free_from);
  int after = 0;
  if (before >= kShortJumpLength && before < kJumpLength) site.padding = padding_for_jump();
  if (before < kJumpLength && site.padding == 0) {
    constexpr int kWanted = kJumpLength - kSystemCallLength;
    after = before < kWanted ? room_after(kWanted) : 0;
    before = room_before(kWanted - after, free_from);
    if (before + after < kWanted) return;
  }
  site.before = static_cast<uint8_t>(before);
  site.after = static_cast<uint8_t>(after);
}

}  // namespace nearwire::front
