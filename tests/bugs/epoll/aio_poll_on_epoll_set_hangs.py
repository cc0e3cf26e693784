#!/usr/bin/python3
# Status: fixed
"""A loop that waits for its epoll set with Linux AIO (IOCB_CMD_POLL) is never woken by ring bytes.

Control: the request polls the socket itself.
"""

import ctypes
import select
import struct
import time

from rig.ends import chat, meet, run


libc = ctypes.CDLL(None, use_errno=True)


def server(s, trigger):
    loop = select.epoll()
    loop.register(s, select.EPOLLIN)
    for _ in range(50):
        loop.poll(), s.recv(1), s.send(b"x")
    context = ctypes.c_ulong()
    assert libc.syscall(206, 8, ctypes.byref(context)) == 0  # io_setup
    watched = loop.fileno() if trigger else s.fileno()
    request = ctypes.create_string_buffer(
        struct.pack("QIIHhIQQqQII", 0, 0, 0, 5, 0, watched, select.POLLIN, 0, 0, 0, 0, 0)
    )  # IOCB_CMD_POLL
    event, got = ctypes.create_string_buffer(32), []
    for _ in range(3):
        assert (
            libc.syscall(
                209, context, ctypes.c_long(1), ctypes.byref(ctypes.c_void_p(ctypes.addressof(request)))
            )
            == 1
        )  # io_submit
        meet()
        count = libc.syscall(
            208, context, ctypes.c_long(1), ctypes.c_long(1), event, struct.pack("ll", 3, 0)
        )  # io_getevents
        got.append("woken" if count == 1 else "HANG")
        loop.poll(0), s.recv(10), loop.poll(0)
    return " ".join(got)


def client(s, trigger):
    chat(s, True, 50)
    for _ in range(3):
        meet()
        time.sleep(0.1)
        s.send(b"request")


def is_right(said):
    return said == "woken woken woken"


run(is_right)
