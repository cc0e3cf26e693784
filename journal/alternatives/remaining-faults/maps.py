#!/usr/bin/python3
"""Two cures for a late map that forwards what arrives, and a map that feeds a reset socket."""

import contextlib
import ctypes
import os
import socket
import sys
import threading
import time
from pathlib import Path

import harness
from rig.pair import PLAIN, End, connect, nw, run

sys.path.append(str(Path(harness.__file__).parents[1] / "rerouting"))
from foreign_map import SYS_PIDFD_GETFD, ForeignMap  # noqa: E402

OUTLET = bytes(8)


def connection(rounds: int | None = None) -> tuple[End, End]:
    ends = End("vm0"), End("vm1")
    for end, vm in zip(ends, ("vm0", "vm1")):
        vars(end).update(pid=end("os.getpid()"), vm=vm)
    connect(*ends, rounds=rounds)
    return ends


def seal_once_in_map(end: End, number: int) -> None:
    """The cure: borrow the socket ten times a second, and ask it."""
    process = os.pidfd_open(end.p.pid)
    while True:
        time.sleep(0.1)
        with socket.socket(fileno=ctypes.CDLL(None).syscall(SYS_PIDFD_GETFD, process, number, 0)) as copy:
            with contextlib.suppress(OSError):
                copy.recvmsg(0, 0, socket.MSG_OOB | socket.MSG_PEEK | socket.MSG_DONTWAIT)
                break
    nw("agent", "drain")
    nw("agent", "undrain")


def forwarded(is_watched: bool, delay: float) -> str:
    (outlet, reader), (writer, inlet) = connection(0), connection()
    foreign = ForeignMap("forward_on_arrival")
    if is_watched:
        threading.Thread(target=seal_once_in_map, args=(inlet, inlet("c.fileno()"))).start()
    foreign.add(outlet, OUTLET)
    foreign.add(inlet)
    writer(f"time.sleep({delay})\nc.send(b'a')\ntime.sleep(1)\nc.send(b'b')")
    return str(reader("time.sleep(.5)\nc.recv(9, socket.MSG_DONTWAIT).decode()"))


def enters_beside_own_maps(program: str | None) -> bool:
    """The other cure: hold the socket in maps whose programs pass all such bytes."""
    end, _ = connection(0)
    for own in "cork", "drop_on_arrival":
        ForeignMap(own).add(end)
    try:
        ForeignMap(program).add(end)
    except AssertionError:
        return False
    return True


def fed_after_reset() -> str:
    (third, _), (writer, reader) = connection(0), connection()
    foreign = ForeignMap("redirect")
    foreign.add(third)
    writer("c.send(b'1111')")
    own, peers = third("c.getsockname()[1], c.getpeername()[1]")
    foreign.add(reader, peers.to_bytes(4, "little") + own.to_bytes(4, "little"))
    copy = ctypes.CDLL(None).syscall(SYS_PIDFD_GETFD, os.pidfd_open(reader.p.pid), reader("c.fileno()"), 0)
    outsider = socket.socket(fileno=copy)
    if not PLAIN:  # the calls by which a failed hand-back resets it
        ctypes.CDLL(None).connect(copy, bytes(16), 16)
        with contextlib.suppress(OSError):
            outsider.shutdown(socket.SHUT_RD)
    third("c.send(b'2222')")
    came = []
    for _ in range(2):
        try:
            came.append(outsider.recv(4, socket.MSG_DONTWAIT).decode())
        except OSError as error:
            came.append(str(error.strerror))
    return ", ".join(came)


def main() -> bool:
    for _ in range(3):
        for is_watched, delay in (False, 0), (True, 1), (True, 0):
            print(f"watched: {is_watched}, first write after {delay} s:", forwarded(is_watched, delay))
        print("after a reset:", fed_after_reset())
    for program in "forward", "forward_on_arrival", None:
        print("enters a map with", program, enters_beside_own_maps(program))
    return False


run(main)
