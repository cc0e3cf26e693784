// SPDX-License-Identifier: GPL-2.0-only
//
// Proves that two sockets are the ends of one connection. Each end has an entry under the connection's two
// first sequence numbers, and reads the other's. Address translation leaves those numbers alone, and the two
// legs of a proxy do not share them. protocol/wire/ticket.h has the questions.
//
// Only a dialler that has signed is entered, and only its acceptor. So other connections cost next to
// nothing.
//
// Root in another VM can work the numbers out in time, and make a socket that has them. So an acceptor is
// bound at its handshake to the dialler that has just been entered, and neither ever has another peer.
#include <asm-generic/errno.h>
#include <linux/bpf.h>
// These need the types above.
#include <bpf/bpf_core_read.h>
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

#include "protocol/wire/ticket.h"

enum { kSocketLevel = 1, kCookieOption = 57, kNonblocking = 04000, kAsync = 020000, kSendBufferLocked = 1 };

// A handshake's last packet may take this long, in nanoseconds. The ends of a slower one have no peer.
#define LONGEST_HANDSHAKE 1000000000

// The fields that are read. libbpf finds their places in the running kernel.
#pragma clang attribute push(__attribute__((preserve_access_index)), apply_to = record)
typedef struct {
  __u64 ctx_id;
} mm_context_t;
struct mm_struct {
  mm_context_t context;
};
struct task_struct {
  struct mm_struct* mm;
};
struct file {
  unsigned f_flags;
};
struct socket {
  struct file* file;
};
struct sock_common {
  unsigned long skc_flags;
};
struct sock {
  struct sock_common __sk_common;
  struct socket* sk_socket;
  void* sk_user_data;
  long sk_rcvtimeo, sk_sndtimeo;
  unsigned long sk_max_pacing_rate;
  int sk_sndbuf, sk_rcvlowat, sk_peek_off;
  __u32 sk_tsflags;
  __u8 sk_userlocks;
};
struct bpf_sockopt_kern {
  int retval;
};
struct inet_connection_sock {
  void* icsk_ulp_ops;
};
struct tcp_sock {
  __u32 write_seq, copied_seq, notsent_lowat;
  __u16 urg_data;
  __u8 recvmsg_inq : 1, repair_queue;
};
#pragma clang attribute pop
enum sock_flags { SOCK_LINGER, SOCK_RCVTSTAMP };

// The numbers of a connection's first bytes, as one end sees them.
struct Firsts {
  __u32 own, peers, has_dialled;
};

// The kernel may give an entry's memory to another key while a program reads it. So none is changed in place,
// and a copy counts only if its sum fits its key.
struct Entry {
  __u64 cookie, name, netns;
  __u64 bond;  // a dialler has the time of its handshake, and an acceptor its dialler's cookie
  __u16 ports[2];
  __u32 unused;
  __u64 sum;
};

struct Stored {
  struct Firsts firsts;
  __u32 has_firsts;
  __u64 name, peers_name, bond, ended_at;
};

struct {
  __uint(type, BPF_MAP_TYPE_LRU_HASH);
  __uint(max_entries, 1 << 18);
  __type(key, struct Firsts);
  __type(value, struct Entry);
} nearwire_ends SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_SK_STORAGE);
  __uint(map_flags, BPF_F_NO_PREALLOC);
  __type(key, int);
  __type(value, struct Stored);
} nearwire_stored SEC(".maps");

static __always_inline __u64 mix(__u64 sum, __u64 word) {
  sum = (sum ^ word) * 0x9e3779b97f4a7c15ULL;
  return sum ^ sum >> 29;
}

static __always_inline __u64 sum_of(const struct Firsts* key, const struct Entry* entry) {
  const __u64 small = (__u64)key->has_dialled << 32 | (__u32)entry->ports[0] << 16 | entry->ports[1];
  const __u64 of_key = mix(mix(1, (__u64)key->own << 32 | key->peers), small);
  return mix(mix(mix(mix(of_key, entry->cookie), entry->name), entry->netns), entry->bond);
}

// Its cookie is 0 if there is none.
static __always_inline struct Entry find(const struct Firsts* key) {
  struct Entry copy = {};
  const struct Entry* entry = bpf_map_lookup_elem(&nearwire_ends, key);
  if (entry) copy = *entry;
  barrier();
  if (copy.sum != sum_of(key, &copy)) copy = (struct Entry){};
  return copy;
}

static __always_inline struct Entry find_peer(const struct Firsts* own) {
  const struct Firsts key = {own->peers, own->own, !own->has_dialled};
  return find(&key);
}

// Two sockets with the same numbers spoil the entry for both.
static __always_inline void enter(const struct Firsts* key, struct Entry entry) {
  const struct Entry old = find(key);
  if (old.cookie == entry.cookie && old.name == entry.name) return;
  if (old.cookie != 0 && old.cookie != entry.cookie) entry.cookie = entry.name = TICKET_WITHDRAWN;
  entry.sum = sum_of(key, &entry);
  bpf_map_update_elem(&nearwire_ends, key, &entry, old.cookie != 0 ? BPF_ANY : BPF_NOEXIST);
}

SEC("sockops")
int nearwire_greet2(struct bpf_sock_ops* event) {
  const __u32 has_dialled = event->op == BPF_SOCK_OPS_ACTIVE_ESTABLISHED_CB;
  const int is_new = has_dialled || event->op == BPF_SOCK_OPS_PASSIVE_ESTABLISHED_CB;
  if (!is_new && event->op != BPF_SOCK_OPS_STATE_CB) return 1;
  const __u32 before = event->args[0], state = event->args[1];
  if (!is_new && state != BPF_TCP_CLOSE && state != BPF_TCP_CLOSE_WAIT) return 1;
  struct bpf_sock* socket = event->sk;
  if (!socket) return 1;
  const int has_accepted = is_new && !has_dialled;
  struct Stored* stored = has_accepted ? 0 : bpf_sk_storage_get(&nearwire_stored, socket, 0, 0);
  if (!stored && !has_accepted) return 1;
  if (!is_new) {
    if (before == BPF_TCP_ESTABLISHED) stored->ended_at = bpf_ktime_get_ns();
    if (state != BPF_TCP_CLOSE) return 1;
    if (stored->has_firsts) bpf_map_delete_elem(&nearwire_ends, &stored->firsts);
    stored->has_firsts = 0;
    return 1;
  }
  const struct bpf_tcp_sock* tcp = bpf_tcp_sock(socket);
  if (!tcp) return 1;
  // With Fast Open some bytes have moved already. Only a dialler counts its SYN.
  const struct Firsts firsts = {tcp->snd_una - *(const volatile __u64*)&tcp->bytes_acked + has_dialled,
                                tcp->rcv_nxt - *(const volatile __u64*)&tcp->bytes_received, has_dialled};
  __u64 bond = bpf_ktime_get_coarse_ns();
  if (has_accepted) {
    const struct Entry dialler = find_peer(&firsts);
    if (dialler.cookie == 0 || bond >= dialler.bond + LONGEST_HANDSHAKE) return 1;
    bond = dialler.cookie;
    stored = bpf_sk_storage_get(&nearwire_stored, socket, 0, BPF_SK_STORAGE_GET_F_CREATE);
  }
  if (!stored) return 1;
  stored->firsts = firsts;
  stored->has_firsts = 1;
  stored->bond = bond;
  stored->ended_at = 0;
  bpf_sock_ops_cb_flags_set(event, event->bpf_sock_ops_cb_flags | BPF_SOCK_OPS_STATE_CB_FLAG);
  enter(&stored->firsts, (struct Entry){.cookie = bpf_get_socket_cookie(event),
                                        .name = stored->name,
                                        .netns = bpf_get_netns_cookie(event),
                                        .bond = stored->bond,
                                        .ports = {socket->src_port, bpf_ntohs(socket->dst_port)}});
  return 1;
}

static __always_inline int has_plain_options(const struct sock* socket) {
  const __u64 flags = 1UL << bpf_core_enum_value(enum sock_flags, SOCK_LINGER) |
                      1UL << bpf_core_enum_value(enum sock_flags, SOCK_RCVTSTAMP);
  const long never = ~0UL >> 1;
  const struct tcp_sock* tcp = (const void*)socket;
  return (BPF_CORE_READ(socket, __sk_common.skc_flags) & flags) == 0 &&
         !BPF_CORE_READ(socket, sk_user_data) && BPF_CORE_READ(socket, sk_rcvtimeo) == never &&
         BPF_CORE_READ(socket, sk_sndtimeo) == never && BPF_CORE_READ(socket, sk_max_pacing_rate) == ~0UL &&
         BPF_CORE_READ(socket, sk_rcvlowat) <= 1 && BPF_CORE_READ(socket, sk_peek_off) < 0 &&
         BPF_CORE_READ_BITFIELD_PROBED(socket, sk_tsflags) == 0 &&
         (BPF_CORE_READ_BITFIELD_PROBED(socket, sk_userlocks) & kSendBufferLocked) == 0 &&
         !BPF_CORE_READ((const struct inet_connection_sock*)socket, icsk_ulp_ops) &&
         BPF_CORE_READ(tcp, notsent_lowat) == 0 && BPF_CORE_READ(tcp, urg_data) == 0 &&
         BPF_CORE_READ_BITFIELD_PROBED(tcp, recvmsg_inq) == 0 &&
         BPF_CORE_READ_BITFIELD_PROBED(tcp, repair_queue) == 0;
}

// The socket is locked, so all of this is true of one moment.
static __always_inline void describe(struct bpf_sock* handle, const struct bpf_tcp_sock* counters,
                                     const struct Firsts* firsts, struct nearwire_ticket* ticket) {
  // The verifier allows no arithmetic on the handle itself.
  const struct sock* socket = 0;
  bpf_probe_read_kernel(&socket, sizeof(void*), &handle);
  const unsigned flags = BPF_CORE_READ(socket, sk_socket, file, f_flags);
  const __u32 copied = BPF_CORE_READ((const struct tcp_sock*)socket, copied_seq);
  ticket->is_plain = (flags & kAsync) == 0 && has_plain_options(socket);
  ticket->is_nonblocking = (flags & kNonblocking) != 0;
  ticket->has_unread = counters->rcv_nxt != copied;
  ticket->send_buffer = BPF_CORE_READ(socket, sk_sndbuf);
  ticket->sent = BPF_CORE_READ((const struct tcp_sock*)socket, write_seq) - firsts->own;
  ticket->taken = copied - firsts->peers;
}

static __always_inline void sign(struct bpf_sockopt* call, struct bpf_sock* socket, struct Stored* stored,
                                 __u64 name, struct nearwire_ticket* ticket) {
  const struct bpf_tcp_sock* tcp = bpf_tcp_sock(socket);
  if (!tcp || !stored->has_firsts || socket->state != BPF_TCP_ESTABLISHED) return;
  const struct Entry own = {.cookie = ticket->cookie,
                            .name = name,
                            .netns = bpf_get_netns_cookie(call),
                            .bond = stored->bond,
                            .ports = {socket->src_port, bpf_ntohs(socket->dst_port)}};
  enter(&stored->firsts, own);
  if (name == TICKET_WITHDRAWN) return;
  struct Entry peer = find_peer(&stored->firsts);
  if (stored->firsts.has_dialled ? peer.bond != own.cookie : peer.cookie != own.bond) peer = (struct Entry){};
  stored->peers_name = peer.name;
  ticket->peers_cookie = peer.cookie;
  ticket->peers_netns = peer.netns;
  for (int index = 0; index < 2; ++index) {
    ticket->ports[index] = own.ports[index];
    ticket->peers_ports[index] = peer.ports[index];
  }
  ticket->has_dialled = stored->firsts.has_dialled;
  ticket->dialled_at = ticket->has_dialled ? own.bond : peer.bond;
  if (peer.name != 0 && peer.name != TICKET_WITHDRAWN) describe(socket, tcp, &stored->firsts, ticket);
}

// Before Linux 5.18 the kernel copies the buffer and its length back even after a failure, and would so lose
// the length that it asks for. But a later program may answer for an option that the kernel lacks, and its
// answer needs the length.
static __always_inline int would_spoil_failure(int result) {
  return result != 0 && result != -ENOPROTOOPT && result != -EOPNOTSUPP && result != -ENOENT &&
         bpf_core_field_exists(((struct bpf_sockopt_kern*)0)->retval);
}

// What the kernel has answered is in the buffer, and the rest of that is zero.
SEC("cgroup/getsockopt")
int nearwire_reply2(struct bpf_sockopt* call) {
  struct nearwire_ticket* ticket = call->optval;
  const void* end = call->optval_end;
  // A length of 0 leaves the kernel's answer alone. Otherwise one that is longer than the buffer would fail.
  __u64 length = (__u32)call->optlen;
  barrier_var(length);
  if (would_spoil_failure(call->retval) || length > 4096 || (void*)ticket + length > end)
    *(volatile __s32*)&call->optlen = 0;
  if (call->level != kSocketLevel || call->optname != kCookieOption || call->retval != 0 ||
      (void*)ticket + TICKET_SIGN > end || (void*)ticket + TICKET_WITHDRAW + 1 <= end)
    return 1;
  const int withdraws = (void*)ticket + TICKET_WITHDRAW <= end;
  const int signs = (void*)ticket + TICKET_LOOK > end;
  struct bpf_sock* socket = call->sk;
  if (!socket) return 1;
  struct Stored* stored =
      bpf_sk_storage_get(&nearwire_stored, socket, 0, signs ? BPF_SK_STORAGE_GET_F_CREATE : 0);
  if (!stored) return 1;
  if (signs) stored->name = BPF_CORE_READ((struct task_struct*)bpf_get_current_task(), mm, context.ctx_id);
  if (signs || withdraws) sign(call, socket, stored, signs ? stored->name : TICKET_WITHDRAWN, ticket);
  if (!signs && stored->has_firsts && !stored->firsts.has_dialled) ticket->peers_cookie = stored->bond;
  if (!signs && !withdraws && stored->ended_at) ticket->ended_ago = bpf_ktime_get_ns() - stored->ended_at;
  ticket->name = stored->name;
  ticket->peers_name = stored->peers_name;
  *(volatile __s32*)&call->optlen = sizeof *ticket;
  return 1;
}

char licence[] SEC("license") = "GPL";
