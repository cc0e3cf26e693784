#!/usr/bin/python3
"""A socket that is passed to a receiver outside Nearwire is reset if the agent is just being replaced.

The sender makes a socketpair, and starts the receiver with an empty environment. The agent is killed, and
the sender passes a socket with 1,000 unread ring bytes at once. The next agent is there a moment later, but
the sender guesses that the receiver has a guest, and then does not wait at all if its first dial fails. The
control leaves the agent running.
"""

import os
import select
import signal
import socket
import subprocess
import time

from roles import (
    CONTROL,
    accepted,
    address,
    agent_pid,
    connected,
    expect,
    in_ring,
    need_ring,
    read_to_end,
    role_command,
    run,
    start,
    tell,
    verdict,
    wait_to_be_told,
)


def client(host):
    s = connected(host)
    s.sendall(b"A" * 1000)
    s.shutdown(socket.SHUT_WR)
    wait_to_be_told()


def receiver(carrier):
    s = socket.socket(fileno=socket.recv_fds(socket.socket(fileno=carrier), 1, 1)[1][0])
    print("read", s.family.name, read_to_end(s.fileno()))


def server():
    one, other = socket.socketpair()
    helper = subprocess.Popen(role_command(receiver, other.fileno()), env={}, pass_fds=[other.fileno()])
    s = accepted()
    time.sleep(0.2)
    print("unread", max(in_ring(s), 0))
    wait_to_be_told()
    socket.send_fds(one, [b"."], [s.fileno()])
    helper.wait()


def case():
    expect(sender := start(0, server), "listening")
    start(1, client, address(0))
    need_ring(expect(sender, "unread"))
    if not CONTROL:
        supervisor = agent_pid()
        agent = os.pidfd_open(int(open(f"/proc/{supervisor}/task/{supervisor}/children").read()))
        signal.pidfd_send_signal(agent, signal.SIGKILL)
        select.select([agent], [], [], 5)
    tell(sender)
    return verdict("AF_INET 1000 A, then EOF", expect(sender, "read"))


run(case)
