// Sockets that are used or taken with no call on them: through an io_uring, by a driver, or with pidfd_getfd.
#include <linux/bpf.h>
#include <linux/io_uring.h>
#include <linux/nbd.h>
#include <linux/netlink.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include "harness/suite.hpp"

namespace nearwire::differential {
namespace {

int take_from(pid_t process, int descriptor) {
  const int handle = must(syscall(SYS_pidfd_open, process, 0), "pidfd_open");
  return must(syscall(SYS_pidfd_getfd, handle, descriptor, 0), "pidfd_getfd");
}

// Through libc's syscall. liburing makes its calls itself, which keeps a process on TCP from the start.
class Uring {
 public:
  using Maker = std::function<long(io_uring_params*)>;
  static long set_up(io_uring_params* layout) { return syscall(SYS_io_uring_setup, 1, layout); }

  explicit Uring(const Maker& make = set_up) : ring_(must(make(&layout_), "io_uring_setup")) {}

  // Submits one operation, and waits for its result.
  int perform(uint8_t operation, int socket, const char* bytes, uint32_t count) {
    auto* queues = static_cast<char*>(map(IORING_OFF_SQ_RING));
    auto& entry = *static_cast<io_uring_sqe*>(map(IORING_OFF_SQES));
    entry = {};
    entry.opcode = operation;
    entry.fd = socket;
    entry.addr = reinterpret_cast<uintptr_t>(bytes);
    entry.len = count;
    ++*reinterpret_cast<uint32_t*>(queues + layout_.sq_off.tail);
    must(syscall(SYS_io_uring_enter, ring_, 1, 1, IORING_ENTER_GETEVENTS, nullptr, 0), "io_uring_enter");
    const uint32_t head = (*reinterpret_cast<uint32_t*>(queues + layout_.cq_off.head))++;
    return reinterpret_cast<io_uring_cqe*>(queues + layout_.cq_off.cqes)[head % layout_.cq_entries].res;
  }

 private:
  [[nodiscard]] void* map(off_t part) const {
    return mmap(nullptr, sizeof scratch, PROT_READ | PROT_WRITE, MAP_SHARED, ring_, part);
  }

  io_uring_params layout_{};
  int ring_;
};

void expect_ring_continues(int a, int b, const Uring::Maker& make) {
  put(a, "hello");
  put(b, "one, ");
  step();
  Uring ring(make);
  EXPECT_GIVES(ring.perform(IORING_OP_RECV, b, scratch, 100), 5);
  EXPECT_GIVES(ring.perform(IORING_OP_SEND, b, "two, ", 5), 5);
  put(b, "three");
  EXPECT_TAKES(a, "one, two, three");
  put(a, "later");
  EXPECT_GIVES(ring.perform(IORING_OP_RECV, b, scratch, 100), 5);
  EXPECT_STREQ(scratch, "later");
}

CASE(IoUring, ReadsUnreadBytesAndWritesInOrder) {
  expect_ring_continues(a, b, Uring::set_up);
}

CASE(IoUring, ThatGeneratedCodeHasSetUp) {
  expect_ring_continues(a, b, [](io_uring_params* layout) {
    // mov %edx, %eax; syscall; ret
    constexpr unsigned char kCode[] = {0x89, 0xd0, 0x0f, 0x05, 0xc3};
    void* page =
        mmap(nullptr, sizeof kCode, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    memcpy(page, kCode, sizeof kCode);
    return reinterpret_cast<long (*)(long, void*, long)>(page)(1, layout, SYS_io_uring_setup);
  });
}

CASE(IoUring, ThatAnotherProcessHasSetUp) {
  const Pair path = unix_pair();
  const pid_t child = in_child([&] {
    close(a);
    close(b);
    io_uring_params layout{};
    must(dup2(must(Uring::set_up(&layout), "io_uring_setup"), 70), "dup2");
    must(write(path.b, &layout, sizeof layout), "write");
    must(TEMP_FAILURE_RETRY(read(path.b, scratch, 1)), "read");
  });
  io_uring_params made{};
  must(TEMP_FAILURE_RETRY(read(path.a, &made, sizeof made)), "read");
  warm_up(a, b);
  expect_ring_continues(a, b, [&](io_uring_params* layout) { return *layout = made, take_from(child, 70); });
  put(path.a, "x");
  EXPECT_EQ(exit_status(child), 0);
}

// Whether or not the driver is there to take the socket, the kernel must have all its bytes from then on.
void expect_kernel_has_all(int a, int b, const std::function<void()>& give_b) {
  put(a, "unread");
  give_b();
  EXPECT_TAKES(b, "unread");
  expect_both_ways(a, b);
}

long put_in_map(bpf_map_type type, int value) {
  const int key = 0;
  bpf_attr request{};
  request.map_type = type;
  request.key_size = request.value_size = sizeof(int);
  request.max_entries = 1;
  const int map = must(syscall(SYS_bpf, BPF_MAP_CREATE, &request, sizeof request), "BPF_MAP_CREATE");
  request = {};
  request.map_fd = map;
  request.key = reinterpret_cast<uintptr_t>(&key);
  request.value = reinterpret_cast<uintptr_t>(&value);
  return syscall(SYS_bpf, BPF_MAP_UPDATE_ELEM, &request, sizeof request);
}

void send_number_by_netlink(int protocol, int number) {
  struct {
    nlmsghdr header{sizeof *this, NLMSG_NOOP, NLM_F_REQUEST, 0, 0};
    int number;
  } request{.number = number};
  sockaddr_nl kernel{AF_NETLINK, 0, 0, 0};
  iovec piece{&request, sizeof request};
  const msghdr message{&kernel, sizeof kernel, &piece, 1, nullptr, 0, 0};
  EXPECT_GIVES(sendmsg(socket(AF_NETLINK, SOCK_RAW, protocol), &message, 0), sizeof request);
}

HEAVY_CASE(Driver, ThatIsGivenASocketByIoctlGetsEveryByte) {
  expect_kernel_has_all(a, b, [&] { EXPECT_GIVES(ioctl(file_with(""), NBD_SET_SOCK, b), -ENOTTY); });
}

HEAVY_CASE(Driver, ThatAChildHasGivenASocketKeepsItsParentOnTcp) {
  const auto give = [b] { EXPECT_GIVES(ioctl(file_with(""), NBD_SET_SOCK, b), -ENOTTY); };
  EXPECT_EQ(exit_status(in_child(give)), 0);
  keep_busy(a, b);
  expect_both_ways(a, b);
}

HEAVY_CASE(Driver, ThatIsGivenASocketByNetlinkGetsEveryByte) {
  expect_kernel_has_all(a, b, [&] { send_number_by_netlink(NETLINK_GENERIC, b); });
}

HEAVY_CASE(Driver, AMapOfSocketsGetsEveryByte) {
  expect_kernel_has_all(a, b, [&] { EXPECT_GIVES(put_in_map(BPF_MAP_TYPE_SOCKMAP, b), 0); });
}

HEAVY_CASE(Driver, ASocketsNumberInOtherPlacesLeavesItsRings) {
  EXPECT_GIVES(put_in_map(BPF_MAP_TYPE_ARRAY, b), 0);
  send_number_by_netlink(NETLINK_ROUTE, b);
  EXPECT_SENDS(write(a, "x", 1), 1);
}

CASE(Taking, FromItselfMakesADuplicate) {
  put(a, "hello world");
  const int copy = take_from(getpid(), b);
  EXPECT_EQ(take(copy, 5), "hello");
  EXPECT_TAKES(b, " world");
  put(a, "more");
  EXPECT_TAKES(copy, "more");
}

// A child holds the far end of the connection that is returned, has not read "unread", and waits for `gate`.
int connection_to_waiting_child(int gate, pid_t* child) {
  return connection_to_child_that(
      [gate](int own) {
        must(dup2(own, 70), "dup2");
        put(gate, "x");
        pollfd entries[] = {{gate, POLLIN, 0}, {own, 0, 0}};
        TEMP_FAILURE_RETRY(poll(entries, 2, -1));
      },
      child);
}

HEAVY_CASE(Taking, FromAnotherProcessWithUnreadBytes) {
  const Pair gate = unix_pair();
  pid_t child = 0;
  const int near = connection_to_waiting_child(gate.b, &child);
  EXPECT_TAKES(gate.a, "x");
  const int far = take_from(child, 70);
  put(near, ", and more");
  EXPECT_EQ(take(far, 100), "unread, and more");
  put(gate.a, "x");
  EXPECT_EQ(exit_status(child), 0);
  expect_both_ways(near, far);
}

HEAVY_CASE(Taking, BeforeItsHolderHasUsedIt) {
  const int listener = new_listener();
  const Pair gate = unix_pair();
  const pid_t child = in_child([&] {
    const int own = must(dup2(must(accept(listener, nullptr, nullptr), "accept"), 70), "dup2");
    put(gate.b, "x");
    while (read(own, scratch, 1) == 1 && scratch[0] != '.') must(write(own, scratch, 1), "write");
    put(gate.b, "x");
    EXPECT_TAKES(gate.b, "x");
  });
  const int near = new_socket();
  must(connect_to(near, listener), "connect");
  EXPECT_TAKES(gate.a, "x");
  const int far = take_from(child, 70);
  for (int i = 0; i < 200; ++i) {
    put(near, "x");
    EXPECT_TAKES(near, "x");
    usleep(500);
  }
  put(near, ".");
  EXPECT_TAKES(gate.a, "x");
  put(near, "for the taker");
  EXPECT_EQ(take(far, 100), "for the taker");
  put(gate.a, "x");
  EXPECT_EQ(exit_status(child), 0);
}

}  // namespace
}  // namespace nearwire::differential
