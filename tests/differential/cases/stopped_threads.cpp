// The guest makes one call in several steps. Here a thread is stopped just before a later step, while another
// closes its descriptor or the connection ends. The kernel has no such step, and stops nowhere.
#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>
#include <sys/user.h>
#include <sys/wait.h>

#include <fstream>
#include <future>
#include <thread>
#include <vector>

#include "harness/run.hpp"

namespace nearwire::differential {
namespace {

using namespace std::chrono_literals;

bool is_in_shared_memory(pid_t thread, uint64_t address) {
  std::ifstream maps("/proc/" + std::to_string(thread) + "/maps");
  for (std::string range, rights, rest; maps >> range >> rights && std::getline(maps, rest);) {
    if (address < std::stoull(range.substr(range.find('-') + 1), nullptr, 16)) return rights.ends_with('s');
  }
  return false;
}

// Makes a call in a thread of its own, which a tracer stops as it enters a system call for the `nth` time.
// Since a fork ends rings, make this before the connection.
class StoppedCall {
 public:
  explicit StoppedCall(long number, int nth = 1) {
    tracer_ = in_child([&] { trace(number, nth); });
  }
  ~StoppedCall() {
    kill(tracer_, SIGKILL);
    exit_status(tracer_);
  }
  StoppedCall(const StoppedCall&) = delete;
  StoppedCall& operator=(const StoppedCall&) = delete;

  void start(const std::function<long()>& call) {
    result_ = std::async(std::launch::async, [this, call] {
      shared_->thread = gettid();
      eventually([this] { return shared_->is_traced.load(); });
      shared_->is_calling = true;
      return outcome_of(call());
    });
    EXPECT_TRUE(
        eventually([this] { return shared_->is_calling && (is_stopped() || sleeps(shared_->thread)); }));
  }

  [[nodiscard]] bool is_stopped() const { return shared_->is_stopped; }
  void expect_stop() const {
    if (run.state == State::kRings) EXPECT_TRUE(eventually([this] { return is_stopped(); }));
  }
  void expect_sleep_after_a_step() const {
    if (run.state != State::kRings) return;
    EXPECT_TRUE(
        eventually([this] { return is_stopped() || (shared_->steps > 0 && sleeps(shared_->thread)); }));
  }
  void resume() { shared_->may_go_on = true; }
  Outcome result() { return resume(), result_.get(); }

 private:
  struct Shared {
    std::atomic<pid_t> thread;
    std::atomic<bool> is_traced;
    std::atomic<bool> is_calling;
    std::atomic<int> steps;
    std::atomic<bool> is_stopped;
    std::atomic<bool> may_go_on;
  };

  // The guest also talks to its agent and waits for its locks. A thread that is stopped there holds up the
  // others. Of its waits on a ring, only one with no timer counts. Between two kernels its futex is private.
  static bool is_step(pid_t thread, const user_regs_struct& call) {
    constexpr int kAbovePrograms = 100;             // and below the guest's descriptors
    if (call.orig_rax == SYS_accept4) return true;  // which is made on a private copy
    if (call.orig_rax == SYS_recvmsg && (call.rdx & MSG_OOB) != 0) return false;  // a look for a socket map
    if (call.orig_rax != SYS_futex) return static_cast<int>(call.rdi) < kAbovePrograms;
    const auto kind = static_cast<int>(call.rsi);
    return call.r10 == 0 &&
           (kind == FUTEX_WAIT || (kind == FUTEX_WAIT_PRIVATE && is_in_shared_memory(thread, call.rdi)));
  }

  void trace(long number, int nth) {
    closefrom(STDERR_FILENO + 1);
    eventually([this] { return shared_->thread != 0; });
    const pid_t thread = shared_->thread;
    must(ptrace(PTRACE_SEIZE, thread, 0, PTRACE_O_TRACESYSGOOD), "PTRACE_SEIZE");
    must(ptrace(PTRACE_INTERRUPT, thread, 0, 0), "PTRACE_INTERRUPT");
    for (int status = 0; waitpid(thread, &status, __WALL) == thread && WIFSTOPPED(status);) {
      shared_->is_traced = true;
      user_regs_struct registers{};
      ptrace(PTRACE_GETREGS, thread, 0, &registers);
      const bool is_entry = static_cast<long>(registers.rax) == -ENOSYS;
      const bool is_wanted = is_entry && static_cast<long>(registers.orig_rax) == number;
      if (is_wanted && is_step(thread, registers) && ++shared_->steps == nth) break;
      ptrace(PTRACE_SYSCALL, thread, 0, 0);
    }
    shared_->is_stopped = shared_->steps == nth;
    eventually([this] { return shared_->may_go_on.load(); }, 30s);
  }

  Shared* shared_ = static_cast<Shared*>(
      mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
  pid_t tracer_;
  std::future<Outcome> result_;
};

// Each closes `number`, and then has it name `other` if it can.
using Replace = void (*)(int number, int other);
void by_close(int number, int other) {
  EXPECT_GIVES(close(number), 0);
  must(fcntl(other, F_DUPFD, number), "F_DUPFD");
}
void by_close_range(int number, int other) {
  EXPECT_GIVES(close_range(number, number, 0), 0);
  must(fcntl(other, F_DUPFD, number), "F_DUPFD");
}
void by_dup2(int number, int other) {
  EXPECT_GIVES(dup2(other, number), number);
}

// Only dup2 may wait for the stopped thread, and the close of a file.
void replace_under(StoppedCall& call, Replace replace, int number, int other, bool may_wait) {
  call.expect_stop();
  auto replaced = std::async(std::launch::async, replace, number, other);
  const bool has_returned = replaced.wait_for(may_wait ? 1500ms : 20s) == std::future_status::ready;
  EXPECT_TRUE(has_returned || may_wait);
  call.resume();
}

void expect_read_keeps_its_socket(Replace replace) {
  StoppedCall reader(SYS_recvmsg);
  const auto [a, b] = new_pair();
  const Pair other = unix_pair();
  must(write(other.b, "OTHER", 5), "write");
  reader.start([a = a] { return read(a, scratch, 10); });
  must(shutdown(b, SHUT_WR), "shutdown");
  replace_under(reader, replace, a, other.a, replace == by_dup2);
  EXPECT_EQ(reader.result(), Outcome{0});
  EXPECT_EQ(take(other.a, 10), "OTHER");
  EXPECT_GIVES(read(b, scratch, 1), 0);
}

void expect_write_keeps_its_socket(Replace replace) {
  StoppedCall writer(SYS_sendmsg, 2);
  const auto [a, b] = new_pair();
  const Pair other = unix_pair();
  const std::string bytes = pattern(16 << 20);
  writer.start([&, a = a] { return write(a, bytes.data(), bytes.size()); });
  // A reader that kept up would let the rest go by ring, with no second step. So it holds back until the
  // stop.
  writer.expect_sleep_after_a_step();
  std::string first;
  while (first.size() < bytes.size() / 4 && !writer.is_stopped())
    first.append(scratch, std::max<long>(recv(b, scratch, sizeof scratch, MSG_DONTWAIT), 0));
  writer.expect_stop();
  auto got = std::async(std::launch::async, [&first, b = b] {
    Outcome end{};
    return first + take_rest(b, &end);
  });
  replace_under(writer, replace, a, other.a, replace == by_dup2);
  EXPECT_GIVES(mask(other.b, kIn, 200), 0);
  close(other.b);
  EXPECT_EQ(writer.result(), Outcome{std::ssize(bytes)});
  EXPECT_TRUE(same_bytes(got.get(), bytes));
}

HUGE_CASE(StoppedRead, OutlastsClose) {
  expect_read_keeps_its_socket(by_close);
}
HUGE_CASE(StoppedRead, OutlastsCloseRange) {
  expect_read_keeps_its_socket(by_close_range);
}
HUGE_CASE(StoppedRead, OutlastsDup2) {
  expect_read_keeps_its_socket(by_dup2);
}
HUGE_CASE(StoppedWrite, OutlastsClose) {
  expect_write_keeps_its_socket(by_close);
}
HUGE_CASE(StoppedWrite, OutlastsDup2) {
  expect_write_keeps_its_socket(by_dup2);
}

HUGE_CASE(StoppedRead, LeavesNoDescriptorToAChildForkedAfterTheClose) {
  StoppedCall reader(SYS_recvmsg);
  const auto [own, peer] = new_pair();
  reader.start([own = own] { return read(own, scratch, 10); });
  must(shutdown(peer, SHUT_WR), "shutdown");
  reader.expect_stop();
  EXPECT_GIVES(close(own), 0);
  EXPECT_GIVES(close(own), -EBADF);
  const pid_t child = in_child([peer = peer] { EXPECT_GIVES(read(peer, scratch, 1), 0); });
  EXPECT_EQ(reader.result(), Outcome{0});
  EXPECT_EQ(exit_status(child), 0);
}

// A thread that has slept for long, beside another that has, sleeps on with no timer.
HUGE_CASE(StoppedRead, IsWokenThoughOtherThreadsWaitOnItsSocket) {
  StoppedCall reader(SYS_futex);
  const Pair idle = new_pair();
  const auto [own, peer] = new_pair();
  std::vector<std::jthread> others;
  for (int index = 0; index < 32; ++index) {
    std::atomic<pid_t> id = 0;
    others.emplace_back([&id, socket = index == 0 ? idle.a : own] {
      id = gettid();
      mask(socket, kRdHup, -1);
    });
    while (id == 0) std::this_thread::yield();
    await_sleep(id);
    if (index == 0) usleep(50'000);
  }
  reader.start([own = own] { return read(own, scratch, 10); });
  reader.expect_stop();
  put_at_once(peer, "x");
  usleep(200'000);
  EXPECT_EQ(reader.result(), Outcome{1});
  for (const int socket : {idle.b, peer}) close(socket);
}

// Takes a thread's id from `orders`, and then runs one of its instructions for each byte.
void step_on_orders(int orders) {
  alarm(120);
  pid_t thread = 0;
  must(read(orders, &thread, sizeof thread), "read");
  must(ptrace(PTRACE_SEIZE, thread, 0, 0), "PTRACE_SEIZE");
  must(ptrace(PTRACE_INTERRUPT, thread, 0, 0), "PTRACE_INTERRUPT");
  char order = 0;
  while (waitpid(thread, nullptr, __WALL) == thread && write(orders, &order, 1) == 1 &&
         read(orders, &order, 1) == 1 && order != '.') {
    ptrace(PTRACE_SINGLESTEP, thread, 0, 0);
  }
  ptrace(PTRACE_DETACH, thread, 0, 0);
}

// The first sleeper is the lookout, and names the second as it leaves. That one gets a message after each of
// the first one's instructions.
HUGE_CASE(StoppedLookout, LeavesItsSuccessorAbleToWake) {
  alarm(120);  // for a thousand steps on busy cores
  const Pair orders = unix_pair();
  const pid_t tracer = in_child([&] { step_on_orders(orders.b); });
  const Pair first = new_pair();
  const Pair second = new_pair();
  std::atomic<pid_t> id = 0;
  std::atomic<bool> has_left = false;
  std::atomic<int> heard = 0;
  std::jthread leaver([&] {
    id = gettid();
    char byte = 0;
    EXPECT_EQ(read(first.a, &byte, 1), 1);
    has_left = true;
    while (id != 0) continue;
  });
  while (id == 0) std::this_thread::yield();
  await_sleep(id);
  usleep(50'000);
  const std::jthread successor([&] {
    for (char byte = 0; read(second.a, &byte, 1) == 1;) ++heard;
  });
  const pid_t thread = id;
  must(write(orders.a, &thread, sizeof thread), "write");
  must(read(orders.a, scratch, 1), "read");
  put_at_once(first.b, "x");
  // In a thread of its own, since a write may need a lock that the stopped one holds.
  std::atomic<int> steps = 0;
  int sent = 0;
  std::jthread writer([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); usleep(200)) {
      if (sent < steps) put_at_once(second.b, "x"), ++sent;
    }
  });
  while (!has_left) {
    ++steps;
    usleep(3000);
    put_at_once(orders.a, "s");
    must(read(orders.a, scratch, 1), "read");
  }
  put_at_once(orders.a, ".");
  EXPECT_EQ(exit_status(tracer), 0);
  id = 0;
  writer = {};
  EXPECT_TRUE(eventually([&] { return heard == sent; })) << heard << " of " << sent;
  close(second.b);
}

// accept4 stops the kernel's own call too, before that has begun.
HUGE_CASE(StoppedAccept, TakesNothingFromTheNextListener) {
  if (run.state != State::kRings) return;
  StoppedCall acceptor(SYS_accept4);
  const int listener = new_listener();
  const int next = new_listener();
  const int client = new_socket();
  must(connect_to(new_socket(), next), "connect");
  acceptor.start([&] { return accept4(listener, nullptr, nullptr, 0); });
  must(connect_to(client, listener), "connect");
  replace_under(acceptor, by_close, listener, next, false);
  const auto accepted = static_cast<int>(acceptor.result().value);
  EXPECT_GIVES(mask(next, kIn), kIn);
  put_at_once(client, "x");
  EXPECT_GIVES(mask(accepted, kIn, 5000), kIn);
}

HUGE_CASE(StoppedSendfile, OutlastsTheCloseOfItsFile) {
  StoppedCall sender(SYS_pread64, 2);
  const auto [own, peer] = new_pair();
  const std::string bytes = pattern(16 << 20);
  const int file = file_with(bytes);
  const int other = file_with(std::string(bytes.size(), 'S'));
  sender.start([&, own = own] { return sendfile(own, file, nullptr, bytes.size()); });
  replace_under(sender, by_close, file, other, true);
  EXPECT_TAKES(peer, bytes);
  EXPECT_EQ(sender.result(), Outcome{std::ssize(bytes)});
  EXPECT_GIVES(lseek(other, 0, SEEK_CUR), 0);
}

HUGE_CASE(StoppedWrite, LeavesAResetToAChildForkedEarlier) {
  StoppedCall writer(SYS_sendmsg, 2);
  const auto [own, peer] = new_pair();
  const Pair signal = unix_pair();
  put_at_once(peer, "unread");
  const pid_t child = in_child([&, own = own, peer = peer] {
    close(peer);
    must(write(signal.b, "x", 1), "write");
    must(read(signal.b, scratch, 1), "read");
    EXPECT_TAKES(own, "unread");
    EXPECT_GIVES(read(own, scratch, 1), -ECONNRESET);
  });
  must(read(signal.a, scratch, 1), "read");
  const std::string bytes(64 << 20, 'x');
  writer.start([&, own = own] { return write(own, bytes.data(), bytes.size()); });
  writer.expect_sleep_after_a_step();
  for (size_t taken = 0; taken < bytes.size() / 4 && !writer.is_stopped();)
    taken += std::max<long>(recv(peer, scratch, sizeof scratch, MSG_DONTWAIT), 0);
  writer.expect_stop();
  close_with_reset(peer);
  EXPECT_GT(writer.result().value, 0);
  must(write(signal.a, "x", 1), "write");
  EXPECT_EQ(exit_status(child), 0);
  EXPECT_GIVES(read(own, scratch, 1), 0);
}

}  // namespace
}  // namespace nearwire::differential
