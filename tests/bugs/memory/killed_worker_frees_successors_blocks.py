#!/usr/bin/python3
# Status: fixed
"""A worker is killed while one of its threads is held up in freeing a pool's pages. Its successor grows the pool. The
old thread then goes on, and wipes bytes that are unread there. A write to the channel's file that waits for a slow
page holds the thread up here. `control` lets it finish before the kill.
"""

import json
import mmap
import os
import signal
import time
from pathlib import Path

from rig.pair import CONTROL, End, NotSetUp, background, connect, nw, run, slow_page

MADVISE = "28"
BURST = 300_000


def worker():
    return json.loads(nw("status", "--json"))["hosts"][0].get("worker_pid")


def wait_for(condition, what):
    deadline = time.time() + 30
    while not condition():
        if time.time() > deadline:
            raise NotSetUp(f"waited in vain for {what}")
        time.sleep(0.02)


def hold_lock_of(file, offset):
    """Until the descriptor that it returns is closed."""
    page, pager = slow_page()
    background(lambda: os.pwrite(file, page, offset))
    os.read(pager, 32)
    return pager


def is_freeing(pid):
    try:
        threads = list(Path(f"/proc/{pid}/task").iterdir())
    except (FileNotFoundError, ProcessLookupError):
        return False
    for thread in threads:
        try:
            if (thread / "syscall").read_text().split()[0] == MADVISE:
                return True
        except OSError:
            pass
    return False


def main():
    writer, reader = End("vm0"), End("vm1")
    connect(writer, reader)
    mappings = Path(f"/proc/{writer.p.pid}/map_files").iterdir()
    file = os.open(next(each for each in mappings if "nearwire-channel" in os.readlink(each)), os.O_RDWR)
    middle, old = os.fstat(file).st_size // 8192 * 4096, worker()
    pager = hold_lock_of(file, middle)
    mmap.mmap(file, 1 << 18, offset=middle).write(bytes(1 << 18))  # stray pages, which the agent's audit frees
    wait_for(lambda: is_freeing(old), "the audit")
    if CONTROL:
        os.close(pager)
        wait_for(lambda: not is_freeing(old), "the pages to be freed")
    os.kill(old, signal.SIGKILL)
    wait_for(lambda: worker() not in (old, None), "a successor")
    read = f"c.recv({BURST}, socket.MSG_WAITALL).count(b'x')"
    for _ in range(20):
        writer.tell(f"c.sendall(b'x' * {BURST})")
        time.sleep(0.05)
        reader(read), writer.hear()
    writer.tell(f"c.sendall(b'x' * {BURST})")
    time.sleep(0.1)
    CONTROL or os.close(pager)
    wait_for(lambda: not is_freeing(old), "the old thread's end")
    print(f"of {BURST} bytes, the reader got", got := reader(read))
    return got != BURST


run(main)
