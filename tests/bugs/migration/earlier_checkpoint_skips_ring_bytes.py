#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""A backup is made with `--leave-running`. Later the container is checkpointed again, and the backup is what gets
restored. Rings move no sequence number, so its socket would fit the partner's, and the stream would have a silent
gap (B1, B2). A connection with both ends in the backup must go on.

`control` restores the last checkpoint. `plain` uses runc. `sender` moves that end, whose lines would come twice.
"""

import sys

from rig.box import CONTROL, run, until
from rig.verdict import PLAIN, Missed
from scenarios import numbered_pair
from scenarios.numbered_pair import Pair, main

MOVED = "sender" if "sender" in sys.argv else "reader"
# A second connection never pauses, and so gets the two a channel before the quiet one needs it.
# A third is within the container. It is half closed, and has unread bytes.
BEAT = """
ANSWERS = True
def beat():
    try: {}
    except OSError: pass
own = socket.create_server(("127.0.0.1", 0)); near = socket.create_connection(own.getsockname()); far = own.accept()[0]
near.sendall(b"kept"); near.shutdown(socket.SHUT_WR)
def within():
    while not os.path.exists("/shared/restored"): time.sleep(0.2)
    far.sendall(far.makefile("rb").read()); far.close(); note("within_{}", near.makefile().read())
import _thread; _thread.start_new_thread(beat, ()); _thread.start_new_thread(within, ())"""
LISTENS = 'second = socket.create_server(("", 7001))'
HEARS = "second.accept()[0].makefile().read()"
SENDS = 'c = socket.create_connection(("10.88.0.10", 7001)); [time.sleep(c.send(b".") / 50) for _ in range(99999)]'
numbered_pair.READER = LISTENS + BEAT.format(HEARS, "reader") + numbered_pair.READER
numbered_pair.SENDER = BEAT.format(SENDS, "sender") + numbered_pair.SENDER


def await_rings(host):
    def has_four_ends():
        return PLAIN or [row["path"] for row in host.ask("ss")].count("shm") >= 4

    if not until(has_four_ends, "rings", 40, fatal=False):
        raise Missed("a connection has stayed on TCP")


def case(host):
    pair = Pair(host).start()
    backup, last = host.folder / "backup.tar", host.folder / "last.tar"
    await_rings(host)
    pair.hush(True)
    pair.container("checkpoint", "--leave-running", "--compress=none", "--export", backup, MOVED)
    pair.hush(False)
    await_rings(host)
    on_rings_from = int(pair.noted("read"))
    until(lambda: int(pair.noted("read")) > on_rings_from + 20, "more lines", 100)
    pair.hush(True)
    pair.container("checkpoint", "--compress=none", "--export", last, MOVED)
    run("podman", "rm", MOVED)
    pair.container("restore", "--import", last if CONTROL else backup)
    pair.hush(False)
    (host.shared / "restored").touch()
    within = until(lambda: pair.noted(f"within_{MOVED}"), "its own connection", 100, fatal=False)
    gap = until(lambda: pair.noted("gap"), "a gap", 8, fatal=False)
    print(f"expected: no gap, and its own connection kept\ncame:     {pair.notes()}, and {within}")
    return not gap and within == "kept"


main(case)
