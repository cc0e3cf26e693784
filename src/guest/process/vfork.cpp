#include "guest/process/vfork.hpp"

#include <fcntl.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <bitset>

#include "guest/process/closing.hpp"
#include "guest/process/following.hpp"
#include "guest/process/identity.hpp"
#include "guest/process/passing.hpp"
#include "guest/process/pinning.hpp"
#include "guest/process/unseen_close.hpp"
#include "guest/socket/arrival.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/offers.hpp"
#include "guest/socket/resetting.hpp"
#include "guest/socket/unread_close.hpp"
#include "guest/sys/fault_signals.hpp"
#include "guest/wait/epoll_set.hpp"
#include "guest/wait/sharing.hpp"

namespace nearwire::guest {
namespace {

// For the socket that a child was killed at. Leaves process_lock taken.
void take_over_from_child(Socket& socket, uint8_t tag) {
  const bool has_lock = process_lock.has_tag(tag);
  const bool has_both_turns = socket.in.turn.has_tag(tag) && socket.out.turn.has_tag(tag);
  if (has_lock) finish_leaving(socket, has_both_turns);
  for (TurnLock* turn : {&socket.out.turn, &socket.in.turn}) {
    if (turn->has_tag(tag)) end_turn(socket, *turn);
  }
  if (!has_lock) process_lock.lock();
  expect_new_holder(socket);
  post_news(socket, SocketNews::kUnsettled | SocketNews::kLeftSlot | SocketNews::kHasBytes);
}

bool copies_descriptor(const Call& call) {
  const auto command = static_cast<int>(call.arg[1]);
  return call.number == SYS_dup || call.number == SYS_dup2 || call.number == SYS_dup3 ||
         (call.number == SYS_fcntl && (command == F_DUPFD || command == F_DUPFD_CLOEXEC));
}

template <typename Visit>
void for_each_polled(const Call& call, Visit visit) {
  pollfd entry{};
  for (uint32_t index = 0; index < static_cast<uint32_t>(call.arg[1]) &&
                           copy(&entry, pointer<pollfd>(call.arg[0]) + index, sizeof entry);
       ++index) {
    visit(entry.fd);
  }
}

template <typename Visit>
void for_each_selected(const Call& call, Visit visit) {
  const int end = std::min(static_cast<int>(call.arg[0]), descriptor_limit());
  for (const long set : {call.arg[1], call.arg[2], call.arg[3]}) {
    uint8_t bits = 0;
    for (int descriptor = 0;
         set != 0 && descriptor < end && copy(&bits, pointer<uint8_t>(set) + descriptor / 8, 1);
         ++descriptor) {
      if ((bits >> descriptor % 8 & 1) != 0) visit(descriptor);
    }
  }
}

// Calls `visit` with each descriptor whose connection the call may read, write, change or ask about.
template <typename Visit>
void for_each_used(const Call& call, Visit visit) {
  const auto command = static_cast<int>(call.arg[1]);
  switch (call.number) {
    case SYS_poll:
    case SYS_ppoll:
      return for_each_polled(call, visit);
    case SYS_select:
    case SYS_pselect6:
      return for_each_selected(call, visit);
    case SYS_sendfile:
    case SYS_splice:
      visit(call.arg[call.number == SYS_splice ? 2 : 1]);
      return visit(call.arg[0]);
    case SYS_fcntl:
      return command == F_GETFD || command == F_SETFD ? void() : visit(call.arg[0]);
    case SYS_ioctl:
      return command == FIOCLEX || command == FIONCLEX ? void() : visit(call.arg[0]);
    case SYS_read:
    case SYS_readv:
    case SYS_preadv2:
    case SYS_recvfrom:
    case SYS_recvmsg:
    case SYS_recvmmsg:
    case SYS_write:
    case SYS_writev:
    case SYS_pwritev2:
    case SYS_sendto:
    case SYS_sendmsg:
    case SYS_sendmmsg:
    case SYS_connect:
    case SYS_shutdown:
    case SYS_setsockopt:
    case SYS_getsockopt:
    case SYS_epoll_wait:
    case SYS_epoll_pwait:
    case SYS_epoll_pwait2:
      return visit(call.arg[0]);
    default:
      return;
  }
}

// The child makes its calls on the kernel's socket alone. For an epoll set, that goes for every socket that
// it could watch.
void before_use(long descriptor, Patience& patience) {
  if (const SocketInUse used(static_cast<int>(descriptor)); used.get() != nullptr)
    return hand_over(*used.get(), patience);
  if (!lend_if_set(static_cast<int>(descriptor))) return;
  for_each_connection_of_child([&](Socket& socket) {
    if (socket.watches != nullptr) hand_over(socket, patience);
  });
}

// Once the child has closed a number at or over its hard limit, no SocketInUse can have that again.
void do_without_parents_number(Socket& socket, rlim_t limit, Patience& patience) {
  if (static_cast<rlim_t>(socket.descriptor) >= limit) hand_over(socket, patience);
}

// The copy has no word in the table, so from now on the entry must ask whose each call is. If the copy
// replaces one of the guest's own descriptors, nothing that needs those may be left for later.
void before_copy(const Call& call) {
  const auto from = static_cast<int>(call.arg[0]);
  lend_if_set(from);
  if (const SocketInUse copied(from); copied.get() != nullptr) {
    nearwire_wakes_may_be_owed = true;
    lock_and_end_rings(*copied.get(), Cause::kChoice);
    Patience patience;
    if (rlimit limit{}; sys(SYS_prlimit64, 0, RLIMIT_NOFILE, nullptr, &limit) == 0)
      do_without_parents_number(*copied.get(), limit.rlim_max, patience);
  }
  if (call.number == SYS_dup || call.number == SYS_fcntl || !is_a(File::Kind::kPrivate, call.arg[1])) return;
  Patience patience;
  for_each_connection_of_child([&](Socket& socket) { give_to_kernel(socket, patience); });
}

}  // namespace

RaisedLimit::RaisedLimit() {
  sys(SYS_prlimit64, 0, RLIMIT_NOFILE, nullptr, &programs_);
  const rlimit raised{programs_.rlim_max, programs_.rlim_max};
  if (programs_.rlim_cur < programs_.rlim_max) sys(SYS_prlimit64, 0, RLIMIT_NOFILE, &raised, nullptr);
}

RaisedLimit::~RaisedLimit() {
  if (programs_.rlim_cur < programs_.rlim_max) sys(SYS_prlimit64, 0, RLIMIT_NOFILE, &programs_, nullptr);
}

SocketInUse::SocketInUse(int descriptor) {
  Thread& thread = front::this_thread();
  if (!in_vfork_child(thread)) {
    if (const Socket* known = socket_at(descriptor); known != nullptr && !is_kernels_alone(*known))
      forget_if_closed(descriptor);
    socket_ = static_cast<Socket*>(acquire(File::Kind::kSocket, descriptor));
    return;
  }
  check_identities_in_vfork_child();
  const uint64_t cookie = cookie_of(descriptor);
  if (cookie == 0) return;
  {
    const Locked locked(process_lock);
    socket_ = socket_with_cookie(cookie);
    if (socket_ == nullptr) return;
    thread.vfork_loan.file = socket_;
  }
  const int own = socket_->descriptor;
  if (own == descriptor || cookie_of(own) == cookie) return;
  room_.emplace();
  displaced_flags_ = sys(SYS_fcntl, own, F_GETFD);
  if (displaced_flags_ >= 0) displaced_ = sys(SYS_fcntl, own, F_DUPFD_CLOEXEC, 0);
  if ((displaced_flags_ < 0 || displaced_ >= 0) && sys(SYS_dup3, descriptor, own, O_CLOEXEC) == own) {
    borrowed_number_ = own;
    return;
  }
  // With no descriptor to spare, the next program must not write past the ring's bytes.
  const Locked locked(process_lock);
  is_kernels_alone(*socket_) && !socket_->holders.is_idle() ? socket_->holders.disown(descriptor)
                                                            : spoil(descriptor);
  socket_ = nullptr;
}

SocketInUse::~SocketInUse() {
  Thread& thread = front::this_thread();
  if (!in_vfork_child(thread)) {
    if (socket_ != nullptr) release(*socket_);
    return;
  }
  if (borrowed_number_ >= 0 && displaced_ < 0) sys(SYS_close, borrowed_number_);
  if (borrowed_number_ >= 0 && displaced_ >= 0)
    sys(SYS_dup3, displaced_, borrowed_number_, (displaced_flags_ & FD_CLOEXEC) != 0 ? O_CLOEXEC : 0);
  if (displaced_ >= 0) sys(SYS_close, displaced_);
  thread.vfork_loan.file = nullptr;
}

void before_childs_hard_limit(rlim_t limit) {
  if (limit >= static_cast<rlim_t>(descriptor_limit())) return;
  Patience patience;
  for (int descriptor = 0; descriptor < descriptor_limit(); ++descriptor) {
    const SocketInUse used(descriptor);
    if (used.get() != nullptr && used.get()->descriptor != descriptor)
      do_without_parents_number(*used.get(), limit, patience);
  }
}

// With nowhere to put an event, the wait takes none.
bool lend_if_set(int descriptor) {
  if (!is_a(File::Kind::kEpoll, descriptor) || sys(SYS_epoll_wait, descriptor, nullptr, 1, 0) == -EINVAL)
    return false;
  const Locked locked(process_lock);
  if (!is_a(File::Kind::kEpoll, descriptor)) return true;
  EpollSet& set = as_set(*file_at(descriptor));
  front::this_thread().vfork_loan.sets_lock = &set.lock;
  lend_set_in_vfork_child(set);
  front::this_thread().vfork_loan.sets_lock = nullptr;
  return true;
}

long dispatch_in_vfork_child(const Call& call) {
  check_identities_in_vfork_child();
  const auto first = static_cast<int>(call.arg[0]);
  if (call.number == SYS_close) return is_a(File::Kind::kPrivate, first) ? -EBADF : kPass;
  if (call.number == SYS_close_range) return close_descriptors(call);
  if (copies_descriptor(call)) {
    before_copy(call);
    const long result = make(call);
    const Locked locked(process_lock);
    raise_descriptor_limit(static_cast<int>(result));
    return result;
  }
  const CatchingFaults catching(front::this_thread());
  Patience patience;
  for_each_used(call, [&](long descriptor) { before_use(descriptor, patience); });
  return call.number == SYS_sendmsg || call.number == SYS_sendmmsg ? send_rights(call) : kPass;
}

void recall_before_close(int descriptor) {
  await_end_of_loans(descriptor);
  Socket* socket = socket_at(descriptor);
  if (socket == nullptr || socket->descriptor_count != 1 || !may_have_heir(*socket)) return;
  // Such a child will find no record of the socket, and so will set no mark.
  const bool is_spawning = has_vfork_child();
  if (is_spawning && socket->holders.has_relatives()) socket->holders.disown(descriptor);
  const bool leaves_bytes = has_unread_in_ring(*socket) ||
                            (is_spawning && (socket->holders.is_idle() || socket->error.load() != 0));
  const bool has_written = socket->slot.load() != nullptr && has_unread(socket->out.ring.ring());
  if (!leaves_bytes && !has_written) return;
  stamp_end(*socket);
  end_rings(*socket);
  if (!leaves_bytes && !socket->out.has_run) return;
  process_lock.unlock();
  if (const SocketInUse used(descriptor); Socket* closing = used.get()) {
    // This may wait for room, which other threads must not.
    if (closing->out.has_run) end_run_beside_writers(*closing, Afterwards::kCloses);
    Patience patience;
    if (leaves_bytes && (is_spawning || await_recall_briefly(*closing))) hand_over(*closing, patience);
  }
  process_lock.lock();
  await_end_of_loans(descriptor);
}

// It has no limit, since the socket's next number may be another connection's in the child.
void await_end_of_loans(int descriptor) {
  for (;;) {
    const Socket* socket = socket_at(descriptor);
    if (socket == nullptr || socket->descriptor != descriptor || !is_lent(*socket)) return;
    process_lock.unlock();
    nap(200 * kMicrosecond);
    process_lock.lock();
  }
}

void begin_vfork_loan(Thread& thread) {
  check_identities_before_vfork(thread);
  std::bitset<UINT8_MAX + 1> in_use;
  for (const Thread* other = newest_thread(); other != nullptr; other = other->older) {
    if (other->is_taken) in_use[other->vfork_loan.tag] = true;
  }
  uint8_t tag = VforkLoan::kFirstTag;
  while (tag != 0 && in_use[tag]) ++tag;
  thread.vfork_loan.tag = tag;
  thread.vfork_loan.parent.begin_to_show();
}

void lock_and_end_vfork_loan(Thread& thread) {
  VforkLoan& loan = thread.vfork_loan;
  loan.parent.stop_showing();
  // A killed child may have been about to wake a waiter, or have just been woken itself.
  if (*channel::single_threaded == 0) process_lock.wake_one();
  if (Lock* lock = std::exchange(loan.sets_lock, nullptr))
    lock->has_tag(loan.tag) ? lock->unlock() : lock->wake_one();
  if (loan.file != nullptr) {
    take_over_from_child(static_cast<Socket&>(*loan.file), loan.tag);
  } else if (!process_lock.has_tag(loan.tag)) {
    process_lock.lock();
  }
  loan.file = nullptr;
  loan.tag = 0;
}

}  // namespace nearwire::guest
