#include "base/netns.hpp"

#include <fcntl.h>
#include <sched.h>

#include <cstdlib>

#include "base/error.hpp"
#include "base/files.hpp"

namespace nearwire::base {

Descriptor current_netns() {
  return open_file("/proc/thread-self/ns/net", O_RDONLY);
}

NetnsVisit::NetnsVisit(int netns) : home_(current_netns()) {
  check(setns(netns, CLONE_NEWNET), "cannot enter the network namespace");
}

NetnsVisit::~NetnsVisit() {
  // A thread left behind would do all its later work in someone else's network.
  if (setns(home_.get(), CLONE_NEWNET) != 0) std::abort();
}

}  // namespace nearwire::base
