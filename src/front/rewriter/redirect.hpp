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

// How much of some code's calls the guest can take, from best to worst.
enum class Coverage : uint8_t {
  kAll,
  kPart,  // a call that matters may be left
  kNone,  // the code sets the register by which the entries find a thread's record
};

// That register's trait. The library and the loader each define it.
extern const Trait kSetsThreadRegister;

// Once the guest has started, and before the code runs: gives up what must be given up.
void settle_for(Coverage coverage);

// For readable code that is not to be changed.
Coverage coverage_if_unchanged(Code code);

// Only the file can show that a site is safe to change, and only if it has section headers. Otherwise all of
// the mapping is taken for code, and none of it is changed.
Coverage redirect(const ElfFile& file, const MappedCode& mapped);

// The same in two steps, for a caller that knows the identity without opening the file. The first gives
// nothing if there is no saved list.
std::optional<Coverage> redirect_by_saved_list(CodeIdentity identity, const MappedCode& mapped);
Coverage redirect_by_search(const ElfFile& file, const MappedCode& mapped);

}  // namespace nearwire::front
