#!/usr/bin/env python3
"""Prints the functions of libnearwire.so that a busy process runs, as lines for src/front/short_lived.ld.

It single-steps the process. If that forks meanwhile, the functions are those of its children.
"""

import argparse
import bisect
import ctypes
import os
import signal
import subprocess
from pathlib import Path

PEEKUSER, SINGLESTEP, DETACH, GETEVENTMSG, SEIZE, INTERRUPT = 3, 9, 17, 0x4201, 0x4206, 0x4207
TRACE_FORK, EVENT_FORK = 2, 1
WAIT_FOR_ALL = 0x40000000
RIP = 16 * 8
STEPS_OF_CHILD = 200_000

libc = ctypes.CDLL(None, use_errno=True)
libc.ptrace.argtypes = [ctypes.c_long] * 4
libc.ptrace.restype = ctypes.c_long


def ptrace(request: int, thread: int, address: int = 0, data: int = 0) -> int:
    result: int = libc.ptrace(request, thread, address, data)
    if result == -1:
        raise OSError(ctypes.get_errno(), f"cannot trace {thread}: {os.strerror(ctypes.get_errno())}")
    return result


def addresses_run(thread: int, steps: int) -> set[int]:
    """Steps a traced thread until it ends or has made so many steps, and lets it go."""
    addresses: set[int] = set()
    of_children: set[int] = set()
    while os.WIFSTOPPED(status := os.waitpid(thread, WAIT_FOR_ALL)[1]):
        if status >> 16 == EVENT_FORK:
            child = ctypes.c_long()
            ptrace(GETEVENTMSG, thread, 0, ctypes.addressof(child))
            of_children |= addresses_run(child.value, STEPS_OF_CHILD)
        addresses.add(ptrace(PEEKUSER, thread, RIP))
        steps -= 1
        passed_on = 0 if os.WSTOPSIG(status) == signal.SIGTRAP else os.WSTOPSIG(status)
        ptrace(SINGLESTEP if steps > 0 else DETACH, thread, 0, passed_on)
        if steps <= 0:
            break
    return of_children or addresses


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("thread", type=int, help="the id of a process or thread")
    parser.add_argument("--steps", type=int, default=40_000)
    options = parser.parse_args()
    maps = Path(f"/proc/{options.thread}/maps").read_text().splitlines()
    mapping = next((line.split(maxsplit=5) for line in maps if line.endswith("/libnearwire.so")), None)
    if mapping is None:
        parser.error(f"{options.thread} has not loaded libnearwire.so")
    base = int(mapping[0].split("-")[0], 16)
    ptrace(SEIZE, options.thread, 0, TRACE_FORK)
    ptrace(INTERRUPT, options.thread)
    addresses = sorted(addresses_run(options.thread, options.steps))
    symbols = subprocess.check_output(["nm", "--print-size", "--size-sort", mapping[5]], text=True)
    for line in symbols.splitlines():
        offset, size, _, name = line.split()
        start = base + int(offset, 16)
        if bisect.bisect_left(addresses, start) < bisect.bisect_left(addresses, start + int(size, 16)):
            print(f"*(.text*.{name})")


if __name__ == "__main__":
    main()
