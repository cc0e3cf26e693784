#include "guest/process/vfork.hpp"

#include <fcntl.h>

#include <algorithm>

#include "guest/process/closing.hpp"
#include "guest/process/following.hpp"
#include "guest/process/hand_back.hpp"
#include "guest/process/passing.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/sys/fault_signals.hpp"
#include "guest/wait/sharing.hpp"

namespace nearwire::guest {
namespace {

// The last reference must go in the parent, where the descriptors are.
void release_in_child(Thread& thread) {
  File* file = thread.vfork_loan.file;
  for (uint32_t users = file != nullptr ? file->users.load() : 0; users > 1;) {
    if (!file->users.compare_exchange(users, users - 1)) continue;
    thread.vfork_loan.file = nullptr;
    return;
  }
}

bool copies_descriptor(const Call& call) {
  const auto command = static_cast<int>(call.arg[1]);
  return call.number == SYS_dup || call.number == SYS_dup2 || call.number == SYS_dup3 ||
         (call.number == SYS_fcntl && (command == F_DUPFD || command == F_DUPFD_CLOEXEC));
}

bool uses_connection(long number) {
  constexpr long kUses[] = {SYS_read,     SYS_readv,      SYS_recvfrom, SYS_recvmsg, SYS_recvmmsg,
                            SYS_preadv2,  SYS_write,      SYS_writev,   SYS_sendto,  SYS_sendmsg,
                            SYS_sendmmsg, SYS_pwritev2,   SYS_sendfile, SYS_splice,  SYS_connect,
                            SYS_shutdown, SYS_setsockopt, SYS_fcntl};
  return std::ranges::count(kUses, number) != 0;
}

// The guest will not see calls on the copy. If the copy replaces one of the guest's own descriptors, nothing
// that needs those may be left for later.
void before_copy(const Call& call) {
  const auto from = static_cast<int>(call.arg[0]);
  if (is_a(File::Kind::kEpoll, from)) lend_set_in_vfork_child(as_set(*file_at(from)));
  if (is_a(File::Kind::kSocket, from)) {
    const SocketInUse copied(from);
    if (copied.get() != nullptr) lock_and_end_rings(*copied.get(), Cause::kChoice);
  }
  if (call.number == SYS_dup || call.number == SYS_fcntl || !is_a(File::Kind::kPrivate, call.arg[1])) return;
  HandBackPatience patience;
  for (int descriptor = 0; descriptor < descriptor_limit(); ++descriptor) {
    if (const SocketInUse each(descriptor); each.get() != nullptr) do_without_slot(*each.get(), patience);
  }
}

}  // namespace

SocketInUse::SocketInUse(int descriptor) {
  Thread& thread = front::this_thread();
  if (!in_vfork_child(thread)) {
    socket_ = static_cast<Socket*>(acquire(File::Kind::kSocket, descriptor));
    return;
  }
  const uint64_t cookie = cookie_of(descriptor);
  {
    const Locked locked(process_lock);
    socket_ = socket_with_cookie(cookie, descriptor);
    if (socket_ == nullptr) return;
    socket_->users.fetch_add(1);
    thread.vfork_loan.file = socket_;
  }
  const int own = socket_->descriptor;
  if (own == descriptor || cookie_of(own) == cookie) return;
  displaced_flags_ = sys(SYS_fcntl, own, F_GETFD);
  if (displaced_flags_ >= 0) displaced_ = sys(SYS_fcntl, own, F_DUPFD_CLOEXEC, 0);
  if ((displaced_flags_ < 0 || displaced_ >= 0) && sys(SYS_dup3, descriptor, own, O_CLOEXEC) == own) {
    borrowed_number_ = own;
    return;
  }
  // With no descriptor to spare, the next program must not read past bytes that it cannot get.
  if (socket_->slot.load() != nullptr || socket_->saved.load() != nullptr) fail_visibly(descriptor);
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
  release_in_child(thread);
}

long dispatch_in_vfork_child(const Call& call) {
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
  if (call.number == SYS_fcntl && (call.arg[1] == F_GETFD || call.arg[1] == F_SETFD)) return kPass;
  if (uses_connection(call.number) && is_a(File::Kind::kSocket, first)) {
    HandBackPatience patience;
    if (const SocketInUse used(first); used.get() != nullptr) hand_back(*used.get(), patience);
  } else if (call.number == SYS_sendmsg || call.number == SYS_sendmmsg) {
    const CatchingFaults catching(front::this_thread());
    return send_rights(call);
  }
  return kPass;
}

void end_vfork_loan(Thread& thread) {
  const VforkLoan loan = std::exchange(thread.vfork_loan, {});
  if (loan.file == nullptr) return;
  auto& socket = static_cast<Socket&>(*loan.file);
  if (loan.has_turns) {
    end_turn(socket, socket.out.turn);
    end_turn(socket, socket.in.turn);
  }
  {
    const Locked locked(process_lock);
    end_handing_back(socket);
  }
  release(socket);
}

}  // namespace nearwire::guest
