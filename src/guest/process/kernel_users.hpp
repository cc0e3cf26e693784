// Calls that give a connected socket to a driver, which then reads and writes it inside the kernel: NBD,
// iSCSI, KCM and BPF's socket maps. Each function keeps any socket that its call names on TCP. With no lock
// held.
#pragma once

#include "guest/sys/call.hpp"

namespace nearwire::guest {

// For an ioctl and a sendmsg on any file but a TCP socket.
void pin_for_ioctl(const Call& call);
void pin_for_netlink(const Call& call);

void pin_for_bpf(const Call& call);

}  // namespace nearwire::guest
