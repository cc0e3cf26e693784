#include "guest/socket/unread_close.hpp"

#include <sys/ioctl.h>

#include "guest/socket/buffer_size.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/patience.hpp"
#include "guest/socket/recalled.hpp"
#include "guest/socket/resetting.hpp"
#include "guest/sys/marks.hpp"
#include "protocol/wire/recall.hpp"

namespace nearwire::guest {
namespace {

// In this order, which is the bytes' own.
bool lacks_bytes(const Socket& socket) {
  return has_unread_in_ring(socket) || recalled_bytes_missing(socket) != 0;
}

// Once the recall is over, its bytes wait for the link or the window, as they might on TCP.
bool awaits_recall(const Socket& socket) {
  return has_unread_in_ring(socket) || (recalled_bytes_missing(socket) != 0 && awaits_peers_run(socket));
}

void pay_shutdown(Socket& socket) {
  sys(SYS_shutdown, socket.descriptor, SHUT_RD);
  socket.flow.owes_shutdown.store(false);
  if (socket.holders.has_relatives()) remove_lasting_marks(socket.descriptor, wire::kShutMark);
}

// Whether only the link holds recalled bytes up, and not the window.
bool are_bytes_in_flight(const Socket& socket) {
  const uint32_t missing = recalled_bytes_missing(socket);
  return missing != 0 &&
         missing + queued_bytes(socket.descriptor, FIONREAD) <= kReceiveBuffer.size(socket.descriptor) / 2;
}

bool has_failed(const Socket& socket) {
  return (poll_now(socket.descriptor, 0) & POLLHUP) != 0;
}

// The number of a kUnreadMark.
int64_t number_of(const linger& programs) {
  return int64_t{static_cast<uint32_t>(programs.l_linger)} * 2 + (programs.l_onoff != 0 ? 1 : 0);
}

// Such a holder will read the bytes, or close on them itself.
bool is_left_to_another(const Socket& socket) {
  return find_mark(socket.descriptor, wire::kHolderMark) ||
         find_mark(socket.descriptor, wire::kHandedOnMark) || !lacks_bytes(socket);
}

}  // namespace

// An event loop would wait for each of its sockets in turn, so after one wait in vain it makes none for long.
bool await_recall_briefly(Socket& socket, bool awaits_arrival) {
  constexpr int64_t kLongestWait = 200 * kMillisecond;
  constexpr int64_t kPause = 10 * kSecond;
  static constinit Atomic<int64_t> not_before;
  {
    const Locked locked(process_lock);
    end_rings(socket);
    ask_for_recall(socket);
  }
  const auto is_due = [&] {
    return ((has_unread_in_ring(socket) || is_being_recalled(socket)) && awaits_peers_run(socket)) ||
           (awaits_arrival && are_bytes_in_flight(socket));
  };
  for (Patience patience(kLongestWait); is_due() && !has_failed(socket);) {
    if (rough_now() < not_before.load()) return false;
    if (!patience.nap()) not_before.store(rough_now() + kPause);
  }
  return true;
}

void catch_up_on_others_close(Socket& socket) {
  if ((socket.flow.owes_shutdown.load() && is_kernels_alone(socket)) ||
      surely_has_lasting_mark(socket.descriptor, wire::kShutMark))
    pay_shutdown(socket);
  const auto mark = find_mark(socket.descriptor, wire::kUnreadMark);
  if (!mark || mark->process != -1) return;
  put_linger_back(socket.descriptor,
                  {static_cast<int>(mark->number % 2), static_cast<int>(mark->number / 2)});
  remove_lasting_marks(socket.descriptor, wire::kUnreadMark);
}

bool has_vfork_child() {
  if (!are_slots_held_off()) return false;
  for (const Thread* thread = newest_thread(); thread != nullptr; thread = thread->older) {
    if (thread->is_taken && thread->in_vfork) return true;
  }
  return false;
}

bool may_have_heir(const Socket& socket) {
  return socket.holders.may_be_shared() &&
         (socket.holders.has_relatives() || socket.holders.has_changed_hands() || has_vfork_child());
}

// An idle child has no mark, so nobody can tell whether this close is the last. If that child never uses the
// socket, the bytes stay unread and the reset is right. If it does, it sets its mark and then looks for this
// one, which does the two the other way round. A holder with no guest could undo nothing.
void reset_if_unread(Socket& socket) {
  take_back_reset(socket);  // of another thread's exec
  const int descriptor = socket.descriptor;
  const Holders& holders = socket.holders;
  if (holders.is_idle() || holders.has_changed_hands() || socket.out.has_run || !lacks_bytes(socket) ||
      has_vfork_child() || queued_bytes(descriptor, FIONREAD) != 0 ||
      (holders.has_relatives() && is_left_to_another(socket)))
    return;
  linger& programs = socket.options.on_close;
  get_option(descriptor, SOL_SOCKET, SO_LINGER, programs);
  if (holders.has_relatives() && !set_lasting_mark(descriptor, wire::kUnreadMark, number_of(programs)))
    return;
  set_option(descriptor, SOL_SOCKET, SO_LINGER, wire::kResetOnClose);
  socket.flow.resets_for_unread = true;
  if (holders.has_relatives() && is_left_to_another(socket)) take_back_reset(socket);
}

void take_back_reset(Socket& socket) {
  if (!socket.flow.resets_for_unread) return;
  socket.flow.resets_for_unread = false;
  put_linger_back(socket.descriptor, socket.options.on_close);
  if (socket.holders.has_relatives()) remove_lasting_marks(socket.descriptor, wire::kUnreadMark);
}

// No thread sleeps in the kernel for bytes while the ring has some, so none needs waking.
bool put_off_shutdown(Socket& socket) {
  if (socket.slot.load() == nullptr) return false;
  lock_and_settle(socket);
  const Locked locked(process_lock);
  const bool is_put_off = has_unread_in_ring(socket) && !has_failed(socket);
  if (!is_put_off) return false;
  socket.flow.owes_shutdown.store(true);
  if (socket.holders.has_relatives()) set_lasting_mark(socket.descriptor, wire::kShutMark);
  return true;
}

void catch_up_on_arrival(Socket& socket) {
  Flow& flow = socket.flow;
  if (flow.resets_for_unread && !lacks_bytes(socket)) take_back_reset(socket);
  // The next holder could not make it.
  if (flow.owes_shutdown.load() && (!awaits_recall(socket) || socket.holders.has_changed_hands()))
    pay_shutdown(socket);
}

}  // namespace nearwire::guest
