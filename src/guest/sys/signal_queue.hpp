// Keeps queued signals in order while they are held.
//
// A held signal goes back to the kernel's queue, where it would come behind later ones of the same number. So
// the thread keeps its details here, and what it queues is only a marked stand-in. From then on each arrival
// of that number is exchanged for the oldest details that are kept, until every stand-in has come. The true
// order is always that of the kept details, followed by the kernel's queue without the stand-ins.
//
// There is one stand-in for each kept signal, so RLIMIT_SIGPENDING bounds what is kept.
//
// Each POSIX timer has a place of its own in that queue, whatever its signal, so its details are kept too.
// The kernel drops a standard signal's stand-in while another is pending, and it is then sent again.
#pragma once

#include <csignal>
#include <cstdint>

namespace nearwire::guest {

// Only its own thread uses it. A signal handler may interrupt any of these functions.
class SignalQueue {
 public:
  // For a signal of any number that has arrived too early. The caller has blocked it.
  void queue_again(siginfo_t& info);

  // The same, but the kernel gets nothing back until `queue_set_aside`. The caller has blocked it for both.
  void set_aside(siginfo_t& info);
  void queue_set_aside(int signal);

  // Turns what has arrived into what the program is to get. False if it is to get nothing.
  bool put_in_order(siginfo_t& info);

  // The signals of which some are kept, a bit each.
  [[nodiscard]] uint64_t kept() const;

  // Leaves the true signals in the kernel's queue, for when the guest will not see them arrive. One that is
  // sent meanwhile may overtake them.
  void return_to_kernel();

  // The kernel has dropped this thread's stand-ins.
  void clear();
  // The kernel has dropped every thread's stand-ins of this signal, since it is now ignored.
  static void forget_everywhere(int signal);

 private:
  struct Line;

  [[nodiscard]] Line* line_of(int signal) const;
  bool keep(const siginfo_t& info);

  // Each is mapped when it is first needed, and stays with the thread's record.
  Line* lines_[NSIG] = {};
};

}  // namespace nearwire::guest
