#include "agent/fleet/crash_mark.hpp"

#include "agent/fleet/transport.hpp"
#include "base/netns.hpp"
#include "base/passing.hpp"

namespace nearwire::fleet {
namespace {

constexpr Time kLife = 5min;
constexpr std::string_view kName("\0nearwire-crash-swept", 21);

}  // namespace

// Without the mark a program still gets an error, so no failure here holds up a reset.
void CrashMark::note_loss(Time time) {
  const std::lock_guard lock(mutex_);
  until_ = std::max(until_, time + kLife);
  if (socket_ || given_up_ || until_ <= steady_now()) return;
  socket_.reset(base::in_netns(netns_, [] { return socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0); }));
  shutdown(socket_.get(), SHUT_RD);  // so that the VM can leave nothing in it
  const base::UnixAddress name(kName);
  if (bind(socket_.get(), name.get(), name.size()) != 0) socket_.reset();
}

void CrashMark::give_up() {
  const std::lock_guard lock(mutex_);
  given_up_ = true;
  socket_.reset();
}

Time CrashMark::tend() {
  const std::lock_guard lock(mutex_);
  if (until_ <= steady_now()) socket_.reset();
  return socket_ ? until_ : kForever;
}

}  // namespace nearwire::fleet
