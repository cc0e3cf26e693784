// Just enough x86-64 decoding to find `syscall` instructions and move their neighbours. It is loaded into
// applications, so it cannot use Zydis, which needs libc; the tests compare it with Zydis.
#pragma once

#include <cstdint>

namespace nearwire::front {

inline constexpr int kLongestInstruction = 15;

// Registers, as instructions number them.
inline constexpr uint8_t kRax = 0;
inline constexpr uint8_t kRcx = 1;
inline constexpr uint8_t kRsp = 4;
inline constexpr uint8_t kR11 = 11;

// The bases of the two segment registers, a bit each.
inline constexpr uint8_t kFsBase = 1;
inline constexpr uint8_t kGsBase = 2;

// The arithmetic flags, in two groups of a bit each.
inline constexpr uint8_t kCarry = 1;
inline constexpr uint8_t kOtherFlags = 2;
inline constexpr uint8_t kAllFlags = kCarry | kOtherFlags;

struct Instruction {
  // What it does to the general registers, as far as the search for a system call's number needs to know.
  enum class Effect : uint8_t {
    kUnknown,
    kNone,      // writes no general register
    kWrites,    // writes `destination` and no other
    kConstant,  // destination = immediate
    kCopy,      // destination = source
  };
  enum class Flow : uint8_t { kNext, kConditional, kJump, kSystemCall, kReturn };

  uint8_t length = 0;    // 0 if the bytes are not an instruction
  uint8_t relative = 0;  // offset of a 32-bit displacement from the instruction pointer, or 0
  Effect effect = Effect::kUnknown;
  Flow flow = Flow::kNext;
  uint8_t destination = 0;
  uint8_t source = 0;
  uint8_t condition = 0;  // of a conditional jump that is not odd
  bool compares = false;  // sets the flags, and nothing else
  bool odd = false;       // compilers hardly ever emit it, so several in a row suggest data
  bool movable = false;   // does the same at any address, once `relative` is adjusted
  bool pads = false;      // does nothing
  uint8_t sets_base = 0;
  // The groups of flags that it, or the code that it leads to in a way that cannot be followed, may read.
  uint8_t flags_read = 0;
  uint8_t flags_ended = 0;  // those whose earlier values no code can use after it
  int32_t immediate = 0;    // of kConstant, or the distance of a direct jump from the instruction's end
};

// Reads nothing at or past `end`.
Instruction decode(const uint8_t* code, const uint8_t* end);

}  // namespace nearwire::front
