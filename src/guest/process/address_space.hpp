// A program's request for memory must not fail because channels have taken what RLIMIT_AS allows. Such a call
// is made once more, after the process has left its channels. They come back if there is room for them.
#pragma once

#include "guest/sys/kernel.hpp"

namespace nearwire::guest {

inline bool takes_address_space(long number) {
  return number == SYS_mmap || number == SYS_mremap || number == SYS_brk;
}

// For one of those calls, with no lock held. `attempt` makes it, or returns kPass, as this does.
long take_address_space(const Call& call, long (*attempt)(const Call&));

}  // namespace nearwire::guest
