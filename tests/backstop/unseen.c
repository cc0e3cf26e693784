// Usage: unseen serve | unseen CASE ADDRESS
// Each case gets a connection onto rings, and then makes calls that the guest cannot see, from libffi's
// memory.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/io_uring.h>
#include <linux/seccomp.h>
#include <linux/tcp.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { kPort = 7000, kTail = 1000, kHeirsNumber = 99, kKernelsInfo = 0x4e57 };

typedef long Call(long, long, long, long, long, long, long number);
typedef long Reader(void);
void* ffi_closure_alloc(size_t size, void** code);
// A program that makes no closures would have rings only under the hook.
void ffi_prep_closure_loc(void);
void (*binding)(void) = ffi_prep_closure_loc;

static Call* unseen;
static int connection;
static char bytes[8192];

static void need(int holds, const char* what) {
  if (holds) return;
  dprintf(1, "failed: %s (%s)\n", what, strerrorname_np(errno));
  _exit(1);
}

// It echoes. After a Q it stops that, and after a T it sends the tail and closes.
static void* answer(void* given) {
  const int client = (int)(long)given;
  char got[sizeof bytes];
  int is_quiet = 0;
  setsockopt(client, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
  for (long size = 0; (size = read(client, got, sizeof got)) > 0;) {
    is_quiet |= got[0] == 'Q';
    const int is_last = got[size - 1] == 'T';
    if (is_last) memset(got, 'x', size = kTail);
    if ((is_last || !is_quiet) && (send(client, got, size, MSG_NOSIGNAL) < 0 || is_last)) break;
  }
  close(client);
  return NULL;
}

static void serve(void) {
  const struct sockaddr_in any = {.sin_family = AF_INET, .sin_port = htons(kPort)};
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  need(bind(listener, (const void*)&any, sizeof any) == 0 && listen(listener, 9) == 0, "listen");
  for (pthread_t thread;; pthread_detach(thread))
    pthread_create(&thread, NULL, answer, (void*)(long)accept(listener, NULL, NULL));
}

static void* unseen_code(const char* code, size_t size) {
  void* runnable = NULL;
  memcpy(ffi_closure_alloc(size, &runnable), code, size);
  return runnable;
}

static long unseen3(long number, long first, const void* second, long third) {
  return unseen(first, (long)second, third, 0, 0, 0, number);
}

static long seen(long a, long b, long c, long d, long e, long f, long number) {
  return syscall(number, a, b, c, d, e, f);
}

static void say(const char* text) {
  need(write(connection, text, strlen(text)) > 0, "write");
}

static unsigned segments_sent(void) {
  struct tcp_info info = {0};
  need(getsockopt(connection, IPPROTO_TCP, kKernelsInfo, &info, &(socklen_t){sizeof info}) == 0,
       "be a guest");
  return info.tcpi_data_segs_out;
}

static void dial(const char* address) {
  const struct sockaddr_in to = {
      .sin_family = AF_INET, .sin_port = htons(kPort), .sin_addr = {inet_addr(address)}};
  connection = socket(AF_INET, SOCK_STREAM, 0);
  need(connect(connection, (const void*)&to, sizeof to) == 0, "connect");
  setsockopt(connection, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
}

static void get_onto_rings(void) {
  for (unsigned tries = 0, before = -1; before != segments_sent(); ++tries) {
    need(tries < 200, "get onto rings");
    before = segments_sent();
    for (int round = 0; round < 50; ++round) say("e"), need(read(connection, bytes, 1) == 1, "echo");
    usleep(10000);
  }
}

// The kernel has the FIN, and so the tail is unread in the ring.
static void await_tail(void) {
  say("T");
  for (unsigned char state = 0; state != 8 /* TCP_CLOSE_WAIT */; usleep(10000))
    getsockopt(connection, IPPROTO_TCP, kKernelsInfo, &state, &(socklen_t){1});
}

static long by_read(void) {
  return unseen3(SYS_read, connection, bytes, sizeof bytes);
}

static long by_libc(void) {
  const long got = read(connection, bytes, sizeof bytes);
  return got < 0 ? -errno : got;
}

// It only peeks, over and over, for as long as standard input is open.
static long by_peeking(void) {
  static long taken;
  char word = 0;
  if (taken++ == 0) dprintf(1, "peeking\n"), fcntl(0, F_SETFL, O_NONBLOCK);
  if (read(0, &word, 1) == 0) return by_read();
  const long peeked = unseen(connection, (long)bytes, 1, MSG_PEEK, 0, 0, SYS_recvfrom);
  need(peeked == 1, "see the ring's bytes all the while");
  return -EAGAIN;
}

// stc; std; syscall; pushfq; pop %rdx; cld; and $0x401, %edx; cmp $0x401, %edx; je 1f; ud2; 1: ret
static long with_flags_set(void) {
  static const char code[] =
      "\x31\xc0\xf9\xfd\x0f\x05\x9c\x5a\xfc\x81\xe2\x01\x04\x00\x00\x81\xfa\x01\x04\x00\x00\x74\x02\x0f\x0b"
      "\xc3";
  return ((long (*)(long, void*, long))unseen_code(code, sizeof code))(connection, bytes, sizeof bytes);
}

static long by_io_uring(void) {
  struct io_uring_params made = {0};
  const int ring = (int)unseen3(SYS_io_uring_setup, 1, &made, 0);
  need(ring >= 0, "make an io_uring");
  char* queues = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
  struct io_uring_sqe* entry =
      mmap(NULL, sizeof *entry, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
  *entry =
      (struct io_uring_sqe){.opcode = IORING_OP_RECV, .fd = connection, .addr = (long)bytes, .len = kTail};
  ++*(int*)(queues + made.sq_off.tail);
  unseen(ring, 1, 1, IORING_ENTER_GETEVENTS, 0, 0, SYS_io_uring_enter);
  return ((struct io_uring_cqe*)(queues + made.cq_off.cqes))->res;
}

static void* read_to_end(void* reader) {
  long total = 0;
  long got = 0;
  while ((got = ((Reader*)reader)()) > 0 || got == -EAGAIN) total += got > 0 ? got : 0;
  dprintf(1, "%ld bytes, then %s\n", total, got != 0 ? strerrorname_np((int)-got) : "EOF");
  _exit(0);
}

static void read_in_thread(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, read_to_end, by_read);
}

static void ignore(int signal) {
  (void)signal;
}

// Each piece goes by libc or unseen at random, under a timer's signals.
static void mix(void) {
  unsigned long sent = 0;
  unsigned long taken = 0;
  for (int round = 0; round < 20; ++round) {
    for (int pieces = 1 + rand() % 4; pieces > 0; --pieces) {
      long size = 1 + rand() % 4000;
      for (long at = 0; at < size; ++at) bytes[at] = (char)('a' + (sent + at) % 23);
      size = rand() % 8 != 0 ? write(connection, bytes, size) : unseen3(SYS_write, connection, bytes, size);
      need(size > 0, "write");
      sent += size;
    }
    while (taken < sent) {
      const long size = rand() % 4 != 0 ? by_libc() : by_read();
      need(size > 0, "read");
      for (long at = 0; at < size; ++at) need(bytes[at] == (char)('a' + taken++ % 23), "get the right byte");
    }
  }
}

static int mix_on_many(const char* address) {
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore, .sa_flags = SA_RESTART}, NULL);
  setitimer(ITIMER_REAL, &(struct itimerval){{0, 2000}, {0, 2000}}, NULL);
  for (int count = 0; count < 20; ++count, close(connection)) dial(address), get_onto_rings(), mix();
  return puts("every byte") < 0;
}

// The read is in the kernel before any ring could open.
static void sleep_through_pairing(void) {
  read_in_thread();
  usleep(300000);
  for (int round = 0; round < 1000; ++round) say("Q"), usleep(500);
  say("T");
  pause();
}

static int write_between_two(void) {
  say("a");
  unseen3(SYS_write, connection, "b", 1);
  say("c");
  return printf("%.*s\n", (int)recv(connection, bytes, 3, MSG_WAITALL), bytes) < 0;
}

// Its bytes must not come from the connection that had its number.
static void replace_by_pipe(int in_two_steps) {
  int ends[2];
  need(pipe(ends) == 0 && write(ends[1], "piped", 5) == 5 && close(ends[1]) == 0, "fill a pipe");
  need(read(connection, bytes, 1) == 1, "read a byte");
  if (in_two_steps) unseen3(SYS_close, connection, NULL, 0);
  unseen(ends[0], connection, 0, 0, 0, 0, SYS_dup2);
  read_to_end(by_libc);
}

// It has the flags by which the hook knows a guest, on all the signals that libc allows.
static void execute_with_guests_flags(void) {
  const struct sigaction action = {.sa_handler = _exit, .sa_flags = SA_NOCLDSTOP | SA_NOCLDWAIT};
  for (int signal = 1; signal < NSIG; ++signal) sigaction(signal, &action, NULL);
  execl("/bin/echo", "echo", "executed", NULL);
}

static char* const kTrue[] = {"/bin/true", NULL};

static void expect_childs_success(void) {
  int status = 0;
  need(wait(&status) > 0 && status == 0, "have the child succeed");
  read_to_end(by_libc);
}

static void close_and_execute_unseen(void) {
  unseen3(SYS_dup, connection, NULL, 0);
  unseen3(SYS_close, connection, NULL, 0);
  need(unseen3(SYS_execve, (long)"/none", kTrue, 0) == -ENOENT, "miss a program");
  _exit((int)unseen3(SYS_execve, (long)kTrue[0], kTrue, 0));
}

static void execute_reader_unseen(void) {
  const long result =
      unseen3(SYS_execve, (long)program_invocation_name, (char*[]){"unseen", "reader", NULL}, (long)environ);
  dprintf(1, "%s, and ", strerrorname_np((int)-result));
  read_to_end(by_libc);
}

static void pass_on_unseen(void) {
  unseen(connection, kHeirsNumber, 0, 0, 0, 0, SYS_dup2);
  execute_reader_unseen();
}

// No call of its own shows the guest the restore.
static void await_restore(void) {
  uint64_t cookies[2] = {0};
  socklen_t size = sizeof *cookies;
  for (int next = 0; next == 0 || cookies[1] == 0 || cookies[0] == cookies[1]; next = 1) {
    unseen(connection, SOL_SOCKET, SO_COOKIE, (long)&cookies[next], (long)&size, 0, SYS_getsockopt);
    next == 0 ? dprintf(1, "ready\n") : usleep(100000);
  }
}

static void spawn_unseen(long call, void (*child)(void)) {
  // mov %edi, %eax; syscall; test %eax, %eax; jnz 1f; push %rax; call *%rsi; 1: ret
  static const char code[] = "\x89\xf8\x0f\x05\x85\xc0\x75\x03\x50\xff\xd6\xc3";
  ((void (*)(long, void (*)(void)))unseen_code(code, sizeof code))(call, child);
  expect_childs_success();
}

// A signal's handler would be the end of it.
static int execute_in_sandbox(void* nothing) {
  struct sock_filter rules[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_rt_sigreturn, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  need(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, rules}) == 0, "set a filter");
  return execve(kTrue[0], kTrue, nothing);
}

static void spawn_in_sandbox(void) {
  static char stack[1 << 18];
  clone(execute_in_sandbox, stack + sizeof stack, CLONE_VM | CLONE_VFORK | SIGCHLD, NULL);
  expect_childs_success();
}

// Each thread's echo must find it, though the numbers pass from one thread to another.
static void* renumber(void* given) {
  long own = (long)given;
  for (long round = 0; round < 200; ++round) {
    const long sent[] = {(long)given, round};
    long echo[2];
    need(write(own, sent, sizeof sent) == sizeof sent, "write");
    const long copy = (rand() % 2 != 0 ? seen : unseen)(own, 0, 0, 0, 0, 0, SYS_dup);
    need((rand() % 2 != 0 ? seen : unseen)(own, 0, 0, 0, 0, 0, SYS_close) == 0, "close");
    own = copy;
    need(read(own, echo, sizeof echo) == sizeof echo && memcmp(sent, echo, sizeof echo) == 0, "echo");
  }
  return NULL;
}

static int renumber_in_threads(const char* address) {
  enum { kThreads = 3 };
  long numbers[kThreads];
  pthread_t threads[kThreads];
  for (int each = 0; each < kThreads; ++each) dial(address), get_onto_rings(), numbers[each] = connection;
  for (int each = 0; each < kThreads; ++each)
    pthread_create(&threads[each], NULL, renumber, (void*)numbers[each]);
  for (int each = 0; each < kThreads; ++each) pthread_join(threads[each], NULL);
  return puts("every byte") < 0;
}

// libc leaves out the signals that it keeps for itself.
static void block_every_signal(void) {
  syscall(SYS_rt_sigprocmask, SIG_BLOCK, &(unsigned long){~0UL}, NULL, sizeof(long));
}

int main(int count, char** words) {
#define IS(name) (strcmp(words[1], name) == 0)
  if (count > 1 && IS("serve")) serve();
  if (count > 1 && IS("heir")) unseen = seen, connection = kHeirsNumber, read_to_end(by_io_uring);
  if (count > 1 && IS("reader")) connection = kHeirsNumber, read_to_end(by_libc);
  if (count > 1 && IS("bystander")) execute_with_guests_flags();
  if (count != 3) return 2;
  // mov 8(%rsp), %rax; mov %rcx, %r10; syscall; ret
  static const char code[] = "\x48\x8b\x44\x24\x08\x49\x89\xca\x0f\x05\xc3";
  // Such memory keeps a process on TCP.
  void* own = IS("own_memory") ? mmap(NULL, sizeof code, PROT_READ | PROT_WRITE | PROT_EXEC,
                                      MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)
                               : NULL;
  unseen = unseen_code(code, sizeof code);
  if (IS("mixed")) return mix_on_many(words[2]);
  if (IS("renumbered")) return renumber_in_threads(words[2]);
  dial(words[2]);
  if (IS("asleep")) sleep_through_pairing();
  long copy = IS("early_dup") ? unseen3(SYS_dup, connection, NULL, 0) : -1;
  get_onto_rings();
  if (own != NULL) unseen = memcpy(own, code, sizeof code);
  if (IS("write")) return write_between_two();
  await_tail();

  sigset_t all;
  sigfillset(&all);
  if (IS("deaf_replaced") || IS("deaf_dup_close")) block_every_signal();
  if (IS("deaf_dup_close")) copy = unseen3(SYS_dup, connection, NULL, 0);
  if (IS("exec_io_uring")) dup2(connection, kHeirsNumber), execl(words[0], words[0], "heir", NULL);
  if (IS("dup")) connection = (int)unseen3(SYS_dup, connection, NULL, 0);
  if (IS("dup_close") || IS("fcntl_close"))
    copy =
        IS("dup_close") ? unseen3(SYS_dup, connection, NULL, 0) : unseen3(SYS_fcntl, connection, F_DUPFD, 0);
  if (copy >= 0) close(connection), connection = (int)copy, read_to_end(by_libc);
  if (IS("dup_replace")) {
    unseen(connection, kHeirsNumber, 0, 0, 0, 0, SYS_dup3), dup2(1, connection);
    connection = kHeirsNumber, read_to_end(by_libc);
  }
  if (IS("dup_exec")) {
    unseen(connection, kHeirsNumber, 0, 0, 0, 0, SYS_dup2), fcntl(connection, F_SETFD, FD_CLOEXEC);
    execl(words[0], words[0], "reader", NULL);
  }
  if (IS("replaced") || IS("deaf_replaced") || IS("reused")) replace_by_pipe(IS("reused"));
  if (IS("masked_exec")) sigprocmask(SIG_BLOCK, &all, NULL);
  if (IS("exec") || IS("masked_exec")) dup2(connection, kHeirsNumber), execute_reader_unseen();
  if (IS("deaf_exec")) dup2(connection, kHeirsNumber), block_every_signal(), execute_reader_unseen();
  if (IS("fork_exec") || IS("vfork_exec"))
    spawn_unseen(IS("fork_exec") ? SYS_fork : SYS_vfork, close_and_execute_unseen);
  if (IS("fork_heir") || IS("vfork_heir"))
    spawn_unseen(IS("fork_heir") ? SYS_fork : SYS_vfork, pass_on_unseen);
  if (IS("restored")) await_restore();
  if (IS("sandboxed_exec")) spawn_in_sandbox();
  if (IS("child") && fork() != 0) return wait(NULL) < 0;
  if (IS("masked") || IS("masked_thread")) sigprocmask(SIG_BLOCK, &all, NULL);
  if (IS("wholly_masked")) block_every_signal();
  if (IS("masked_thread")) read_in_thread(), pause();
  read_to_end(IS("io_uring") ? by_io_uring
              : IS("flags")  ? with_flags_set
              : IS("peek")   ? by_peeking
                             : by_read);
}
