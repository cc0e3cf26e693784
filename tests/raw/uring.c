// Usage: uring SCENE
//
// Each scene uses an io_uring beside a busy connection to itself, and then prints "passed".
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/io_uring.h>
#include <stdint.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include "checks.h"

enum { kEntries = 8 };

static int ring;
static struct io_uring_params layout;
static char* indexes;
static struct io_uring_sqe* submissions;

static uint32_t* index_at(uint32_t offset) {
  return (uint32_t*)(indexes + offset);
}

static void set_up(uint32_t flags) {
  layout.flags = flags;
  ring = (int)syscall(SYS_io_uring_setup, kEntries, &layout);
  indexes = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
  submissions = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
  EXPECT(ring >= 0 && indexes != MAP_FAILED && submissions != MAP_FAILED);
}

// The array does not list the submissions in their own order.
static void queue(struct io_uring_sqe submission) {
  const uint32_t position = *index_at(layout.sq_off.tail) % kEntries;
  const uint32_t index = kEntries - 1 - position;
  submission.user_data = *index_at(layout.sq_off.tail);
  submissions[index] = submission;
  index_at(layout.sq_off.array)[position] = index;
  __atomic_fetch_add(index_at(layout.sq_off.tail), 1, __ATOMIC_RELEASE);
}

// Submits that many, and compares their results.
static void expect_results(uint32_t count, const int* results) {
  const uint32_t first = *index_at(layout.sq_off.tail) - count;
  const uint32_t flags = IORING_ENTER_GETEVENTS | (layout.flags != 0 ? IORING_ENTER_SQ_WAKEUP : 0);
  EXPECT(syscall(SYS_io_uring_enter, ring, count, count, flags, NULL, 0) == count);
  for (uint32_t done = 0; done < count; ++done) {
    const uint32_t position = (*index_at(layout.cq_off.head))++ % layout.cq_entries;
    const struct io_uring_cqe* completion = (struct io_uring_cqe*)(indexes + layout.cq_off.cqes) + position;
    EXPECT(completion->user_data - first < count &&
           completion->res == results[completion->user_data - first]);
  }
}

static void pass_bytes(int count) {
  while (count-- > 0) pass_a_byte();
}

static void expect_to_read(int descriptor, uint8_t flags, const char* expected) {
  char bytes[8] = "";
  queue((struct io_uring_sqe){
      .opcode = IORING_OP_READ, .flags = flags, .fd = descriptor, .addr = (uintptr_t)bytes, .len = 4});
  expect_results(1, (int[]){4});
  EXPECT(strcmp(bytes, expected) == 0);
}

static void file(void) {
  expect_to_read(open("/proc/self/exe", O_RDONLY), 0, "\177ELF");
}

// Returns a socket that has unread bytes in its ring. Another connection takes its place.
static int socket_with_bytes(void) {
  const int socket = ends[0];
  EXPECT(write(ends[1], "kept", 4) == 4);
  connect_ends();
  return socket;
}

static void other_socket(void) {
  expect_to_read(socket_with_bytes(), 0, "kept");
}

static void registered_socket(void) {
  EXPECT(syscall(SYS_io_uring_register, ring, IORING_REGISTER_FILES, (int[]){socket_with_bytes()}, 1) == 0);
  expect_to_read(0, IOSQE_FIXED_FILE, "kept");
}

static void polled_by_kernel(void) {
  other_socket();
}

// The number's next file gets the next bytes.
static void closed_socket(void) {
  const int number = ends[1];
  int pipe_ends[2];
  char byte = 0;
  EXPECT(pipe(pipe_ends) == 0);
  connect_ends();
  queue((struct io_uring_sqe){.opcode = IORING_OP_CLOSE, .fd = number});
  expect_results(1, (int[]){0});
  EXPECT(syscall(SYS_fcntl, pipe_ends[1], F_DUPFD, number) == number && write(number, "p", 1) == 1);
  EXPECT(read(pipe_ends[0], &byte, 1) == 1 && byte == 'p');
}

static void queue_change(int set, uint32_t operation) {
  static struct epoll_event wanted = {EPOLLIN, {.u64 = 7}};
  queue((struct io_uring_sqe){.opcode = IORING_OP_EPOLL_CTL,
                              .fd = set,
                              .len = operation,
                              .off = ends[0],
                              .addr = (uintptr_t)&wanted});
}

static void expect_events(int set, int count) {
  struct epoll_event event = {0, {0}};
  char byte = 0;
  EXPECT(write(ends[1], "e", 1) == 1 && epoll_wait(set, &event, 1, count * 10000) == count);
  EXPECT(event.data.u64 == 7U * count && read(ends[0], &byte, 1) == 1);
}

// As libuv makes them.
static void epoll_changes(void) {
  const int set = epoll_create1(0);
  queue_change(set, EPOLL_CTL_ADD);
  queue_change(set, EPOLL_CTL_ADD);
  expect_results(2, (int[]){0, -EEXIST});
  for (int round = 0; round < 100; ++round) expect_events(set, 1);
  queue_change(set, EPOLL_CTL_DEL);
  expect_results(1, (int[]){0});
  expect_events(set, 0);
}

static void change_after_failure(void) {
  const int set = epoll_create1(0);
  queue_change(set, EPOLL_CTL_DEL);
  queue_change(set, EPOLL_CTL_ADD);
  expect_results(2, (int[]){-ENOENT, 0});
  expect_events(set, 1);
}

// Where all io_urings have one inode, only the descriptor tells them apart.
static void by_another_descriptor(void) {
  ring = dup(ring);
  file();
}

static void other_message(void) {
  char bytes[8] = "";
  struct msghdr message = {.msg_iov = &(struct iovec){bytes, 4}, .msg_iovlen = 1};
  queue((struct io_uring_sqe){
      .opcode = IORING_OP_RECVMSG, .fd = socket_with_bytes(), .addr = (uintptr_t)&message});
  expect_results(1, (int[]){4});
  EXPECT(strcmp(bytes, "kept") == 0);
}

// It drops the page of code that has libc's `read`.
static void dropped_code(void) {
  const uintptr_t in_libc = (uintptr_t)dlsym(dlopen("libc.so.6", RTLD_NOW), "read") & -4096;
  EXPECT(write(ends[1], "kept", 4) == 4);
  queue((struct io_uring_sqe){
      .opcode = IORING_OP_MADVISE, .fd = -1, .addr = in_libc, .len = 4096, .fadvise_advice = MADV_DONTNEED});
  expect_results(1, (int[]){0});
  char bytes[8] = "";
  alarm(60);
  EXPECT(read(ends[0], bytes, 4) == 4 && strcmp(bytes, "kept") == 0);
}

int main(int count, char** arguments) {
  void (*scene)(void) = NULL;
  EXPECT(count == 2);
  SCENE(file);
  SCENE(by_another_descriptor);
  SCENE(other_message);
  SCENE(dropped_code);
  SCENE(other_socket);
  SCENE(registered_socket);
  SCENE(polled_by_kernel);
  SCENE(closed_socket);
  SCENE(epoll_changes);
  SCENE(change_after_failure);
  EXPECT(scene != NULL);
  connect_ends();
  pass_bytes(100);
  set_up(scene == polled_by_kernel ? IORING_SETUP_SQPOLL : 0);
  scene();
  pass_bytes(2000);
  puts("passed");
}
