// Finds the `syscall` instructions in a stretch of machine code, with no help from symbols or unwind tables,
// which stripped musl and Go programs lack.
//
// The bytes 0F 05 also occur inside other instructions, and in tables among the code. An instruction is at
// most 15 bytes long, so of 15 consecutive addresses one is a true boundary. Decoding from all 15 soon
// converges on a single boundary, which is therefore a true one, and the listing from there on is exact.
// Tables give themselves away by decoding to instructions that compilers do not emit.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace nearwire::front {

using Code = std::span<const uint8_t>;

inline constexpr int kSystemCallLength = 2;
inline constexpr int kJumpLength = 5;

// It has no default values, since lists of these are read from files.
struct Site {
  static constexpr int16_t kAnyNumber = -1;

  uint32_t offset;  // of the `syscall`, in the code
  int16_t number;   // of the call, if every path to it sets the same
  // The instructions that can move away, to make room for a jump: their bytes on each side. No
  // direct branch lands among them. Both are 0 if there is not enough room, or this may not be code at all.
  uint8_t before;
  uint8_t after;

  // Whether the jump fits before the `syscall`, which can then stay where it is.
  [[nodiscard]] bool keeps_call() const { return before >= kJumpLength; }
  [[nodiscard]] bool redirectable() const { return before + after > 0; }
};

// The sites of one stretch of code, in order of address.
class Sites {
 public:
  explicit Sites(Code code);
  ~Sites();
  Sites(const Sites&) = delete;
  Sites& operator=(const Sites&) = delete;

  // False if there were too many to list, or no memory for the list.
  [[nodiscard]] bool complete() const { return complete_; }
  [[nodiscard]] std::span<const Site> all() const;

 private:
  struct Workspace;

  [[nodiscard]] size_t workspace_size() const;
  // Real code has one in a thousand bytes, and a table of jumps one in 16.
  [[nodiscard]] size_t most_matches() const { return code_.size() / 8 + 16; }
  [[nodiscard]] uint32_t* matches() const;
  // A bit for each byte of the code near a site, set if a long jump may land there.
  [[nodiscard]] uint8_t* landings() const;
  void mark_landing(size_t offset);
  std::span<const uint32_t> survey();
  void consider(uint32_t offset);
  void find_long_jumps(uint32_t site);

  Code code_;
  Workspace* work_;
  size_t count_ = 0;
  uint32_t free_from_ = 0;  // the end of the last site's room
  uint32_t searched_ = 0;   // for long jumps that stay near, up to here
  bool complete_;
};

}  // namespace nearwire::front
