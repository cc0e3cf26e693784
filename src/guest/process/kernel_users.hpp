// Calls that give a connected socket to a driver, which then reads and writes it inside the kernel: NBD,
// iSCSI, usbip, 9P, KCM and BPF's socket maps. With no lock held.
#pragma once

#include "guest/sys/call.hpp"

namespace nearwire::guest {

// These keep any socket that the call names on TCP. The ioctl is on any file but a TCP socket.
void pin_for_ioctl(const Call& call);
void pin_for_bpf(const Call& call);

// Other drivers read a socket's number from text or a netlink message. So a process that has a way to them
// stays on TCP.
void pin_all_for_socket(int domain, int protocol);
void pin_all_for_open(const Call& call, int descriptor);  // which it has just made
void pin_all_for_mount(const Call& call);                 // or fsopen
// For a descriptor that the guest has not seen made.
void pin_all_for_file(int descriptor);

}  // namespace nearwire::guest
