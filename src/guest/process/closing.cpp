#include "guest/process/closing.hpp"

#include <fcntl.h>
#include <linux/close_range.h>

#include <algorithm>

#include "guest/guest.hpp"
#include "guest/link/notices.hpp"
#include "guest/process/confinement.hpp"
#include "guest/process/following.hpp"
#include "guest/process/late_close.hpp"
#include "guest/process/listening.hpp"
#include "guest/process/notices.hpp"
#include "guest/process/opening.hpp"
#include "guest/process/passing.hpp"
#include "guest/process/pinning.hpp"
#include "guest/process/unseen_close.hpp"
#include "guest/process/vfork.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/offers.hpp"
#include "guest/socket/other_file.hpp"
#include "guest/sys/standard_numbers.hpp"
#include "guest/wait/sharing.hpp"

namespace nearwire::guest {
namespace {

using Kind = File::Kind;

// Forgets a descriptor that is about to be closed. Returns its socket if the process will still hold that.
// `end_closing` must follow before the lock is free.
Socket* unfollow_for_close(int descriptor) {
  Socket* socket = socket_at(descriptor);
  remove_fired_one_shots(descriptor);
  unfollow(descriptor, true, socket != nullptr ? &closing_file : nullptr);
  return socket != nullptr && socket->kind == Kind::kSocket && socket->descriptor >= 0 ? socket : nullptr;
}

bool has_another_thread() {
  for (const Thread* thread = newest_thread(); thread != nullptr; thread = thread->older) {
    if (thread != &front::this_thread() && thread->is_taken) return true;
  }
  return false;
}

// Other threads may go on using a descriptor while dup2 replaces it. The descriptor and its word cannot
// change at one instant, so a call of theirs could reach either file without the guest's knowledge. Both
// therefore go to the kernel first, unless the old one is about to be closed. With no lock held.
void before_replacing(int from, int onto) {
  const File* old = file_at(onto);
  if (old == file_at(from) || is_a(Kind::kPrivate, onto) || !has_another_thread() ||
      sys(SYS_fcntl, onto, F_GETFD) < 0) {
    return;
  }
  for (const int descriptor : {from, old != nullptr && old->descriptor_count > 1 ? onto : -1}) {
    keep_on_tcp(descriptor, wire::Reason::kShared);
    give_set_to_kernel(descriptor);
  }
  pay_hand_overs();
}

bool is_listener(int descriptor) {
  const Socket* socket = socket_at(descriptor);
  return socket != nullptr && socket->is(State::kListening);
}

// With process_lock, which it lets go of while it waits. A thread that stays for longer is stopped, and then
// the kernel's own accept would look the number up again too. Or no signal reaches it, and it is asleep.
void await_acceptors(int descriptor) {
  if (!is_listener(descriptor)) return;
  for (const int64_t until = exact_now() + 5 * kSecond;
       await_end_of_loans(descriptor), dislodge_acceptors(descriptor) && exact_now() < until;) {
    process_lock.unlock();
    nap(kMillisecond);
    process_lock.lock();
  }
}

// Once the guest has forgotten such a socket, no other thread may read it, or give it to a child or to the
// next program.
bool could_mislead_other_threads(int descriptor) {
  const Socket* socket = socket_at(descriptor);
  return *channel::single_threaded == 0 && socket != nullptr &&
         (!(is_kernels_alone(*socket) || socket->is_wound_down) || socket->error.load() != 0 ||
          socket->holders.has_relatives());
}

// dup2 cannot park its descriptor, so it waits for the calls that may use that. Here it does so with no lock
// held, and can still fail.
bool is_ready_for_replacing(int onto) {
  constexpr int64_t kPatience = 20 * kMillisecond;
  Socket* socket = socket_at(onto);
  if (socket == nullptr) return !is_parked(onto);
  return await_fresh_descriptors(*socket, kPatience);
}

// Programs count on the next file to get the number, so the close gives a running call the time to finish.
void await_unparking(int descriptor) {
  for (int64_t waited = 0; is_parked(descriptor) && waited < kSecond; handle_agent_notices()) {
    const int64_t pause = std::clamp(waited, 10 * kMicrosecond, kMillisecond);
    nap(pause);
    waited += pause;
  }
  const Locked locked(process_lock);  // under which the word is cleared before the descriptor is closed
}

// The lowest descriptor in the range that has a word, or -1. Only the private ones are a vfork child's too.
int next_known(uint32_t first, uint32_t last) {
  const int own = next_private(first);
  const uint32_t end = in_vfork_child(front::this_thread()) ? 0 : std::min<uint32_t>(own, descriptor_limit());
  for (uint32_t descriptor = first; descriptor < end && descriptor <= last; ++descriptor) {
    if (word_at(descriptor).value != 0) return static_cast<int>(descriptor);
  }
  return own >= 0 && static_cast<uint32_t>(own) <= last ? own : -1;
}

// Another thread may make one of the guest's descriptors at any number that is free.
bool is_programs_alone(int descriptor) {
  if (*channel::single_threaded != 0) return word_at(descriptor).value == 0;
  const Locked locked(process_lock);
  return word_at(descriptor).value == 0 && sys(SYS_fcntl, descriptor, F_GETFD) >= 0;
}

long copy_descriptor(const Call& call) {
  const int from = static_cast<int>(call.arg[0]);
  const int onto = static_cast<int>(call.arg[1]);
  const bool replaces = call.number == SYS_dup2 || call.number == SYS_dup3;
  // The kernel may take long to close another kind of file.
  if (file_at(from) == nullptr && (!replaces || is_programs_alone(onto))) {
    std::optional<ProgramTakesNumber> taking(std::in_place);
    const long result = make(call);
    taking.reset();
    if (!replaces) note_new_number(result);
    return result;
  }
  if (replaces && from != onto && !is_ready_for_replacing(onto)) return handle_agent_notices(), -EBUSY;
  if (replaces) before_replacing(from, onto);
  if (replaces && from != onto) OtherFile::give_back_number(onto);
  LateClose replaced;
  const Locked locked(process_lock);
  if (replaces) await_end_of_loans(onto);
  if (replaces && from != onto && sys(SYS_fcntl, from, F_GETFD) >= 0) recall_before_close(onto);
  if (is_a(Kind::kPrivate, from)) return -EBADF;
  if (replaces &&
      (from == onto || (call.number == SYS_dup3 && (static_cast<int>(call.arg[2]) & ~O_CLOEXEC) != 0) ||
       (file_at(onto) != nullptr && sys(SYS_fcntl, from, F_GETFD) < 0))) {
    return make(call);  // which changes nothing
  }
  if (replaces && file_at(onto) != nullptr && file_at(from) == file_at(onto))
    return close_beside(socket_at(onto), call);
  if (replaces && (is_listener(onto) || is_a(Kind::kPrivate, onto)) && dislodge_acceptors(onto))
    return -EBUSY;
  if (replaces && is_a(Kind::kPrivate, onto) && !is_parked(onto)) give_up_descriptors(onto);
  // Another thread is closing the file behind it.
  if (replaces && is_a(Kind::kPrivate, onto)) return -EBUSY;
  if (replaces && is_a(Kind::kSocket, onto) && has_another_thread()) replaced.keep(onto);
  Socket* const remaining = replaces ? unfollow_for_close(onto) : nullptr;
  const OnExit closed([onto] { end_closing(onto); });
  const ProgramTakesNumber taking;
  const long result = close_beside(remaining, call);
  if (result < 0) return result;
  unfollow(static_cast<int>(result), false);
  if (File* file = file_at(from)) follow_duplicate(*file, static_cast<int>(result));
  return result;
}

}  // namespace

long duplicate(const Call& call) {
  const long result = make_descriptors(call, copy_descriptor);
  end_dislodging();
  pay_hand_overs();
  return result;
}

long close_descriptor(const Call& call) {
  const auto descriptor = static_cast<int>(call.arg[0]);
  OtherFile::give_back_number(descriptor);
  const Farewell farewell(descriptor);
  Socket* remaining = nullptr;
  {
    LateClose late;
    const OnExit dislodged(end_dislodging);
    const Locked locked(process_lock);
    await_acceptors(descriptor);
    recall_before_close(descriptor);
    if (is_a(Kind::kPrivate, descriptor)) return -EBADF;
    OtherFile::close_copies_of(descriptor);
    const bool is_urgent = could_mislead_other_threads(descriptor);
    const OnExit closed([descriptor] { end_closing(descriptor); });
    remaining = unfollow_for_close(descriptor);
    if (remaining != nullptr) close_or_park(*remaining, descriptor);
    if (remaining == nullptr && is_urgent) {
      late.keep(descriptor);
      return make(call);
    }
  }
  if (remaining == nullptr) return make(call);  // may linger
  await_unparking(descriptor);
  return 0;
}

void forget_descriptor(int descriptor) {
  const Locked locked(process_lock);
  await_end_of_loans(descriptor);
  if (Socket* socket = socket_at(descriptor)) expect_new_holder(*socket);  // its registrations live on
  unfollow(descriptor, true);
}

long close_descriptors(const Call& call) {
  auto first = static_cast<uint32_t>(call.arg[0]);
  const auto last = static_cast<uint32_t>(call.arg[1]);
  const auto flags = static_cast<uint32_t>(call.arg[2]);
  if (first > last || (flags & ~(CLOSE_RANGE_UNSHARE | CLOSE_RANGE_CLOEXEC)) != 0) return make(call);
  if ((flags & CLOSE_RANGE_UNSHARE) != 0) before_table_parts();
  if ((flags & CLOSE_RANGE_CLOEXEC) != 0) return make(call);
  // Each number is closed once, since another thread may then take it. The table must part before any is.
  if (const long result = sys(SYS_close_range, UINT32_MAX, UINT32_MAX, flags); result != 0) return result;
  for (;;) {
    int known = -1;
    bool is_private = false;
    {
      const Locked locked(process_lock);
      known = next_known(first, last);
      if (known < 0) return first <= last ? sys(SYS_close_range, first, last, 0) : 0;
      if (first < static_cast<uint32_t>(known)) sys(SYS_close_range, first, known - 1, 0);
      is_private = is_a(Kind::kPrivate, known);
    }
    if (!is_private) close_descriptor(call_of(SYS_close, known));
    first = known + 1;
  }
}

}  // namespace nearwire::guest
