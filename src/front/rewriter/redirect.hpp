// Redirects the system calls in one mapping of a program or library. No other thread may be running its code.
#pragma once

#include <sys/mman.h>

#include <optional>

#include "front/common/elf_file.hpp"
#include "front/common/site_lists.hpp"

namespace nearwire::front {

// Without this flag, the part of a mapping that `redirect` writes stays a mapping of its own.
inline constexpr int kKeepWhole = MAP_NORESERVE;

// A private mapping of part of a file.
struct MappedCode {
  const uint8_t* address;
  FileRange range;
  int protection;

  [[nodiscard]] Code bytes() const { return {address, range.size}; }
};

// False if a call that matters may be left. If `file` is not valid, all of the mapping is taken for code.
bool redirect(const ElfFile& file, const MappedCode& mapped);

// The same in two steps, for a caller that knows the identity without opening the file. The first gives
// nothing if there is no saved list.
std::optional<bool> redirect_by_saved_list(CodeIdentity identity, const MappedCode& mapped);
bool redirect_by_search(const ElfFile& file, const MappedCode& mapped);

}  // namespace nearwire::front
