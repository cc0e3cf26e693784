#!/usr/bin/python3
"""The host goes back to 0.3.0 (in $OLD, needs_0_3_0=True), and is later upgraded again. Between the two, a running
0.4.0 program (or a container's launcher, which stays mounted) starts a static or Go service. 0.3.0's loader does not know
NEARWIRE_PROGRAM_FD, so the service keeps that variable and a stray descriptor. After the upgrade, each static or Go program that
the service executes reaches 0.4.0's loader with the stale variable, and the loader runs the file of that descriptor: the service's
own binary, in place of the one asked for.

`control` does not go back.
"""

from rig import CONTROL, NEARWIRE, OLD, PYTHON, install, main, sh

SERVICE = r"""
#include <stdio.h>
#include <unistd.h>
int main(int count, char** words) {
  if (count == 1) return puts("ran: the service");
  puts("started"), fflush(stdout), getchar();
  execl(words[1], words[1], NULL);
}"""
TOOL = '#include <stdio.h>\nint main() { puts("ran: the tool"); }'
MANAGER = "import subprocess, sys; print('managing', flush=True); input(); subprocess.run(sys.argv[1:])"


def case(rig):
    for name, text in ("service", SERVICE), ("tool", TOOL):
        sh("gcc", "-static", "-xc", "-", "-o", rig.folder / name, input=text)
    command = install(NEARWIRE, rig.folder / "usr")
    manager = rig.start(command, "run", "--", PYTHON, "-c", MANAGER, rig.folder / "service", rig.folder / "tool")
    manager.said("managing", 10, "the manager")
    if not CONTROL:
        install(OLD, rig.folder / "usr")
    manager.tell()
    manager.said("started", 10, "the service")
    install(NEARWIRE, rig.folder / "usr")
    manager.tell()
    came = manager.said("ran", 5)
    print("expected: ran: the tool\ncame:    ", came or manager.lines)
    return came == "ran: the tool"


main(case, needs_old=True)
