#include "guest/socket/rebuilding.hpp"

#include <algorithm>

#include "guest/socket/joining.hpp"
#include "guest/socket/pending_error.hpp"
#include "guest/sys/marks.hpp"
#include "protocol/wire/messages.hpp"

namespace nearwire::guest {
namespace {

constexpr int64_t kNap = 5 * kMillisecond;

// On busy cores a nap takes much longer than was asked.
int64_t cost_of_nap(int64_t began) {
  return std::clamp(exact_now() - began, kNap, 100 * kMillisecond);
}

bool nap_from(int64_t& left) {
  if (left <= 0) return false;
  const int64_t began = exact_now();
  nap(kNap);
  left -= cost_of_nap(began);
  return true;
}

// Unlike getpeername, this option still names the peer of a connection that has ended. Only a disconnect,
// which empties the queue too, makes it forget.
bool is_disconnected(int descriptor) {
  sa_family_t family = 0;
  socklen_t size = sizeof family;
  return sys(SYS_getsockopt, descriptor, SOL_SOCKET, SO_PEERNAME, &family, &size) == -ENOTCONN;
}

}  // namespace

long stamp_on(int descriptor) {
  struct stat inode {};
  sys(SYS_fstat, descriptor, &inode);
  return wire::hand_back_stamp(inode);
}

bool was_ever_rebuilt(int descriptor) {
  struct stat inode {};
  return sys(SYS_fstat, descriptor, &inode) == 0 && inode.st_mtim.tv_nsec == wire::rebased_tag(inode);
}

void take_turn(int descriptor) {
  await_exclusive_mark(descriptor, wire::kTurnMark);
}

// Where the mark is refused, waiting for it would end at once too.
bool try_to_take_turn(int descriptor) {
  return change_lock(descriptor, F_SETLK, F_WRLCK, wire::kTurnMark) != -EAGAIN;
}

void end_turn(int descriptor) {
  remove_process_marks(descriptor, wire::kTurnMark);
}

bool is_being_rebuilt(int descriptor) {
  return find_mark(descriptor, wire::kAskedMark) &&
         wire::phase_of(stamp_on(descriptor)) == wire::Phase::kBusy;
}

// This sets its mark and then looks for a request. `announce` does the two the other way round. A request is
// given some time first, or a busy writer would call off every one.
KeptIntact::KeptIntact(int descriptor) : descriptor_(descriptor) {
  constexpr int kMostNaps = 500;
  for (int naps = 0;; ++naps) {
    set_process_mark(descriptor, wire::kIntactMark);
    const auto asked = find_mark(descriptor, wire::kAskedMark);
    if (!asked) return;
    if (naps == kMostNaps || !find_mark(descriptor, wire::kWantedMark)) {
      static_cast<void>(Rebuilding(descriptor, asked->number).await_outcome());
      return;
    }
    remove_process_marks(descriptor, wire::kIntactMark);
    nap(kMillisecond);
  }
}

KeptIntact::~KeptIntact() {
  remove_process_marks(descriptor_, wire::kIntactMark);
}

// Disconnecting a live connection leaves ECONNRESET pending, and the shutdown then makes the socket look as
// it does after a peer's reset. Otherwise the socket is left unconnected, so that reads fail with ENOTCONN.
void fail_visibly(int descriptor) {
  const bool was_live = is_reset_by_disconnect(tcp_state(descriptor));
  const sockaddr nowhere{AF_UNSPEC, {}};
  sys(SYS_connect, descriptor, &nowhere, sizeof nowhere);
  // What a BPF socket map has queued outlasts that, and would be read ahead of the error.
  char bytes[512];
  while ((poll_now(descriptor, POLLIN | POLLRDHUP) & (POLLIN | POLLRDHUP)) == POLLIN &&
         sys(SYS_recvfrom, descriptor, bytes, sizeof bytes, MSG_DONTWAIT, nullptr, nullptr) > 0) {
  }
  if ((poll_now(descriptor, 0) & POLLERR) != 0 && (was_live || !uses_error_queue(descriptor)))
    sys(SYS_shutdown, descriptor, SHUT_RDWR);
}

// With no number to spare, the descriptor's own is freed first.
void spoil(int descriptor) {
  const int flags = (sys(SYS_fcntl, descriptor, F_GETFD) & FD_CLOEXEC) != 0 ? O_CLOEXEC : 0;
  long spoilt = sys(SYS_socket, AF_INET, SOCK_STREAM | flags, 0);
  if (spoilt < 0) {
    sys(SYS_close, descriptor);
    spoilt = sys(SYS_socket, AF_INET, SOCK_STREAM | flags, 0);
  }
  if (spoilt < 0 || spoilt == descriptor) return;
  sys(SYS_dup3, spoilt, descriptor, flags);
  sys(SYS_close, spoilt);
}

bool HandBackPatience::nap() {
  return nap_from(left_);
}

bool HandBackPatience::nap_briefly() {
  return nap_from(brief_left_);
}

bool HandBackPatience::await_input(long descriptor) {
  for (pollfd entry{static_cast<int>(descriptor), POLLIN, 0}; left_ > 0;) {
    const int64_t began = exact_now();
    if (sys(SYS_poll, &entry, 1, kNap / kMillisecond) > 0) return true;
    left_ -= cost_of_nap(began);
  }
  return false;
}

Rebuilding Rebuilding::ask(int descriptor) {
  const Rebuilding rebuilding(descriptor, stamp_on(descriptor));
  set_lasting_mark(descriptor, wire::kAskedMark, rebuilding.stamp_before_);
  return rebuilding;
}

std::optional<uint32_t> Rebuilding::announce(HandBackPatience& patience) const {
  const uint32_t number = static_cast<uint32_t>(ticks_now()) | 1;
  if (!set_lasting_mark(descriptor_, wire::kWantedMark, number)) return wire::HandBack::kUnmarked;
  while (find_mark(descriptor_, wire::kIntactMark)) {
    if (!patience.nap()) return std::nullopt;
  }
  return number;
}

// The agent stamps the socket and then looks for the mark. This removes the mark and then looks at the stamp.
Rebuilding::Outcome Rebuilding::await_outcome() const {
  remove_lasting_marks(descriptor_, wire::kWantedMark);
  long stamp = stamp_on(descriptor_);
  HandBackPatience patience;
  while (stamp != stamp_before_ && wire::phase_of(stamp) == wire::Phase::kBusy && patience.nap())
    stamp = stamp_on(descriptor_);
  if (stamp == stamp_before_ || wire::phase_of(stamp) == wire::Phase::kDropped) return kUntouched;
  if (wire::phase_of(stamp) == wire::Phase::kDone) return kDone;
  if (wire::phase_of(stamp) == wire::Phase::kBusy) set_lasting_mark(descriptor_, wire::kAbandonedMark);
  // An agent that has failed has dropped the connection itself, and a second time would hide its error.
  if (wire::phase_of(stamp) == wire::Phase::kBusy || (poll_now(descriptor_, 0) & POLLERR) == 0 ||
      !is_disconnected(descriptor_))
    fail_visibly(descriptor_);
  return kFailed;
}

}  // namespace nearwire::guest
