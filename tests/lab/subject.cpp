// lab_subject HABIT DESCRIPTOR...: a process whose memory the lab is to part. It maps each descriptor, takes
// up an awkward habit and prints "ready". It succeeds at the end of its input, unless it was disturbed.
//
// lab_subject layout: prints where things are in a channel.
#include <fcntl.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <map>
#include <string>
#include <thread>
#include <vector>

#include "protocol/channel/layout.hpp"

namespace {

using nearwire::channel::Channel;

constexpr uid_t kNobody = 65534;

std::vector<Channel*> channels;
std::atomic<int> signals_seen;

void require(bool condition, const char* what) {
  if (condition) return;
  std::perror(what);
  _exit(1);
}

// A blocked read is restarted, not interrupted.
void wait_for_the_end() {
  char byte = 0;
  require(write(STDOUT_FILENO, "ready\n", 6) == 6, "write");
  require(read(STDIN_FILENO, &byte, 1) == 0, "read");
}

// Counts in shared memory and in registers. A stale copy, or a changed register, makes them differ.
void count(int slot) {
  double mirror = 0;
  for (uint64_t next = 0;; ++next, mirror += 1) {
    const uint64_t found = channels[0]->slots[slot].ring[0].stamp.fetch_add(1);
    require(found == next && mirror == static_cast<double>(next), "the counts differ");
  }
}

void reap(pid_t child) {
  int status = 0;
  require(child > 0 && waitpid(child, &status, 0) == child && status == 0, "a child");
}

void churn() {
  while (true) {
    pid_t child = fork();
    if (child == 0) _exit(0);
    reap(child);
    child = vfork();
    if (child == 0) {
      execl("/bin/true", "true", nullptr);
      _exit(1);
    }
    reap(child);
    std::thread([] {}).join();
  }
}

void fill_descriptor_table() {
  const rlimit few{1000, 1000};
  require(setrlimit(RLIMIT_NOFILE, &few) == 0, "setrlimit");
  while (dup(STDIN_FILENO) >= 0) {
  }
  require(errno == EMFILE, "dup");
}

const std::map<std::string, void (*)()> kHabits = {
    {"idle", wait_for_the_end},
    {"count",
     [] {
       for (const int slot : {0, 1}) std::thread(count, slot).detach();
       wait_for_the_end();
     }},
    {"churn",
     [] {
       std::thread(churn).detach();
       wait_for_the_end();
     }},
    {"vfork",
     [] {
       const pid_t child = vfork();
       if (child == 0) {
         wait_for_the_end();
         _exit(0);
       }
       reap(child);
     }},
    {"seccomp",
     [] {
       require(prctl(PR_SET_SECCOMP, SECCOMP_MODE_STRICT) == 0, "seccomp");
       wait_for_the_end();
       syscall(SYS_exit, 0);
     }},
    {"confined",
     [] {
       require(chroot("/dev") == 0 && setuid(kNobody) == 0, "dropping privilege");
       fill_descriptor_table();
       wait_for_the_end();
     }},
    {"threadless",
     [] {
       const rlimit none{0, 0};
       require(setuid(kNobody) == 0 && setrlimit(RLIMIT_NPROC, &none) == 0, "dropping privilege");
       wait_for_the_end();
     }},
    {"unmapped",
     [] {
       fill_descriptor_table();
       wait_for_the_end();
     }},
    {"leaderless",
     [] {
       std::thread([] {
         wait_for_the_end();
         _exit(0);
       }).detach();
       syscall(SYS_exit, 0);
     }},
    {"poll",
     [] {
       sigset_t during;
       sigemptyset(&during);
       sigaddset(&during, SIGUSR1);
       pollfd input{STDIN_FILENO, POLLIN, 0};
       require(write(STDOUT_FILENO, "ready\n", 6) == 6, "write");
       require(ppoll(&input, 1, nullptr, &during) == 1, "ppoll");
       sigset_t after;
       require(sigprocmask(SIG_BLOCK, nullptr, &after) == 0 && sigisemptyset(&after) == 1, "the signal mask");
     }},
    {"signals", [] {
       static_cast<void>(std::signal(SIGRTMIN, [](int) { ++signals_seen; }));
       wait_for_the_end();
       dprintf(STDOUT_FILENO, "%d signals\n", signals_seen.load());
     }}};

}  // namespace

int main(int argc, char** argv) {
  require(argc >= 2, "usage");
  const std::string habit = argv[1];
  if (habit == "layout") {
    std::printf(R"({"size": %zu, "state": %zu, "free_chunks": %zu, "pool": %zu, "block": %u, "version": %u})",
                sizeof(Channel), offsetof(Channel, header.state), offsetof(Channel, free_chunks),
                offsetof(Channel, pool), nearwire::channel::kBlockBytes, nearwire::channel::kLayoutVersion);
    return 0;
  }
  for (int next = 2; next < argc && habit != "unmapped"; ++next) {
    const int descriptor = std::stoi(argv[next]);
    void* memory = mmap(nullptr, sizeof(Channel), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    const int advice = next % 2 == 0 ? MADV_DONTFORK : MADV_DONTDUMP;
    require(memory != MAP_FAILED && madvise(memory, sizeof(Channel), advice) == 0, "mmap");
    channels.push_back(static_cast<Channel*>(memory));
    close(descriptor);
  }
  kHabits.at(habit)();
  _exit(0);
}
