// Times the ways of catching a system call. Each answers read(kRing) with 1 without doing any work, so the
// time is the cost of interception alone. getppid stands for the calls that are of no interest.
//
// Usage: ways none|dispatch|trap|notify. With `none`, whatever was loaded from outside does the catching.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <cstddef>
#include <cstdio>
#include <cstdlib>
#include <future>
#include <string_view>
#include <thread>

namespace {

constexpr int kRing = 1000;

void check(bool succeeded, const char* what) {
  if (succeeded) return;
  std::perror(what);
  std::exit(1);
}

// Syscall User Dispatch lets calls through by the address that they come from, not by their number.
extern "C" void allowed_begin(), allowed_end(), allowed_sigreturn();
extern "C" long allowed_call(long number);
asm(R"(
allowed_begin:
allowed_call: mov %rdi, %rax; syscall; ret
allowed_sigreturn: mov $15, %eax; syscall; hlt
allowed_end:
)");

void on_sigsys(int /*signal*/, siginfo_t* info, void* context) {
  greg_t* registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  registers[REG_RAX] = info->si_syscall == SYS_read ? 1 : allowed_call(info->si_syscall);
}

void catch_sigsys() {
  constexpr long kRestorer = 0x04000000;
  const long action[] = {reinterpret_cast<long>(on_sigsys), SA_SIGINFO | kRestorer,
                         reinterpret_cast<long>(allowed_sigreturn), 0};
  check(syscall(SYS_rt_sigaction, SIGSYS, action, nullptr, 8) == 0, "rt_sigaction");
}

char selector = SYSCALL_DISPATCH_FILTER_ALLOW;

void use_dispatch() {
  catch_sigsys();
  const auto begin = reinterpret_cast<long>(allowed_begin);
  const long size = reinterpret_cast<long>(allowed_end) - begin;
  check(prctl(PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_ON, begin, size, &selector) == 0, "prctl");
}

int filter_reads(unsigned action, unsigned flags) {
  sock_filter rules[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_read, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, action),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  };
  const sock_fprog program = {std::size(rules), rules};
  check(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0, "prctl");
  const long result = syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &program);
  check(result >= 0, "seccomp");
  return static_cast<int>(result);
}

void supervise(std::future<int> promised) {
  const int listener = promised.get();
  for (seccomp_notif request = {}; ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &request) == 0; request = {}) {
    seccomp_notif_resp response = {.id = request.id, .val = 1, .error = 0, .flags = 0};
    ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &response);
  }
}

// The best of many short rounds, since other work only ever adds time.
template <typename Call>
double nanoseconds(Call call) {
  constexpr int kCalls = 500;
  double best = 1e9;
  for (int round = 0; round < 100; ++round) {
    const auto start = std::chrono::steady_clock::now();
    __atomic_store_n(&selector, SYSCALL_DISPATCH_FILTER_BLOCK, __ATOMIC_SEQ_CST);
    for (int done = 0; done < kCalls; ++done) call();
    __atomic_store_n(&selector, SYSCALL_DISPATCH_FILTER_ALLOW, __ATOMIC_SEQ_CST);
    const std::chrono::duration<double, std::nano> took = std::chrono::steady_clock::now() - start;
    best = std::min(best, took.count() / kCalls);
  }
  return best;
}

}  // namespace

int main(int count, char** arguments) {
  const std::string_view way = count > 1 ? arguments[1] : "none";
  if (way == "dispatch") use_dispatch();
  if (way == "trap") {
    catch_sigsys();
    filter_reads(SECCOMP_RET_TRAP, 0);
  }
  if (way == "notify") {
    std::promise<int> listener;
    std::thread(supervise, listener.get_future()).detach();
    listener.set_value(filter_reads(SECCOMP_RET_USER_NOTIF, SECCOMP_FILTER_FLAG_NEW_LISTENER));
  }
  char byte = 0;
  long result = 0;
  const double caught = nanoseconds([&] { result = read(kRing, &byte, 1); });
  std::printf("read %.0f ns (gave %ld), getppid %.0f ns\n", caught, result, nanoseconds(getppid));
}
