// A socket map of the kind that tracers and sidecar accelerators install, with a choice of programs.
#include <linux/bpf.h>
// These need the types above.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

struct Ports {
  __u32 own;
  __u32 peers;
};

struct {
  __uint(type, BPF_MAP_TYPE_SOCKHASH);
  __uint(max_entries, 64);
  __type(key, struct Ports);
  __type(value, __u32);
} foreign_map SEC(".maps");

SEC("sockops")
int enrol(struct bpf_sock_ops* event) {
  struct Ports key = {event->local_port, bpf_ntohl(event->remote_port)};
  if (event->op == BPF_SOCK_OPS_ACTIVE_ESTABLISHED_CB || event->op == BPF_SOCK_OPS_PASSIVE_ESTABLISHED_CB)
    bpf_sock_hash_update(event, &foreign_map, &key, BPF_ANY);
  return 1;
}

// It uses the map, and wants none of the tests' connections.
SEC("sockops")
int enrol_one_service(struct bpf_sock_ops* event) {
  struct Ports key = {event->local_port, bpf_ntohl(event->remote_port)};
  if (key.peers == 1) bpf_sock_hash_update(event, &foreign_map, &key, BPF_ANY);
  return 1;
}

SEC("sockops")
int watch(struct bpf_sock_ops* event) {
  bpf_sock_ops_cb_flags_set(event, BPF_SOCK_OPS_STATE_CB_FLAG | BPF_SOCK_OPS_RTT_CB_FLAG);
  return 1;
}

// The first `size` bytes, or null.
static char* front_of(struct sk_msg_md* message, int size) {
  if (bpf_msg_pull_data(message, 0, size, 0) != 0) return 0;
  char* front = message->data;
  return front + size <= (char*)message->data_end ? front : 0;
}

static int is_post(struct sk_msg_md* message) {
  const char* front = front_of(message, 4);
  return front && __builtin_memcmp(front, "POST", 4) == 0;
}

SEC("sk_msg")
int redirect(struct sk_msg_md* message) {
  struct Ports peer = {bpf_ntohl(message->remote_port), message->local_port};
  bpf_msg_redirect_hash(message, &foreign_map, &peer, BPF_F_INGRESS);
  return SK_PASS;
}

// Sends the bytes on by the socket that has this key.
SEC("sk_msg")
int forward(struct sk_msg_md* message) {
  struct Ports outlet = {};
  bpf_msg_redirect_hash(message, &foreign_map, &outlet, 0);
  return SK_PASS;
}

SEC("sk_msg")
int push(struct sk_msg_md* message) {
  char* added = is_post(message) && bpf_msg_push_data(message, 0, 8, 0) == 0 ? front_of(message, 8) : 0;
  if (added) __builtin_memcpy(added, "traced: ", 8);
  return SK_PASS;
}

SEC("sk_msg")
int pop(struct sk_msg_md* message) {
  if (is_post(message)) bpf_msg_pop_data(message, 4, 1, 0);
  return SK_PASS;
}

SEC("sk_msg")
int cork(struct sk_msg_md* message) {
  if (is_post(message)) bpf_msg_cork_bytes(message, 10);
  return SK_PASS;
}

SEC("sk_skb/stream_verdict")
int drop_on_arrival(struct __sk_buff* packet) {
  char front[4] = {};
  bpf_skb_load_bytes(packet, 0, front, sizeof front);
  return __builtin_memcmp(front, "POST", 4) == 0 ? SK_DROP : SK_PASS;
}

// As a proxy that leaves the copying to the kernel.
SEC("sk_skb/stream_verdict")
int forward_on_arrival(struct __sk_buff* packet) {
  struct Ports outlet = {};
  return (int)bpf_sk_redirect_hash(packet, &foreign_map, &outlet, 0);
}
