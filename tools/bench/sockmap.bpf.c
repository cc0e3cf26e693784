// The eBPF reference: each send on a connection between two VMs of one host goes straight to the receive
// queue of the peer's socket, past TCP, IP, the veth pair and the bridge.
#include <linux/bpf.h>
// The helpers need the types above.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

#define AF_INET 2

struct flow {
  __u32 local_address;
  __u32 remote_address;
  __u32 local_port;
  __u32 remote_port;
};

struct {
  __uint(type, BPF_MAP_TYPE_SOCKHASH);
  __uint(max_entries, 262144);
  __type(key, struct flow);
  __type(value, __u32);
} sockets SEC(".maps");

// From a VM's address to its host's number.
struct {
  __uint(type, BPF_MAP_TYPE_HASH);
  __uint(max_entries, 65536);
  __type(key, __u32);
  __type(value, __u32);
} hosts SEC(".maps");

// Connections between hosts stay out of the map, so they pay nothing.
SEC("sockops")
int enrol(struct bpf_sock_ops* socket) {
  if (socket->op != BPF_SOCK_OPS_ACTIVE_ESTABLISHED_CB && socket->op != BPF_SOCK_OPS_PASSIVE_ESTABLISHED_CB)
    return 1;
  if (socket->family != AF_INET) return 1;
  struct flow own = {socket->local_ip4, socket->remote_ip4, socket->local_port,
                     bpf_ntohl(socket->remote_port)};
  const __u32* here = bpf_map_lookup_elem(&hosts, &own.local_address);
  const __u32* there = bpf_map_lookup_elem(&hosts, &own.remote_address);
  if (here && there && *here == *there) bpf_sock_hash_update(socket, &sockets, &own, BPF_ANY);
  return 1;
}

// If the peer is not in the map, the message goes over TCP. If it is, the verdict stands for the next
// gigabyte, which saves a look-up for each message.
SEC("sk_msg")
int redirect(struct sk_msg_md* message) {
  struct flow peer = {message->remote_ip4, message->local_ip4, bpf_ntohl(message->remote_port),
                      message->local_port};
  if (bpf_msg_redirect_hash(message, &sockets, &peer, BPF_F_INGRESS) == SK_PASS) {
    bpf_msg_apply_bytes(message, 1 << 30);
  }
  return SK_PASS;
}
