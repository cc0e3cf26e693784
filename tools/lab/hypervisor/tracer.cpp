#include "lab/hypervisor/tracer.hpp"

#include <fcntl.h>
#include <linux/rseq.h>
#include <sched.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>

#include "base/error.hpp"
#include "base/files.hpp"

namespace nearwire::lab {
namespace {

constexpr int kSystemCallStop = SIGTRAP | 0x80;

template <typename Address, typename Data>
void trace(int request, pid_t thread, Address address, Data data) {
  if (ptrace(static_cast<__ptrace_request>(request), thread, address, data) >= 0) return;
  if (errno == ESRCH) throw ThreadEnded();
  base::fail_errno("ptrace request {:#x} on thread {}", request, thread);
}

int event_of(int status) {
  return status >> 16;
}

bool at_system_call(int status) {
  return WSTOPSIG(status) == kSystemCallStop;
}

bool at_interruption(int status) {
  return event_of(status) == PTRACE_EVENT_STOP;
}

base::Descriptor open_memory(pid_t thread) {
  return base::open_file(fmt::format("/proc/{}/mem", thread), O_RDWR);
}

void check_transfer(ssize_t result, size_t size) {
  if (result == 0) throw ThreadEnded();
  if (result != static_cast<ssize_t>(size)) base::fail_errno("reaching a traced process's memory");
}

}  // namespace

bool Tracer::hold(pid_t thread) {
  statuses_.erase(thread);
  return ptrace(PTRACE_SEIZE, thread, 0L, 0L) == 0 && ptrace(PTRACE_INTERRUPT, thread, 0L, 0L) == 0;
}

pid_t Tracer::stopped_among(const std::vector<pid_t>& threads) {
  while (collect(WNOHANG)) {
  }
  for (const pid_t thread : threads) {
    if (const auto found = statuses_.find(thread); found != statuses_.end() && WIFSTOPPED(found->second)) {
      statuses_.erase(found);
      return thread;
    }
  }
  return 0;
}

int Tracer::await(pid_t thread) {
  // Any thread's news is collected: a first thread's death is reported only after all the others'.
  while (!statuses_.contains(thread)) {
    if (!collect(0)) throw ThreadEnded();
  }
  const int status = statuses_.extract(thread).mapped();
  if (!WIFSTOPPED(status)) throw ThreadEnded();
  return status;
}

std::optional<int> Tracer::check(pid_t thread) {
  while (collect(WNOHANG)) {
  }
  if (!statuses_.contains(thread)) return {};
  return await(thread);
}

bool Tracer::collect(int flags) {
  int status = 0;
  const pid_t thread = TEMP_FAILURE_RETRY(waitpid(-1, &status, __WALL | flags));
  if (thread > 0) statuses_[thread] = status;
  return thread > 0;
}

void resume(pid_t thread, int request, int status) {
  // With all else blocked, the one signal to pass on is SIGSTOP. The stop takes hold when tracing ends.
  const bool is_signal = event_of(status) == 0 && !at_system_call(status);
  if (is_signal && WSTOPSIG(status) != SIGSTOP) {
    base::fail("a system call made for the lab raised signal {} in thread {}", WSTOPSIG(status), thread);
  }
  trace(request, thread, 0L, is_signal ? long{SIGSTOP} : 0L);
}

uint64_t find_system_call(pid_t thread, uint64_t vdso_start, uint64_t vdso_end) {
  std::string code(vdso_end - vdso_start, '\0');
  check_transfer(pread(open_memory(thread).get(), code.data(), code.size(), static_cast<off_t>(vdso_start)),
                 code.size());
  const size_t offset = code.find("\x0f\x05");
  if (offset == std::string::npos) base::fail("the vDSO of thread {} has no system call instruction", thread);
  return vdso_start + offset;
}

Borrowed::Borrowed(Tracer& tracer, pid_t thread, uint64_t instruction)
    : tracer_(tracer), thread_(thread), instruction_(instruction), memory_(open_memory(thread)) {
  trace(PTRACE_GETREGS, thread_, 0L, &registers_);
  trace(PTRACE_GETSIGMASK, thread_, sizeof signal_mask_, &signal_mask_);
  __ptrace_rseq_configuration area{};
  trace(PTRACE_GET_RSEQ_CONFIGURATION, thread_, sizeof area, &area);
  if (area.rseq_abi_pointer != 0) {
    rseq_field_ = area.rseq_abi_pointer + offsetof(rseq, rseq_cs);
    read(rseq_field_, std::as_writable_bytes(std::span(&rseq_section_, 1)));
  }
  trace(PTRACE_SETOPTIONS, thread_, 0L,
        long{PTRACE_O_TRACESYSGOOD | PTRACE_O_TRACECLONE | PTRACE_O_SUSPEND_SECCOMP | PTRACE_O_EXITKILL});
  const uint64_t all = ~uint64_t{0};
  trace(PTRACE_SETSIGMASK, thread_, sizeof all, &all);
}

Borrowed::~Borrowed() {
  try {
    give_back();
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): it is dead, or PTRACE_O_EXITKILL will
                                     // see to it
  }
}

void Borrowed::give_back() {
  // Stopped in the kernel's signal code, as it was found, it restarts an interrupted call as it would have.
  trace(PTRACE_INTERRUPT, thread_, 0L, 0L);
  run_until(PTRACE_CONT, at_interruption);
  // The kernel forgot the section when the thread ran elsewhere, and must abort it.
  if (rseq_section_ != 0) write(rseq_field_, std::as_bytes(std::span(&rseq_section_, 1)));
  trace(PTRACE_SETREGS, thread_, 0L, &registers_);
  trace(PTRACE_SETSIGMASK, thread_, sizeof signal_mask_, &signal_mask_);
  trace(PTRACE_SETOPTIONS, thread_, 0L, 0L);
}

void Borrowed::run_until(int request, bool (*wanted)(int status)) {
  trace(request, thread_, 0L, 0L);
  for (int status = 0; !wanted(status = tracer_.await(thread_));) {
    if (event_of(status) == PTRACE_EVENT_CLONE) {
      unsigned long child = 0;
      trace(PTRACE_GETEVENTMSG, thread_, 0L, &child);
      started_ = static_cast<pid_t>(child);
    }
    resume(thread_, request, status);
  }
}

uint64_t Borrowed::call(const char* what, const Call& call) {
  user_regs_struct registers = registers_;
  registers.rip = instruction_;
  registers.orig_rax = -1;               // nothing to restart
  registers.eflags &= ~uint64_t{0x100};  // no single step
  registers.rax = call.number;
  registers.rdi = call.arguments[0];
  registers.rsi = call.arguments[1];
  registers.rdx = call.arguments[2];
  registers.r10 = call.arguments[3];
  registers.r8 = call.arguments[4];
  registers.r9 = call.arguments[5];
  constexpr int64_t kRestartNoInterrupt = -513;  // clone's answer when a stop is pending
  int64_t result = kRestartNoInterrupt;
  while (result == kRestartNoInterrupt) {
    trace(PTRACE_SETREGS, thread_, 0L, &registers);
    run_until(PTRACE_SYSCALL, at_system_call);  // its entry
    run_until(PTRACE_SYSCALL, at_system_call);  // its exit
    user_regs_struct after{};
    trace(PTRACE_GETREGS, thread_, 0L, &after);
    result = static_cast<int64_t>(after.rax);
  }
  if (result < 0) {
    throw std::system_error(static_cast<int>(-result), std::generic_category(),
                            fmt::format("{} in thread {}", what, thread_));
  }
  return result;
}

pid_t Borrowed::start_thread(uint64_t code, uint64_t argument) {
  try {
    call("starting a thread",
         {SYS_clone, {CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD | CLONE_SYSVSEM}});
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::resource_unavailable_try_again) throw;
    return 0;
  }
  tracer_.await(started_);
  user_regs_struct registers{};
  trace(PTRACE_GETREGS, started_, 0L, &registers);
  registers.rip = code;
  registers.rbx = argument;
  registers.orig_rax = -1;
  trace(PTRACE_SETREGS, started_, 0L, &registers);
  trace(PTRACE_CONT, started_, 0L, 0L);
  return started_;
}

void Borrowed::read(uint64_t address, std::span<std::byte> bytes) const {
  check_transfer(pread(memory_.get(), bytes.data(), bytes.size(), static_cast<off_t>(address)), bytes.size());
}

void Borrowed::write(uint64_t address, std::span<const std::byte> bytes) const {
  check_transfer(pwrite(memory_.get(), bytes.data(), bytes.size(), static_cast<off_t>(address)),
                 bytes.size());
}

}  // namespace nearwire::lab
