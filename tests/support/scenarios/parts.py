"""Programs that several scripts run."""

import socket
import subprocess
import time

from rig.roles import accepted, connected, in_ring, read_to_end, role_command, wait_to_be_told, warm


def send_and_half_close(s):
    """A shutdown recalls the bytes, so it comes only after the reader has done what its script is about."""
    s.sendall(b"A" * 1000)
    time.sleep(3)
    s.shutdown(socket.SHUT_WR)
    wait_to_be_told()


def half_closing_client(host):
    send_and_half_close(connected(host))


def half_closing_server():
    send_and_half_close(warm(accepted(), False, 600))


def draining_server(port):
    s = accepted(port)
    s.sendall(b"A" * 1000)
    wait_to_be_told()
    while s.recv(1 << 20):
        pass


def late_reader():
    s = accepted()
    time.sleep(0.2)
    print("unread", in_ring(s))
    wait_to_be_told()
    print("read", read_to_end(s.fileno()))


def receiver(carrier):
    s = socket.socket(fileno=socket.recv_fds(socket.socket(fileno=carrier), 1, 1)[1][0])
    print("read", s.family.name, read_to_end(s.fileno()))


def passing_server():
    one, other = socket.socketpair()
    helper = subprocess.Popen(role_command(receiver, other.fileno()), env={}, pass_fds=[other.fileno()])
    s = accepted()
    time.sleep(0.2)
    print("unread", max(in_ring(s), 0))
    wait_to_be_told()
    socket.send_fds(one, [b"."], [s.fileno()])
    helper.wait()
