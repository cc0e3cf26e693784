// Usage: missed_calls COMMAND...
//
// Runs a command under ptrace, and looks at each call that any of its threads makes on a descriptor once the
// process has made a TCP socket. The call must come from Nearwire's own code, or from an instruction that has
// been redirected. That covers code that is generated at run time too, which the rewriter never sees. Prints
// each call that was missed, and then the number of calls that it looked at.
#include <sys/ptrace.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdint>
#include <fstream>
#include <iostream>
#include <set>
#include <string>

namespace {

const std::set<uint64_t> kWatched = {
    SYS_read,    SYS_readv,    SYS_recvfrom, SYS_recvmsg, SYS_write,      SYS_writev,      SYS_sendto,
    SYS_sendmsg, SYS_sendfile, SYS_splice,   SYS_close,   SYS_dup,        SYS_dup2,        SYS_dup3,
    SYS_fcntl,   SYS_ioctl,    SYS_poll,     SYS_ppoll,   SYS_epoll_wait, SYS_epoll_pwait, SYS_epoll_ctl,
    SYS_select,  SYS_pselect6, SYS_shutdown, SYS_clone,   SYS_clone3,     SYS_vfork,       SYS_execve};

uint64_t word_at(pid_t thread, uint64_t address) {
  return ptrace(PTRACE_PEEKTEXT, thread, address, nullptr);
}

// A stub has `lea SYSCALL(%rip), %rcx`, and then jumps to the entry.
bool enters_at(pid_t thread, uint64_t address) {
  const uint64_t jump = word_at(thread, address + 7);
  return (word_at(thread, address) & 0xffffff) == 0x0d8d48 &&
         ((jump & 0xffff) == 0x25ff || (jump & 0xff00000000ff) == 0xcc00000000e9);
}

// Both of a stub's own `syscall` instructions lie beside such a pair.
bool is_in_stub(pid_t thread, uint64_t call) {
  return enters_at(thread, call - 13) || enters_at(thread, call + 2);
}

bool is_stub_of(pid_t thread, uint64_t start, uint64_t call) {
  for (uint64_t address = start; address < start + 32; ++address) {
    if (enters_at(thread, address))
      return address + 7 + static_cast<int32_t>(word_at(thread, address + 3)) == call;
  }
  return false;
}

bool jumps_to_stub(pid_t thread, uint64_t jump, uint64_t call) {
  const uint64_t bytes = word_at(thread, jump);
  return (bytes & 0xff) == 0xe9 && is_stub_of(thread, jump + 5 + static_cast<int32_t>(bytes >> 8), call);
}

// Only traps may lie between the jump, or a short one that leads to it, and the call.
bool follows_jump_to_stub(pid_t thread, uint64_t call) {
  for (uint64_t end = call; end > call - 20; --end) {
    const uint64_t bytes = word_at(thread, end - 5);
    if (jumps_to_stub(thread, end - 5, call) ||
        ((bytes >> 24 & 0xff) == 0xeb && jumps_to_stub(thread, end + (bytes >> 32 & 0xff), call)))
      return true;
    if ((bytes >> 32 & 0xff) != 0xcc) break;
  }
  return false;
}

std::string file_at(pid_t thread, uint64_t address) {
  std::ifstream maps("/proc/" + std::to_string(thread) + "/maps");
  for (std::string line; std::getline(maps, line);) {
    size_t digits = 0;
    if (std::stoul(line, &digits, 16) <= address &&
        address < std::stoul(line.substr(digits + 1), nullptr, 16))
      return line.substr(line.rfind(' ') + 1);
  }
  return "";
}

bool is_nearwires(const std::string& file) {
  return file.ends_with("/libnearwire.so") || file.ends_with("/nearwire-loader");
}

class Inspector {
 public:
  void look_at(pid_t thread) {
    __ptrace_syscall_info call = {};
    ptrace(PTRACE_GET_SYSCALL_INFO, thread, sizeof call, &call);
    if (call.op != PTRACE_SYSCALL_INFO_ENTRY) return;
    const uint64_t address = call.instruction_pointer - 2;
    has_socket_ |= call.entry.nr == SYS_socket && call.entry.args[0] != AF_UNIX &&
                   (call.entry.args[1] & 0xf) == SOCK_STREAM;
    if (!has_socket_ || !kWatched.contains(call.entry.nr)) return;
    ++looked_at_;
    if (!seen_.insert(address).second || follows_jump_to_stub(thread, address) || is_in_stub(thread, address))
      return;
    if (const std::string file = file_at(thread, address); !is_nearwires(file))
      std::cout << "missed call " << call.entry.nr << " in " << file << std::endl;
  }

  [[nodiscard]] long looked_at() const { return looked_at_; }

 private:
  bool has_socket_ = false;
  long looked_at_ = 0;
  std::set<uint64_t> seen_;  // the addresses that have been judged
};

}  // namespace

int main(int /*count*/, char** arguments) {
  const pid_t child = fork();
  if (child == 0) {
    ptrace(PTRACE_TRACEME, 0, nullptr, nullptr);
    execvp(arguments[1], arguments + 1);
    return 127;
  }
  int status = 0;
  waitpid(child, &status, 0);
  ptrace(PTRACE_SETOPTIONS, child, nullptr,
         PTRACE_O_TRACESYSGOOD | PTRACE_O_TRACECLONE | PTRACE_O_TRACEEXEC | PTRACE_O_EXITKILL);
  ptrace(PTRACE_SYSCALL, child, nullptr, nullptr);
  Inspector inspector;
  for (pid_t thread = 0; (thread = waitpid(-1, &status, __WALL)) != child || WIFSTOPPED(status);) {
    if (!WIFSTOPPED(status)) continue;
    const int signal = WSTOPSIG(status);
    if (signal == (SIGTRAP | 0x80)) inspector.look_at(thread);
    const bool is_tracings = (signal & 0x7f) == SIGTRAP || signal == SIGSTOP;
    ptrace(PTRACE_SYSCALL, thread, nullptr, is_tracings ? 0 : signal);
  }
  std::cout << "looked at " << inspector.looked_at() << std::endl;
  return status == 0 ? 0 : 1;
}
