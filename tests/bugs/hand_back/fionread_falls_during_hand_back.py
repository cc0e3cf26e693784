#!/usr/bin/python3
# Status: fixed
"""A socket has 1,000 unread bytes in its ring and 500 in the kernel's queue. One thread keeps asking FIONREAD, while another
sets an option that has the ring's bytes handed back. The count falls to 500 for one call, though nothing was read.

`control` sets a harmless option.
"""

import socket
import time

from rig.pair import CONTROL, End, connect, load_library, run

SOURCE = """
#include <sys/ioctl.h>
volatile int is_over;
void stop(void) { is_over = 1; }
int least_count(int socket) {
  int least = 1 << 30, count;
  do {
    if (ioctl(socket, FIONREAD, &count) == 0 && count < least) least = count;
  } while (!is_over);
  is_over = 0;
  return least;
}
"""


def main():
    writer, reader = End("vm0"), End("vm1")
    load_library(reader, SOURCE)
    end = time.monotonic() + 10
    while time.monotonic() < end:
        connect(writer, reader)
        writer("c.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)")
        writer("c.send(bytes(1000)); c.sendto(bytes(500), c.getpeername())\n0")  # With an address, it goes over TCP.
        reader("c.recv(1500, socket.MSG_PEEK | socket.MSG_WAITALL)")
        reader("least = background(lambda: library.least_count(c.fileno())); time.sleep(.01)\n0")
        reader(f"c.setsockopt(socket.SOL_SOCKET, {socket.SO_PRIORITY if CONTROL else socket.SO_RCVLOWAT}, 2)")
        if (least := reader("library.stop()\nleast(10)")) != 1500:
            break
    print(f"with 1500 bytes unread, the least count was {least}")
    return least != 1500


run(main)
