// Redirects `syscall` instructions. Each, with enough of its neighbours to make room for a jump, moves to a
// stub within 2 GiB:
//
//           cmp  key(%rip), %r11      see Stub::key
//           jne  1f
//           xor  %r11d, %r11d
//           jmp  *%rcx
//   1:      ...                       what came before the `syscall`
//   enter:  lea  call(%rip), %rcx
//           jmp  *nearwire_enter
//   call:   syscall                   nearwire_enter comes back here, or just past it with a result
//           ...                       what came after
//           jmp  back
#pragma once

#include <sys/mman.h>

#include <cstdint>

#include "front/common/elf_file.hpp"
#include "front/loader/layout.h"

namespace nearwire::raw {

struct Stub {
  static constexpr int kJne = 7;
  static constexpr int kEnter = 32;
  static constexpr int kCall = kEnter + STUB_ENTER_TO_CALL;

  uint8_t code[72];
  const uint8_t* site;  // the jump that leads here
  uint8_t before;       // as in Site
  uint8_t after;
  // For go_scheduler.hpp. The `syscall` stays in the program and `call` jumps there, so that tracebacks and
  // profiles find a parked thread in Go's runtime.
  bool schedules;
  // A thread that comes from `site` with this in r11 goes on at rcx. So a thread that is interrupted at the
  // `syscall`, where both registers are free, can be shown to be at `site`, and still resume.
  uint64_t key;

  // The stub that holds `address`, or null.
  static const Stub* holding(const uint8_t* address);
};

// Without this flag, the part of a mapping that `redirect` writes stays a mapping of its own.
inline constexpr int kKeepWhole = MAP_NORESERVE;

// Redirects the system calls in a private, executable mapping of `range` of `file`. No thread may have run
// that code yet. False if one that matters may be left.
bool redirect(const ElfFile& file, FileRange range, uint8_t* mapping, int protection);

}  // namespace nearwire::raw
