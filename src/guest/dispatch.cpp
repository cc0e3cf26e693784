// Which part of the guest takes which system call. `rule_for` is the whole list, and also decides which of
// the program's `syscall` instructions are redirected.
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/nsfs.h>
#include <linux/seccomp.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>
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
#include "guest/process/following.hpp"
#include "guest/process/kernel_users.hpp"
#include "guest/process/listening.hpp"
#include "guest/process/opening.hpp"
#include "guest/process/passing.hpp"
#include "guest/process/pinning.hpp"
#include "guest/process/taking.hpp"
#include "guest/process/unseen_close.hpp"
#include "guest/process/vfork.hpp"
#include "guest/socket/buffers.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/locks.hpp"
#include "guest/socket/options.hpp"
#include "guest/socket/other_file.hpp"
#include "guest/socket/peers_death.hpp"
#include "guest/socket/resetting.hpp"
#include "guest/socket/splice.hpp"
#include "guest/socket/transfer.hpp"
#include "guest/sys/fault_signals.hpp"
#include "guest/sys/number_reuse.hpp"
#include "guest/sys/proc.hpp"
#include "guest/sys/standard_numbers.hpp"
#include "guest/wait/epoll.hpp"
#include "guest/wait/poll.hpp"
#include "guest/wait/sharing.hpp"

namespace nearwire::guest {
namespace {

using Kind = File::Kind;
using wire::Reason;

using Handler = long (*)(const Call&);

// For a call that acts on sockets or epoll sets.
template <Handler handle, bool kNoticesGoFirst = true>
long attentively(const Call& call) {
  Thread& thread = front::this_thread();
  thread.wait_mask = nullptr;
  if (kNoticesGoFirst || *channel::single_threaded != 0) handle_agent_notices();
  const CatchingFaults catching(thread);
  const long result = handle(call);
  // The call may have posted news. But whatever made it pass must still hold when the program makes it.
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

template <long (*handle)(Socket&, const Call&), int kArgument>
long with_socket(const Call& call) {
  return with<Socket>(Kind::kSocket, call.arg[kArgument], [&](Socket& socket) {
    if (forget_if_closed_lately(socket, call.arg[kArgument])) return kRestart;
    // While this call is still a user, so that a close that lingers is made with no lock held.
    const OnExit ended([&socket] {
      if (!socket.has(Fact::kCloseIsPutOff)) return;
      const Locked locked(process_lock);
      release_if_call_is_over(socket);
    });
    if (socket.is_held_back) note_held_back_call();
    // Only now, since this may sleep, and another thread may then close the descriptor.
    if (*channel::single_threaded == 0) handle_agent_notices();
    if (!begin_holding(socket)) return static_cast<long>(-ENOBUFS);
    const long result = handle(socket, call);
    // No later call would report an error that one of this call's steps has taken.
    const long held = result > 0 && !may_follow_descriptors() ? take_held_error(socket) : 0;
    return held != 0 ? held : result;
  });
}

// For a call on the socket that is this argument.
template <long (*handle)(Socket&, const Call&), int kArgument = 0>
long on_socket(const Call& call) {
  return attentively<with_socket<handle, kArgument>, false>(call);
}

template <long (*if_socket)(Socket&, const Call&), Handler otherwise>
long on_socket_or(const Call& call) {
  return settled_file_at(Kind::kSocket, call.arg[0]) != nullptr ? on_socket<if_socket>(call)
                                                                : otherwise(call);
}

long wait_on_set(const Call& call) {
  return with<File>(Kind::kEpoll, call.arg[0],
                    [&](File& set) { return ring_epoll_wait(as_set(set), call, front::this_thread()); });
}

long set_option_or_repair(Socket& socket, const Call& call) {
  if (static_cast<int>(call.arg[1]) == IPPROTO_TCP && static_cast<int>(call.arg[2]) == TCP_REPAIR) {
    const Locked locked(process_lock);
    socket.holders.disown(socket.descriptor);
  }
  return set_socket_option(socket, call);
}

long shut_down_with_edge(Socket& socket, const Call& call) {
  expect_new_edge(socket);
  return shut_down(socket, call);
}

long judge_direct_end(Socket& socket, const Call& /*call*/) {
  learn_of_taken_error(socket);
  // A read of no bytes gives 0 too.
  const bool has_lost = has_unread_reset(socket.descriptor) && queued_bytes(socket.descriptor, FIONREAD) == 0;
  const long lost = has_lost ? take_unread_reset(socket.descriptor) : 0;
  if (socket.has(Fact::kHadEarlyCall)) settle_at_end(socket);
  const long held = take_held_error(socket);
  if (held == 0 && lost == 0) return error_for_skipped_bytes(socket);
  note_failed_read(socket);
  return held != 0 ? held : lost;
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
  pay_hand_overs();
  return 0;
}

long file_control(const Call& call) {
  const int command = static_cast<int>(call.arg[1]);
  if (command == F_DUPFD || command == F_DUPFD_CLOEXEC) return attentively<duplicate>(call);
  if (command == F_SETLK || command == F_SETLKW) OtherFile::note_lock(static_cast<int>(call.arg[0]));
  if (is_lock_command(command)) return on_socket<lock_below_marks>(call);
  if (command == F_SETFL) return on_socket<set_socket_flags>(call);
  return is_a(Kind::kPrivate, call.arg[0]) ? -EBADF : kPass;
}

// A pseudo-terminal's other end, or a namespace.
bool may_open_by_ioctl(const Call& call) {
  const auto request = static_cast<uint32_t>(call.arg[1]);
  return request == TIOCGPTPEER || request == SIOCGSKNS || _IOC_TYPE(request) == NSIO;
}

long control_file(const Call& call) {
  const bool is_socket = is_a(Kind::kSocket, call.arg[0]);
  if (may_open_by_ioctl(call) && !is_a(Kind::kPrivate, call.arg[0])) return make_descriptors(call);
  if (is_socket) return on_socket<control_socket>(call);
  make_room_for_one_descriptor();
  pin_for_ioctl(call);
  return is_a(Kind::kPrivate, call.arg[0]) ? -EBADF : kPass;
}

long open_file(const Call& call) {
  const long result = make_descriptors(call);
  if (result >= 0) pin_all_for_open(call, static_cast<int>(result));
  return result;
}

long use_file_system(const Call& call) {
  pin_all_for_mount(call);
  return call.number == SYS_mount ? kPass : make_descriptors(call);
}

long open_io_uring(const Call& call) {
  const long result = set_up_io_uring(call);
  if (!in_vfork_child(front::this_thread())) forget_if_closed(result);
  return result;
}

long use_bpf(const Call& call) {
  pin_for_bpf(call);
  return make_descriptors(call);
}

long accept_connection(const Call& call) {
  return may_sleep_past_notices(socket_at(call.arg[0])) ? on_socket<accept_attentively>(call)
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
    keep_on_tcp(static_cast<int>(descriptor), Reason::kUnknownCall);
    give_set_to_kernel(static_cast<int>(descriptor));
  }
  pay_hand_overs();
  return kPass;
}

long end_process(const Call& call) {
  if (static_cast<uint8_t>(call.arg[0]) == 0 && follows_descriptors()) mailbox->has_succeeded.store(1);
  before_exit(Exit::kForGood);
  return kPass;
}

long replace_program(const Call& call) {
  leave_home();
  return execute(call);
}

long ask_about_cores(const Call& call) {
  const int id = static_cast<int>(call.arg[0]);
  const bool reads_own = call.number == SYS_sched_getaffinity && (id == 0 || id == front::this_thread().id);
  reads_own ? step_out() : leave_home();
  return kPass;
}

long enter_sandbox(const Call& call) {
  if (!installs_filter(call)) return call.number == SYS_prctl ? change_rights(call) : kPass;
  keep_process_on_tcp(Reason::kSeccomp);
  leave_home();
  return kPass;
}

// A later kernel may have new ways to use a socket.
constexpr long kNewestKnownCall = 469;  // file_setattr, of Linux 6.17

long pin_for_unknown_call(const Call& call) {
  keep_on_tcp(static_cast<int>(call.arg[0]), Reason::kUnknownCall);
  give_set_to_kernel(static_cast<int>(call.arg[0]));
  pay_hand_overs();
  return kPass;
}

// What makes a call the guest's business. The first five are about descriptors, so a vfork child's go
// elsewhere.
enum class When : uint8_t {
  kFirstHasWord,  // of its arguments
  kFirstOrSecondHasWord,
  kFirstOrThirdHasWord,
  kGuestMayHaveDescriptors,
  kAnyDescriptors,
  kNotSandboxed,
  kAlways,
  kNever,
};

struct Rule {
  When when;
  Handler handle;
};

constexpr Rule rule_for(long number) {
  switch (number) {
    case SYS_read:
    case SYS_readv:
    case SYS_recvfrom:
    case SYS_preadv2:
      return {When::kFirstHasWord, on_socket<receive_into_buffers>};
    case SYS_write:
    case SYS_writev:
    case SYS_sendto:
    case SYS_pwritev2:
      return {When::kFirstHasWord, on_socket<send_from_buffers>};
    case SYS_recvmsg:
      return {When::kAnyDescriptors, on_socket_or<receive_into_buffers, receive_rights>};
    case SYS_recvmmsg:
      return {When::kAnyDescriptors, on_socket_or<receive_messages, receive_rights>};
    case SYS_sendmsg:
      return {When::kAnyDescriptors, on_socket_or<send_from_buffers, attentively<send_rights>>};
    case SYS_sendmmsg:
      return {When::kAnyDescriptors, on_socket_or<send_messages, attentively<send_rights>>};
    case SYS_sendfile:
      return {When::kFirstOrSecondHasWord, on_socket_or<send_file, on_socket<splice_from_socket, 1>>};
    case SYS_splice:
      return {When::kFirstOrThirdHasWord, on_socket_or<splice_from_socket, on_socket<splice_into_socket, 2>>};
    case SYS_io_submit:
      return {When::kAnyDescriptors, submit_io};

    case SYS_epoll_wait:
    case SYS_epoll_pwait:
    case SYS_epoll_pwait2:
      return {When::kFirstHasWord, attentively<wait_on_set>};
    case SYS_epoll_ctl:
      return {When::kFirstOrThirdHasWord, attentively<epoll_control>};
    case SYS_poll:
    case SYS_ppoll:
      return {When::kAnyDescriptors, attentively<poll_descriptors>};
    case SYS_select:
    case SYS_pselect6:
      return {When::kAnyDescriptors, attentively<select_descriptors>};

    case SYS_setsockopt:
      return {When::kFirstHasWord, on_socket<set_option_or_repair>};
    case SYS_getsockopt:
      return {When::kFirstHasWord, on_socket<get_socket_option>};
    case SYS_getpeername:
      return {When::kFirstHasWord, on_socket<get_peer_name>};
    case SYS_getsockname:
      return {When::kFirstHasWord, on_socket<get_own_name>};
    case SYS_ioctl:
      return {When::kAnyDescriptors, control_file};
    case SYS_shutdown:
      return {When::kFirstHasWord, on_socket<shut_down_with_edge>};
    case SYS_listen:
      return {When::kFirstHasWord, on_socket<listen_on>};
    case SYS_connect:
      return {When::kFirstHasWord, connect_socket};
    case SYS_close:
      return {When::kFirstHasWord, close_descriptor};

    case SYS_socket:
      return {When::kAnyDescriptors, open_socket};
    case SYS_accept:
    case SYS_accept4:
      return {When::kAnyDescriptors, accept_connection};
    case SYS_epoll_create:
    case SYS_epoll_create1:
      return {When::kAnyDescriptors, open_epoll_set};
    case SYS_pidfd_getfd:
      return {When::kAnyDescriptors, take_descriptor};
    case SYS_fcntl:
      return {When::kAnyDescriptors, file_control};
    case SYS_dup:
    case SYS_dup2:
    case SYS_dup3:
      return {When::kAnyDescriptors, attentively<duplicate>};
    case SYS_close_range:
      return {When::kAnyDescriptors, attentively<close_descriptors>};
    case SYS_exit_group:
      return {When::kAnyDescriptors, end_process};
    case SYS_open:
    case SYS_openat:
    case SYS_openat2:
    case SYS_creat:
      return {When::kGuestMayHaveDescriptors, open_file};
    case SYS_mount:
    case SYS_fsopen:
      return {When::kGuestMayHaveDescriptors, use_file_system};
    // These may fail for want of the descriptors that the guest has taken.
    case SYS_open_by_handle_at:
    case SYS_open_tree:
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
    case SYS_pidfd_open:
    case SYS_landlock_create_ruleset:
      return {When::kGuestMayHaveDescriptors, make_descriptors};
    case SYS_bpf:
      return {When::kGuestMayHaveDescriptors, use_bpf};

    case SYS_io_uring_setup:
      return {When::kNotSandboxed, open_io_uring};
    case SYS_io_uring_enter:
      return {When::kNotSandboxed, enter_io_uring};
    case SYS_io_uring_register:
      return {When::kNotSandboxed, register_with_io_uring};
    case SYS_unshare:
    case SYS_setns:
    case SYS_landlock_restrict_self:
      return {When::kNotSandboxed, confine};
    case SYS_setuid:
    case SYS_setgid:
    case SYS_setreuid:
    case SYS_setregid:
    case SYS_setresuid:
    case SYS_setresgid:
    case SYS_setfsuid:
    case SYS_setfsgid:
    case SYS_capset:
      return {When::kNotSandboxed, change_rights};
    case SYS_mlockall:
      return {When::kNotSandboxed, lock_all_memory};
    case SYS_setrlimit:
    case SYS_prlimit64:
      return {When::kNotSandboxed, limit_resource};
    case SYS_prctl:
    case SYS_seccomp:
      return {When::kNotSandboxed, enter_sandbox};
    case SYS_sched_getaffinity:
    case SYS_sched_setaffinity:
    case SYS_sched_getscheduler:
    case SYS_sched_setscheduler:
    case SYS_sched_getattr:
    case SYS_sched_setattr:
      return {When::kNotSandboxed, ask_about_cores};
    case SYS_rt_sigaction:
      return {When::kAlways, change_signal_action};
    case SYS_rt_sigtimedwait:
      return {When::kNotSandboxed, wait_for_signal};
    case SYS_execve:
    case SYS_execveat:
      return {When::kAlways, replace_program};
    default:
      return number > kNewestKnownCall ? Rule{When::kFirstHasWord, pin_for_unknown_call}
                                       : Rule{When::kNever, nullptr};
  }
}

bool applies(When when, const Call& call) {
  const auto has_word = [&call](int argument) { return word_at(call.arg[argument]).value != 0; };
  switch (when) {
    case When::kFirstHasWord:
      return has_word(0);
    case When::kFirstOrSecondHasWord:
      return has_word(0) || has_word(1);
    case When::kFirstOrThirdHasWord:
      return has_word(0) || has_word(2);
    case When::kGuestMayHaveDescriptors:
      return (sockets.count() != 0 || program_file >= 0) && !is_sandboxed();
    case When::kAnyDescriptors:
    case When::kNotSandboxed:
      return !is_sandboxed();
    default:
      return when == When::kAlways;
  }
}

}  // namespace

bool intercepts(long number) {
  return rule_for(number).when != When::kNever;
}

bool intercepts_only_on_own_descriptors(long number) {
  return rule_for(number).when == When::kFirstHasWord;
}

long dispatch(const Call& call) {
  const Rule rule = rule_for(call.number);
  if (rule.when <= When::kAnyDescriptors && in_vfork_child(front::this_thread())) {
    if (is_sandboxed()) return kPass;
    if (call.number == SYS_exit_group) leave_sets_in_vfork_child();
    return dispatch_in_vfork_child(call);
  }
  if (!applies(rule.when, call)) return kPass;
  return rule.handle(call);
}

// Libraries probe for seccomp with calls that must fail.
bool installs_filter(const Call& call) {
  if (call.number == SYS_prctl) {
    const int option = static_cast<int>(call.arg[0]);
    return (option == PR_SET_SECCOMP && (call.arg[1] == SECCOMP_MODE_STRICT || call.arg[2] != 0)) ||
           (option == PR_SET_SYSCALL_USER_DISPATCH && call.arg[1] != PR_SYS_DISPATCH_OFF);
  }
  const auto operation = static_cast<uint32_t>(call.arg[0]);
  return call.number == SYS_seccomp &&
         ((operation == SECCOMP_SET_MODE_STRICT && static_cast<uint32_t>(call.arg[1]) == 0) ||
          (operation == SECCOMP_SET_MODE_FILTER && call.arg[2] != 0));
}

bool is_sandboxed() {
  return process_barrier() == Reason::kSeccomp;
}

void pay_wakes(Thread& thread) {
  if (thread.owes_wakes) flush_wakes(thread);
}

[[gnu::hot]] long try_short_wait(const Call& call, Thread& thread) {
  const Word word = word_at(call.arg[0]);
  const bool may_try = word.path() == Path::kSet && !thread.in_vfork &&
                       thread.faults.state >= FaultSignals::kOpen && mailbox->notices.load() == 0;
  return may_try ? ring_epoll_wait(as_set(*word.file()), call, thread) : kSlowPath;
}

long after_direct_transfer(const Call& call, long result) {
  if (result < 0)
    return has_lost_number(static_cast<int>(call.arg[0])) ? result : after_direct_error(call, result);
  add_tcp_bytes(result);
  return result;
}

long after_direct_end(const Call& call) {
  const Socket* socket = socket_at(call.arg[0]);
  if (socket == nullptr || has_lost_number(static_cast<int>(call.arg[0]))) return 0;
  // In this order, since a step holds its error before it ends.
  if (socket->taking_steps.load() == 0 && socket->error.load() == 0 && !socket->has(Fact::kHadEarlyCall) &&
      !socket->holders.may_be_shared() && !has_unread_reset(static_cast<int>(call.arg[0])))
    return 0;
  const long result = on_socket<judge_direct_end>(call);
  return result == kPass ? 0 : result;
}

long after_direct_wait(const Call& call, long result, Thread& thread) {
  const CatchingFaults catching(thread);
  return finish_direct_wait(call, result, thread);
}

}  // namespace nearwire::guest
