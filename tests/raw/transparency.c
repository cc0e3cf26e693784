// What a program may count on from the kernel and its libc, and redirection could break. It prints the
// name of each check as it passes. Built with -fexceptions, so that glibc runs clean-up handlers by
// unwinding.
#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <link.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <setjmp.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <ucontext.h>
#include <unistd.h>

#include "checks.h"

static const char* own_path;

static void handle(int signal, void (*handler)(int), int flags, long microseconds) {
  const struct sigaction action = {.sa_handler = handler, .sa_flags = flags};
  struct sigaction seen;
  EXPECT(sigaction(signal, &action, NULL) == 0 && sigaction(signal, NULL, &seen) == 0);
  EXPECT(seen.sa_handler == handler && (seen.sa_flags & SA_SIGINFO) == 0);
  EXPECT(setitimer(ITIMER_REAL, &(struct itimerval){{0, microseconds}, {0, microseconds}}, NULL) == 0);
}

static void do_nothing(int signal) {
  (void)signal;
}

// Under a rain of signals, so that the ways back from a handler are checked too.
static void registers_and_red_zone_survive(void) {
  handle(SIGALRM, do_nothing, SA_RESTART, 50);
  for (long round = 0; round < 50000; ++round) {
    register long fourth __asm__("r10") = round + 1;
    register long fifth __asm__("r8") = round + 2;
    register long sixth __asm__("r9") = round + 3;
    char byte = 'r';
    long number = round % 2 == 0 ? SYS_write : SYS_read;
    long descriptor = ends[1 - round % 2];
    long size = 1;
    long vectors = round;
    long red_zone = round;
    __asm__ volatile(
        "movq %3, %%xmm0; movq %3, %%xmm15; xchg %4, -128(%%rsp); mov $0, %%ecx; syscall;"
        "xchg %4, -128(%%rsp); paddq %%xmm15, %%xmm0; movq %%xmm0, %3"
        : "+a"(number), "+D"(descriptor), "+d"(size), "+r"(vectors), "+r"(red_zone), "+r"(fourth),
          "+r"(fifth), "+r"(sixth)
        : "S"(&byte)
        : "rcx", "r11", "xmm0", "xmm15", "memory");
    EXPECT(number == 1 && descriptor == ends[1 - round % 2] && size == 1 && byte == 'r');
    EXPECT(vectors == 2 * round && red_zone == round);
    EXPECT(fourth == round + 1 && fifth == round + 2 && sixth == round + 3);
  }
  handle(SIGALRM, SIG_IGN, 0, 0);
}

static void write_a_byte(int signal) {
  (void)signal;
  EXPECT(write(ends[1], "h", 1) == 1);
  handle(SIGALRM, SIG_IGN, 0, 0);
}

static sigjmp_buf way_out;

static void jump_out(int signal) {
  siglongjmp(way_out, signal);
}

static void handlers_interrupt_restart_and_jump_out(void) {
  char byte = 0;
  handle(SIGALRM, do_nothing, 0, 5000);
  EXPECT(read(ends[0], &byte, 1) == -1 && errno == EINTR);
  handle(SIGALRM, write_a_byte, SA_RESTART, 5000);
  EXPECT(read(ends[0], &byte, 1) == 1 && byte == 'h');
  if (sigsetjmp(way_out, 1) == 0) {
    handle(SIGALRM, jump_out, SA_RESTART, 5000);
    EXPECT(read(ends[0], &byte, 1) == LONG_MIN);
  }
  handle(SIGALRM, SIG_IGN, 0, 0);
  pass_a_byte();
}

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static int cleanups;

static void clean_up(void* unused) {
  (void)unused;
  ++cleanups;
  pthread_mutex_unlock(&mutex);
}

static void* wait_for_ever(void* way) {
  static pthread_cond_t never = PTHREAD_COND_INITIALIZER;
  char byte = 0;
  pthread_mutex_lock(&mutex);
  pthread_cleanup_push(clean_up, NULL);
  if ((long)way == 0) EXPECT(read(ends[0], &byte, 1) == LONG_MIN);
  if ((long)way == 1) poll(&(struct pollfd){.fd = ends[0], .events = POLLIN}, 1, -1);
  if ((long)way == 2) pthread_cond_wait(&never, &mutex);
  if ((long)way == 3) pause();
  pthread_cleanup_pop(0);
  return NULL;
}

static void blocked_threads_can_be_cancelled(void) {
  cleanups = 0;
  for (long way = 0; way < 4; ++way) {
    pthread_t thread;
    void* result = NULL;
    EXPECT(pthread_create(&thread, NULL, wait_for_ever, (void*)way) == 0);
    usleep(20000);
    EXPECT(pthread_cancel(thread) == 0 && pthread_join(thread, &result) == 0);
    EXPECT(result == PTHREAD_CANCELED && cleanups == way + 1);
    pass_a_byte();
  }
}

static volatile int busy;

static void* keep_polling(void* unused) {
  pthread_mutex_lock(&mutex);
  pthread_cleanup_push(clean_up, NULL);
  for (busy = 1;;) poll(&(struct pollfd){.fd = ends[0], .events = POLLIN}, 1, 0);
  pthread_cleanup_pop(0);
  return unused;
}

// The request finds the thread at a different instruction each time.
static void running_threads_can_be_cancelled(void) {
  cleanups = 0;
  for (int round = 0; round < 3000; ++round) {
    pthread_t thread;
    busy = 0;
    EXPECT(pthread_create(&thread, NULL, keep_polling, NULL) == 0);
    while (!busy) usleep(1);
    EXPECT(pthread_cancel(thread) == 0 && pthread_join(thread, NULL) == 0 && cleanups == round + 1);
  }
}

static void* pass_and_end(void* unused) {
  pass_a_byte();
  return unused;
}

static long mapped_pages(void) {
  char text[32] = "";
  const int file = open("/proc/self/statm", O_RDONLY);
  EXPECT(read(file, text, sizeof text - 1) > 0 && close(file) == 0);
  return atol(text);
}

static void ended_threads_leave_nothing_behind(void) {
  long before = 0;
  for (int round = 0; round < 2000; ++round) {
    pthread_t thread;
    EXPECT(pthread_create(&thread, NULL, pass_and_end, NULL) == 0 && pthread_join(thread, NULL) == 0);
    if (round == 1000) before = mapped_pages();
  }
  EXPECT(mapped_pages() - before < 1000);
}

static int exit_with_seven(void* unused) {
  (void)unused;
  return close(-1) == -1 ? 7 : 1;
}

static void expect_seven(pid_t child) {
  int status = 0;
  EXPECT(child > 0 && waitpid(child, &status, 0) == child && WIFEXITED(status) && WEXITSTATUS(status) == 7);
}

static void children_start_where_they_should(void) {
  static char stack[64 << 10] __attribute__((aligned(16)));
  expect_seven(clone(exit_with_seven, stack + sizeof stack, SIGCHLD, NULL));
  expect_seven(clone(exit_with_seven, stack + sizeof stack, CLONE_VM | CLONE_VFORK | SIGCHLD, NULL));
  const pid_t child = vfork();
  if (child == 0) {
    memset(__builtin_alloca(8192), 0xff, 8192);
    execl("/proc/self/exe", "again", "7", NULL);
    _exit(1);
  }
  expect_seven(child);
  pass_a_byte();
}

static void the_program_knows_itself(void) {
  char path[PATH_MAX] = "";
  EXPECT(readlink("/proc/self/exe", path, sizeof path) > 0 && strcmp(path, own_path) == 0);
  EXPECT(realpath("/proc/self/exe", path) != NULL && strcmp(path, own_path) == 0);
  EXPECT(strcmp((const char*)getauxval(AT_EXECFN), own_path) == 0 && getenv("NEARWIRE_PROGRAM") == NULL);
  char* page = mmap(NULL, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  EXPECT(mprotect(page + 4096, 4096, PROT_NONE) == 0);
  EXPECT(open(memcpy(page + 4090, "/proc/", 6), O_RDONLY) == -1 && errno == EFAULT);
  EXPECT(syscall(SYS_execve, page + 4096, NULL, NULL) == -1 && errno == EFAULT);
}

static volatile int arrivals;
static volatile int out_of_order;

static void note_arrival(int signal, siginfo_t* info, void* context) {
  (void)context;
  out_of_order |= signal != SIGRTMIN || info->si_value.sival_int != arrivals;
  arrivals = arrivals + 1;
}

static volatile long reader;

static void* read_a_byte(void* unused) {
  char byte = 0;
  reader = syscall(SYS_gettid);
  EXPECT(read(ends[0], &byte, 1) == 1);
  return unused;
}

static void real_time_signals_keep_their_order(void) {
  const struct sigaction action = {.sa_sigaction = note_arrival, .sa_flags = SA_SIGINFO | SA_RESTART};
  pthread_t thread;
  reader = arrivals = 0;
  EXPECT(sigaction(SIGRTMIN, &action, NULL) == 0 && pthread_create(&thread, NULL, read_a_byte, NULL) == 0);
  for (int sent = 0; sent < 1000;) {
    while (reader == 0 || arrivals != sent) usleep(200);
    for (const int last = sent + 10; sent < last; ++sent) {
      siginfo_t info = {.si_code = SI_QUEUE};
      info.si_value.sival_int = sent;
      EXPECT(syscall(SYS_rt_tgsigqueueinfo, getpid(), reader, SIGRTMIN, &info) == 0);
    }
  }
  EXPECT(write(ends[1], "x", 1) == 1 && pthread_join(thread, NULL) == 0 && arrivals == 1000 && !out_of_order);
}

enum { kNumbers = 12, kQueued = 400 };
static volatile int next_values[kNumbers];

static void note_value(int signal, siginfo_t* info, void* context) {
  (void)context;
  out_of_order |= info->si_value.sival_int != next_values[signal - SIGRTMIN];
  next_values[signal - SIGRTMIN] = next_values[signal - SIGRTMIN] + 1;
  arrivals = arrivals + 1;
}

// Blocks some real-time signals, and queues the values from 0 up for each. Returns the mask from before.
static sigset_t queue_signals(int numbers, int values) {
  struct sigaction action = {.sa_sigaction = note_value, .sa_flags = SA_SIGINFO};
  sigset_t before;
  arrivals = 0;
  for (int index = 0; index < numbers; ++index) sigaddset(&action.sa_mask, SIGRTMIN + index);
  EXPECT(sigprocmask(SIG_BLOCK, &action.sa_mask, &before) == 0);
  for (int index = 0; index < numbers; ++index) {
    next_values[index] = 0;
    EXPECT(sigaction(SIGRTMIN + index, &action, NULL) == 0);
    for (int value = 0; value < values; ++value) {
      siginfo_t info = {.si_code = SI_QUEUE};
      info.si_value.sival_int = value;
      EXPECT(syscall(SYS_rt_tgsigqueueinfo, syscall(SYS_getpid), syscall(SYS_gettid), SIGRTMIN + index,
                     &info) == 0);
    }
  }
  return before;
}

// Each wait lets one signal in.
static void handle_queued_signals(int count, const sigset_t* mask) {
  struct epoll_event event = {.events = EPOLLIN};
  const int set = epoll_create1(0);
  EXPECT(epoll_ctl(set, EPOLL_CTL_ADD, ends[0], &event) == 0);
  for (const int last = arrivals + count; arrivals < last;)
    EXPECT(epoll_pwait(set, &event, 1, 60000, mask) == -1 && errno == EINTR);
  EXPECT(!out_of_order && close(set) == 0);
}

// Whether exactly these values of the first real-time signal are pending, in order.
static int takes_values(int first, int end) {
  const struct timespec at_once = {0, 0};
  sigset_t wanted;
  siginfo_t info;
  sigemptyset(&wanted);
  sigaddset(&wanted, SIGRTMIN);
  while (sigtimedwait(&wanted, &info, &at_once) == SIGRTMIN) {
    if (info.si_value.sival_int != first++) return 0;
  }
  return first == end;
}

static void many_queued_signals_keep_their_order(void) {
  const sigset_t before = queue_signals(kNumbers, kQueued);
  handle_queued_signals(kNumbers * kQueued, &before);
  EXPECT(sigprocmask(SIG_SETMASK, &before, NULL) == 0 && arrivals == kNumbers * kQueued);
}

static void a_full_queue_loses_no_signal(void) {
  const sigset_t before = queue_signals(1, 9);
  struct rlimit limit;
  EXPECT(getrlimit(RLIMIT_SIGPENDING, &limit) == 0);
  EXPECT(setrlimit(RLIMIT_SIGPENDING, &(struct rlimit){0, limit.rlim_max}) == 0);
  handle_queued_signals(7, &before);
  EXPECT(takes_values(7, 9) && setrlimit(RLIMIT_SIGPENDING, &limit) == 0);
  EXPECT(sigprocmask(SIG_SETMASK, &before, NULL) == 0 && arrivals == 7);
}

static void sigwait_and_the_next_program_get_the_other_signals(void) {
  const sigset_t before = queue_signals(1, 30);
  handle_queued_signals(10, &before);
  EXPECT(takes_values(10, 30) && sigprocmask(SIG_SETMASK, &before, NULL) == 0 && arrivals == 10);
  const pid_t child = fork();
  if (child == 0) {
    queue_signals(1, 30);
    handle_queued_signals(10, &before);
    execl(own_path, "again", "taking", NULL);
  }
  expect_seven(child);
}

static int ignores_faults(void) {
  return signal(SIGSEGV, SIG_DFL) == SIG_IGN && signal(SIGBUS, SIG_DFL) == SIG_DFL;
}

static void ignored_signals_stay_ignored_across_exec(void) {
  EXPECT(signal(SIGSEGV, SIG_IGN) == SIG_DFL);
  const pid_t child = fork();
  if (child == 0) execl(own_path, "again", "ignoring", NULL);
  expect_seven(child);
  EXPECT(execl("/", "nothing", NULL) == -1 && write(ends[1], (const char*)(long)arrivals, 1) == -1);
  EXPECT(errno == EFAULT && ignores_faults());
}

static int drop_code_of(struct dl_phdr_info* object, size_t size, void* unused) {
  (void)size, (void)unused;
  for (const Elf64_Phdr* segment = object->dlpi_phdr; segment < object->dlpi_phdr + object->dlpi_phnum;
       ++segment) {
    const uintptr_t start = object->dlpi_addr + segment->p_vaddr;
    if (segment->p_type == PT_LOAD && (segment->p_flags & PF_X) != 0)
      madvise((void*)(start & -4096L), start % 4096 + segment->p_filesz, MADV_DONTNEED);
  }
  return 0;
}

static void code_pages_can_be_dropped(void) {
  char byte = 0;
  EXPECT(write(ends[1], "d", 1) == 1);
  dl_iterate_phdr(drop_code_of, NULL);
  EXPECT(recv(ends[0], &byte, 1, MSG_DONTWAIT) == 1 ? byte == 'd'
                                                    : errno == ENOTSOCK && read(ends[0], &byte, 1) == 1);
}

#ifdef __GLIBC__
// glibc ends a context that has a successor with code of its own, which sets the successor's mask.
static void a_bad_buffer_fails_after_a_context_ends(void) {
  static char stack[64 << 10];
  static ucontext_t outer;
  static ucontext_t inner;
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  EXPECT(getcontext(&inner) == 0 && sigprocmask(SIG_BLOCK, &all, &before) == 0);
  inner.uc_stack = (stack_t){.ss_sp = stack, .ss_size = sizeof stack};
  inner.uc_link = &outer;
  makecontext(&inner, pass_a_byte, 0);
  EXPECT(swapcontext(&outer, &inner) == 0);
  EXPECT(write(ends[1], (const char*)(long)arrivals, 1) == -1 && errno == EFAULT);
  EXPECT(sigprocmask(SIG_SETMASK, &before, NULL) == 0);
}
#else
static void a_bad_buffer_fails_after_a_context_ends(void) {}  // musl has no contexts
#endif

// Before 2.25, glibc's clone leaves a wrong process id behind for the parent.
#if defined(__GLIBC__) && __GLIBC_MINOR__ < 25
enum { kCloneSpoilsPid = 1 };
#else
enum { kCloneSpoilsPid = 0 };
#endif

#define RUN(check) (check(), printf("%s\n", #check), fflush(stdout))

int main(int count, char** arguments) {
  if (count > 1 && strcmp(arguments[1], "taking") == 0) return takes_values(10, 30) ? 7 : 1;
  if (count > 1) return strcmp(arguments[1], "ignoring") != 0 || ignores_faults() ? 7 : 1;
  own_path = arguments[0];
  RUN(the_program_knows_itself);
  EXPECT(pipe(ends) == 0);
  for (int pass = 0; pass < 2; ++pass) {
    RUN(registers_and_red_zone_survive);
    RUN(handlers_interrupt_restart_and_jump_out);
    RUN(blocked_threads_can_be_cancelled);
    RUN(running_threads_can_be_cancelled);
    RUN(ended_threads_leave_nothing_behind);
    RUN(real_time_signals_keep_their_order);
    RUN(many_queued_signals_keep_their_order);
    RUN(a_full_queue_loses_no_signal);
    RUN(sigwait_and_the_next_program_get_the_other_signals);
    RUN(ignored_signals_stay_ignored_across_exec);
    RUN(code_pages_can_be_dropped);
    RUN(a_bad_buffer_fails_after_a_context_ends);
    if (pass == 1 || !kCloneSpoilsPid) RUN(children_start_where_they_should);
    connect_ends();
  }
  return 0;
}
