// Keeps every file's code redirected while the program changes its mappings.
//
// A file is redirected as it becomes executable, by mmap or by mprotect, before any thread can run it. The
// redirections live in private copies of its pages, so those pages are spared when the program drops memory
// with madvise. All other code counts as generated at run time.
#pragma once

#include "guest/sys/kernel.hpp"

namespace nearwire::front {

inline bool may_change_code(long number) {
  return number == SYS_mmap || number == SYS_mprotect || number == SYS_pkey_mprotect ||
         number == SYS_madvise || number == SYS_shmat || number == SYS_brk || number == SYS_personality;
}

// For one of those calls. Returns its result, or kPass.
long follow_code(const guest::Call& call);

// A fork leaves a file's pages for the child to fault in, unless their mapping has private copies too. So it
// copies and later frees the page tables of all redirected code. This takes the unchanged pages out of them.
// The process must have one thread.
void drop_unchanged_code();

}  // namespace nearwire::front
