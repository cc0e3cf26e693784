"""Usage: ring_witness.py SCRIPT [ARGUMENT...]

Runs a script and ends with its status, or with NO_RINGS if it passed although no ring had carried a byte.

It only reads memory, since a question would make an agent do work that the script may count on its not doing.
Each program counts its ring bytes in its mailbox. Its agent adds them to the totals when it ends, or sooner.
"""

import contextlib
import ctypes
import os
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

from rig.verdict import NO_RINGS, RIGHT, WITNESS

PR_SET_CHILD_SUBREAPER = 36
# src/agent/common/running_totals.hpp: the mark in the version, the ring bytes and the pairings.
TOTALS, TOTALS_MARK = struct.Struct("4x4s8xQ8xQ"), b"ELWN"
# src/protocol/wire/mailbox.hpp: the ring bytes of `counted` and of each shard.
MAILBOX = struct.Struct("64x" + "Q56x" * 49)


def descendants(process=Path("/proc/self")):
    for task in process.glob("task/*"):
        with contextlib.suppress(OSError):
            for child in (task / "children").read_text().split():
                yield Path("/proc", child)
                yield from descendants(Path("/proc", child))


def is_worker(process):
    with contextlib.suppress(OSError):
        is_ours = "nearwire" in (process / "exe").readlink().name
        return is_ours and b"\0agent\0--worker\0" in (process / "cmdline").read_bytes()


def mapped_memfds(process, name):
    with contextlib.suppress(OSError):
        for line in (process / "maps").read_text(errors="replace").splitlines():
            if f"/memfd:{name}" in line:
                with contextlib.suppress(OSError):
                    start, end = (int(address, 16) for address in line.split()[0].split("-"))
                    yield open(process / f"map_files/{start:x}-{end:x}", "rb", buffering=0)


def read(file, layout):
    return layout.unpack(os.pread(file.fileno(), layout.size, 0).ljust(layout.size, b"\0"))


class Witness:
    def __init__(self):
        self.totals = {}  # by worker. The open file outlasts its agent
        self.lock = threading.Lock()
        self.has_seen_bytes = False
        self.has_had_last_look = False

    def look(self):
        for worker in filter(is_worker, set(descendants()) - self.totals.keys()):
            for file in mapped_memfds(worker, "agent-records"):
                if read(file, TOTALS)[0] == TOTALS_MARK:
                    self.totals[worker] = file
        self.has_seen_bytes |= any(read(file, TOTALS)[1] for file in self.totals.values())

    def keep_looking(self):
        while not (self.has_seen_bytes or self.has_had_last_look):
            began = time.thread_time()
            with self.lock:
                self.look()
            time.sleep(max(0.05, 20 * (time.thread_time() - began)))

    def take_last_look(self):
        with self.lock:
            if self.has_seen_bytes or self.has_had_last_look:
                return
            mailboxes = (file for each in descendants() for file in mapped_memfds(each, "nearwire-mailbox"))
            self.has_seen_bytes = any(any(read(file, MAILBOX)) for file in mailboxes)
            self.look()
            # A killed worker cannot count the bytes of programs that end later. Its pairings stand for them.
            of_ended = (file for worker, file in self.totals.items() if not is_worker(worker))
            self.has_seen_bytes |= any(read(file, TOTALS)[2] for file in of_ended)
            self.has_had_last_look = True

    def await_verdict(self, fifo):
        with open(fifo, "w"):
            fifo.unlink()
            self.take_last_look()


def main(command):
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1)  # so that a lab's daemons stay among its descendants
    os.mkfifo(fifo := Path(command[0]).parents[1] / WITNESS)
    witness, script = Witness(), subprocess.Popen(command)
    threading.Thread(target=witness.keep_looking, daemon=True).start()
    threading.Thread(target=witness.await_verdict, args=[fifo], daemon=True).start()
    while (ended := os.wait())[0] != script.pid:
        pass
    if (status := os.waitstatus_to_exitcode(ended[1])) != RIGHT:
        return status
    witness.take_last_look()
    return RIGHT if witness.has_seen_bytes else NO_RINGS


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
