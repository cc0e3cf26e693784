#!/usr/bin/python3
# Status: fixed
"""A child that has dropped privilege reads the bytes of a connection that it never held.

A root server has two connections from one proxy. It discards the first one's request without ever copying
it (MSG_TRUNC), and closes that connection. Then it forks a child for the second, which becomes `nobody`.
The child holds no other socket, yet the first connection's bytes are in its memory. On TCP they would never
have been in the process.

Control: the first connection comes from another process, and so has another channel.
"""

import ctypes
import os
import socket
import time

from rig.roles import CONTROL, chat, hear, lab, run, start


def server():
    listener = socket.create_server(("", 7000))
    print("listening")
    first, second = (chat(listener.accept()[0], False) for _ in range(2))
    first.send(b"?")
    first.recv_into(bytearray(4000), 4000, socket.MSG_TRUNC | socket.MSG_WAITALL)
    first.close(), listener.close()
    print(sum("nearwire-channel" in line for line in open("/proc/self/maps")))
    if os.fork() == 0:
        os.setgid(65534), os.setuid(65534)
        ranges = [line.split()[0] for line in open("/proc/self/maps") if "nearwire-channel" in line]
        spans = [[int(end, 16) for end in each.split("-")] for each in ranges]
        print(len(spans), sum(ctypes.string_at(low, high - low).count(b"MARKER-1") for low, high in spans))
        os._exit(0)
    os.wait()


def proxy(host, is_control):
    first = chat(socket.create_connection((host, 7000)), True)
    if not is_control or os.fork() == 0:
        if is_control:
            first.close()
        second = chat(socket.create_connection((host, 7000)), True)
        if is_control:
            time.sleep(100)
    first.recv(1), first.send(b"MARKER-1" * 500)
    input()


def main():
    parent = start(0, server)
    assert hear(parent) == "listening"
    start(1, proxy, lab("addr", "vm0"), CONTROL)
    parents_channels = int(hear(parent))
    channels, count = map(int, hear(parent).split())
    print(f"expected: the child finds no marker\ncame: {count} markers, in {channels} channel")
    return 1 if count else 0 if parents_channels else 2


run(main, 1, 2)
