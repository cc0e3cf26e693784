#include "agent/channels/waking.hpp"

#include <linux/futex.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <climits>

#include "base/error.hpp"
#include "base/netns.hpp"
#include "protocol/channel/waking.hpp"

namespace nearwire::agent {
namespace {

base::Descriptor make_bell() {
  base::Descriptor bell(
      base::check(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0), "cannot make a bell"));
  ring_bell(bell.get());
  return bell;
}

std::future<base::Descriptor> take_or_make_netns(base::Descriptor inherited) {
  const auto when = inherited ? std::launch::deferred : std::launch::async;
  return std::async(when, [inherited = std::move(inherited)]() mutable {
    if (inherited) return std::move(inherited);
    base::check(unshare(CLONE_NEWNET), "cannot make a network namespace");
    return base::current_netns();
  });
}

}  // namespace

void ring_bell(int bell) {
  shutdown(bell, SHUT_RD);
}

BellFoundry::BellFoundry(base::Descriptor inherited) {
  static const std::shared_future<base::Descriptor> netns = take_or_make_netns(std::move(inherited));
  netns_ = netns;
}

base::Descriptor BellFoundry::make() const {
  return base::in_netns(netns_.get().get(), make_bell);
}

void wake_sleepers(channel::Atomic<uint32_t>& sleeping) {
  channel::find_sleepers(sleeping, channel::Requests::kLeave);
  syscall(SYS_futex, &sleeping, FUTEX_WAKE, INT_MAX, nullptr, nullptr, 0);
}

}  // namespace nearwire::agent
