// SPDX-License-Identifier: GPL-2.0-only
// Finds the key under which a socket map has one socket. The kernel lets only GPL programs read its
// structures.
#include <linux/bpf.h>
// These need the types above.
#include <bpf/bpf_helpers.h>

char licence[] SEC("license") = "GPL";

struct sock;

struct bpf_iter__sockmap {
  void* key;
  struct sock* sk;
} __attribute__((preserve_access_index));  // NOLINT(clang-diagnostic-unknown-attributes): only BPF has it

// The question.
__u64 cookie;
__u64 key_size;

// The answer. No key is larger than a program's stack.
__u64 is_found;
__u8 key[512];

SEC("iter/sockmap")
int find_key(struct bpf_iter__sockmap* entry) {
  struct sock* socket = entry->sk;
  void* its_key = entry->key;
  const __u64 size = key_size;
  if (socket && its_key && size <= sizeof key && bpf_get_socket_cookie(socket) == cookie)
    is_found = bpf_probe_read_kernel(key, size, its_key) == 0;
  return 0;
}
