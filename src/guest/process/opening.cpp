#include "guest/process/opening.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <netinet/in.h>
#include <sys/statfs.h>

#include "guest/guest.hpp"
#include "guest/link/session.hpp"
#include "guest/process/following.hpp"
#include "guest/process/identity.hpp"
#include "guest/process/kernel_users.hpp"
#include "guest/process/listening.hpp"
#include "guest/process/notices.hpp"
#include "guest/process/redial.hpp"
#include "guest/process/reserved_numbers.hpp"
#include "guest/process/unseen_close.hpp"
#include "guest/socket/claims.hpp"
#include "guest/socket/joining.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/offers.hpp"
#include "guest/socket/resetting.hpp"
#include "guest/sys/fault_signals.hpp"
#include "guest/sys/proc.hpp"
#include "guest/sys/standard_numbers.hpp"
#include "guest/wait/epoll.hpp"

namespace nearwire::guest {
namespace {

using Kind = File::Kind;
using wire::Reason;

// The guest has not seen what was opened before the process's first socket.
void examine_earlier_files(long first_socket) {
  static constinit Atomic<bool> has_examined;
  if (has_examined.load()) return;
  has_examined.store(true);
  const auto examine = [first_socket](long folder, const char* /*name*/, int descriptor) {
    if (descriptor == folder || descriptor == first_socket) return false;
    if (!is_a(Kind::kPrivate, descriptor)) note_programs_descriptor(descriptor);
    pin_all_for_file(descriptor);
    return false;
  };
  if (has_numbered_entry("/proc/thread-self/fd", examine).has_value()) return;
  for (int descriptor = 0; descriptor < first_socket; ++descriptor) pin_all_for_file(descriptor);
}

// Only a connection whose dialler has signed before the handshake gets tickets.
wire::Ticket first_ticket(int descriptor, bool dials) {
  wire::Ticket ticket{};
  if (!may_follow_descriptors()) return ticket;
  if (!dials) return ask_for_ticket(descriptor, wire::Question::kLook);
  if (wants_ticket()) return ask_for_ticket(descriptor, wire::Question::kSign);
  ticket.cookie = cookie_of(descriptor);
  return ticket;
}

// A socket has its listener's options.
void follow_new_socket(long descriptor, Holders::Start start, const Socket* listener = nullptr) {
  front::catch_all_calls();
  examine_earlier_files(descriptor);
  // Before the lock, which every thread that connects or closes needs.
  const auto number = static_cast<int>(descriptor);
  const bool dials = start == Holders::Start::kMadeToDial;
  const wire::Ticket ticket = first_ticket(number, dials);
  const Locked locked(process_lock);
  Socket* socket = follow_socket(number, ticket.cookie, start);
  if (socket == nullptr) return;
  if (listener != nullptr) {
    if (listener->barrier == Reason::kSocketOption) bar_from_rings(*socket, listener->barrier);
    note_listener(*socket, *listener);
  }
  note_opening(*socket, (dials ? ticket.name : ticket.peers_cookie) != 0);
}

void offer_if_eager(long descriptor) {
  File* file = eager ? acquire(Kind::kSocket, descriptor) : nullptr;
  if (file == nullptr) return;
  offer_eagerly(static_cast<Socket&>(*file), MSG_DONTWAIT);
  release(*file);
}

// 0 unless it is a TCP socket. A raw socket may have TCP's number too, and one for MPTCP has its options.
uint8_t state_if_tcp(int descriptor) {
  int protocol = 0;
  const bool is_tcp = get_option(descriptor, SOL_SOCKET, SO_PROTOCOL, protocol) && protocol == IPPROTO_TCP;
  return is_tcp ? static_cast<uint8_t>(tcp_state(descriptor)) : 0;
}

// With process_lock. Null if the guest does not follow the socket yet.
Socket* follow_if_known(int descriptor, uint64_t cookie) {
  Socket* socket = socket_with_cookie(cookie);
  if (socket == nullptr || socket_at(descriptor) == socket) return socket;
  unfollow(descriptor, false);
  follow_duplicate(*socket, descriptor);
  return socket;
}

template <long (*attempt)(const Call&)>
long in_programs_turn(const Call& call) {
  const ProgramTakesNumber taking;
  return attempt(call);
}

// Returns the last descriptor that a successful call has made, or -1 if its result need not be one. dup and
// its like bring the table up to date themselves.
long note_result(const Call& call, long result) {
  switch (call.number) {
    case SYS_dup:
    case SYS_dup2:
    case SYS_dup3:
    case SYS_fcntl:
      return result;
    case SYS_pipe:
    case SYS_pipe2:
    case SYS_socketpair:
      // The kernel has just written them, so their memory is good.
      for (const int end : *pointer<int[2]>(call.arg[call.number == SYS_socketpair ? 3 : 0]))
        note_new_number(result = end);
      return result;
    case SYS_bpf:
    case SYS_ioctl:
      return forget_if_closed(result), -1;
    case SYS_landlock_create_ruleset:
      return forget_if_closed(result), result;
    default:
      return note_new_number(result), result;
  }
}

// For an anonymous file. A wait with nowhere to put an event takes none, but it polls the set's files, and
// some tell of an event only once.
bool is_epoll_set(int descriptor) {
  char name[32];
  const long size = sys(SYS_readlinkat, AT_FDCWD,
                        NumberedPath("/proc/thread-self/fd/", descriptor, "").text(), name, sizeof name);
  return size > 0 ? is_same({name, name + size}, "anon_inode:[eventpoll]")
                  : sys(SYS_epoll_wait, descriptor, nullptr, 1, 0) != -EINVAL;
}

// Programs size their tables by the numbers that they expect. The guest's next descriptors lie higher, if the
// limit allows. The loader could not open its file again.
void keep_clear_of(long lowest_free) {
  reserve_if_near_limit(lowest_free);
  if (is_in_headroom(lowest_free)) give_up_acceptors_copies(lowest_free);
  const auto must_give_way = [=] {
    return is_in_headroom(lowest_free) || is_near_those_above_limit(lowest_free);
  };
  if (!must_give_way() && !is_near_program_file(lowest_free)) return;
  const Locked locked(process_lock);
  if (must_give_way()) {
    const int kept = std::exchange(program_file, -1);
    give_up_descriptors(-1);
    program_file = kept;
    forget_headroom();
  }
  if (is_near_program_file(lowest_free)) move_program_file();
}

}  // namespace

long make_descriptors(const Call& call, long (*attempt)(const Call&)) {
  constexpr int kMostNaps = 1000;
  for (int naps = 0;;) {
    const uint32_t attempts_before = private_attempts();
    const long result = attempt(call);
    // A thread that sleeps on the guest's descriptor of that number has been woken, and is about to let go.
    if (result == -EBUSY && (call.number == SYS_dup2 || call.number == SYS_dup3) && ++naps <= kMostNaps) {
      nap(kMillisecond);
      continue;
    }
    if (result != -EMFILE) {
      const long made = result >= 0 ? note_result(call, result) : -1;
      if (made < 0) return result;
      note_programs_descriptor(made);
      if (call.number != SYS_dup2 && call.number != SYS_dup3 && call.number != SYS_fcntl) keep_clear_of(made);
      return result;
    }
    // Another thread may have had one open for a moment, under this lock.
    const Locked locked(process_lock);
    const int before = count_private_under_limit();
    if (before > 0) give_up_descriptors(-1);
    if (count_private_under_limit() == before && private_attempts() == attempts_before) return result;
  }
}

long make_descriptors(const Call& call) {
  return make_descriptors(call, in_programs_turn<front::block>);
}

void make_room_for_descriptors(size_t count) {
  if (!may_be_near_limit()) return;
  const Locked locked(process_lock);
  if (count_private_under_limit() > 0 && !has_free_numbers(count)) give_up_descriptors(-1);
}

long change_descriptor_limit(const Call& call) {
  rlimit old{};
  sys(SYS_prlimit64, 0, RLIMIT_NOFILE, nullptr, &old);
  const long result = make(call);
  review_reserved_numbers();
  if (const long last = word(old.rlim_cur) - 1; result == 0 && has_program_reached(last)) keep_clear_of(last);
  return result;
}

void make_room_for_one_descriptor() {
  if (may_be_at_limit())
    make_descriptors({}, [](const Call&) { return lowest_free_number() != -EMFILE ? kPass : -EMFILE; });
}

long open_socket(const Call& call) {
  const int domain = static_cast<int>(call.arg[0]);
  const int protocol = static_cast<int>(call.arg[2]);
  pin_all_for_socket(domain, protocol);
  const long descriptor = make_descriptors(call, in_programs_turn<make>);
  const bool tcp = (domain == AF_INET || domain == AF_INET6) && (protocol == 0 || protocol == IPPROTO_TCP) &&
                   (static_cast<int>(call.arg[1]) & ~(SOCK_NONBLOCK | SOCK_CLOEXEC)) == SOCK_STREAM;
  if (descriptor < 0 || !tcp) return descriptor;
  follow_new_socket(descriptor, Holders::Start::kMadeToDial);
  return descriptor;
}

// A listener that came from another program is followed from its first connection on.
long accept_socket(const Call& call) {
  const Socket* listener = socket_at(call.arg[0]);
  const bool may_sleep = listener == nullptr || !listener->in.nonblocking;
  return follow_accepted(may_sleep ? make_descriptors(call, front::block) : make_descriptors(call),
                         static_cast<int>(call.arg[0]));
}

long follow_accepted(long descriptor, int listening) {
  if (descriptor < 0) return descriptor;
  note_new_number(descriptor);
  note_programs_descriptor(descriptor);
  keep_clear_of(descriptor);
  if (file_at(listening) == nullptr) adopt_socket(listening);
  const Socket* listener = socket_at(listening);
  // Another thread may have closed the listener meanwhile.
  if (listener == nullptr && state_if_tcp(static_cast<int>(descriptor)) == 0) return descriptor;
  follow_new_socket(descriptor, Holders::Start::kMadeHere, listener);
  offer_if_eager(descriptor);
  return descriptor;
}

long open_epoll_set(const Call& call) {
  const long descriptor = make_descriptors(call, in_programs_turn<make>);
  if (descriptor < 0) return descriptor;
  const Locked locked(process_lock);
  const bool wanted = process_barrier() == Reason::kNone && make_room_in_table(static_cast<int>(descriptor));
  if (EpollSet* set = wanted ? new_epoll_set() : nullptr) {
    follow(as_file(*set), Kind::kEpoll, static_cast<int>(descriptor));
    choose_path(*set);
  }
  return descriptor;
}

long connect_socket(const Call& call) {
  sockaddr_in6 address{};
  const auto size = static_cast<size_t>(std::clamp<int>(static_cast<int>(call.arg[2]), 0, sizeof address));
  if (size >= sizeof(sa_family_t) && copy_from_outside(&address, pointer<void>(call.arg[1]), size) &&
      address.sin6_family == AF_UNSPEC) {
    return disconnect(call);
  }
  if (const long error = end_connection_before_redial(static_cast<int>(call.arg[0]))) return error;
  const long result = front::block(call);
  if (result == -ECONNABORTED) return after_direct_error(call, result);
  if (result != 0 && result != -EINPROGRESS) return result;
  if (Socket* socket = socket_at(call.arg[0])) {
    forget_earlier_failure(*socket);
  }
  offer_if_eager(call.arg[0]);
  return result;
}

Socket* adopt_socket(int descriptor) {
  constexpr uint8_t kListening = 10;
  const uint8_t state = state_if_tcp(descriptor);
  if (state == 0) return nullptr;
  front::catch_all_calls();
  const uint64_t cookie = cookie_of(descriptor);
  const Locked locked(process_lock);
  if (Socket* known = follow_if_known(descriptor, cookie)) return known;
  Socket* socket = follow_socket(descriptor, cookie, Holders::Start::kFromOutside);
  if (socket == nullptr) return nullptr;
  if (state == static_cast<uint8_t>(TcpState::kClosed)) {
    learn_own_name(*socket, descriptor);
    if ((poll_now(descriptor, 0) & POLLERR) == 0) learn_of_relatives_error(*socket);
  }
  if (state != kListening) return note_opening(*socket, false), socket;
  load_read_options(*socket);
  advance(*socket, Event::kListen);
  return socket;
}

bool adopt_duplicate(int descriptor) {
  const Locked locked(process_lock);  // or another thread could give the number to another file
  return !is_a(File::Kind::kPrivate, descriptor) &&
         follow_if_known(descriptor, cookie_of(descriptor)) != nullptr;
}

void examine_foreign_file(int descriptor) {
  // Finding a file's name takes far longer than this.
  struct statfs system {};
  if (sys(SYS_fstatfs, descriptor, &system) != 0 || system.f_type == SOCKFS_MAGIC ||
      system.f_type == SYSFS_MAGIC)
    pin_all_for_file(descriptor);
  if (system.f_type != ANON_INODE_FS_MAGIC) return;
  if (is_epoll_set(descriptor)) note_foreign_epoll_set();
  if (is_io_uring(descriptor)) keep_process_on_tcp(Reason::kIoUring);
}

}  // namespace nearwire::guest
