#include "agent/local/rousing.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/user.h>
#include <sys/wait.h>

#include <algorithm>
#include <filesystem>
#include <list>
#include <thread>

#include "agent/common/mapped_file.hpp"
#include "agent/local/sleeping_call.hpp"
#include "agent/processes/process.hpp"
#include "protocol/wire/mailbox.hpp"
#include "protocol/wire/marks.hpp"
#include "protocol/wire/messages.hpp"
#include "protocol/wire/rousing.hpp"

namespace nearwire::agent {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr uint64_t kSignalBit = uint64_t{1} << (wire::kRousingSignal - 1);

struct ThreadStatus {
  explicit ThreadStatus(const Process& thread) : text(thread.read("status")) {}

  [[nodiscard]] const char* field(const std::string& name) const {
    const size_t at = text.find("\n" + name + ":\t");
    return at == std::string::npos ? "" : text.c_str() + at + name.size() + 3;
  }
  [[nodiscard]] uint64_t mask(const std::string& name) const {
    return std::strtoull(field(name), nullptr, 16);
  }
  // Another signal that is on its way must still interrupt the call.
  [[nodiscard]] bool takes_only_ours() const {
    const uint64_t open = ~mask("SigBlk");
    return (mask("SigCgt") & open & kSignalBit) != 0 && ((mask("SigPnd") | mask("ShdPnd")) & open) == 0;
  }

  std::string text;
};

// As the kernel does for a signal that has no handler. Returns the signal that says so, or nothing if the
// thread was not asleep in a call.
std::optional<siginfo_t> wind_call_back(pid_t thread) {
  constexpr int kInstructionBytes = 2;
  user_regs_struct registers{};
  if (ptrace(PTRACE_GETREGS, thread, nullptr, &registers) != 0) return std::nullopt;
  const long error = -static_cast<long>(registers.rax);
  const auto call = static_cast<int>(std::exchange(registers.orig_rax, ~0ULL));
  // A close has done its work, whatever it returns.
  if (call < 0 || call == SYS_close ||
      (error != EINTR && (error < wire::kIfHandlerAsks || error > wire::kByKernelsRecord)))
    return std::nullopt;
  registers.rax = error == wire::kByKernelsRecord ? SYS_restart_syscall : call;
  registers.rip -= kInstructionBytes;
  registers.r11 = wire::kWoundBack + error;
  if (ptrace(PTRACE_SETREGS, thread, nullptr, &registers) != 0) return std::nullopt;
  return wire::rousing(call, static_cast<int>(error), registers.rip);
}

class TiedProcess {
 public:
  explicit TiedProcess(pid_t pid) : process_(pid) {
    for (const Process::Memfd& memfd : process_.memfds()) {
      if (memfd.name == wire::kMailboxName && !mailbox_)
        mailbox_ = map_foreign_memfd<wire::Mailbox>(process_.open(memfd_ = memfd).get());
    }
  }

  [[nodiscard]] pid_t pid() const { return process_.pid(); }
  // One that has ended, or begun another program, no longer has the mailbox.
  [[nodiscard]] bool is_tied() const {
    return mailbox_ && mailbox_->wire_version == wire::kVersion && mailbox_->is_tied.load() != 0 &&
           process_.open(memfd_);
  }

  // Tries its threads in turn, since the guest may be at work in any. False if it is no use to wait.
  bool rouse(Rousing whom) {
    std::vector<pid_t> asleep;
    bool can_run = false;
    std::error_code gone;
    for (std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", pid()), gone), end;
         task != end; task.increment(gone)) {
      const Process thread(std::stoi(task->path().filename()));
      const ThreadStatus status(thread);
      const char state = *status.field("State");
      const std::string place = thread.read("wchan");
      if (state == 'T' || state == 't' || place == "do_freezer_trap" || place == "__refrigerator") continue;
      if (state == 'S' && !may_rouse(thread, whom) && thread.read("syscall") != "running\n") continue;
      can_run = true;
      if (state == 'S' && status.takes_only_ours()) asleep.push_back(thread.pid());
      if (asleep.size() > turn_) break;
    }
    if (turn_ >= asleep.size()) turn_ = 0;
    return asleep.empty() ? can_run : rouse(asleep[turn_++], whom);
  }

 private:
  [[nodiscard]] bool may_rouse(const Process& thread, Rousing whom) const {
    return whom == Rousing::kAnySleeper || sleeps_in_repeatable_call(process_, thread);
  }

  [[nodiscard]] bool rouse(pid_t thread, Rousing whom) const {
    // One that was let go before it had stopped would get EINTR from epoll.
    const Clock::time_point deadline = Clock::now() + 2s;
    if (!may_rouse(Process(thread), whom)) return true;  // it has woken while the others were looked at
    if (ptrace(PTRACE_SEIZE, thread, nullptr, nullptr) != 0) return errno == ESRCH;
    ptrace(PTRACE_INTERRUPT, thread, nullptr, nullptr);
    // A stop that is not collected keeps its signal if the tracer dies.
    siginfo_t stop{};
    while (waitid(P_PID, thread, &stop, WSTOPPED | WEXITED | WNOHANG | WNOWAIT | __WALL) == 0 &&
           stop.si_pid == 0 && Clock::now() < deadline)
      std::this_thread::sleep_for(20us);
    const bool is_interrupted = stop.si_status == (SIGTRAP | PTRACE_EVENT_STOP << 8);
    if (is_interrupted && ThreadStatus(Process(thread)).takes_only_ours()) {
      if (const auto info = wind_call_back(thread); info && is_tied())
        syscall(SYS_rt_tgsigqueueinfo, process_.thread_group(), thread, wire::kRousingSignal, &*info);
    }
    const long programs_signal = stop.si_status >> 8 == 0 ? stop.si_status : 0;
    ptrace(PTRACE_DETACH, thread, nullptr, programs_signal);
    return true;
  }

  Process process_;
  Process::Memfd memfd_{};
  MappedFile<wire::Mailbox> mailbox_;
  size_t turn_ = 0;
};

}  // namespace

std::vector<pid_t> detach_processes(const std::set<pid_t>& processes, Rousing whom,
                                    std::chrono::milliseconds patience) {
  const Clock::time_point deadline = Clock::now() + patience;
  std::list<TiedProcess> waiting(processes.begin(), processes.end());
  std::vector<pid_t> still_tied;
  // Whatever this thread has not been able to let go of is freed when it ends.
  std::jthread([&] {
    for (std::chrono::microseconds pause = 500us;; pause = std::min<decltype(pause)>(2 * pause, 20ms)) {
      waiting.remove_if([](const TiedProcess& each) { return !each.is_tied(); });
      if (waiting.empty()) return;
      std::this_thread::sleep_for(pause);
      waiting.remove_if([&](TiedProcess& each) {
        if (!each.is_tied() || (Clock::now() < deadline && each.rouse(whom))) return false;
        still_tied.push_back(each.pid());
        return true;
      });
    }
  }).join();
  return still_tied;
}

void rouse_relative(pid_t asker, int descriptor) {
  const base::Descriptor socket = Lender(asker).borrow(descriptor);
  uint8_t state = 0;  // the first field of tcp_info
  socklen_t size = sizeof state;
  if (getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &state, &size) != 0 || state != TCP_CLOSE) return;
  const auto find_holder = [&socket] {
    struct flock mark {
      F_WRLCK, SEEK_SET, wire::kOwnerMark.start, wire::kOwnerMark.length, 0
    };
    return fcntl(socket.get(), F_GETLK, &mark) == 0 && mark.l_type != F_UNLCK ? mark.l_pid : 0;
  };
  const Process holder(std::max(find_holder(), 0));
  // The second look shows that the id was still that holder's.
  if (holder.pid() != find_holder() || (ThreadStatus(holder).mask("SigCgt") & kSignalBit) == 0 ||
      std::ranges::count(holder.memfds(), wire::kMailboxName, &Process::Memfd::name) == 0)
    return;
  siginfo_t info = wire::rousing(wire::kFromRelative, wire::kAlways, 0);
  info.si_signo = wire::kRousingSignal;
  syscall(SYS_pidfd_send_signal, holder.pidfd().get(), wire::kRousingSignal, &info, 0);
}

}  // namespace nearwire::agent
