// Redirects the system calls in one mapping of a program or library.
#pragma once

#include <sys/mman.h>

#include "front/common/elf_file.hpp"

namespace nearwire::front {

// Without this flag, the part of a mapping that `redirect` writes stays a mapping of its own.
inline constexpr int kKeepWhole = MAP_NORESERVE;

// A private mapping of part of a file.
struct MappedCode {
  const uint8_t* address;
  FileRange range;
  int protection;
};

// No other thread may be running the code. False if a call that matters may be left.
bool redirect(const ElfFile& file, const MappedCode& mapped);

}  // namespace nearwire::front
