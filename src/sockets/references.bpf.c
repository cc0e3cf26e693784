// SPDX-License-Identifier: GPL-2.0-only
//
// Looks a TCP socket up, and counts what refers to its file. It is attached to nothing, and is run on
// request.
#include "sockets/lookup_packet.h"
// These need the types above.
#include <bpf/bpf_core_read.h>
#include <bpf/bpf_helpers.h>

// The fields that are read. libbpf finds their places in the running kernel.
#pragma clang attribute push(__attribute__((preserve_access_index)), apply_to = record)
typedef struct {
  __s64 counter;
} atomic64_t;
typedef struct {
  atomic64_t refcnt;  // one less than the count
} file_ref_t;
struct hlist_node {
  struct hlist_node* next;
};
struct hlist_head {
  struct hlist_node* first;
};
struct file {
  atomic64_t f_count;  // until Linux 6.12
  file_ref_t f_ref;
  struct hlist_head* f_ep;
};
struct socket {
  struct file* file;
};
struct sock {
  struct socket* sk_socket;
};
#pragma clang attribute pop

static __always_inline __u32 count_references(const struct file* file) {
  if (bpf_core_field_exists(file->f_count)) return file->f_count.counter;
  return file->f_ref.refcnt.counter + 1;
}

// These keep no file open, so the kernel lists them apart. It is read second, since only a holder can add
// to it. The list is walked without its lock.
static __always_inline __u32 count_registrations(const struct file* file) {
  const __u32 kMost = 8;
  const struct hlist_head* list = file->f_ep;
  const struct hlist_node* next = list ? list->first : 0;
  for (__u32 count = 0; count <= kMost; ++count, next = next->next) {
    if (!next) return count;
  }
  return -1;
}

SEC("tc")
int nearwire_lookup(struct __sk_buff* context) {
  struct ReferencesPacket* packet = (void*)(long)context->data;
  if ((void*)(packet + 1) > (void*)(long)context->data_end) return 0;
  struct bpf_sock_tuple* tuple = &packet->question.tuple;
  const __u32 size = packet->question.is_v6 ? sizeof tuple->ipv6 : sizeof tuple->ipv4;
  struct bpf_sock* found = bpf_sk_lookup_tcp(context, tuple, size, BPF_F_CURRENT_NETNS, 0);
  if (!found) return 0;
  const struct sock* socket = (void*)bpf_skc_to_tcp_sock(found);
  const struct file* file = socket ? socket->sk_socket->file : 0;
  if (file) {
    packet->descriptors = count_references(file);
    barrier();
    packet->registrations = count_registrations(file);
  }
  bpf_sk_release(found);
  return 0;
}

char licence[] SEC("license") = "GPL";
