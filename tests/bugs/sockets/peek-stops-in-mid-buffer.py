#!/usr/bin/python3
# Status: fixed
"""recvmsg(MSG_PEEK | MSG_WAITALL) with several buffers returns short, with no signal, error or end of file,
although all the bytes have arrived. It happens when the bytes lie partly in the ring and partly on TCP, as
when a write spills.

Control: one buffer of the same total size.
"""

import socket
import time

from rig.ends import meet, run


def server(s, trigger):
    meet()
    time.sleep(0.2)
    buffers = [bytearray(50000), bytearray(10000)] if trigger else [bytearray(60000)]
    return f"peeked {s.recvmsg_into(buffers, 0, socket.MSG_PEEK | socket.MSG_WAITALL)[0]} of 60000"


def client(s, trigger):
    s.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 65536)  # so that the ring takes 32 KiB
    s.sendall(bytes(60000))
    meet()


def is_right(said):
    return said == "peeked 60000 of 60000"


run(is_right)
