// One end of the connections of generated sequences. Takes each Step from standard input, a packet socket,
// makes the call on a non-blocking socket, and sends back an Answer. It knows nothing of which path its bytes
// take.
//
// It also runs itself, as `end read SOCKET SIZE PIPE` for one read whose Answer goes to the pipe, and as
// `end serve LISTENER SOCKET` to go on after an exec.
#include <fcntl.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <spawn.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>

#include "base/passing.hpp"
#include "harness/calls.hpp"
#include "harness/ring_counts.hpp"
#include "sequences/step.hpp"

namespace nearwire::differential {
namespace {

using base::Descriptor;

volatile sig_atomic_t sigpipes = 0;
char* program;

constexpr int kBuffer = 2 * kMostUnread;
constexpr size_t kPipeBytes = 1 << 20;

// A process that is killed by this signal has left a successor.
constexpr int kSucceeded = SIGTERM;

void answer(const Answer& with, int to = STDIN_FILENO) {
  must(write(to, &with, sizeof with), "answering");
}

// The arguments with which the program runs itself.
class CommandLine {
 public:
  CommandLine(const char* role, std::initializer_list<long> numbers) : words_{program, role} {
    for (const long number : numbers) words_.push_back(std::to_string(number));
    for (std::string& word : words_) pointers_.push_back(word.data());
    pointers_.push_back(nullptr);
  }
  [[nodiscard]] char* const* get() const { return pointers_.data(); }

 private:
  std::vector<std::string> words_;
  std::vector<char*> pointers_;
};

std::array<Descriptor, 2> descriptor_pair(int (*make)(int*)) {
  int ends[2] = {-1, -1};
  must(make(ends), "making a pair of descriptors");
  return {Descriptor(ends[0]), Descriptor(ends[1])};
}

std::array<Descriptor, 2> new_pipe() {
  auto ends = descriptor_pair(pipe);
  must(fcntl(ends[1].get(), F_SETPIPE_SZ, kPipeBytes), "F_SETPIPE_SZ");
  return ends;
}

int new_socket(int family) {
  const int made = must(socket(family, SOCK_STREAM, 0), "socket");
  set_option(made, TCP_NODELAY, 1, IPPROTO_TCP);
  for (const int buffer : {SO_RCVBUFFORCE, SO_SNDBUFFORCE}) set_option(made, buffer, kBuffer);
  return made;
}

class End {
 public:
  End() : listener_(new_socket(AF_INET6)) { must(listen(listener_.get(), 1), "listen"); }
  End(int listener, int socket)
      : listener_(listener), socket_(socket), epoll_(epoll_create1(EPOLL_CLOEXEC)) {}

  // Answers the steps that come from `source`, until it ends.
  void serve(int source = STDIN_FILENO) {
    for (Step step; read(source, &step, sizeof step) == sizeof step;) answer(perform(step), source);
  }

  Answer perform(const Step& step) {
    received_.clear();
    sigpipes = short_writes_ = 0;
    const Action action = step.action;
    // Looking for a mailbox that is not there is slow.
    const bool counts = action == Action::kSend && getenv("LD_PRELOAD") != nullptr;
    const uint64_t before = counts ? ring_bytes_written() : 0;
    const long result = outcome_of(call(step)).value;
    if (result >= 0 && (action == Action::kSend || action == Action::kTrickle || action == Action::kUrgent ||
                        action == Action::kShutdown))
      await_acknowledgement();
    return {result, std::hash<std::string>{}(received_), sigpipes, counts ? ring_bytes_written() - before : 0,
            static_cast<uint64_t>(short_writes_)};
  }

 private:
  long call(const Step& step) {
    const int own = socket_.get();
    switch (step.action) {
      case Action::kSend:
        return send_by(kSendWays[step.variant], pattern(step.size, step.offset));
      case Action::kTrickle:
        return trickle(kSendWays[step.variant], pattern(step.size, step.offset));
      case Action::kAwait:
        return await_byte(kAwaitWays[step.variant]);
      case Action::kUrgent:
        return send(own, pattern(step.size, step.offset).data(), step.size, MSG_OOB);
      case Action::kRecv:
        return receive(kRecvWays[step.variant], step.size);
      case Action::kPoll:
        return mask(own);
      case Action::kUnread:
        return ioctl_value(own, FIONREAD);
      case Action::kAtMark:
        return sockatmark(own);
      case Action::kError:
        return option(own, SO_ERROR);
      case Action::kInLine: {
        const int before = option(own, SO_OOBINLINE);
        const int wanted = step.variant;
        return setsockopt(own, SOL_SOCKET, SO_OOBINLINE, &wanted, sizeof wanted) + std::max(before, 0);
      }
      case Action::kPeer: {
        sockaddr_in6 address{};
        socklen_t size = sizeof address;
        return getpeername(own, reinterpret_cast<sockaddr*>(&address), &size);
      }
      case Action::kLowWater:
        return setsockopt(own, SOL_SOCKET, SO_RCVLOWAT, &step.size, sizeof step.size);
      case Action::kWatch:
        return watch(kWatchModes[step.variant]);
      case Action::kEvents:
        return events();
      case Action::kShutdown:
        return shutdown(own, step.variant);
      case Action::kReset:
        if (socket_) set_option(own, SO_LINGER, linger{1, 0});
        [[fallthrough]];
      case Action::kClose:
        // The child would keep the registration alive, under a number that is closed.
        if (child_ != 0) watch("none");
        return close(socket_.release());
      case Action::kDuplicate:
        return go_on_with(dup(own));
      case Action::kFork:
        return receive_elsewhere(kReaderWays[step.variant], step.size);
      case Action::kStandBy:
        return stand_by();
      case Action::kChildRecv:
        return ask_child({Action::kRecv, 0, 0, step.size});
      case Action::kChildSend:
        return ask_child({Action::kSend, 0, 1, step.size, step.offset});
      case Action::kDismiss:
        return dismiss(kDismissals[step.variant]);
      case Action::kSucceed:
        return succeed(kSuccessions[step.variant]);
      case Action::kPass:
        return pass();
      case Action::kDie:
        dismiss("kill");
        return raise(SIGKILL);
      case Action::kPort:
        return port();
      case Action::kConnect:
        return connect_to(step.address);
      case Action::kAccept:
        return begin(accept(listener_.get(), nullptr, nullptr));
      default:
        throw std::invalid_argument("a step of the driver's own");
    }
  }

  long send_by(std::string_view way, std::string bytes) {
    const int own = socket_.get();
    const size_t half = bytes.size() / 2;
    iovec pieces[] = {{bytes.data(), half}, {&bytes[half], bytes.size() - half}};
    const msghdr message{nullptr, 0, pieces, 2, nullptr, 0, 0};
    if (way == "write") return write(own, bytes.data(), bytes.size());
    if (way == "send") return send(own, bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (way == "writev") return writev(own, pieces, 2);
    if (way == "sendmsg") return sendmsg(own, &message, MSG_DONTWAIT);
    if (way == "sendfile") {
      const Descriptor file(memfd_create("source", 0));
      must(pwrite(file.get(), bytes.data(), bytes.size(), 0), "pwrite");
      return sendfile(own, file.get(), nullptr, bytes.size());
    }
    const auto ends = new_pipe();
    bytes.resize(std::min(bytes.size(), kPipeBytes));
    must(write(ends[1].get(), bytes.data(), bytes.size()), "filling a pipe");
    return splice(ends[0].get(), nullptr, own, nullptr, bytes.size(), 0);
  }

  long trickle(std::string_view way, const std::string& bytes) {
    const int own = socket_.get();
    set_option(own, SO_SNDBUFFORCE, 32 << 10);
    long sent = 0;
    for (; sent < std::ssize(bytes) && mask(own, kOut, 20'000) == kOut; ++short_writes_) {
      const long count = send_by(way, bytes.substr(sent));
      if (count < 0 && errno != EAGAIN) return count;
      sent += std::max(count, 0L);
    }
    --short_writes_;
    set_option(own, SO_SNDBUFFORCE, kBuffer);
    return sent;
  }

  long await_byte(std::string_view way) {
    if (way == "poll") return mask(socket_.get(), kIn, -1);
    set_nonblocking(socket_.get(), false);
    const long result = receive(way, 1);
    set_nonblocking(socket_.get());
    return result;
  }

  long receive(std::string_view way, size_t size) {
    received_.assign(size, 0);
    const int own = socket_.get();
    char* bytes = received_.data();
    iovec pieces[] = {{bytes, size / 3}, {bytes + size / 3, size - size / 3}};
    msghdr message{nullptr, 0, pieces, 2, nullptr, 0, 0};
    if (way == "read") return read(own, bytes, size);
    if (way == "readv") return readv(own, pieces, 2);
    if (way == "recvmsg") return recvmsg(own, &message, 0);
    if (way == "splice") {
      const auto ends = new_pipe();
      const long count = splice(own, nullptr, ends[1].get(), nullptr, std::min<size_t>(size, 50'000), 0);
      return count <= 0 ? count : read(ends[0].get(), bytes, size);
    }
    return recv(own, bytes, size,
                way == "peek"      ? MSG_PEEK
                : way == "trunc"   ? MSG_TRUNC
                : way == "waitall" ? MSG_WAITALL
                : way == "oob"     ? MSG_OOB
                                   : 0);
  }

  // Makes another process's answer this one's.
  long relay(int from) {
    Answer heard;
    if (read(from, &heard, sizeof heard) != sizeof heard)
      throw std::runtime_error("another process has died");
    received_ = std::to_string(heard.digest);
    errno = static_cast<int>(-heard.result);
    return std::max(heard.result, -1L);
  }

  long receive_elsewhere(std::string_view way, uint32_t size) {
    auto ends = new_pipe();
    const CommandLine command("read", {socket_.get(), size, ends[1].get()});
    char* nothing = nullptr;
    char** environment = way.ends_with("outside") ? &nothing : environ;
    pid_t child = 0;
    if (way.starts_with("spawn")) {
      must(-posix_spawn(&child, program, nullptr, nullptr, command.get(), environment), "posix_spawn");
    } else if ((child = must(fork(), "fork")) == 0) {
      if (way != "fork") must(execve(program, command.get(), environment), "execve");
      answer(perform({Action::kRecv, 0, 0, size}), ends[1].get());
      _exit(0);
    }
    ends[1].reset();
    waitpid(child, nullptr, 0);
    return relay(ends[0].get());
  }

  long stand_by() {
    if (child_ != 0) return 0;
    auto ends = descriptor_pair(
        [](int* made) { return socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, made); });
    child_ = must(fork(), "fork");
    if (child_ == 0) {
      ends[0].reset();
      serve(ends[1].get());
      _exit(0);
    }
    to_child_ = std::move(ends[0]);
    return 0;
  }

  long ask_child(const Step& step) {
    if (child_ == 0) return errno = ECHILD, -1;
    must(write(to_child_.get(), &step, sizeof step), "asking the child");
    return relay(to_child_.get());
  }

  long dismiss(std::string_view way) {
    if (child_ == 0) return 0;
    if (way == "close") ask_child({Action::kClose});
    // It answers once, so that it is not killed in the middle of its birth. That has a case of its own.
    if (way == "kill") ask_child({Action::kPort}), kill(child_, SIGKILL);
    to_child_.reset();
    waitpid(std::exchange(child_, 0), nullptr, 0);
    return 0;
  }

  // The successor watches the socket with a new epoll set.
  long succeed(std::string_view way) {
    dismiss("exit");
    epoll_.reset();
    if (way == "exec")
      must(execv(program, CommandLine("serve", {listener_.get(), socket_.get()}).get()), "execv");
    const Descriptor parent(must(syscall(SYS_pidfd_open, getpid(), 0), "pidfd_open"));
    if (must(fork(), "fork") != 0) {
      if (way == "close") socket_.reset();
      if (way == "kill") (void)raise(kSucceeded);
      _exit(0);
    }
    mask(parent.get(), kIn, -1);
    epoll_.reset(epoll_create1(EPOLL_CLOEXEC));
    return 0;
  }

  long pass() {
    const auto ends = descriptor_pair([](int* made) { return socketpair(AF_UNIX, SOCK_STREAM, 0, made); });
    std::byte byte{};
    const int own = socket_.get();
    if (base::send_message(ends[0].get(), {&byte, 1}, {&own, 1}) < 0) return -1;
    std::vector<Descriptor> copies;
    must(base::receive_message(ends[1].get(), {&byte, 1}, copies), "receiving a descriptor");
    return go_on_with(copies.at(0).release());
  }

  // Drops the registration, which would outlive the number that it was made under.
  long go_on_with(int copy) {
    if (copy < 0) return -1;
    epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, socket_.get(), nullptr);
    socket_.reset(copy);
    must(fcntl(copy, F_SETFD, 0), "fcntl");
    return 0;
  }

  long watch(std::string_view mode) {
    if (mode == "none") return epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, socket_.get(), nullptr);
    epoll_event event{EPOLLIN | EPOLLPRI | EPOLLRDHUP, {.u32 = 7}};
    if (mode == "edge") event.events |= EPOLLET | EPOLLOUT;
    if (mode == "edge-in") event.events = EPOLLIN | EPOLLET;
    if (mode == "edge-out") event.events = EPOLLOUT | EPOLLET;
    if (mode == "oneshot") event.events |= EPOLLONESHOT;
    const int added = epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket_.get(), &event);
    return added == 0 || errno != EEXIST ? added
                                         : 1 + epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, socket_.get(), &event);
  }

  long events() {
    epoll_event found[2]{};
    const int count = epoll_wait(epoll_.get(), found, 2, 0);
    if (count <= 0) return count;
    received_ = std::to_string(count) + " " + std::to_string(found[0].data.u32);
    return found[0].events;
  }

  long port() {
    sockaddr_in6 address{};
    socklen_t size = sizeof address;
    must(getsockname(listener_.get(), reinterpret_cast<sockaddr*>(&address), &size), "getsockname");
    return ntohs(address.sin6_port);
  }

  long connect_to(const sockaddr_in6& address) {
    const bool v4 = IN6_IS_ADDR_V4MAPPED(&address.sin6_addr);
    const sockaddr_in short_form{AF_INET, address.sin6_port, {address.sin6_addr.s6_addr32[3]}, {}};
    const int made = new_socket(v4 ? AF_INET : AF_INET6);
    must(v4 ? connect(made, reinterpret_cast<const sockaddr*>(&short_form), sizeof short_form)
            : connect(made, reinterpret_cast<const sockaddr*>(&address), sizeof address),
         "connect");
    return begin(made);
  }

  long begin(int connected) {
    socket_.reset(must(connected, "accept"));
    set_nonblocking(connected);
    epoll_.reset(epoll_create1(EPOLL_CLOEXEC));
    return 0;
  }

  // As a rule a packet arrives before the call returns, but one can be late or lost. No step may race it.
  void await_acknowledgement() {
    eventually([own = socket_.get()] { return ioctl_value(own, SIOCOUTQ) <= 0 || mask(own, 0) != 0; });
  }

  Descriptor listener_;
  Descriptor socket_;
  Descriptor epoll_;
  pid_t child_ = 0;  // that stands by
  Descriptor to_child_;
  std::string received_;
  int short_writes_ = 0;
};

// The listener outlives each process that serves. One that is killed is replaced.
void supervise() {
  End end;
  must(prctl(PR_SET_CHILD_SUBREAPER, 1), "prctl");
  for (int status = SIGKILL; status == SIGKILL;) {
    if (must(fork(), "fork") == 0) {
      end.serve();
      _exit(0);
    }
    while (wait(&status) > 0 && status != SIGKILL) {
    }
    if (status == SIGKILL) answer({});
  }
}

}  // namespace
}  // namespace nearwire::differential

int main(int argc, char** argv) {
  using namespace nearwire::differential;
  program = argv[0];
  (void)signal(SIGPIPE, [](int) { sigpipes = sigpipes + 1; });
  if (argc == 1) {
    supervise();
  } else if (std::string_view(argv[1]) == "read") {
    End end(-1, std::stoi(argv[2]));
    answer(end.perform({Action::kRecv, 0, 0, static_cast<uint32_t>(std::stoul(argv[3]))}),
           std::stoi(argv[4]));
  } else {
    End end(std::stoi(argv[2]), std::stoi(argv[3]));
    answer({0, std::hash<std::string>{}("")});
    end.serve();
  }
}
