#include "front/common/listing.hpp"

#include <sys/syscall.h>

#include <algorithm>
#include <bit>
#include <cstdlib>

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

uint8_t starts_within_jump(Code room) {
  uint8_t starts = 0;
  for (int at = 0; at < kJumpLength;
       at += std::max<int>(decode(&room[at], room.data() + room.size()).length, 1))
    starts |= 1U << at;
  return starts & ~1U;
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

bool Listing::ends_flow(int line) const {
  return lines_[line].instruction.flow == Flow::kReturn || lines_[line].instruction.flow == Flow::kJump;
}

bool Listing::is_unused_padding(int line) const {
  const auto& [offset, earlier] = lines_[line - 1];
  return ends_flow(line - 1) && offset + earlier.length == lines_[line].offset &&
         lines_[line].instruction.pads && !is_target(line);
}

// Whether a conditional branch nearby leads over the start of this line, which then lies within a routine.
bool Listing::is_spanned(int line) const {
  return std::any_of(lines_, lines_ + count_, [this, at = long{lines_[line].offset}](const Line& each) {
    const long from = each.offset;
    const long to = from + each.instruction.length + each.instruction.immediate;
    return each.instruction.flow == Flow::kConditional && std::abs(to - offset_) <= kReach &&
           std::min(from, to) < at && at <= std::max(from, to);
  });
}

// Those of the fewest instructions from this line on that hold two long jumps, or 0. Only the last may
// branch, and only nearby. So they grow by little as they move.
int Listing::bytes_to_displace(int line) const {
  int bytes = 0;
  for (int next = line; next < count_ && (next == line || !is_target(next)); ++next) {
    const Instruction& each = lines_[next].instruction;
    const bool branches = (each.flow == Flow::kConditional || each.flow == Flow::kJump) && !each.odd;
    if ((!each.movable && !branches) || landings_.functions.has(distance_of(next))) break;
    bytes += each.length;
    const int grown = bytes + (branches ? kLongBranchLength - each.length : 0);
    if (bytes >= 2 * kJumpLength)
      return bytes <= kMostDisplaced && grown + kJumpLength <= kMostBefore ? bytes : 0;
    if (each.flow != Flow::kNext) break;
  }
  return 0;
}

// A line between the site's neighbours that passes the test, or 0. It lies within the site's routine, since a
// copy of that must not lack the long jump.
template <typename Test>
int Listing::find_nearby(uint32_t free_from, Test test) const {
  for (const int step : {1, -1}) {
    for (int line = call_ + step; line > 0 && line + 1 < count_; line += step) {
      const auto& [offset, instruction] = lines_[line];
      const int crossed = step > 0 ? line : line + 1;
      const bool may_be_border = lines_[crossed].instruction.pads || ends_flow(crossed - 1) ||
                                 landings_.functions.has(distance_of(crossed));
      if (instruction.flow == Flow::kSystemCall || offset < free_from ||
          std::abs(distance_of(line)) >= Landings::kAhead || (may_be_border && !is_spanned(crossed)))
        break;
      if (test(line)) return line;
    }
  }
  return 0;
}

bool Listing::has_padding_behind_routine() const {
  for (int line = call_ + 1; line < count_ && lines_[line].instruction.flow != Flow::kSystemCall; ++line) {
    if (is_unused_padding(line) && lines_[line].instruction.length >= kJumpLength) return true;
  }
  return false;
}

bool Listing::use_padding(Site& site, uint32_t free_from) const {
  const int found = find_nearby(free_from, [this](int line) {
    return is_unused_padding(line) && lines_[line].instruction.length >= kJumpLength;
  });
  if (found != 0) site.to_jump = static_cast<int16_t>(distance_of(found));
  return found != 0;
}

// With a long jump over the `syscall` itself, and over as little after it as may be.
bool Listing::cover_call(Site& site, uint32_t free_from) const {
  constexpr int kWanted = kJumpLength - kSystemCallLength;
  const int after = room_before(kWanted, free_from) < kWanted ? room_after(kWanted) : 0;
  const int before = room_before(kWanted - after, free_from);
  if (before + after < kWanted) return false;
  site.before = static_cast<uint8_t>(before);
  site.after = static_cast<uint8_t>(after);
  return true;
}

// The `syscall` becomes a short jump, so branches may land on both sides of it.
void Listing::displace_neighbours(Site& site, uint32_t free_from) const {
  const int found = find_nearby(free_from, [this](int line) { return bytes_to_displace(line) != 0; });
  if (found == 0) return;
  site.to_jump = static_cast<int16_t>(distance_of(found) + kJumpLength);
  site.displaced = static_cast<uint8_t>(bytes_to_displace(found));
}

// Each instruction that begins within the jump needs a trap in that byte of the distance. The lower those
// bytes are, the more places there are for a gate. So this prefers a room with none, then one that leaves the
// next instruction to breakpoints, and then the lowest.
void Listing::plan_exposed(Site& site, uint32_t free_from) const {
  constexpr int kWanted = kJumpLength - kSystemCallLength;
  const auto highest_start = [this](int before) {
    return std::bit_width(unsigned{starts_within_jump(code_.subspan(offset_ - before))});
  };
  int best = 0;
  for (int before = room_before(kWanted, free_from); before >= kWanted && before <= kMostBefore;) {
    if (best == 0 || highest_start(before) < highest_start(best)) best = before;
    const int more = room_before(before + 1, free_from);
    before = more > before ? more : 0;
  }
  site.before = static_cast<uint8_t>(best);
  if (best != 0 && highest_start(best) == 0) return;
  const int least = room_before(kShortJumpLength, free_from);
  const bool takes_short_jump =
      least >= kShortJumpLength && (starts_within_jump(code_.subspan(offset_ - least)) & 2) == 0;
  if (takes_short_jump && use_padding(site, free_from)) {
    site.before = static_cast<uint8_t>(least);
    return;
  }
  if (best != 0 && highest_start(best) < (landings_.is_low ? kJumpLength - 1 : kJumpLength)) return;
  // A long jump would not survive a breakpoint after this call, nor one in that padding a copy.
  if (best == 0 && takes_short_jump && has_padding_behind_routine()) return;
  if (room_after(kWanted) >= kWanted && (best == 0 || highest_start(0) < highest_start(best))) {
    site.before = 0;
    site.after = static_cast<uint8_t>(room_after(kWanted));
  } else if (best == 0 && !cover_call(site, free_from)) {
    use_padding(site, free_from);
  }
}

void Listing::plan(Site& site, uint32_t free_from, const Landings& landings) {
  list(offset_ + kSystemCallLength, offset_ + kReach);
  landings_ = landings;
  site = Site::at(offset_);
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
  if (landings_.is_exposed) {
    plan_exposed(site, free_from);
    site.is_exposed = 1;
    site.number = Site::kAnyNumber;
    return;
  }
  // Best is a `syscall` that stays, where debuggers and profilers can find its caller.
  const int before = room_before(kJumpLength, free_from);
  if (before >= kJumpLength || (before >= kShortJumpLength && use_padding(site, free_from))) {
    site.before = static_cast<uint8_t>(before);
  } else if (!cover_call(site, free_from) && !use_padding(site, free_from)) {
    displace_neighbours(site, free_from);
  }
}

}  // namespace nearwire::front
