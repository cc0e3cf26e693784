#include "base/precedence.hpp"

#include <sys/resource.h>
#include <unistd.h>

#include <fstream>

namespace nearwire::base {

// Where the kernel groups threads by session, their own niceness only divides their session's share. A kernel
// without such groups has no such file.
void take_precedence(int niceness) {
  setpriority(PRIO_PROCESS, 0, niceness);
  if (setsid() >= 0) std::ofstream("/proc/self/autogroup") << niceness;
}

}  // namespace nearwire::base
