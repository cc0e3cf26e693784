#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""A container is checkpointed, restored, and runs on. Later it is checkpointed again, and the first file is what gets
restored, as after a damaged second one. Rings move no sequence number, so its socket might still fit the partner's.
The stream must have no silent gap (B1, B2).

`control` restores the last checkpoint. `plain` uses runc. `sender` moves that end, whose lines then come twice.
"""

import sys

from rig.box import CONTROL, run, until
from rig.verdict import PLAIN, Missed
from scenarios import numbered_pair
from scenarios.numbered_pair import Pair, main

MOVED = "sender" if "sender" in sys.argv else "reader"
# A second connection never pauses, and so gets the two a channel before the quiet one needs it.
BEAT = """
ANSWERS = True
def beat():
    try: {}
    except OSError: pass
import _thread; _thread.start_new_thread(beat, ())"""
LISTENS = 'second = socket.create_server(("", 7001))'
HEARS = "second.accept()[0].makefile().read()"
SENDS = 'c = socket.create_connection(("10.88.0.10", 7001)); [time.sleep(c.send(b".") / 50) for _ in range(99999)]'
numbered_pair.READER = LISTENS + BEAT.format(HEARS) + numbered_pair.READER
numbered_pair.SENDER = BEAT.format(SENDS) + numbered_pair.SENDER


def await_rings(host):
    def has_four_ends():
        return PLAIN or [row["path"] for row in host.ask("ss")].count("shm") >= 4

    if not until(has_four_ends, "rings", 60, fatal=False):
        raise Missed("a connection has stayed on TCP")


def move(pair, saved, restored):
    pair.container("checkpoint", "--compress=none", "--export", saved, MOVED)
    run("podman", "rm", MOVED)
    pair.container("restore", "--import", restored)


def case(host):
    pair = Pair(host).start()
    first, last = host.folder / "first.tar", host.folder / "last.tar"
    await_rings(host)
    pair.hush(True)
    move(pair, first, first)
    pair.hush(False)
    await_rings(host)
    on_rings_from = int(pair.noted("read"))
    until(lambda: int(pair.noted("read")) > on_rings_from + 20, "more lines", 100)
    pair.hush(True)
    move(pair, last, last if CONTROL else first)
    pair.hush(False)
    gap = until(lambda: pair.noted("gap"), "a gap", 15, fatal=False)
    print(f"expected: no gap\ncame:     {pair.notes()}")
    return not gap


main(case)
