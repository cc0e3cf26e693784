#!/usr/bin/python3
# Status: fixed
"""FIONBIO waits until another thread's long sendfile is over, if the reader keeps up.

A tracer stops the sendfile at its first read of the file until the ioctl sleeps. It must wake that thread before it
reads again. In the control the file has only one record's worth.
"""

from pathlib import Path

import tracing
from rig.commands import until
from rig.pair import CONTROL, End, connect, run
from scenarios.held_threads import Held, on_cue  # noqa: F401

READS_OF_FILE, FUTEX, WAIT_PRIVATE, WAKE_PRIVATE, EVERYONE = (17, 327), 202, 128, 129, 2**31 - 1
SIZE = 1000 if CONTROL else 64 << 20


def sleeps_in_guest(thread):
    words = Path(f"/proc/{thread}/syscall").read_text().split()
    return words[0] == str(FUTEX) and int(words[2], 0) == WAIT_PRIVATE


def main():
    writer, reader = End("vm0"), End("vm1")
    connect(writer, reader)
    writer("f = tempfile.TemporaryFile()\nf.truncate(SIZE)")
    sender = Held(writer, "os.sendfile(c.fileno(), f.fileno(), 0, SIZE)")
    changer = writer("changer = on_cue(lambda: c.setblocking(True))\nchanger.native_id")
    sender.run_to(lambda call, *_: call in READS_OF_FILE)
    writer("changer.cue.set()")
    until(lambda: sleeps_in_guest(changer), 30, "the ioctl to wait")
    sender.finish_system_call()
    calls = []

    def is_decided(call, *words):
        calls.append(call)
        return call in READS_OF_FILE or (call, *words[1:3]) == (FUTEX, WAKE_PRIVATE, EVERYONE)

    tracing.run_to_call(sender.thread, is_decided)
    tracing.let_go(sender.thread)
    came = writer("changer.result()")
    print("the sendfile", "gave way," if calls[-1] == FUTEX else "read on,", "and the ioctl gave", came)
    return calls[-1] != FUTEX or came is not None


run(main)
