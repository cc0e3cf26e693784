#pragma once

#include <unistd.h>

namespace nearwire::base {

// Gives the calling process, and the threads that it starts later, a niceness that holds against the programs
// of other sessions too. It leaves its own session for that, so it must not lead a process group.
void take_precedence(int niceness);
// Changes how much of that holds against other sessions, for a process that has taken it.
void set_session_niceness(int niceness, pid_t process = getpid());

// While it lives, the thread that made it runs ahead of all ordinary threads, where the kernel allows.
// Threads and processes that it starts do not.
// Nothing under it may spin for a lock, as a write to /proc/sys/net does: the holder would never run.
class Haste {
 public:
  Haste();
  Haste(const Haste&) = delete;
  Haste& operator=(const Haste&) = delete;
  ~Haste();

 private:
  bool raised_;
};

}  // namespace nearwire::base
