// The borrowed thread starts one more, which drops the process's descriptor table for an empty one of its
// own, connects to the hypervisor, and maps each memfd that it is sent. So a full table is no obstacle, and
// the program's descriptors are never touched. Where no thread may be started, the borrowed one makes the
// same calls itself, one ptrace round each, and needs two free descriptors.
#include "lab/hypervisor/remap.hpp"

#include <fcntl.h>
#include <linux/close_range.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <cstring>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/netns.hpp"
#include "base/passing.hpp"
#include "lab/wait.hpp"
#include "protocol/wire/backstop.h"

extern "C" const std::byte nearwire_batch_code[], nearwire_batch_code_end[];

namespace nearwire::lab {
namespace {

// As batch.S reads it.
struct Step {
  Call call;
  int64_t result = -ECANCELED;
};
static_assert(sizeof(Step) == 64);

// The data that the steps' arguments point to. In the borrowed process's memory, the page of code comes
// first, then this, and then the steps.
struct Operands {
  sockaddr_un address;
  msghdr message;
  iovec part;
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(int))> control;
  uint64_t byte;
};

// Not SOCK_SEQPACKET, whose reader can be told of the end ahead of the last message.
constexpr Call kSocketCall{SYS_socket, {AF_UNIX, SOCK_STREAM}};

constexpr uint64_t kOperandsAt = 4096;
constexpr uint64_t kStepsAt = kOperandsAt + sizeof(Operands);

// A real hypervisor needs nothing of a program's address space, so the program's limit on that is eased
// meanwhile.
uint64_t map_past_limit(Borrowed& thread, uint64_t size, int protection) {
  constexpr rlim_t kEasing = 64 << 20;
  rlimit own{RLIM_INFINITY, RLIM_INFINITY};
  prlimit(thread.id(), RLIMIT_AS, nullptr, &own);
  const bool is_limited = own.rlim_cur != own.rlim_max;
  const rlimit eased{std::min(own.rlim_cur + kEasing, own.rlim_max), own.rlim_max};
  if (is_limited) prlimit(thread.id(), RLIMIT_AS, &eased, nullptr);
  const uint64_t address = thread.call(
      "mapping scratch memory",
      {SYS_mmap, {0, size, static_cast<uint64_t>(protection), MAP_PRIVATE | MAP_ANONYMOUS, ~uint64_t{0}}});
  // Somebody may have set another limit by now.
  rlimit found{};
  if (is_limited && prlimit(thread.id(), RLIMIT_AS, &own, &found) == 0 && found.rlim_cur != eased.rlim_cur)
    prlimit(thread.id(), RLIMIT_AS, &found, nullptr);
  return address;
}

// Memory in the borrowed thread's process, for as long as this lives.
class Scratch {
 public:
  Scratch(Borrowed& thread, uint64_t size, int protection)
      : thread_(thread), size_(size), address_(map_past_limit(thread, size, protection)) {}
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;
  ~Scratch() {
    try {
      thread_.call("unmapping scratch memory", {SYS_munmap, {address_, size_}});
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the process has been killed
    }
  }

  [[nodiscard]] uint64_t at(uint64_t offset) const { return address_ + offset; }

 private:
  Borrowed& thread_;
  uint64_t size_;
  uint64_t address_;
};

// Listens at an abstract address of the kernel's choice, in the thread's network namespace.
class Listener {
 public:
  explicit Listener(pid_t thread) {
    const base::Descriptor netns = base::open_file(fmt::format("/proc/{}/ns/net", thread), O_RDONLY);
    socket_.reset(base::in_netns(netns.get(), [] {
      return base::check(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "making a socket");
    }));
    auto* generic = reinterpret_cast<sockaddr*>(&address);
    base::check(bind(socket_.get(), generic, sizeof(sa_family_t)), "binding a socket");
    base::check(listen(socket_.get(), SOMAXCONN), "listening");
    base::check(getsockname(socket_.get(), generic, &address_size), "naming a socket");
  }

  // Nothing, if no thread of `thread`'s process has connected within a millisecond.
  [[nodiscard]] base::Descriptor accept_from(pid_t thread) const {
    pollfd waiting{socket_.get(), POLLIN, 0};
    if (poll(&waiting, 1, 1) <= 0) return {};
    base::Descriptor peer(base::check(accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC), "accepting"));
    ucred caller{};
    socklen_t size = sizeof caller;
    base::check(getsockopt(peer.get(), SOL_SOCKET, SO_PEERCRED, &caller, &size), "identifying a caller");
    if (!std::filesystem::exists(fmt::format("/proc/{}/task/{}", caller.pid, thread))) return {};
    return peer;
  }

  sockaddr_un address{AF_UNIX, {}};
  socklen_t address_size = sizeof address;

 private:
  base::Descriptor socket_;
};

// The thread that runs the steps.
class Helper {
 public:
  Helper(Tracer& tracer, pid_t id) : tracer_(tracer), id_(id) {}
  Helper(const Helper&) = delete;
  Helper& operator=(const Helper&) = delete;
  // With the hypervisor's sockets closed, its next step fails if there is one left.
  ~Helper() {
    try {
      while (!ended_) resume(id_, PTRACE_CONT, tracer_.await(id_));
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): its end is what was awaited
    }
  }

  // Keeps it going if a SIGSTOP has stopped it. False once it has ended.
  bool tend() {
    try {
      if (const std::optional<int> status = tracer_.check(id_)) resume(id_, PTRACE_CONT, *status);
    } catch (const ThreadEnded&) {
      ended_ = true;
    }
    return !ended_;
  }

 private:
  Tracer& tracer_;
  pid_t id_;
  bool ended_ = false;
};

Operands operands_for(const Scratch& scratch, const Listener& listener) {
  const auto remote = [&](size_t field) { return reinterpret_cast<void*>(scratch.at(kOperandsAt + field)); };
  Operands operands{};
  operands.address = listener.address;
  operands.part = {remote(offsetof(Operands, byte)), 1};
  operands.message.msg_iov = static_cast<iovec*>(remote(offsetof(Operands, part)));
  operands.message.msg_iovlen = 1;
  operands.message.msg_control = remote(offsetof(Operands, control));
  operands.message.msg_controllen = operands.control.size();
  return operands;
}

Call connect_call(uint64_t socket, uint64_t operands, socklen_t address_size) {
  return {SYS_connect, {socket, operands + offsetof(Operands, address), address_size}};
}

Call receive_call(uint64_t socket, uint64_t operands) {
  return {SYS_recvmsg, {socket, operands + offsetof(Operands, message)}};
}

// The last one closes the memfd.
std::vector<Call> mapping_calls(const Mapping& mapping, uint64_t memfd) {
  const uint64_t size = mapping.end - mapping.start;
  const auto protection = static_cast<uint64_t>(mapping.protection);
  std::vector<Call> calls{
      {SYS_mmap, {mapping.start, size, protection, MAP_SHARED | MAP_FIXED, memfd, mapping.offset}}};
  for (const uint64_t advice : mapping.advice) calls.push_back({SYS_madvise, {mapping.start, size, advice}});
  calls.push_back({SYS_close, {memfd}});
  return calls;
}

std::vector<Step> steps_for(const std::vector<Mapping>& mappings, uint64_t operands, socklen_t address_size) {
  constexpr uint64_t kSocket = 0;
  constexpr uint64_t kMemfd = 1;
  // The kernel copies the first 64 descriptors before it closes them, and the backstop hears those closes.
  std::vector<Step> steps{{{SYS_close_range, {0, ~0U, CLOSE_RANGE_UNSHARE, BACKSTOP_HYPERVISORS_CLOSE}}},
                          {kSocketCall},
                          {connect_call(kSocket, operands, address_size)}};
  for (const Mapping& mapping : mappings) {
    steps.push_back({receive_call(kSocket, operands)});
    for (const Call& call : mapping_calls(mapping, kMemfd)) steps.push_back({call});
  }
  steps.push_back({{SYS_exit}, 0});
  return steps;
}

bool send_memfd(const base::Descriptor& peer, int memfd) {
  const std::array<std::byte, 1> byte{};
  return base::send_message(peer.get(), byte, std::span(&memfd, 1), MSG_DONTWAIT) >= 0;
}

void replace_one_by_one(Borrowed& thread, const Scratch& scratch, const Listener& listener,
                        const std::vector<Mapping>& mappings, const Replacement& replacement) {
  constexpr char kWhat[] = "replacing a mapping";
  const uint64_t operands = scratch.at(kOperandsAt);
  const uint64_t socket = thread.call(kWhat, kSocketCall);
  const Call close_socket{SYS_close, {socket}};
  try {
    thread.call(kWhat, connect_call(socket, operands, listener.address_size));
    base::Descriptor peer;
    if (!wait_until(std::chrono::seconds(1),
                    [&] { return bool{peer = listener.accept_from(thread.id())}; })) {
      base::fail("thread {} did not connect", thread.id());
    }
    for (const Mapping& mapping : mappings) {
      if (!send_memfd(peer, replacement(mapping))) base::fail_errno("sending a memfd");
      thread.call(kWhat, receive_call(socket, operands));
      Operands received{};
      thread.read(operands, std::as_writable_bytes(std::span(&received, 1)));
      if (received.message.msg_controllen == 0) {
        base::fail("thread {} may neither start a thread nor open two more descriptors", thread.id());
      }
      unsigned memfd = 0;
      std::memcpy(&memfd, &received.control[CMSG_LEN(0)], sizeof memfd);
      for (const Call& call : mapping_calls(mapping, memfd)) thread.call(kWhat, call);
    }
  } catch (const std::runtime_error&) {
    thread.call(kWhat, close_socket);
    throw;
  }
  thread.call(kWhat, close_socket);
}

// Returns early if the helper ends, whose results then say why.
void feed(Helper& helper, Listener listener, pid_t thread, const std::vector<Mapping>& mappings,
          const Replacement& replacement) {
  base::Descriptor peer;
  while (!(peer = listener.accept_from(thread))) {
    if (!helper.tend()) return;
  }
  for (const Mapping& mapping : mappings) {
    while (!send_memfd(peer, replacement(mapping))) {
      if (errno != EAGAIN || !helper.tend()) return;
      pollfd room{peer.get(), POLLOUT, 0};
      poll(&room, 1, 1);
    }
  }
}

}  // namespace

void replace_mappings(Borrowed& thread, const std::vector<Mapping>& mappings,
                      const Replacement& replacement) {
  Listener listener(thread.id());
  const uint64_t size = kStepsAt + steps_for(mappings, 0, 0).size() * sizeof(Step);
  const Scratch scratch(thread, size, PROT_READ | PROT_WRITE | PROT_EXEC);
  std::vector<Step> steps = steps_for(mappings, scratch.at(kOperandsAt), listener.address_size);
  const Operands operands = operands_for(scratch, listener);
  thread.write(scratch.at(0), {nearwire_batch_code, nearwire_batch_code_end});
  thread.write(scratch.at(kOperandsAt), std::as_bytes(std::span(&operands, 1)));
  thread.write(scratch.at(kStepsAt), std::as_bytes(std::span(steps)));
  const pid_t started = thread.start_thread(scratch.at(0), scratch.at(kStepsAt));
  if (started == 0) return replace_one_by_one(thread, scratch, listener, mappings, replacement);
  {
    Helper helper(thread.tracer(), started);
    feed(helper, std::move(listener), thread.id(), mappings, replacement);
  }
  thread.read(scratch.at(kStepsAt), std::as_writable_bytes(std::span(steps)));
  for (const Step& step : steps) {
    if (step.result >= 0) continue;
    throw std::system_error(static_cast<int>(-step.result), std::generic_category(),
                            fmt::format("system call {} in thread {}", step.call.number, thread.id()));
  }
}

base::Descriptor replace_descriptor(Borrowed& thread, int descriptor, std::string_view name) {
  const std::string terminated = std::string(name) + '\0';
  const Scratch scratch(thread, terminated.size(), PROT_READ | PROT_WRITE);
  thread.write(scratch.at(0), std::as_bytes(std::span(terminated)));
  const auto place = static_cast<uint64_t>(descriptor);
  const bool close_on_exec =
      (thread.call("examining a descriptor", {SYS_fcntl, {place, F_GETFD}}) & FD_CLOEXEC) != 0;
  // Closed first, in case the table is full.
  thread.call("closing a channel", {SYS_close, {place}});
  const uint64_t made = thread.call(
      "making a memfd",
      {SYS_memfd_create, {scratch.at(0), MFD_ALLOW_SEALING | (close_on_exec ? MFD_CLOEXEC : 0U)}});
  if (made != place) {
    thread.call("moving a memfd", {SYS_dup3, {made, place, close_on_exec ? uint64_t{O_CLOEXEC} : 0}});
    thread.call("moving a memfd", {SYS_close, {made}});
  }
  return base::open_file(fmt::format("/proc/{}/fd/{}", thread.id(), descriptor), O_RDWR);
}

}  // namespace nearwire::lab
