#!/usr/bin/python3
# Status: fixed
"""With the agent frozen, one call that needs a recall resets the connection for all its holders.

Each reader has 1,000 unread ring bytes. It sets SO_RCVLOWAT, passes the socket with sendmmsg, or forks a
child that enters a seccomp sandbox. That child may get EAGAIN, as sandbox_without_agent_loses_socket shows, but no
other error and no later bytes. The reader must still get them all.
`control` leaves the agent running.
"""

import ctypes
import os
import socket
import struct

from rig.pair import CONTROL, End, connect, need_ring_bytes, nw, outcome, run

libc = ctypes.CDLL(None, use_errno=True)


def set_option(c):
    return c.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, 2)


def pass_in_a_batch(c):
    one, _other = socket.socketpair(socket.AF_UNIX, socket.SOCK_DGRAM)
    rights = ctypes.create_string_buffer(struct.pack("Niii4x", 20, 1, socket.SCM_RIGHTS, c.fileno()))
    message = ctypes.create_string_buffer(struct.pack("32xPN16x", ctypes.addressof(rights), 24))
    return libc.sendmmsg(one.fileno(), message, 1, 0) == 1 or os.strerror(ctypes.get_errno())


def fork_a_sandbox(c):
    if os.fork():
        return "the child failed, or read past the bytes" if os.wait()[1] else "the child was served, or has to wait"
    allow = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0x7FFF0000))
    libc.prctl(22, 2, ctypes.create_string_buffer(struct.pack("HP", 1, ctypes.addressof(allow))), 0, 0)
    came = outcome(lambda: c.recv(2000, socket.MSG_PEEK | socket.MSG_DONTWAIT))
    os._exit(came not in (1000, "EAGAIN"))


def main():
    pairs = {way: (End("vm0"), End("vm1")) for way in ("set_option", "pass_in_a_batch", "fork_a_sandbox")}
    for reader, writer in pairs.values():
        connect(reader, writer)
        writer("c.send(bytes(1000))")
        need_ring_bytes(reader)
    CONTROL or nw("lab", "pause", "host0")
    for way, (reader, _) in pairs.items():
        reader.tell(f"{way}(c)")
    wrong = False
    for way, (reader, writer) in pairs.items():
        result = reader.hear()
        after = [reader("c.recv(2000)"), reader("c.send(b'ok')"), writer("c.recv(9)")]
        print(f"{way} gave {result}; a read, a write and the peer's read then gave {after}")
        wrong |= after != [1000, 2, 2] or "past" in str(result)
    return wrong


run(main)
