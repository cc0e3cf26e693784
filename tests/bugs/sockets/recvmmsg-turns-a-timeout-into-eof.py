#!/usr/bin/python3
# Status: fixed
"""A connection that times out (here by keepalive, while its peer is paused) during recvmmsg ends with a
clean end of file. No call ever gives the error, so the truncated stream looks complete.

Control: recvmmsg for one message at a time.
"""

import errno
import socket
import struct
import time

from rig.ends import meet, outside, run, within


def keep_alive(s, probes):
    s.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option, value in ((socket.TCP_KEEPIDLE, 1), (socket.TCP_KEEPINTVL, 1), (socket.TCP_KEEPCNT, probes)):
        s.setsockopt(socket.IPPROTO_TCP, option, value)


def server(s, trigger):
    import ctypes

    libc, buffer = ctypes.CDLL(None, use_errno=True), ctypes.create_string_buffer(100)
    segment = ctypes.create_string_buffer(struct.pack("QQ", ctypes.addressof(buffer), 100))
    messages = ctypes.create_string_buffer(
        struct.pack("8Q", 0, 0, ctypes.addressof(segment), 1, 0, 0, 0, 0) * 2
    )

    def receive():
        count = libc.recvmmsg(s.fileno(), messages, 2 if trigger else 1, 0, None)
        if count < 0:
            return errno.errorcode[ctypes.get_errno()]
        return [struct.unpack_from("I", messages, 64 * index + 56)[0] for index in range(count)]

    keep_alive(s, 2)
    meet()
    results = [within(20, receive), within(20, receive)]
    outside("lab", "resume", "vm1")
    return f"lengths: {results[0]}, then {results[1]}"


def client(s, trigger):
    s.sendall(b"first half")
    meet()
    time.sleep(0.3)
    outside("lab", "pause", "vm1")


def is_right(said):
    return said in ("lengths: [10], then ETIMEDOUT", "lengths: [10], then EHOSTUNREACH")


run(is_right)
