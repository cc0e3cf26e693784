// What the kernel tells a socket of its connection's other end. src/sockets/tickets.bpf.c answers.
//
// A ticket is SO_COOKIE read into a longer buffer, whose length says what is asked. So it costs a new socket
// no system call, and where the programs are not attached the answer is the cookie alone.
#pragma once

#include <linux/types.h>

// A process's name is the number of its address space, which the kernel never uses again. 0 is none.
#define TICKET_WITHDRAWN (~0ULL)

struct nearwire_ticket {
  __u64 cookie;
  __u64 name;          // of the process that signed this socket last
  __u64 peers_name;    // the same for the other end, or TICKET_WITHDRAWN
  __u64 peers_cookie;  // 0 unless the other end is in this kernel
  __u64 peers_netns;   // SO_NETNS_COOKIE
  union {
    __u64 dialled_at;  // the dialler's handshake, by CLOCK_MONOTONIC_COARSE
    __u64 ended_ago;   // for TICKET_LOOK: nanoseconds since the peer's FIN or reset came, or 0
  };
  __u16 ports[2];  // this end's own and its peer's, as it sees them
  __u16 peers_ports[2];
  __u8 has_dialled;
  // The rest is known only if the peer has a name.
  __u8 is_plain;  // it has no option that rings must honour or cannot, and is in no socket map
  __u8 is_nonblocking;
  __u8 has_unread;
  __u32 send_buffer;
  __u32 sent;  // bytes that it has given to TCP, and taken from it
  __u32 taken;
};

// Enters the caller as the socket's holder, and gives its whole ticket. It works on any kind of socket.
#define TICKET_SIGN (sizeof(struct nearwire_ticket) + 1)
// Changes nothing, and gives the two names as they were when the socket was last signed. An acceptor also
// gets its dialler's cookie.
#define TICKET_LOOK (sizeof(struct nearwire_ticket) + 2)
// Tells the other end that this one will take no slot by its ticket, until it is signed again.
#define TICKET_WITHDRAW (sizeof(struct nearwire_ticket) + 3)
