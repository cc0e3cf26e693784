#include "front/common/sandbox.hpp"

#include <fcntl.h>
#include <linux/futex.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "front/common/system.hpp"
#include "front/common/text.hpp"
#include "guest/sys/front.hpp"

namespace nearwire::front {
namespace {

// The build collects these from the source.
constexpr short kOwnCalls[] = {
#include "own_calls.inc"
};
// Home cores need these, and nothing else does.
constexpr short kAffinityCalls[] = {SYS_sched_getaffinity, SYS_sched_setaffinity, SYS_sched_getattr,
                                    SYS_sched_setattr, SYS_tgkill};
// The guest does without these if they are refused, or makes them only where the program has asked for the
// same.
constexpr short kOptionalCalls[] = {
    SYS_kcmp,         SYS_process_vm_readv, SYS_close_range,     SYS_munlock,         SYS_mlock2,
    SYS_mkdir,        SYS_fchmod,           SYS_renameat,        SYS_unlinkat,        SYS_pipe2,
    SYS_vmsplice,     SYS_recvmmsg,         SYS_get_robust_list, SYS_set_robust_list, SYS_timer_create,
    SYS_timer_settime};
// These are made by the trial itself, only for the program, only in a child that may die, or with no filter.
constexpr short kUntriedCalls[] = {SYS_clone,  SYS_exit, SYS_exit_group, SYS_execve,
                                   SYS_ptrace, SYS_bpf,  SYS_getresuid,  SYS_getresgid};

enum class Verdict : uint8_t { kUnknown, kForbids, kForbidsAffinity, kAllows };
Verdict verdict;

int number_in(std::string_view digits) {
  int number = 0;
  std::from_chars(digits.begin(), digits.end(), number);
  return number;
}

struct Ids {
  uint32_t real = 0;
  uint32_t effective = 0;

  void read(std::string_view list) {
    for (uint32_t* id : {&real, &effective}) {
      const std::string_view digits = take_until(list, "\t");
      std::from_chars(digits.begin(), digits.end(), *id);
    }
  }
};

// The status file takes as long as fifty system calls. These two spare most readings of it.
bool began_alone_and_unfiltered;
bool is_unfiltered;  // and the guest would see a filter come

// The parts of a process's status file that matter here.
struct Status {
  bool has_one_thread = false;
  int filters = -1;  // if it cannot be told
  int table_size = 0;
  Ids user;
  Ids group;

  Status() {
    if (uint32_t saved = 0; is_unfiltered) {
      filters = 0;
      sys(SYS_getresuid, &user.real, &user.effective, &saved);
      sys(SYS_getresgid, &group.real, &group.effective, &saved);
      return;
    }
    for (Lines lines("/proc/self/status"); lines.next();) {
      std::string_view value = lines.text();
      const std::string_view name = take_until(value, "\t");
      if (name == "Name:") filters = 0;  // for a kernel that was built without seccomp
      if (name == "Uid:") user.read(value);
      if (name == "Gid:") group.read(value);
      if (name == "FDSize:") table_size = number_in(value);
      if (name == "Threads:") has_one_thread = value == "1";
      if (name == "Seccomp_filters:") filters = number_in(value);
    }
  }
};

// How many filters kTrialVariable covers.
int assurance_in(char* const* environment) {
  const char* value = value_in(environment, kTrialVariable);
  return value != nullptr ? number_in(value) : 0;
}

bool covers(int assured, int filters) {
  return filters == 0 || (filters > 0 && filters == assured);
}

int assurance;

bool may_read_counter() {
  int state = PR_TSC_ENABLE;
  sys(SYS_prctl, PR_GET_TSC, &state, 0, 0, 0);
  return state == PR_TSC_ENABLE;
}

bool is_kernels(long result) {
  return result >= 0 || result == -EBADF || result == -EINVAL || result == -EFAULT || result == -ESRCH;
}

// With arguments that the kernel rejects, since a filter acts first. Any error but the kernel's for those is
// the filter's.
bool passes_filter(long number, long first = -1) {
  // systemd refuses these for a protection or a mode that Nearwire never asks for.
  constexpr short kTakeModes[] = {SYS_mmap, SYS_mprotect, SYS_open, SYS_openat};
  const long rest = std::ranges::count(kTakeModes, number) != 0 ? 0 : -1;
  const long result = sys(number, number == SYS_socket ? AF_UNIX : first,
                          number == SYS_futex ? FUTEX_WAKE : rest, rest, rest, rest, rest);
  return is_kernels(result);
}

// A filter may refuse only some operations. Nothing else would show that a wake-up has failed.
bool wake_ups_pass() {
  constexpr int kOperations[] = {FUTEX_WAIT, FUTEX_WAIT_PRIVATE, FUTEX_WAKE, FUTEX_WAKE_PRIVATE};
  return is_kernels(sys(SYS_shutdown, -1, SHUT_RD)) && is_kernels(sys(SYS_shutdown, -1, SHUT_RDWR)) &&
         std::ranges::all_of(kOperations, [](int operation) {
           return is_kernels(sys(SYS_futex, -1, operation, 1)) &&
                  is_kernels(sys(SYS_futex, -1, operation, INT32_MAX));
         });
}

// A filter may also refuse only some descriptors, and the guest keeps its own at high numbers. A bell is
// tried at each number that they usually take. Only a child may do this, since it closes them first.
bool descriptors_pass() {
  constexpr long kUsualEnd = 4096 + 640;
  constexpr long kEnd = 1L << 20;
  constexpr short kCalls[] = {SYS_shutdown,  SYS_close,      SYS_fcntl,      SYS_fstat,
                              SYS_read,      SYS_write,      SYS_connect,    SYS_sendto,
                              SYS_recvfrom,  SYS_sendmsg,    SYS_recvmsg,    SYS_ioctl,
                              SYS_epoll_ctl, SYS_epoll_wait, SYS_getsockopt, SYS_setsockopt};
  const bool are_closed = sys(SYS_close_range, 0, kEnd, 0) == 0;
  const auto is_free = [are_closed](long descriptor) {
    return are_closed || (sys(SYS_close, descriptor), sys(SYS_fcntl, descriptor, F_GETFD) == -EBADF);
  };
  for (long descriptor = 3; descriptor < kUsualEnd; ++descriptor) {
    if (!is_free(descriptor) || sys(SYS_shutdown, descriptor, SHUT_RD) != -EBADF) return false;
  }
  for (long descriptor = 3; descriptor < kEnd; descriptor += descriptor / 2) {
    const auto passes = [descriptor](long number) { return passes_filter(number, descriptor); };
    if (!is_free(descriptor) || !std::ranges::all_of(kCalls, passes)) return false;
  }
  return true;
}

bool calls_pass(bool with_affinity) {
  return wake_ups_pass() && descriptors_pass() &&
         std::ranges::all_of(kOwnCalls, [with_affinity](long number) {
           const bool is_for_affinity = std::ranges::count(kAffinityCalls, number) != 0;
           if (std::ranges::count(kUntriedCalls, number) != 0 || (is_for_affinity && !with_affinity))
             return true;
           return passes_filter(number) || is_for_affinity || std::ranges::count(kOptionalCalls, number) != 0;
         });
}

// Returns the id of a child that exits with `work()`, or an error. With CLONE_VM it runs on this stack, so
// the flags must then have CLONE_VFORK too.
template <typename Work>
long start_child(long flags, Work work) {
  void (*run)(Work*) = [](Work* given) { sys(SYS_exit_group, (*given)()); };
  long result = SYS_clone;
  asm volatile(
      "syscall; test %%rax, %%rax; jnz 1f; sub $128, %%rsp; and $-16, %%rsp; mov %[work], %%rdi; call "
      "*%[run]; ud2; 1:"
      : "+a"(result)
      : "D"(flags), "S"(0L), [work] "d"(&work), [run] "b"(run)
      : "rcx", "r11", "memory", "cc");
  return result;
}

// Whether `test` returns true in a child process. The child sends no signal when it ends, and runs no
// handler.
template <typename Test>
bool holds_in_child(long flags, Test test) {
  const uint64_t all = ~uint64_t{0};
  uint64_t mask = 0;
  sys(SYS_rt_sigprocmask, SIG_SETMASK, &all, &mask, sizeof mask);
  const long child = start_child(flags, [&] { return test() ? 0 : 1; });
  int status = -1;
  if (child > 0) sys(SYS_wait4, child, &status, __WCLONE, nullptr);
  sys(SYS_rt_sigprocmask, SIG_SETMASK, &mask, nullptr, sizeof mask);
  return status == 0;
}

bool calls_pass_in_child(bool with_affinity) {
  return holds_in_child(0, [with_affinity] {
    sys(SYS_prctl, PR_SET_DUMPABLE, 0, 0, 0, 0);  // so that it leaves no core file
    return calls_pass(with_affinity);
  });
}

using Label = Text<512>;

Label label_of(std::string_view process) {
  return Label().read_file((Text<64>() << "/proc/" << process << "/attr/current").text());
}

// A traced child stops after its exec and before the program's first instruction, and is killed there. It is
// also killed if this process should die first.
Label label_after_executing(const char* program, long flags) {
  const long child = start_child(flags | SIGCHLD, [program] {
    const char* const arguments[] = {program, nullptr};
    const uint64_t trap = uint64_t{1} << (SIGTRAP - 1);
    sys(SYS_rt_sigprocmask, SIG_UNBLOCK, &trap, nullptr, sizeof trap);
    sys(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL, 0, 0, 0);
    if (sys(SYS_ptrace, PTRACE_TRACEME, 0, 0, 0) == 0) sys(SYS_execve, program, arguments, arguments + 1);
    return 1;
  });
  int status = 0;
  if (child < 0 || sys(SYS_wait4, child, &status, 0, nullptr) != child || !WIFSTOPPED(status)) return {};
  const Label label = label_of((Text<32>() << child).view());
  sys(SYS_kill, child, SIGKILL);
  sys(SYS_wait4, child, &status, 0, nullptr);
  return label;
}

Verdict judge_filter() {
  if (verdict != Verdict::kUnknown) return verdict;
  const Status status;
  if (status.filters == 0) return verdict = Verdict::kAllows;
  if (!covers(assurance, status.filters)) return verdict = Verdict::kForbids;
  if (calls_pass_in_child(true)) return verdict = Verdict::kAllows;
  return verdict = calls_pass_in_child(false) ? Verdict::kForbidsAffinity : Verdict::kForbids;
}

}  // namespace

void note_assurance(char* const* environment) {
  constexpr std::string_view kYes = "yes";
  if (auto* value = const_cast<char*>(value_in(environment, kTrialVariable));
      value != nullptr && value == kYes) {
    int filters = std::max(Status().filters, 0);
    for (size_t place = kYes.size(); place-- > 0; filters /= 10)
      value[place] = static_cast<char>('0' + filters % 10);
  }
  assurance = assurance_in(environment);
}

Beginnings read_beginnings() {
  const Status status;
  began_alone_and_unfiltered = status.has_one_thread && status.filters == 0;
  return {status.filters, status.has_one_thread ? status.table_size : 0};
}

bool may_start_guest(const Beginnings& beginnings) {
  return beginnings.filters == 0 ? may_read_counter() : covers(assurance, beginnings.filters);
}

bool may_start_guest(char* const* environment) {
  return covers(assurance_in(environment), Status().filters);
}

bool may_catch_calls(bool is_starting) {
  if (!is_starting || !began_alone_and_unfiltered) {
    const Status status;
    if (!status.has_one_thread) return false;
    if (status.filters != 0) return filter_allows_guest();
  }
  verdict = Verdict::kAllows;
  return is_unfiltered = may_read_counter();
}

void expect_filter() {
  is_unfiltered = false;
}

bool filter_allows_guest() {
  return judge_filter() != Verdict::kForbids && may_read_counter();
}

bool gains_privileges(const char* program) {
  struct stat file = {};
  sys(SYS_newfstatat, AT_FDCWD, program, &file, 0);
  const Status own;
  if (((file.st_mode & S_ISUID) != 0 ? file.st_uid : own.user.effective) != own.user.real ||
      ((file.st_mode & S_ISGID) != 0 ? file.st_gid : own.group.effective) != own.group.real)
    return true;
  const bool may_ask = own.filters == 0 || (covers(assurance, own.filters) && verdict > Verdict::kForbids);
  return own.user.real != 0 && may_ask && sys(SYS_getxattr, program, "security.capability", 0, 0) >= 0;
}

// A profile may forbid reading the label. SELinux says "kernel" until a policy has been loaded.
bool keeps_security_label(const char* program) {
  if (OpenFile("/proc/thread-self/attr/current").descriptor() == -EACCES) return false;
  const Label own = label_of("thread-self");
  if (own.view().empty() || own.view().starts_with("kernel")) return true;
  // A large process is slow to copy. But before Linux 5.16, a filter that kills a child kills all that share
  // its memory.
  const long flags = Status().filters == 0 ? CLONE_VM | CLONE_VFORK : 0;
  return holds_in_child(flags, [&] { return label_after_executing(program, flags).view() == own.view(); });
}

bool filter_allows_affinity() {
  return verdict == Verdict::kAllows;
}

}  // namespace nearwire::front
