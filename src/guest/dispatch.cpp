// Which part of the guest takes which system call.
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>

#include "guest/guest.hpp"
#include "guest/io_uring.hpp"
#include "guest/link/home.hpp"
#include "guest/link/notices.hpp"
#include "guest/link/session.hpp"
#include "guest/link/waking.hpp"
#include "guest/process/closing.hpp"
#include "guest/process/confinement.hpp"
#include "guest/process/exec.hpp"
#include "guest/process/hand_back.hpp"
#include "guest/process/listening.hpp"
#include "guest/process/opening.hpp"
#include "guest/process/passing.hpp"
#include "guest/process/taking.hpp"
#include "guest/process/vfork.hpp"
#include "guest/socket/buffers.hpp"
#include "guest/socket/lost_bytes.hpp"
#include "guest/socket/options.hpp"
#include "guest/socket/splice.hpp"
#include "guest/socket/transfer.hpp"
#include "guest/sys/fault_signals.hpp"
#include "guest/sys/proc.hpp"
#include "guest/wait/epoll.hpp"
#include "guest/wait/poll.hpp"
#include "guest/wait/sharing.hpp"

namespace nearwire::guest {
namespace {

using Kind = File::Kind;
using wire::Reason;

// What makes a call the guest's business.
enum class Trigger {
  kNever,
  kFirstDescriptor,   // its first argument is followed
  kEitherDescriptor,  // its first or second
  kSplice,            // its first or third
  kAnyFile,           // the process has had something followed
  kUnknownRing,       // the process is not yet known to have an io_uring
  kMakesDescriptors,  // it may fail for want of the descriptors that the guest has taken
  kAlways,
};

constexpr Trigger trigger_of(long number) {
  switch (number) {
    case SYS_read:
    case SYS_readv:
    case SYS_recvfrom:
    case SYS_preadv2:
    case SYS_write:
    case SYS_writev:
    case SYS_sendto:
    case SYS_pwritev2:
    case SYS_connect:
    case SYS_listen:
    case SYS_shutdown:
    case SYS_close:
    case SYS_setsockopt:
    case SYS_getsockopt:
    case SYS_getsockname:
    case SYS_ioctl:
    case SYS_epoll_wait:
    case SYS_epoll_pwait:
    case SYS_epoll_pwait2:
      return Trigger::kFirstDescriptor;
    case SYS_open:
    case SYS_openat:
    case SYS_openat2:
    case SYS_creat:
    case SYS_open_by_handle_at:
    case SYS_open_tree:
    case SYS_fsopen:
    case SYS_fsmount:
    case SYS_fspick:
    case SYS_mq_open:
    case SYS_pipe:
    case SYS_pipe2:
    case SYS_socketpair:
    case SYS_eventfd:
    case SYS_eventfd2:
    case SYS_signalfd:
    case SYS_signalfd4:
    case SYS_timerfd_create:
    case SYS_inotify_init:
    case SYS_inotify_init1:
    case SYS_fanotify_init:
    case SYS_memfd_create:
    case SYS_memfd_secret:
    case SYS_userfaultfd:
    case SYS_perf_event_open:
    case SYS_bpf:
    case SYS_pidfd_open:
    case SYS_landlock_create_ruleset:
      return Trigger::kMakesDescriptors;
    case SYS_sendfile:
    case SYS_dup2:
    case SYS_dup3:
      return Trigger::kEitherDescriptor;
    case SYS_splice:
    case SYS_epoll_ctl:
      return Trigger::kSplice;
    case SYS_poll:
    case SYS_ppoll:
    case SYS_select:
    case SYS_pselect6:
    case SYS_sendmsg:
    case SYS_sendmmsg:
    case SYS_close_range:
    case SYS_io_submit:
    case SYS_dup:
    case SYS_fcntl:
    case SYS_unshare:
    case SYS_setns:
    case SYS_landlock_restrict_self:
    case SYS_exit_group:
      return Trigger::kAnyFile;
    case SYS_execve:
    case SYS_execveat:
    case SYS_socket:
    case SYS_accept:
    case SYS_accept4:
    case SYS_epoll_create:
    case SYS_epoll_create1:
    case SYS_recvmsg:
    case SYS_recvmmsg:
    case SYS_rt_sigaction:
    case SYS_prctl:
    case SYS_seccomp:
    case SYS_io_uring_setup:
    case SYS_pidfd_getfd:
    case SYS_sched_getaffinity:
    case SYS_sched_setaffinity:
    case SYS_sched_getscheduler:
    case SYS_sched_setscheduler:
    case SYS_sched_getattr:
    case SYS_sched_setattr:
      return Trigger::kAlways;
    case SYS_io_uring_enter:
    case SYS_io_uring_register:
      return Trigger::kUnknownRing;
    default:
      return Trigger::kNever;
  }
}

template <typename Handle>
long inside(const Call& /*call*/, Handle&& handle) {
  Thread& thread = front::this_thread();
  thread.wait_mask = nullptr;
  handle_agent_notices();
  const CatchingFaults catching(thread);
  const long result = handle();
  // For the news that the call has posted. But whatever made it pass must still hold when the program makes
  // it.
  if (result != kPass) handle_agent_notices();
  return result;
}

template <typename T, typename Handle>
long with(Kind kind, long descriptor, Handle&& handle) {
  File* file = acquire(kind, descriptor);
  if (file == nullptr) return is_a(Kind::kPrivate, descriptor) ? -EBADF : kPass;
  const OnExit released([file] { release(*file); });
  return handle(static_cast<T&>(*file));
}

long on_socket(const Call& call, long descriptor, long (*handle)(Socket&, const Call&)) {
  return inside(call, [&] {
    return with<Socket>(Kind::kSocket, descriptor, [&](Socket& socket) {
      for (;;) {
        const long result = handle(socket, call);
        if (result != kHandBackFirst) return result;
        pin_to_kernel(socket, Reason::kSocketOption);
      }
    });
  });
}

long on_socket(const Call& call, long (*handle)(Socket&, const Call&)) {
  return on_socket(call, call.arg[0], handle);
}

long set_option_or_repair(Socket& socket, const Call& call) {
  if (static_cast<int>(call.arg[1]) == IPPROTO_TCP && static_cast<int>(call.arg[2]) == TCP_REPAIR)
    socket.holders.disown(socket.descriptor);
  return set_socket_option(socket, call);
}

long epoll_control(const Call& call) {
  const File* target = file_at(call.arg[2]);
  const Kind kind = target != nullptr ? target->kind : Kind::kFree;
  if (kind == Kind::kPrivate) return -EBADF;
  Controlled controlled{0, true};
  long result = with<File>(Kind::kEpoll, call.arg[0], [&](File& set) {
    const auto control = [&](File* file) {
      return (controlled = control_epoll(as_set(set), file, call)).result;
    };
    return kind == Kind::kFree ? control(nullptr)
                               : with<File>(kind, call.arg[2], [&](File& file) { return control(&file); });
  });
  if (result == kPass) result = make(call);
  if (result != 0 || !controlled.is_unheard) return result;
  // Whoever waits on this set sees the kernel alone.
  if (kind == Kind::kSocket) keep_on_tcp(static_cast<int>(call.arg[2]), Reason::kShared);
  give_set_to_kernel(static_cast<int>(call.arg[2]));
  pay_hand_backs();
  return 0;
}

long file_control(const Call& call) {
  const int command = static_cast<int>(call.arg[1]);
  if (command == F_DUPFD || command == F_DUPFD_CLOEXEC) return inside(call, [&] { return duplicate(call); });
  if (command == F_SETFL) return on_socket(call, set_socket_flags);
  return is_a(Kind::kPrivate, call.arg[0]) ? -EBADF : kPass;
}

long accept_connection(const Call& call) {
  return may_sleep_past_notices(socket_at(call.arg[0])) ? on_socket(call, accept_attentively)
                                                        : accept_socket(call);
}

long submit_io(const Call& call) {
  for (long index = 0; index < call.arg[1]; ++index) {
    const iocb* request = nullptr;
    uint32_t descriptor = 0;
    if (!copy_from_outside(static_cast<void*>(&request), pointer<iocb*>(call.arg[2]) + index,
                           sizeof(void*)) ||
        !copy_from_outside(&descriptor, &request->aio_fildes, sizeof descriptor)) {
      break;
    }
    keep_on_tcp(static_cast<int>(descriptor), Reason::kRawSystemCalls);
  }
  return kPass;
}

long dispatch_on_files(const Call& call) {
  const bool first_is_socket = is_a(Kind::kSocket, call.arg[0]);
  switch (call.number) {
    case SYS_recvmsg:
      return first_is_socket ? on_socket(call, receive_into_buffers) : receive_rights(call);
    case SYS_read:
    case SYS_readv:
    case SYS_recvfrom:
    case SYS_preadv2:
      return on_socket(call, receive_into_buffers);
    case SYS_sendmsg:
      return first_is_socket ? on_socket(call, send_from_buffers)
                             : inside(call, [&] { return send_rights(call); });
    case SYS_write:
    case SYS_writev:
    case SYS_sendto:
    case SYS_pwritev2:
      return on_socket(call, send_from_buffers);
    case SYS_recvmmsg:
      return first_is_socket ? on_socket(call, receive_messages) : receive_rights(call);
    case SYS_sendmmsg:
      return first_is_socket ? on_socket(call, send_messages)
                             : inside(call, [&] { return send_rights(call); });
    case SYS_sendfile:
      return first_is_socket ? on_socket(call, send_file) : on_socket(call, call.arg[1], splice_from_socket);
    case SYS_splice:
      return first_is_socket ? on_socket(call, splice_from_socket)
                             : on_socket(call, call.arg[2], splice_into_socket);
    case SYS_epoll_wait:
    case SYS_epoll_pwait:
    case SYS_epoll_pwait2:
      return inside(call, [&] {
        return with<File>(Kind::kEpoll, call.arg[0], [&](File& set) {
          return ring_epoll_wait(as_set(set), call, front::this_thread());
        });
      });
    case SYS_epoll_ctl:
      return inside(call, [&] { return epoll_control(call); });
    case SYS_poll:
    case SYS_ppoll:
      return inside(call, [&] { return poll_descriptors(call); });
    case SYS_select:
    case SYS_pselect6:
      return inside(call, [&] { return select_descriptors(call); });
    case SYS_setsockopt:
      return on_socket(call, set_option_or_repair);
    case SYS_getsockopt:
      return on_socket(call, get_socket_option);
    case SYS_getsockname:
      return on_socket(call, get_own_name);
    case SYS_ioctl:
      return on_socket(call, control_socket);
    case SYS_shutdown:
      return on_socket(call, shut_down);
    case SYS_listen:
      return on_socket(call, listen_on);
    case SYS_fcntl:
      return file_control(call);
    case SYS_dup:
    case SYS_dup2:
    case SYS_dup3:
      return inside(call, [&] { return duplicate(call); });
    case SYS_close_range:
      return inside(call, [&] { return close_descriptors(call); });
    case SYS_close:
      return close_descriptor(call);
    case SYS_connect:
      return connect_socket(call);
    case SYS_socket:
      return open_socket(call);
    case SYS_accept:
    case SYS_accept4:
      return accept_connection(call);
    case SYS_epoll_create:
    case SYS_epoll_create1:
      return open_epoll_set(call);
    case SYS_io_submit:
      return submit_io(call);
    case SYS_pidfd_getfd:
      return take_descriptor(call);
    case SYS_exit_group:
      before_exit();
      return kPass;
    default:
      return kPass;
  }
}

}  // namespace

bool intercepts(long number) {
  return trigger_of(number) != Trigger::kNever;
}

// Libraries probe for seccomp with calls that must fail.
bool installs_filter(const Call& call) {
  if (call.number == SYS_prctl) {
    return static_cast<int>(call.arg[0]) == PR_SET_SECCOMP &&
           (call.arg[1] == SECCOMP_MODE_STRICT || call.arg[2] != 0);
  }
  const auto operation = static_cast<uint32_t>(call.arg[0]);
  return call.number == SYS_seccomp &&
         ((operation == SECCOMP_SET_MODE_STRICT && static_cast<uint32_t>(call.arg[1]) == 0) ||
          (operation == SECCOMP_SET_MODE_FILTER && call.arg[2] != 0));
}

bool intercepts_only_on_own_descriptors(long number) {
  return trigger_of(number) == Trigger::kFirstDescriptor;
}

bool is_sandboxed() {
  return process_barrier() == Reason::kSeccomp;
}

void pay_wakes(Thread& thread) {
  if (thread.owes_wakes) flush_wakes(thread);
}

long try_short_wait(const Call& call, Thread& thread) {
  const Word word = word_at(call.arg[0]);
  const bool may_try = word.path() == Path::kSet && !thread.in_vfork &&
                       thread.faults.state >= FaultSignals::kOpen && mailbox->notices.load() == 0;
  return may_try ? ring_epoll_wait(as_set(*word.file()), call, thread) : kSlowPath;
}

long after_direct_transfer(const Call& call, long result, Thread& thread) {
  if (result < 0) return after_direct_error(call, result);
  add_tcp_bytes(result);
  if (thread_number() < kOwnShards) thread.tcp_bytes_at = &totals().tcp_bytes;
  return result;
}

long after_direct_wait(const Call& call, long result, Thread& thread) {
  const CatchingFaults catching(thread);
  return finish_direct_wait(call, result, thread.direct_wait_began);
}

static bool concerns(const Call& call) {
  switch (trigger_of(call.number)) {
    case Trigger::kFirstDescriptor:
      return file_at(call.arg[0]) != nullptr;
    case Trigger::kEitherDescriptor:
      return file_at(call.arg[0]) != nullptr || file_at(call.arg[1]) != nullptr;
    case Trigger::kSplice:
      return file_at(call.arg[0]) != nullptr || file_at(call.arg[2]) != nullptr;
    case Trigger::kMakesDescriptors:
      return sockets.count() != 0 && process_barrier() != Reason::kSeccomp;
    case Trigger::kAnyFile:
      return signals_taken_over() && process_barrier() != Reason::kSeccomp;
    case Trigger::kUnknownRing:
      return process_barrier() != Reason::kIoUring && process_barrier() != Reason::kSeccomp;
    case Trigger::kAlways:
      return call.number == SYS_rt_sigaction || call.number == SYS_execve || call.number == SYS_execveat ||
             process_barrier() != Reason::kSeccomp;
    default:
      return false;
  }
}

long dispatch(const Call& call) {
  if (!concerns(call)) return kPass;
  if (trigger_of(call.number) == Trigger::kMakesDescriptors)
    return in_vfork_child(front::this_thread()) ? kPass : make_descriptors(call);
  switch (call.number) {
    case SYS_rt_sigaction:
      return change_signal_action(call);
    case SYS_execve:
    case SYS_execveat:
      leave_home();
      return execute(call);
    case SYS_sched_getaffinity:
    case SYS_sched_setaffinity:
    case SYS_sched_getscheduler:
    case SYS_sched_setscheduler:
    case SYS_sched_getattr:
    case SYS_sched_setattr:
      leave_home();
      return kPass;
    case SYS_unshare:
    case SYS_setns:
    case SYS_landlock_restrict_self:
      return confine(call);
    case SYS_prctl:
    case SYS_seccomp:
      if (!installs_filter(call)) return kPass;
      keep_process_on_tcp(Reason::kSeccomp);
      leave_home();
      return kPass;
    case SYS_io_uring_setup:
      return set_up_io_uring(call);
    case SYS_io_uring_enter:
      return enter_io_uring(call);
    case SYS_io_uring_register:
      return register_with_io_uring(call);
    default:
      return in_vfork_child(front::this_thread()) ? dispatch_in_vfork_child(call) : dispatch_on_files(call);
  }
}

}  // namespace nearwire::guest
