#!/usr/bin/python3
# Status: fixed
"""One unprivileged process takes all of the agent's open files, far beyond its VM's half.

It opens 40 sessions, and sends each a malformed message with 253 descriptors. The agent refuses them, and
leaves them to the VM's one closing thread, which an earlier socket with SO_LINGER holds up. They count
against the VM's share, but nothing stops sessions that are open already from being read. With its table
full, two other VMs get no rings, and the worker can fail ("cannot open /proc/stat: Too many open files").
The agent's limit is 8,192 here; 2,048 sessions can bring 518,000.

Control: the same messages, with no lingering socket before them.
"""

import contextlib
import fcntl
import os
import socket
import struct
import time

from rig.roles import CONTROL, chat, hear, lab, run, start, status


def user(lingers):
    os.setgid(65534), os.setuid(65534)

    mailbox = os.memfd_create("mailbox", os.MFD_ALLOW_SEALING)
    os.ftruncate(mailbox, 4096), fcntl.fcntl(mailbox, fcntl.F_ADD_SEALS, fcntl.F_SEAL_SHRINK)

    def session(bell):
        (s := socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)).connect("\0nearwire-agent")
        socket.send_fds(s, [struct.pack("4I", 1, 8, 8, 0)], [mailbox, bell.fileno()])  # Hello
        return s

    plain_bell = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    sessions = [session(plain_bell) for _ in range(40)]
    listener = socket.create_server(("127.0.0.1", 0))
    full = socket.create_connection(listener.getsockname())
    with contextlib.suppress(BlockingIOError):
        while True:
            full.send(bytes(65536), socket.MSG_DONTWAIT)
    full.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", lingers, 40))
    near, bell = socket.socketpair(socket.AF_UNIX, socket.SOCK_DGRAM)
    socket.send_fds(near, [b"x"], [full.fileno()])  # so that whoever closes the bell last closes that socket
    last = session(bell)
    full.close(), bell.close(), time.sleep(0.5), last.close()
    time.sleep(0.3)
    for each in sessions:
        socket.send_fds(each, [b"junk"], [mailbox] * 253)
        time.sleep(0.01)
    print("sent")
    input()


def server():
    listener = socket.create_server(("", 7000))
    print("listening")
    s = listener.accept()[0]
    while piece := s.recv(1):
        s.send(piece)


def client(host):
    s = chat(socket.create_connection((host, 7000)), True, 1000)
    print("nearwire-channel" in open("/proc/self/maps").read())


def main():
    worker = status()["worker_pid"]
    assert hear(start(0, user, int(not CONTROL), plain=True)) == "sent"
    time.sleep(0.5)
    files = len(os.listdir(f"/proc/{worker}/fd"))
    assert hear(start(1, server)) == "listening"
    on_rings = hear(start(2, client, lab("addr", "vm1")))
    print("expected: vm0 takes at most half of the agent's files, and vm1 and vm2 get rings")
    print(f"came: the agent has {files} of 8192 files open; rings: {on_rings}")
    return int(files > 4096 or on_rings != "True")


run(main, 1, 3, prefix=["prlimit", "--nofile=8192"])
