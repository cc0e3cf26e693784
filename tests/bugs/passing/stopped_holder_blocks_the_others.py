#!/usr/bin/python3
# Status: fixed
"""A process that is stopped while it reads a shared socket makes the other holders' non-blocking calls
sleep until it runs again.

A server with 60,000 unread ring bytes starts a helper under Nearwire that inherits the socket and reads it
byte by byte. The helper is stopped (SIGSTOP, as by Ctrl-Z or a debugger). The server's send with
MSG_DONTWAIT then sleeps for as long as the stop lasts. It depends on where the stop lands, so there are up
to 30 tries. In the control the helper is not stopped.
"""

import os
import signal
import socket
import subprocess
import time

from rig.roles import (
    CONTROL,
    accepted,
    address,
    connected,
    expect,
    hear,
    in_ring,
    need_ring,
    role_command,
    run,
    start,
    tell,
    verdict,
    wait_to_be_told,
)


def client(host):
    s = connected(host)
    s.sendall(b"A" * 60000)
    wait_to_be_told()


def helper(descriptor):
    print("reading", os.getpid())
    while os.read(descriptor, 1):
        pass


def server():
    s = accepted()
    time.sleep(0.2)
    print("unread", in_ring(s))
    subprocess.Popen(role_command(helper, s.fileno()), pass_fds=[s.fileno()])
    while os.read(0, 1):
        s.send(b"B", socket.MSG_DONTWAIT)
        print("sent")


def case():
    expect(holder := start(0, server), "listening")
    start(1, client, address(0))
    need_ring(expect(holder, "unread"))
    pid = int(expect(holder, "reading"))
    for attempt in range(30):
        CONTROL or os.kill(pid, signal.SIGSTOP)
        time.sleep(0.01), tell(holder)
        if (came := hear(holder, 12)) != "sent":
            print(f"at try {attempt + 1} the server waits in:", open(f"/proc/{holder.pid}/wchan").read())
            os.kill(pid, signal.SIGCONT)
            print("after SIGCONT:", hear(holder))
            return verdict("the send returns at once", "it had not returned after 12 s")
        os.kill(pid, signal.SIGCONT), time.sleep(0.0005)
    return verdict("the send returns at once", "the send returns at once")


run(case)
