// Usage: surroundings SCENE [ARGUMENT...]
//
// Each scene puts the process in surroundings that could upset the redirection of its calls. Then it passes
// bytes over a connection to itself, and prints "passed".
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <stddef.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <ucontext.h>

#include "checks.h"

enum { kBytes = 2000 };

static char** operands;
static ssize_t (*read_bytes)(int, void*, size_t) = read;

static void pass_bytes(void) {
  for (int round = 0; round < kBytes; ++round) {
    char byte = 0;
    EXPECT(write(ends[1], "s", 1) == 1 && read_bytes(ends[0], &byte, 1) == 1 && byte == 's');
  }
}

static void install(struct sock_filter* steps, unsigned short count) {
  EXPECT(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
  EXPECT(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){count, steps}) == 0);
}

// Operands: a system call's number, `kill` or `refuse`, and then a command, if the filter is to be inherited.
static void filter(void) {
  struct sock_filter steps[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, atoi(operands[0]), 0, 1),
      BPF_STMT(BPF_RET | BPF_K, operands[1][0] == 'k' ? SECCOMP_RET_KILL_PROCESS : SECCOMP_RET_ERRNO | EPERM),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  };
  install(steps, 4);
  if (operands[2] != NULL) EXPECT(execv(operands[2], operands + 2) == 0);
}

// Operands: the numbers of the only calls that do not kill, with commas between them, and then a command.
static void allow_only(void) {
  struct sock_filter steps[256] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr))};
  unsigned short count = 1;
  for (const char* number = strtok(operands[0], ","); number != NULL; number = strtok(NULL, ",")) {
    steps[count++] = (struct sock_filter)BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, atoi(number), 0, 1);
    steps[count++] = (struct sock_filter)BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW);
  }
  steps[count++] = (struct sock_filter)BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS);
  install(steps, count);
  EXPECT(execv(operands[1], operands + 1) == 0);
}

// The filter of systemd's MemoryDenyWriteExecute, for the command that follows.
static void deny_write_execute(void) {
  struct sock_filter steps[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_mprotect, 0, 2),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args[2])),
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, PROT_EXEC, 4, 5),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_mmap, 0, 4),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args[2])),
      BPF_STMT(BPF_ALU | BPF_AND | BPF_K, PROT_WRITE | PROT_EXEC),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, PROT_WRITE | PROT_EXEC, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  };
  install(steps, 10);
  EXPECT(execv(operands[0], operands) == 0);
}

// A read whose `syscall` has so little room that the jump replaces the instruction before it too.
ssize_t own_read(int descriptor, void* bytes, size_t count);
__asm__(
    ".pushsection .text; own_read: nop; xor %eax, %eax; mov %rdx, %rdx; syscall; ret;"
    ".popsection");

// Bytes from own_read. An instruction whose address the file holds would stay in place.
static volatile const int to_the_middle = 3;
static volatile int connected;

static void connect_if_in_the_middle(int signal, siginfo_t* info, void* context) {
  greg_t* registers = ((ucontext_t*)context)->uc_mcontext.gregs;
  (void)signal, (void)info;
  if (registers[REG_RIP] != (greg_t)own_read + to_the_middle) return;
  registers[REG_EFL] &= ~0x100;
  connect_ends();
  connected = 1;
}

// The first socket is made by a handler, which single-stepping has brought in the middle of those
// instructions.
static void first_socket_in_handler(void) {
  const struct sigaction action = {.sa_sigaction = connect_if_in_the_middle, .sa_flags = SA_SIGINFO};
  EXPECT(sigaction(SIGTRAP, &action, NULL) == 0);
  __asm__ volatile("sub $128, %%rsp; pushf; orl $0x100, (%%rsp); popf; add $128, %%rsp" ::: "cc");
  EXPECT(own_read(-1, NULL, 0) == -EBADF && connected);
  read_bytes = own_read;
}

static void first_socket_in_vfork_child(void) {
  const pid_t child = vfork();
  if (child == 0) _exit(socket(AF_INET, SOCK_STREAM, 0) < 0);
  int status = 1;
  EXPECT(waitpid(child, &status, 0) == child && status == 0);
  connect_ends();
  pass_bytes();
  EXPECT(write(ends[1], (const char*)(long)ends[0], 1) == -1 && errno == EFAULT);
}

// Operands: as for `filter`, with a command. The parent has bytes unread meanwhile.
static void filter_in_vfork_child(void) {
  char byte = 0;
  int status = 1;
  connect_ends();
  pass_bytes();
  EXPECT(fcntl(ends[0], F_SETFD, FD_CLOEXEC) == 0 && fcntl(ends[1], F_SETFD, FD_CLOEXEC) == 0 &&
         write(ends[1], "v", 1) == 1);
  const pid_t child = vfork();
  if (child == 0) filter();
  EXPECT(waitpid(child, &status, 0) == child && status == 0 && read(ends[0], &byte, 1) == 1 && byte == 'v');
  // The child could have copied that connection unseen, so only a later one uses rings.
  pass_a_byte();
  connect_ends();
}

// It maps its own file again, as a loader of plug-ins might, and makes that executable only afterwards.
static void code_by_mprotect(void) {
  extern const char __executable_start[];
  struct stat status;
  const int file = open("/proc/self/exe", O_RDONLY);
  connect_ends();
  EXPECT(fstat(file, &status) == 0);
  char* copy = mmap(NULL, status.st_size, PROT_READ, MAP_PRIVATE, file, 0);
  EXPECT(copy != MAP_FAILED && mprotect(copy, status.st_size, PROT_READ | PROT_EXEC) == 0);
  read_bytes = (void*)(copy + ((const char*)own_read - __executable_start));
}

static void* pass_bytes_in_thread(void* unused) {
  connect_ends();
  pass_bytes();
  return unused;
}

// It starts a thread by libc's own definition, which pulls no trigger.
static void unseen_thread(void) {
  __typeof__(pthread_create)* create = dlsym(dlopen("libc.so.6", RTLD_NOW), "pthread_create");
  pthread_t thread;
  EXPECT(create(&thread, NULL, pass_bytes_in_thread, NULL) == 0 && pthread_join(thread, NULL) == 0);
}

static int write_one_byte(void* unused) {
  (void)unused;
  return write(ends[1], "c", 1) != 1;
}

// A thread that shares its creator's thread-local storage, with bytes unread.
static void bare_thread(void) {
  static char stack[64 << 10];
  char bytes[3] = "";
  int status = 1;
  connect_ends();
  pass_bytes();
  EXPECT(write(ends[1], "b", 1) == 1);
  const pid_t child = clone(write_one_byte, stack + sizeof stack, CLONE_VM | CLONE_FILES | SIGCHLD, NULL);
  EXPECT(waitpid(child, &status, 0) == child && status == 0);
  EXPECT(recv(ends[0], bytes, 2, MSG_WAITALL) == 2 && strcmp(bytes, "bc") == 0);
}

// No kernel has this call yet.
static void unknown_call(void) {
  connect_ends();
  pass_bytes();
  EXPECT(syscall(510, ends[0]) == -1 && errno == ENOSYS);
}

// Operands: a library that binds to libc directly, and the function to read with.
static void deeply_bound(void) {
  read_bytes = dlsym(dlopen(operands[0], RTLD_NOW | RTLD_DEEPBIND), operands[1]);
}

static long mapped_kibibytes(const char* field) {
  static char text[4096];
  const int file = open("/proc/self/status", O_RDONLY);
  EXPECT(read(file, text, sizeof text - 1) > 0 && close(file) == 0);
  return atol(strstr(text, field) + strlen(field));
}

// Operand: a library with system calls of its own.
static void reloaded_library(void) {
  enum { kTaken = 20 };  // KiB
  long before = 0;
  connect_ends();
  for (int round = 0; round < 300; ++round) {
    EXPECT(dlclose(dlopen(operands[0], RTLD_NOW)) == 0);
    // Every other time, other memory takes the library's addresses.
    if (round % 2 == 0)
      EXPECT(mmap(NULL, kTaken << 10, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED);
    if (round % 2 == 0) before += kTaken;
    if (round == 10) before = mapped_kibibytes("VmSize:");
  }
  EXPECT(mapped_kibibytes("VmSize:") - before < 100);
}

static void* load_and_execute(void* unused) {
  EXPECT((read_bytes = dlsym(dlopen(operands[0], RTLD_NOW), "receive")) != NULL);
  EXPECT(execl("/etc/passwd", "no program", NULL) == -1 && errno == EACCES);
  return unused;
}

// Operand: a library with system calls of its own.
static void small_stack(void) {
  pthread_attr_t attributes;
  pthread_t thread;
  connect_ends();
  EXPECT(fcntl(ends[0], F_SETFD, FD_CLOEXEC) == 0 && fcntl(ends[1], F_SETFD, FD_CLOEXEC) == 0);
  EXPECT(pthread_attr_init(&attributes) == 0 && pthread_attr_setstacksize(&attributes, 16 << 10) == 0);
  EXPECT(pthread_create(&thread, &attributes, load_and_execute, NULL) == 0 &&
         pthread_join(thread, NULL) == 0);
}

static void footprint(void) {
  connect_ends();
  pass_a_byte();
  printf("%ld %ld\n", mapped_kibibytes("VmSize:"), mapped_kibibytes("RssAnon:"));
  exit(0);
}

// Operands: its own path, and another file to put there.
static void replaced(void) {
  struct stat before;
  struct stat after;
  char name[PATH_MAX] = "";
  EXPECT(stat(operands[0], &before) == 0 && rename(operands[1], operands[0]) == 0);
  EXPECT(readlink("/proc/self/exe", name, sizeof name) > 0 &&
         strcmp(name + strlen(operands[0]), " (deleted)") == 0);
  EXPECT(fstat(open("/proc/self/exe", O_RDONLY), &after) == 0 && after.st_ino == before.st_ino);
  connect_ends();
  pass_bytes();
  EXPECT(execl("/proc/self/exe", "again", "plain", NULL) == 0);
}

static int is_redirected(void) {
  return ((const unsigned char*)own_read)[1] == 0xe9;
}

// Operand: a port. Like inetd, it leaves one connection to the next program, as its standard input.
static void bequeath(void) {
  const struct sockaddr_in address = {AF_INET, htons(atoi(operands[0])), {INADDR_ANY}, {0}};
  const int listener = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  EXPECT(bind(listener, (const struct sockaddr*)&address, sizeof address) == 0 && listen(listener, 1) == 0);
  EXPECT(dup2(accept4(listener, NULL, NULL, SOCK_CLOEXEC), 0) == 0);
  EXPECT(execl(operands[-2], "heir", "inherit", NULL) == 0);
}

static void inherit(void) {
  char bytes[1000];
  EXPECT(is_redirected());
  for (ssize_t count; (count = read(0, bytes, sizeof bytes)) > 0;) EXPECT(write(0, bytes, count) == count);
}

// Operand: a program, whose standard input gets a connection with bytes unread.
static void leave_unread(void) {
  connect_ends();
  pass_bytes();
  EXPECT(write(ends[1], "early", 5) == 5 && dup2(ends[0], 0) == 0 && close(ends[0]) == 0);
  EXPECT(execl(operands[0], "heir", "plain", NULL) == 0);
}

// Nearwire drops unchanged pages of code from a process that keeps forking, and must keep its own changes.
static void many_forks(void) {
  connect_ends();
  for (int count = 0; count < 20; ++count) {
    const pid_t child = fork();
    if (child == 0) _exit(0);
    EXPECT(waitpid(child, NULL, 0) == child);
  }
  // A fork ends both offers, and only a call makes a new one. The first write would wait for the reader's.
  char byte = 0;
  EXPECT(recv(ends[0], &byte, 1, MSG_DONTWAIT) == -1 && errno == EAGAIN);
}

static void label(void) {
  char text[256] = "";
  EXPECT(read(open("/proc/self/attr/current", O_RDONLY), text, sizeof text - 1) > 0 &&
         fputs(text, stdout) >= 0);
  // It runs under emulation, where pairing takes longer than an eager call waits.
  connect_ends();
  for (int round = 0; round < 40; ++round, usleep(50000)) pass_a_byte();
}

static void plain(void) {}

static void wait_and_pass_bytes(void) {
  connect_ends();
  pass_bytes();
  const int set = epoll_create1(0);
  struct epoll_event event = {EPOLLIN, {0}};
  EXPECT(epoll_ctl(set, EPOLL_CTL_ADD, ends[0], &event) == 0 && epoll_wait(set, &event, 1, 1) == 0);
  EXPECT(poll(&(struct pollfd){ends[0], POLLIN, 0}, 1, 1) == 0);
  EXPECT(close(set) == 0 && close(ends[0]) == 0 && close(ends[1]) == 0);
}

// The first run binds the functions, and has the process's calls redirected.
static void coroutine(void) {
  enum { kStack = 2048, kBelow = 64 << 10 };
  static char memory[kBelow + kStack];
  static ucontext_t caller, callee;
  wait_and_pass_bytes();
  memset(memory, 'm', kBelow);
  EXPECT(getcontext(&callee) == 0);
  callee.uc_stack = (stack_t){memory + kBelow, 0, kStack};
  callee.uc_link = &caller;
  makecontext(&callee, wait_and_pass_bytes, 0);
  EXPECT(swapcontext(&caller, &callee) == 0);
  for (int at = 0; at < kBelow; ++at) EXPECT(memory[at] == 'm');
  connect_ends();
}

// The kernel would choose the hole for any mapping that fits, once the older gaps have been filled.
static void holes(void) {
  enum { kPage = 4096, kSize = (64 << 20) + kPage };  // not so round that the kernel aligns it
  for (int filled = 0; filled < 1000; ++filled)
    (void)mmap(NULL, kPage, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  char* range = mmap(NULL, kSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  EXPECT(range != MAP_FAILED && munmap(range + kPage, kSize - 2 * kPage) == 0);
  wait_and_pass_bytes();
  connect_ends();
  EXPECT(mmap(range + kPage, kSize - 2 * kPage, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE,
              -1, 0) == range + kPage);
}

int main(int count, char** arguments) {
  void (*scene)(void) = NULL;
  EXPECT(count > 1);
  SCENE(plain);
  SCENE(filter);
  SCENE(allow_only);
  SCENE(deny_write_execute);
  SCENE(first_socket_in_handler);
  SCENE(first_socket_in_vfork_child);
  SCENE(filter_in_vfork_child);
  SCENE(code_by_mprotect);
  SCENE(unseen_thread);
  SCENE(bare_thread);
  SCENE(unknown_call);
  SCENE(deeply_bound);
  SCENE(reloaded_library);
  SCENE(small_stack);
  SCENE(footprint);
  SCENE(replaced);
  SCENE(bequeath);
  SCENE(inherit);
  SCENE(leave_unread);
  SCENE(many_forks);
  SCENE(label);
  SCENE(coroutine);
  SCENE(holes);
  EXPECT(scene != NULL);
  operands = arguments + 2;
  scene();
  if (ends[0] == ends[1]) connect_ends();
  signal(SIGUSR1, SIG_IGN);
  pass_bytes();
  puts("passed");
}
