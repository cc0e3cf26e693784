#include "agent/fleet/crash_mark.hpp"

#include "agent/fleet/transport.hpp"
#include "base/netns.hpp"
#include "base/passing.hpp"

namespace nearwire::fleet {
namespace {

constexpr Time kLife = 5min;
constexpr std::string_view kName("\0nearwire-crash-swept", 21);

}  // namespace

CrashMark::CrashMark(int netns) : netns_(netns) {
  clear();
}

// Without the mark a program still gets an error, so no failure here holds up a reset.
void CrashMark::note_loss(Time time) {
  const std::lock_guard lock(mutex_);
  until_ = std::max(until_, time + kLife);
  if (is_set_ || until_ <= steady_now()) return;
  const base::UnixAddress name(kName);
  is_set_ = bind(socket_.get(), name.get(), name.size()) == 0;
}

void CrashMark::give_up() {
  const std::lock_guard lock(mutex_);
  socket_.reset();
  is_set_ = false;
}

Time CrashMark::tend() {
  const std::lock_guard lock(mutex_);
  if (is_set_ && until_ <= steady_now()) clear();
  return is_set_ ? until_ : kForever;
}

// A socket cannot lose its name, so another takes its place.
void CrashMark::clear() {
  socket_.reset(base::in_netns(netns_, [] { return socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0); }));
  shutdown(socket_.get(), SHUT_RD);  // so that the VM can leave nothing in it
  is_set_ = false;
}

}  // namespace nearwire::fleet
