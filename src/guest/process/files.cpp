#include "guest/process/files.hpp"

#include <fcntl.h>
#include <linux/close_range.h>
#include <netinet/in.h>
#include <unistd.h>

#include <algorithm>

#include "guest/link/session.hpp"
#include "guest/process/following.hpp"
#include "guest/process/hand_back.hpp"
#include "guest/process/notices.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/lost_bytes.hpp"
#include "guest/socket/offers.hpp"
#include "guest/sys/fault_signals.hpp"
#include "guest/sys/proc.hpp"
#include "guest/sys/signals.hpp"
#include "guest/wait/epoll.hpp"
#include "guest/wait/sharing.hpp"

namespace nearwire::guest {

namespace {

using Kind = File::Kind;
using wire::Reason;

void follow_new_socket(long descriptor, const Socket* listener = nullptr) {
  take_over_signals();
  const Inside inside;
  front::audit_program();
  const Locked locked(process_lock);
  Socket* socket = follow_socket(static_cast<int>(descriptor), false);
  // It has its listener's options.
  if (socket != nullptr && listener != nullptr && listener->barrier == Reason::kSocketOption)
    bar_from_rings(*socket, listener->barrier);
}

// The number may have been closed where the guest could not see.
long not_followed(long descriptor) {
  if (descriptor < 0 || file_at(descriptor) == nullptr) return descriptor;
  const Inside inside;
  const Locked locked(process_lock);
  unfollow(static_cast<int>(descriptor), false);
  return descriptor;
}

// If the guest's own descriptors are what the program lacks, it gets them.
long make_descriptor(const Call& call, long (*make_call)(const Call&)) {
  const long result = make_call(call);
  if (result != -EMFILE || !signals_taken_over()) return result;
  {
    const Inside inside;
    const Locked locked(process_lock);
    if (!takes_programs_descriptors()) return result;
    set_process_barrier(Reason::kDescriptors);
    give_up_descriptors(-1);
  }
  return make_call(call);
}

void offer_if_eager(long descriptor) {
  if (!eager) return;
  const Inside inside;
  if (File* file = acquire(Kind::kSocket, descriptor)) {
    offer_eagerly(static_cast<Socket&>(*file), MSG_DONTWAIT);
    release(*file);
  }
}

// The guest forgets the set, and all that it watches stays on TCP.
void give_to_kernel(EpollSet& set) {
  give_up_set(set, [](File& member) {
    if (member.kind == Kind::kSocket) pin_to_kernel(static_cast<Socket&>(member), Reason::kShared);
    if (member.kind == Kind::kEpoll) give_to_kernel(as_set(member));
  });
  unfollow_everywhere(as_file(set));
}

long copy_descriptor(const Call& call) {
  const int from = static_cast<int>(call.arg[0]);
  const int onto = static_cast<int>(call.arg[1]);
  const bool replaces = call.number == SYS_dup2 || call.number == SYS_dup3;
  const Locked locked(process_lock);
  if (is_a(Kind::kPrivate, from)) return -EBADF;
  if (replaces && (from == onto || (call.number == SYS_dup3 && (call.arg[2] & ~O_CLOEXEC) != 0) ||
                   (file_at(onto) != nullptr && sys(SYS_fcntl, from, F_GETFD) < 0))) {
    return make(call);  // which changes nothing
  }
  if (replaces && is_a(Kind::kPrivate, onto)) give_up_descriptors(onto);
  if (replaces && is_a(Kind::kPrivate, onto)) return -EBUSY;  // another thread is closing the file behind it
  if (replaces) unfollow(onto, true);
  const long result = make(call);
  File* file = file_at(from);
  if (result < 0) return result;
  const int descriptor = static_cast<int>(result);
  unfollow(descriptor, false);
  if (file == nullptr) return result;
  if (!make_room_in_table(descriptor) || (file->kind == Kind::kSocket && descriptor < kFirstFollowed)) {
    if (file->kind == Kind::kSocket) pin_to_kernel(static_cast<Socket&>(*file), Reason::kStdio);
    return result;
  }
  ++file->descriptor_count;
  if (file->kind == Kind::kSocket)
    advance(static_cast<Socket&>(*file), Event::kOfferEnds);  // an offer gives the count
  raise_descriptor_limit(descriptor);
  set_file_at(descriptor, file);
  return result;
}

}  // namespace

bool is_tcp(int descriptor) {
  int protocol = 0;
  int type = 0;
  int domain = 0;
  return get_option(descriptor, SOL_SOCKET, SO_PROTOCOL, protocol) && protocol == IPPROTO_TCP &&
         get_option(descriptor, SOL_SOCKET, SO_TYPE, type) && type == SOCK_STREAM &&
         get_option(descriptor, SOL_SOCKET, SO_DOMAIN, domain) && (domain == AF_INET || domain == AF_INET6);
}

long open_socket(const Call& call) {
  const long descriptor = make_descriptor(call, make);
  const int domain = static_cast<int>(call.arg[0]);
  const int protocol = static_cast<int>(call.arg[2]);
  const bool tcp = (domain == AF_INET || domain == AF_INET6) && (protocol == 0 || protocol == IPPROTO_TCP) &&
                   (static_cast<int>(call.arg[1]) & ~(SOCK_NONBLOCK | SOCK_CLOEXEC)) == SOCK_STREAM;
  if (descriptor < 0 || !tcp) return not_followed(descriptor);
  follow_new_socket(descriptor);
  return descriptor;
}

long accept_socket(const Call& call) {
  const long descriptor = make_descriptor(call, front::block);
  if (descriptor < 0 || !(is_a(Kind::kSocket, call.arg[0]) || is_tcp(static_cast<int>(descriptor)))) {
    return not_followed(descriptor);
  }
  follow_new_socket(descriptor, socket_at(call.arg[0]));
  offer_if_eager(descriptor);
  return descriptor;
}

long open_epoll_set(const Call& call) {
  const long descriptor = not_followed(make_descriptor(call, make));
  if (descriptor < 0) return descriptor;
  take_over_signals();
  const Inside inside;
  const Locked locked(process_lock);
  const bool wanted = process_barrier() == Reason::kNone && make_room_in_table(static_cast<int>(descriptor));
  if (EpollSet* set = wanted ? new_epoll_set() : nullptr) {
    follow(as_file(*set), Kind::kEpoll, static_cast<int>(descriptor));
    choose_path(*set);
  }
  return descriptor;
}

long connect_socket(const Call& call) {
  sa_family_t family = AF_INET;
  if (static_cast<int>(call.arg[2]) >= static_cast<int>(sizeof family) &&
      copy_from_outside(&family, pointer<void>(call.arg[1]), sizeof family) && family == AF_UNSPEC) {
    const Inside inside;
    const Locked locked(process_lock);
    if (Socket* socket = socket_at(call.arg[0])) forget_connection(*socket);
    return make(call);
  }
  const long result = front::block(call);
  if (result == 0 || result == -EINPROGRESS) offer_if_eager(call.arg[0]);
  return result;
}

long close_descriptor(const Call& call) {
  {
    const Inside inside;
    const Locked locked(process_lock);
    if (is_a(Kind::kPrivate, call.arg[0])) return -EBADF;
    unfollow(static_cast<int>(call.arg[0]), true);
  }
  return make(call);  // may linger
}

long duplicate(const Call& call) {
  const long result = copy_descriptor(call);
  // sshd and inetd's servers get their socket as standard input, and move it from there. The agent pairs the
  // copy only once no other descriptor is left.
  if (result >= kFirstFollowed && static_cast<int>(call.arg[0]) == STDIN_FILENO &&
      file_at(result) == nullptr && process_barrier() == Reason::kNone) {
    adopt(static_cast<int>(result));
  }
  return result;
}

long close_descriptors(const Call& call) {
  auto first = static_cast<uint32_t>(call.arg[0]);
  const auto last = static_cast<uint32_t>(call.arg[1]);
  const auto flags = static_cast<uint32_t>(call.arg[2]);
  if (first > last || (flags & ~CLOSE_RANGE_UNSHARE) != 0) return make(call);
  const Locked locked(process_lock);
  if (!in_vfork_child(front::this_thread())) {
    for (uint32_t descriptor = first;
         descriptor <= last && descriptor < static_cast<uint32_t>(descriptor_limit()); ++descriptor) {
      unfollow(static_cast<int>(descriptor), true);
    }
  }
  for (int own = next_private(first); own >= 0 && static_cast<uint32_t>(own) <= last;
       own = next_private(first)) {
    if (first < static_cast<uint32_t>(own)) sys(SYS_close_range, first, own - 1, flags);
    first = own + 1;
  }
  return first <= last ? sys(SYS_close_range, first, last, flags) : 0;
}

void adopt(int descriptor) {
  if (!is_tcp(descriptor)) {
    // With nowhere to put an event, this takes none.
    if (sys(SYS_epoll_wait, descriptor, nullptr, 1, 0) != -EINVAL) note_foreign_epoll_set();
    if (is_io_uring(descriptor)) keep_process_on_tcp(Reason::kIoUring);
    not_followed(descriptor);
    return;
  }
  take_over_signals();
  front::audit_program();
  int listening = 0;
  get_option(descriptor, SOL_SOCKET, SO_ACCEPTCONN, listening);
  const Locked locked(process_lock);
  if (Socket* socket = follow_socket(descriptor, true)) {
    if (listening != 0) advance(*socket, Event::kListen);
  }
}

void prepare_to_pass(int descriptor) {
  const Locked locked(process_lock);
  File* file = file_at(descriptor);
  if (file != nullptr && file->kind == Kind::kSocket) {
    share_socket(static_cast<Socket&>(*file), descriptor);
  } else if (file != nullptr && file->kind == Kind::kEpoll) {
    give_to_kernel(as_set(*file));
  }
}

void forget_descriptor(int descriptor) {
  const Locked locked(process_lock);
  Socket* socket = socket_at(descriptor);
  if (socket != nullptr) expect_new_holder(*socket);  // its registrations live on
  unfollow(descriptor, true);
}

void share_socket(Socket& socket, int descriptor) {
  end_rings(socket);
  hand_back(socket, descriptor);
  expect_new_holder(socket);
}

void pin_to_kernel(Socket& socket, Reason reason) {
  bar_from_rings(socket, reason);
  hand_back(socket, socket.descriptor);
}

}  // namespace nearwire::guest
