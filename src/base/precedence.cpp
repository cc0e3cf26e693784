#include "base/precedence.hpp"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <fstream>
#include <string>

namespace nearwire::base {

// Where the kernel groups threads by session, their own niceness only divides their session's share. A kernel
// without such groups has no such file.
void take_precedence(int niceness) {
  setpriority(PRIO_PROCESS, 0, niceness);
  if (setsid() >= 0) set_session_niceness(niceness);
}

void set_session_niceness(int niceness, pid_t process) {
  const std::string name = process == getpid() ? "self" : std::to_string(process);
  if (getsid(process) == process) std::ofstream("/proc/" + name + "/autogroup") << niceness;
}

Haste::Haste() {
  const sched_param lowest{1};
  raised_ = (sched_getscheduler(0) & ~SCHED_RESET_ON_FORK) == SCHED_OTHER &&
            sched_setscheduler(0, SCHED_FIFO | SCHED_RESET_ON_FORK, &lowest) == 0;
}

Haste::~Haste() {
  const sched_param none{};
  if (raised_) sched_setscheduler(0, SCHED_OTHER, &none);
}

}  // namespace nearwire::base
