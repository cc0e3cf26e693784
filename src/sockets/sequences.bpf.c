// Looks a TCP socket up, and reads its sequence numbers. It is attached to nothing, and is run on request.
#include "sockets/lookup_packet.h"
// These need the types above.
#include <bpf/bpf_helpers.h>

SEC("tc")
int nearwire_lookup(struct __sk_buff* context) {
  struct SequencesPacket* packet = (void*)(long)context->data;
  if ((void*)(packet + 1) > (void*)(long)context->data_end) return 0;
  struct bpf_sock_tuple* tuple = &packet->question.tuple;
  const __u32 size = packet->question.is_v6 ? sizeof tuple->ipv6 : sizeof tuple->ipv4;
  struct bpf_sock* socket = bpf_sk_lookup_tcp(context, tuple, size, BPF_F_CURRENT_NETNS, 0);
  if (!socket) return 0;
  const struct bpf_tcp_sock* tcp = bpf_tcp_sock(socket);
  if (tcp) {
    packet->state = socket->state;
    packet->interface = socket->bound_dev_if;
    // All four are read before any is stored, so that a packet seldom comes between. The kernel lets the
    // counters be read only whole.
    const __u32 unacknowledged = tcp->snd_una;
    const __u64 acknowledged = *(const volatile __u64*)&tcp->bytes_acked;
    const __u32 expected = tcp->rcv_nxt;
    const __u64 received = *(const volatile __u64*)&tcp->bytes_received;
    packet->unacknowledged = unacknowledged;
    packet->acknowledged = acknowledged;
    packet->expected = expected;
    packet->received = received;
  }
  bpf_sk_release(socket);
  return 0;
}
