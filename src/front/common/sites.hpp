// Finds the `syscall` instructions in a stretch of machine code, with no help from symbols or unwind tables,
// which stripped musl and Go programs lack.
//
// The bytes 0F 05 also occur inside other instructions, and in tables among the code. An instruction is at
// most 15 bytes long, so of 15 consecutive addresses one is a true boundary. Decoding from all 15 soon
// converges on a single boundary, which is therefore a true one, and the listing from there on is exact.
// Tables give themselves away by decoding to instructions that compilers do not emit.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>

#include "front/common/elf_file.hpp"

namespace nearwire::front {

using Code = std::span<const uint8_t>;

inline constexpr int kSystemCallLength = 2;
inline constexpr int kJumpLength = 5;
inline constexpr int kShortJumpLength = 2;
inline constexpr int kLongBranchLength = 6;
// What a stub can hold: the bytes from before its `syscall`, and those that are displaced.
inline constexpr int kMostBefore = 22;
inline constexpr int kMostDisplaced = 14;

// It has no default values, since lists of these are read from files.
struct Site {
  static constexpr int16_t kAnyNumber = -1;

  uint32_t offset;  // of the `syscall`, in the code
  int16_t number;   // of the call, if every path to it sets the same
  // The instructions that can move away, to make room for a jump: their bytes on each side. No known landing
  // lies among them, and no function begins with them.
  uint8_t before;
  uint8_t after;
  // If not 0, the room holds only a short jump. The long one lies this far from the `syscall`, within the
  // same routine: in unused padding, or among instructions that are displaced for it.
  int16_t to_jump;
  // The bytes of those. They begin with a jump to their new place, and the site's long jump follows that.
  uint8_t displaced;
  // Code anywhere may compute an address in it, which no search can foresee. So it must survive any landing.
  uint8_t is_exposed;

  // One of which nothing more is known.
  static Site at(uint32_t offset) { return {offset, kAnyNumber, 0, 0, 0, 0, 0}; }

  // Whether a jump fits before the `syscall`, which can then stay where it is.
  [[nodiscard]] bool keeps_call() const { return before >= (to_jump != 0 ? kShortJumpLength : kJumpLength); }
  // False if there is no room, if the flags are read after the call, or if this may not be code at all.
  [[nodiscard]] bool redirectable() const { return before + after > 0 || to_jump != 0; }
  // The bytes that its redirection may change lie from `begin` to `end`.
  [[nodiscard]] uint32_t begin() const {
    return offset + std::min(-before, to_jump - (displaced != 0 ? kJumpLength : 0));
  }
  [[nodiscard]] uint32_t end() const {
    const int after_jump = to_jump + std::max(kJumpLength, displaced - kJumpLength);
    return offset + std::max(kSystemCallLength + after, to_jump != 0 ? after_jump : 0);
  }
  [[nodiscard]] Code bytes_in(Code code) const { return code.subspan(begin(), end() - begin()); }
};

template <typename T>
T value_at(Code bytes, size_t offset) {
  T value;
  __builtin_memcpy(&value, &bytes[offset], sizeof value);
  return value;
}

// Offsets in the code.
struct Stretch {
  uint32_t begin = 0;
  uint32_t end = 0;

  [[nodiscard]] bool holds(uint64_t offset) const { return begin <= offset && offset < end; }
  bool operator==(const Stretch&) const = default;
};

// A site's function. If the unwind table lacks it, it reaches to the nearest addresses that are sure to
// begin one, and may so take in its neighbours.
struct Function {
  Stretch parts[3];  // the site's, and those that a compiler may have split from it
  bool is_exact = false;

  [[nodiscard]] bool holds(uint64_t offset) const {
    return std::ranges::any_of(parts, [offset](const Stretch& part) { return part.holds(offset); });
  }
};

// The addresses around a site that a thread can reach other than from the instruction before.
struct Landings {
  static constexpr long kBehind = 64;
  static constexpr long kAhead = 64;

  // Of distances from the site. It takes any that is out of range to be a member.
  class Set {
   public:
    void add(long distance) {
      if (const uint64_t bit = distance + kBehind; bit < kBehind + kAhead) bits_[bit / 64] |= 1UL << bit % 64;
    }
    [[nodiscard]] bool has(long distance) const {
      const uint64_t bit = distance + kBehind;
      return bit >= kBehind + kAhead || (bits_[bit / 64] >> bit % 64 & 1) != 0;
    }

   private:
    uint64_t bits_[2] = {};
  };

  Set all;
  Set functions;  // those that may be a function's first instruction, where tracers put their probes
  bool are_computed = false;  // so there may be any others
  bool is_exposed = false;    // as in Site
  bool is_low = false;        // the code has a fixed address, with little space below it
  Function function;
};

// An ELF file, mapped from its first byte to the end of its last loaded segment.
struct FileImage {
  Code bytes;
  const ElfFile* headers = nullptr;

  [[nodiscard]] std::span<const Elf64_Phdr> segments() const {
    return headers != nullptr ? headers->segments() : std::span<Elf64_Phdr>();
  }
  // As the file itself gives addresses.
  [[nodiscard]] uint64_t address_of(const uint8_t* byte) const;
  // The rest of the segment that holds this address, or nothing.
  [[nodiscard]] Code loaded_from(uint64_t address) const;
};

// What may be a `syscall` among the constants that a linker has put in an executable segment.
struct Suspects {
  Code bytes;  // from the first to the last
  bool is_any_called = false;
};

// The sites of one stretch of code, in order of address.
class Sites {
 public:
  // The sites' numbers and rooms can be trusted only if `file` is given, and `code` lies in it.
  explicit Sites(Code code, const FileImage& file = {});
  ~Sites();
  Sites(const Sites&) = delete;
  Sites& operator=(const Sites&) = delete;

  // False if there were too many to list, or no memory for the list.
  [[nodiscard]] bool complete() const { return complete_; }
  [[nodiscard]] std::span<const Site> all() const;
  // Which of kFsBase and kGsBase the code has an instruction to set.
  [[nodiscard]] uint8_t bases_set() const { return bases_set_; }

  static Suspects among(Code constants, Code code, const FileImage& file);

 private:
  struct Workspace;

  // Whether instructions lead to one of these offsets, which are in order, from an address among the
  // constants that the file names or stores.
  static bool is_any_led_to(std::span<const uint32_t> offsets, Code constants, Code code,
                            const FileImage& file);

  void consider(uint32_t offset);
  bool is_instruction_at(uint32_t offset);
  void plan();
  bool expose(const FileImage& file);
  // landings.cpp has these. The last gives false for an offset outside the code.
  void mark_landings(const FileImage& file);
  void expose_named_functions(const FileImage& file);
  void read_unwind_table(const FileImage& file);
  void read_symbols(const FileImage& file);
  void mark_boundary(uint64_t offset, uint32_t call);
  void judge_functions(const FileImage& file);
  void mark_addresses_in_code(const FileImage& file);
  void mark_sum(uint64_t offset, uint64_t next, bool begins_with_sum);
  void mark_tables(std::span<const uint64_t> named, const FileImage& file);
  void mark_cases(Code table, uint64_t offset);
  bool mark_landing(uint64_t offset, bool may_begin_function);

  Code code_;
  Workspace* work_ = nullptr;
  Landings* landings_ = nullptr;  // for each site
  size_t count_ = 0;
  uint8_t bases_set_ = 0;
  bool complete_;
};

}  // namespace nearwire::front
