#!/usr/bin/python3
# Status: fixed
"""A peer has sent 5,000 bytes by ring, and reset the connection. The reader starts a command that inherits the socket.
An empty socket map exists, and the reader's `lo` has an MTU of 1,500.

In the control `lo` has its usual MTU.
"""

import ctypes
import struct

from rig.commands import run as command
from rig.lab import in_vm
from rig.pair import CONTROL, End, connect, need_ring_bytes, run
from rig.verdict import need

BPF, MAP_CREATE, SOCKET_MAP = 321, 0, 15


def main():
    wish = ctypes.create_string_buffer(struct.pack("4I", SOCKET_MAP, 4, 4, 1), 128)
    need(ctypes.CDLL(None).syscall(BPF, MAP_CREATE, wish, 128) >= 0, "no socket map could be made")
    if not CONTROL:
        command(*in_vm("vm1", True), "ip", "link", "set", "lo", "mtu", "1500")
    peer, reader = End("vm0"), End("vm1")
    connect(peer, reader)
    peer("c.send(bytes(5000))")
    need_ring_bytes(reader)
    peer("c.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0))\nc.close()")
    reader("p = select.poll(); p.register(c, 0)\np.poll()")
    reader("c.set_inheritable(True)\nos.system('true')")
    print("the reader got", came := (reader("c.recv(9999)"), reader("c.recv(9999)")))
    return came != (5000, "ECONNRESET")


run(main)
