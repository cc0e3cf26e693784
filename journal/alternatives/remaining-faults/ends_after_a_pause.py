#!/usr/bin/python3
"""What a writer reads when its reader ends in several ways after a pause. `plain` runs them on TCP.

It prints the results and judges none, so its verdict means nothing.
"""

import contextlib
import ctypes
import os
import socket
import time

from rig.commands import nw, until
from rig.pair import PLAIN, End, connect, need_ring_bytes, run

RESENT = "c.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 8)[2]"
DESCRIPTORS: dict[End, int] = {}  # a paused reader cannot be asked


def outlive(reader: End) -> socket.socket:
    """Gives this program, which is outside Nearwire, the socket of a reader that is then killed."""
    pidfd_getfd, process = 438, os.pidfd_open(reader.p.pid)
    copy = socket.socket(fileno=ctypes.CDLL(None).syscall(pidfd_getfd, process, DESCRIPTORS[reader], 0))
    killed(reader)
    reader.p.wait()
    return copy


def killed(reader: End) -> None:
    reader.p.kill()
    nw("lab", "resume", "vm1")


def shuts_down(reader: End) -> None:
    reader.tell("c.shutdown(socket.SHUT_WR)")
    nw("lab", "resume", "vm1")


def shuts_down_and_is_killed(reader: End) -> None:
    reader.tell("c.shutdown(socket.SHUT_WR); os.kill(os.getpid(), 9)\n0")
    nw("lab", "resume", "vm1")
    reader.p.wait()


def polls_and_is_killed(reader: End) -> None:
    reader.tell("select.select([c], [], [], 0); os.kill(os.getpid(), 9)\n0")
    nw("lab", "resume", "vm1")
    reader.p.wait()


def outsider_shuts_down(reader: End) -> socket.socket:
    copy = outlive(reader)
    copy.shutdown(socket.SHUT_WR)
    return copy


def reads_and_is_killed(reader: End) -> None:
    nw("lab", "resume", "vm1")
    reader("c.recv(1)")
    reader.kill()


def outsider_reads_and_closes(reader: End) -> None:
    with outlive(reader) as copy:
        copy.recv(1)


def main() -> bool:
    for ending in (killed, polls_and_is_killed, shuts_down, shuts_down_and_is_killed, reads_and_is_killed,
                   outsider_shuts_down, outsider_reads_and_closes):
        writer, reader = End("vm0"), End("vm1")
        connect(writer, reader)
        DESCRIPTORS[reader] = reader("c.fileno()")
        writer("c.send(b'x')")
        need_ring_bytes(reader)
        if PLAIN:
            time.sleep(0.1)  # for the acknowledgement
        nw("lab", "pause", "vm1")
        if not PLAIN:
            until(lambda: writer(RESENT) >= 3, 30, "the recall to be sent again and again")
        with ending(reader) or contextlib.nullcontext():
            print(f"{ending.__name__}:", writer("c.recv(1)"))
    return False


run(main)
