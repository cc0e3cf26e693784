#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a change of the installation does to agents and programs, which needs no ring.
"""A program's start is held up for all of an uninstall, just before its exec or just after. Its linker then finds no
library, and complains on standard error, which may be a connection. This tries `make uninstall` and dpkg.

Control: there is no uninstall meanwhile.
"""

import os
import subprocess

import tracing
from rig.namespaces import CONTROL, main, sh
from scenarios.removal import ByDpkg, ByMake

EXECVE, BRK = 59, 12


def said_after_removal(installation, stop_at):
    streams = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    command = installation.prefix / "bin/nearwire", "run", "--", "sh", "-c", "echo; read go; exec /bin/echo hello"
    with subprocess.Popen(command, **streams) as shell:
        shell.stdout.readline()
        tracing.seize(shell.pid)
        print(file=shell.stdin, flush=True)
        for wanted in stop_at:
            tracing.run_to_call(shell.pid, lambda number, *_: number == wanted)
        if not CONTROL:
            sh(*installation.removal, timeout=300)
            assert not os.path.exists(command[0])
        tracing.let_go(shell.pid)
        return shell.stdout.read()


def case(rig):
    came = []
    for installation in ByMake(rig.folder), ByDpkg(rig.folder):
        for stop_at in [EXECVE], [EXECVE, BRK]:
            came.append(said_after_removal(installation, stop_at))
            installation.install()
        sh(*installation.removal, timeout=300)
        came.append([path.name for path in installation.prefix.rglob("*") if path.is_file()])
    print(f"expected: 'hello' twice, and no file left by a later removal, for each\ncame:     {came}")
    return came == ["hello\n", "hello\n", []] * 2


main(case)
