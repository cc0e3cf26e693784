#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a change of the installation does to agents and programs, which needs no ring.
"""The installation is deleted by hand while a program starts: after its parent's look at the library, and before its
linker's. The linker then complains on standard error, which may be a connection.

Control: nothing is deleted.
"""

import shutil
import subprocess
import sys

import tracing
from rig.namespaces import CONTROL, NEARWIRE, install, main

EXECVE, BRK = 59, 12
PARENT = "import os, socket; {}; print(flush=True); input(); os.execv('/bin/echo', ['echo', 'hello'])"


def said_after_deletion(prefix, preparation, stop_at):
    streams = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    command = install(NEARWIRE, prefix), "run", "--", sys.executable, "-c", PARENT.format(preparation)
    with subprocess.Popen(command, **streams) as parent:
        parent.stdout.readline()
        tracing.seize(parent.pid)
        print(file=parent.stdin, flush=True)
        for wanted in stop_at:
            tracing.run_to_call(parent.pid, lambda number, *_: number == wanted)
        if not CONTROL:
            shutil.rmtree(prefix)
        tracing.let_go(parent.pid)
        return parent.stdout.read()


def case(rig):
    came = [
        said_after_deletion(rig.folder / "usr", preparation, stop_at)
        for preparation in ("pass", "socket.socket()")
        for stop_at in ([EXECVE], [EXECVE, BRK])
    ]
    print(f"expected: 'hello' each time\ncame:     {came}")
    return came == ["hello\n"] * 4


main(case)
