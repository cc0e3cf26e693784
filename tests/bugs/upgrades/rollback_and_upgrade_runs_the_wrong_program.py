#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a change of the installation does to agents and programs, which needs no ring.
# Needs: release-0.5.0
"""The host goes back to 0.5.0, and is later upgraded again. Between the two, a running program of this release starts
a static service, which so gets the earlier loader. After the upgrade, a static program that the service executes must be the one
that it asked for. A variable that one loader leaves behind can make the other run the service's own binary.

`control` does not go back.
"""

from rig.namespaces import CONTROL, NEARWIRE, OLD, PYTHON, install, main, sh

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


main(case)
