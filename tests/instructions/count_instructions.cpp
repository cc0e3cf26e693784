// Single-steps one warm send, epoll_wait and recv of 64 bytes in a threaded process, and prints how many
// instructions and system calls each took. On rings, the set also has an idle connection to each of six other
// processes.
//
//   count_instructions [trace]    with `trace`, also prints the address of every instruction
//
// If ECHO_PORT is in the environment, the bytes go to a server at that port and back, and the warm-up lasts
// until the standard input ends.
//
// The guest does some things when they are due, and remembers for a while that a turn was late. So the kernel
// is made to trap each reading of the time-stamp counter, and the program is shown one that hardly moves. It
// runs on that counter until the guest has forgotten the real one, and only then is it stepped.
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <unistd.h>
#include <x86intrin.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <set>
#include <string>
#include <thread>

namespace {

constexpr size_t kBytes = 64;

int must(long result, const char* what) {
  if (result >= 0) return static_cast<int>(result);
  perror(what);
  _exit(1);
}

// What follows is counted under this name, or not at all.
[[gnu::noinline]] void count_as(const char* name) {
  asm volatile("" : : "D"(name) : "memory");
}

int connect_to(int listener, const char* other_port = nullptr) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  must(getsockname(listener, reinterpret_cast<sockaddr*>(&address), &size), "getsockname");
  if (other_port != nullptr) address.sin_port = htons(std::stoi(other_port));
  const int made = must(socket(AF_INET, SOCK_STREAM, 0), "socket");
  const int on = 1;
  must(setsockopt(made, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on), "setsockopt");
  must(connect(made, reinterpret_cast<sockaddr*>(&address), size), "connect");
  return made;
}

int watch(int epoll, int socket) {
  epoll_event event{EPOLLIN, {.fd = socket}};
  must(epoll_ctl(epoll, EPOLL_CTL_ADD, socket, &event), "epoll_ctl");
  return socket;
}

int accept_into(int epoll, int listener) {
  return watch(epoll, must(accept(listener, nullptr, nullptr), "accept"));
}

void exchange(int from, int epoll, int to) {
  char bytes[kBytes] = {};
  epoll_event events[64];
  count_as("send");
  const long sent = send(from, bytes, kBytes, 0);
  count_as("epoll_wait");
  const int ready = epoll_wait(epoll, events, std::size(events), 10'000);
  count_as("recv");
  const long received = recv(to, bytes, kBytes, 0);
  count_as("other_read");
  static const int zeros = open("/dev/zero", O_RDONLY);
  const long other = read(zeros, bytes, kBytes);
  count_as("futex");
  syscall(SYS_futex, bytes, FUTEX_WAKE_PRIVATE, 1);
  count_as(nullptr);
  if (sent != kBytes || ready != 1 || received != kBytes || other != kBytes) _exit(1);
}

uint32_t tcp_segments(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  must(getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size), "getsockopt");
  return info.tcpi_data_segs_in + info.tcpi_data_segs_out;
}

[[noreturn]] void be_stepped() {
  // Only this setting gives rings to two ends in one process.
  const int other_peers = getenv("NEARWIRE_EAGER") != nullptr ? 6 : 0;
  const int listener = must(socket(AF_INET, SOCK_STREAM, 0), "socket");
  const sockaddr_in loopback{AF_INET, 0, {htonl(INADDR_LOOPBACK)}, {}};
  must(bind(listener, reinterpret_cast<const sockaddr*>(&loopback), sizeof loopback), "bind");
  must(listen(listener, SOMAXCONN), "listen");
  for (int peer = 0; peer < other_peers; ++peer) {
    if (must(fork(), "fork") != 0) continue;
    char bytes[kBytes];
    for (const int own = connect_to(listener); read(own, bytes, kBytes) > 0;)
      must(write(own, bytes, kBytes), "write");
    _exit(0);
  }
  std::thread(pause).detach();
  const int epoll = must(epoll_create1(0), "epoll_create1");
  const auto warm_up = [&](int from, int to) {
    uint32_t before = 0;
    do {
      before = tcp_segments(to);
      for (int round = 0; round < 50; ++round, usleep(200)) exchange(from, epoll, to);
    } while (other_peers > 0 && tcp_segments(to) != before);
  };
  for (int peer = 0; peer < other_peers; ++peer) {
    const int accepted = accept_into(epoll, listener);
    warm_up(accepted, accepted);
  }
  const char* echo_port = getenv("ECHO_PORT");
  const int from = connect_to(listener, echo_port);
  const int to = echo_port != nullptr ? watch(epoll, from) : accept_into(epoll, listener);
  pollfd input{STDIN_FILENO, POLLIN, 0};
  do {
    warm_up(from, to);
  } while (echo_port != nullptr && poll(&input, 1, 0) == 0);
  must(ptrace(PTRACE_TRACEME), "ptrace");
  must(prctl(PR_SET_TSC, PR_TSC_SIGSEGV), "prctl");
  for (int round = 0; round < 100; ++round) exchange(from, epoll, to);
  (void)raise(SIGSTOP);
  for (int round = 0; round < 4; ++round) exchange(from, epoll, to);
  _exit(0);
}

struct Cost {
  int instructions;
  int system_calls;

  auto operator<=>(const Cost&) const = default;
};

// For addr2line. The stepped process is a fork of this one, and has the same files at the same places.
void print_address(uintptr_t address) {
  Dl_info file{"stubs", nullptr, nullptr, nullptr};
  dladdr(reinterpret_cast<void*>(address), &file);  // NOLINT(performance-no-int-to-ptr)
  printf("@ %s %zx\n", file.dli_fname, address - reinterpret_cast<uintptr_t>(file.dli_fbase));
}

// Every call under each name.
std::map<std::string, std::multiset<Cost>> step_through(pid_t child, bool traces) {
  constexpr uint16_t kReadsCounter = 0x310f;
  constexpr uint16_t kCallsKernel = 0x050f;
  std::map<std::string, std::multiset<Cost>> costs;
  const char* name = nullptr;
  Cost cost{};
  uint64_t counter = 0;
  bool is_stepping = false;
  int status = 0;
  while (must(waitpid(child, &status, 0), "waitpid") == child && WIFSTOPPED(status)) {
    is_stepping |= WSTOPSIG(status) == SIGSTOP;
    user_regs_struct registers{};
    must(ptrace(PTRACE_GETREGS, child, 0, &registers), "ptrace");
    const auto opcode = [&] {
      return static_cast<uint16_t>(ptrace(PTRACE_PEEKTEXT, child, registers.rip, 0));
    };
    if (WSTOPSIG(status) == SIGSEGV) {
      if (opcode() != kReadsCounter) _exit(1);
      counter = (counter != 0 ? counter : __rdtsc()) + 16;
      registers.rax = static_cast<uint32_t>(counter);
      registers.rdx = counter >> 32;
      registers.rip += sizeof kReadsCounter;
      must(ptrace(PTRACE_SETREGS, child, 0, &registers), "ptrace");
    }
    if (is_stepping && registers.rip == reinterpret_cast<uintptr_t>(&count_as)) {
      if (name != nullptr) costs[name].insert(cost);
      // NOLINTNEXTLINE(performance-no-int-to-ptr): a string of this same program
      name = reinterpret_cast<const char*>(registers.rdi);
      cost = {};
      if (traces) printf("@ %s\n", name != nullptr ? name : "");
    }
    if (is_stepping && traces) print_address(registers.rip);
    ++cost.instructions;
    cost.system_calls += opcode() == kCallsKernel ? 1 : 0;
    must(ptrace(is_stepping ? PTRACE_SINGLESTEP : PTRACE_CONT, child, 0, 0), "ptrace");
  }
  if (status != 0) _exit(1);
  return costs;
}

}  // namespace

int main(int argc, char** /*argv*/) {
  const pid_t child = must(fork(), "fork");
  if (child == 0) be_stepped();
  for (const auto& [name, costs] : step_through(child, argc > 1)) {
    // The dearest call is left out, since a notice from the agent makes any one call longer.
    const Cost& cost = *std::next(costs.rbegin());
    printf("%s %d %d\n", name.c_str(), cost.instructions, cost.system_calls);
  }
}
