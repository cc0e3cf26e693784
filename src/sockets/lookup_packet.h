// The made-up packets that carry a question about one TCP socket to a BPF program, and its answer back.
#pragma once

#include <linux/bpf.h>

struct LookupPacket {
  __u8 ethernet[16];
  struct bpf_sock_tuple tuple;  // as an arriving segment has it
  __u32 is_v6;
};

struct SequencesPacket {
  struct LookupPacket question;
  __u32 state;  // stays 0 if there is no socket
  __u32 interface;
  __u32 expected;
  __u32 received;
  __u32 unacknowledged;
  __u32 acknowledged;
};

struct ReferencesPacket {
  struct LookupPacket question;
  __u32 descriptors;  // stays 0 if there is no socket, or it has no file
  __u32 registrations;
};
