// The memory of the process's tap (protocol/wire/tap.hpp). socket/tap.hpp fills it.
#pragma once

#include "guest/sys/lock.hpp"
#include "protocol/wire/mailbox.hpp"
#include "protocol/wire/tap.hpp"

namespace nearwire::guest {

struct TapMemory : wire::Tap {
  struct Progress {
    uint64_t cookie;
    uint32_t moved[2];  // read, and written
  };
  Progress sockets[wire::Mailbox::kSockets];  // by Socket::index
};

// Guards `tap`. It comes after a socket's turn.
[[gnu::visibility("hidden")]] inline constinit Lock tap_lock;
[[gnu::visibility("hidden")]] inline TapMemory* tap;

// With `tap_lock`.
inline bool tap_is_live() {
  return tap != nullptr && wire::Tap::holds(tap->until.load(), __builtin_ia32_rdtsc());
}

// With process_lock. Lets go of a tap that has lapsed, and makes one if it `is_wanted`. True if there is one.
bool renew_tap(bool is_wanted);

[[gnu::cold]] void drop_parents_tap();

// In the child of a fork, which must not see its parent's bytes. It makes a tap of its own at its next call.
inline void forget_tap() {
  tap_lock.forget_holder();
  if (tap != nullptr) drop_parents_tap();
}

}  // namespace nearwire::guest
