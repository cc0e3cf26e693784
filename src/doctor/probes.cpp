#include "doctor/probes.hpp"

#include <fcntl.h>
#include <net/if.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <future>

#include "base/descriptor.hpp"
#include "base/files.hpp"
#include "sockets/diag.hpp"
#include "sockets/options.hpp"
#include "sockets/sequences.hpp"

namespace nearwire::doctor {
namespace {

using base::check;
using base::Descriptor;

sockets::Flow scratch_flow() {
  const sockets::Endpoint both = sockets::Endpoint::parse("127.0.0.1:7");
  return {both, both};
}

// Gives `use` a TCP socket that is connected to itself, on a thread with a network namespace of its own.
void in_scratch_namespace(const std::function<void(int socket)>& use) {
  std::async(std::launch::async, [&] {
    check(unshare(CLONE_NEWNET), "cannot make a network namespace");
    const Descriptor tcp(check(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "cannot open a TCP socket"));
    ifreq loopback{};
    std::string_view("lo").copy(loopback.ifr_name, IFNAMSIZ - 1);
    loopback.ifr_flags = IFF_UP;
    check(ioctl(tcp.get(), SIOCSIFFLAGS, &loopback), "cannot bring up a loopback interface");
    const sockaddr_storage storage = scratch_flow().local.name(AF_INET);
    const auto* name = reinterpret_cast<const sockaddr*>(&storage);
    check(bind(tcp.get(), name, sizeof storage), "cannot bind to the loopback address");
    check(connect(tcp.get(), name, sizeof storage), "cannot connect over the loopback interface");
    use(tcp.get());
  }).get();
}

}  // namespace

std::string probe_namespaces() {
  in_scratch_namespace(
      [](int socket) { sockets::get_option<uint64_t>(socket, SOL_SOCKET, SO_NETNS_COOKIE); });
  return "network namespaces can be made and told apart";
}

std::string probe_shared_memory() {
  const Descriptor memory(
      check(memfd_create("nearwire-doctor", MFD_CLOEXEC | MFD_ALLOW_SEALING), "cannot make a memfd"));
  constexpr off_t kPage = 4096;
  check(ftruncate(memory.get(), kPage), "cannot size a memfd");
  check(fcntl(memory.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW), "cannot seal a memfd");
  check(fallocate(memory.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, kPage),
        "cannot free a memfd's pages");
  return "memfds can be sealed and their pages freed";
}

std::string probe_process_access() {
  const Descriptor self(static_cast<int>(check(syscall(SYS_pidfd_open, getpid(), 0), "cannot open a pidfd")));
  const Descriptor copy(
      static_cast<int>(check(syscall(SYS_pidfd_getfd, self.get(), self.get(), 0), "cannot use pidfd_getfd")));
  const std::filesystem::directory_iterator mapped("/proc/self/map_files");
  base::open_file(mapped->path(), O_RDONLY);
  const std::filesystem::path yama = "/proc/sys/kernel/yama/ptrace_scope";
  if (exists(yama) && base::read_file(yama).starts_with('3')) base::fail("kernel.yama.ptrace_scope is 3");
  return "other processes' descriptors and mappings can be reached";
}

std::string probe_socket_reset() {
  in_scratch_namespace([](int /*socket*/) {
    sockets::Diag diag;
    const auto found = diag.find(scratch_flow());
    if (!found || diag.list().empty()) base::fail("sock_diag does not show TCP sockets");
    if (!diag.destroy(*found)) base::fail("sock_diag cannot reset a TCP socket");
  });
  return "sock_diag finds and resets TCP sockets";
}

std::string probe_bpf() {
  if (const int refusal = sockets::bpf_refusal())
    base::fail("BPF is refused: {}", std::generic_category().message(refusal));
  in_scratch_namespace([](int /*socket*/) {
    if (!sockets::read_sequences(scratch_flow(), 0)) base::fail("BPF does not find TCP sockets");
  });
  return "BPF reads the sequence numbers that prove a pair";
}

}  // namespace nearwire::doctor
