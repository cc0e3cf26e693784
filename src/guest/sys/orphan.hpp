// The child of a vfork outlives its parent's threads, and the locks that they died with stay taken. They die
// when the process does, and when one of them executes a program.
//
// A process id cannot show that, after an exec or in another PID namespace. So the thread that makes the
// child seems to be taking a robust futex meanwhile, which the kernel marks if the thread dies.
#pragma once

#include <linux/futex.h>

#include <cstdint>

namespace nearwire::guest {

class ParentsLife {
 public:
  // In that thread, before and after the vfork.
  void begin_to_show();
  void stop_showing();

  [[nodiscard]] bool is_over() const;

 private:
  volatile uint32_t futex_;
  uint32_t process_;
  robust_list_head* list_;     // the thread's, while it names the futex
  robust_list_head own_list_;  // for a thread that has none
};

// For such a child that has waited long for a lock. If its parent is dead it ends, just as if that had died
// before the vfork.
void exit_if_orphaned();

}  // namespace nearwire::guest
