// A guest that does no work, so that the front ends can be timed alone. See ways.cpp.
#include <unistd.h>

#include "guest/link/session.hpp"
#include "guest/sys/signals.hpp"

namespace nearwire::guest {

constexpr int kRing = 1000;

void start(char** /*environment*/) {}
void before_child(Child /*child*/) {}
void after_child_in_parent(Child /*child*/) {}
void after_fork_in_child() {}
void keep_process_on_tcp(wire::Reason /*reason*/) {}

void take_over_signals() {}
void deliver_held_signals(Thread& /*thread*/) {}

wire::Reason process_barrier() {
  return wire::Reason::kNone;
}

bool intercepts(long number) {
  return number == SYS_read;
}

bool concerns(const Call& call) {
  return call.number == SYS_read && call.arg[0] == kRing;
}

long dispatch(const Call& call) {
  return concerns(call) ? 1 : make(call);
}

}  // namespace nearwire::guest

#ifdef INTERPOSE
extern "C" ssize_t read(int descriptor, void* buffer, size_t size) {
  return nearwire::guest::dispatch(
      {SYS_read, {descriptor, reinterpret_cast<long>(buffer), static_cast<long>(size)}});
}
#endif
