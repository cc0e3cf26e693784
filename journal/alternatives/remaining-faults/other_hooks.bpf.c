// SPDX-License-Identifier: GPL-2.0-only
//
// Three ways to ask for a ticket of 72 bytes. other_hooks.c compares them.
#include <linux/bpf.h>
// This needs the types above.
#include <bpf/bpf_helpers.h>

enum { kSize = 72, kPiece = 6, kQuestion = 0x010000f0 };  // 240.0.0.1

struct Asked {
  __u64 thread;
  __u32 left;
};

struct {
  __uint(type, BPF_MAP_TYPE_SK_STORAGE);
  __uint(map_flags, BPF_F_NO_PREALLOC);
  __type(key, int);
  __type(value, struct Asked);
} asked SEC(".maps");

// As the product does.
SEC("cgroup/getsockopt")
int by_getsockopt(struct bpf_sockopt* call) {
  __u64* ticket = call->optval;
  const int is_asked =
      call->level == 1 && call->optname == 57 && (void*)ticket + kSize + 1 <= call->optval_end;
  if (is_asked) ticket[1] = ticket[0];
  *(volatile __s32*)&call->optlen = is_asked ? kSize : 0;
  return 1;
}

// It could take a question, and has no way to answer. This one changes nothing.
SEC("cgroup/setsockopt")
int by_setsockopt(struct bpf_sockopt* call) {
  call->optlen = 0;
  return 1;
}

// The kernel runs this before it looks at the socket's state, and then refuses the bind.
SEC("cgroup/bind4")
int by_bind(struct bpf_sock_addr* call) {
  if (call->user_ip4 != kQuestion) return 1;
  struct Asked* question = bpf_sk_storage_get(&asked, call->sk, 0, BPF_SK_STORAGE_GET_F_CREATE);
  if (question) *question = (struct Asked){bpf_get_current_pid_tgid(), kSize / kPiece};
  return 1;
}

// Only the address and the port can be written.
SEC("cgroup/getsockname4")
int by_getsockname(struct bpf_sock_addr* call) {
  struct Asked* question = bpf_sk_storage_get(&asked, call->sk, 0, 0);
  if (!question || question->left == 0 || question->thread != bpf_get_current_pid_tgid()) return 1;
  call->user_ip4 = bpf_get_socket_cookie(call);
  call->user_port = question->left--;
  return 1;
}

char licence[] SEC("license") = "GPL";
