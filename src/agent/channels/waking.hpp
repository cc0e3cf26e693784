// How the agent wakes a process: by a bell, or by a ring's futex.
#pragma once

#include <cstdint>
#include <future>

#include "base/descriptor.hpp"
#include "protocol/channel/atomic.hpp"

namespace nearwire::agent {

void ring_bell(int bell);

// Makes bells in a network namespace of its own, so that they lead nowhere.
class BellFoundry {
 public:
  // All of a process's foundries share the namespace of the first, which takes `inherited` or makes one.
  explicit BellFoundry(base::Descriptor inherited = {});

  // Returns the namespace, or throws if it cannot be made.
  int await() const { return netns_.get().get(); }
  [[nodiscard]] base::Descriptor make() const;

 private:
  // Making it waits for the kernel's lock on links, and a new worker may have errors to give meanwhile.
  std::shared_future<base::Descriptor> netns_;
};

// Wakes the futex sleepers of a sealed ring, even if `sleeping` is clear: whoever cleared it may have been
// frozen or killed before it could wake anyone. It leaves every request standing. A sleeper may be waiting
// for a bell that the agent does not have, and then the peer's next call must wake it.
void wake_sleepers(channel::Atomic<uint32_t>& sleeping);

}  // namespace nearwire::agent
