#include "guest/sys/orphan.hpp"

#include "guest/sys/proc.hpp"

namespace nearwire::guest {

// In a new PID namespace the child sees no parent.
void exit_if_orphaned() {
  constexpr int kCouldNotExecute = 127;
  const Thread& thread = front::this_thread();
  if (in_vfork_child(thread) && sys(SYS_getppid) != 0 && !is_alive(thread.vfork_loan.parent))
    sys(SYS_exit_group, kCouldNotExecute);
}

}  // namespace nearwire::guest
