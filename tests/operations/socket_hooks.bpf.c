// A service address as Cilium makes it: a socket connects to the backend, and seems connected to the service.
#include <linux/bpf.h>

enum { kService = 0x0100600a, kBackend = 0x0202000a };  // 10.96.0.1 and 10.0.2.2

__attribute__((section("cgroup/connect4"))) int connect4(struct bpf_sock_addr* call) {
  if (call->user_ip4 == kService) call->user_ip4 = kBackend;
  return 1;
}

__attribute__((section("cgroup/getpeername4"))) int getpeername4(struct bpf_sock_addr* call) {
  if (call->user_ip4 == kBackend) call->user_ip4 = kService;
  return 1;
}
