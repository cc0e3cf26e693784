#!/usr/bin/python3
# Status: fixed
"""`make uninstall` is stopped with Ctrl-C in its pause. Or dpkg loses its terminal in that pause, and
`dpkg --configure` puts the package in order. All files are there, but the library keeps its mark, so each new
program stays on TCP with no message. The package is made on the spot, with the real maintainer scripts.

Control: each removal runs to its end, and Nearwire is installed again.
"""

import os
import signal
import stat

from rig.namespaces import CONTROL, main, sh, until
from scenarios.removal import ByDpkg, ByMake


def remove(rig, installation, number):
    """Sends the signal to the command's process group, once the library has its mark."""
    removal = rig.start("env", "--default-signal", *installation.removal)
    if not CONTROL:
        library = installation.prefix / "lib/nearwire/libnearwire.so"
        until(lambda: library.stat().st_mode & stat.S_ISVTX, 20, "the mark")
        os.killpg(removal.pid, number)
    removal.process.wait(300)
    if CONTROL:
        installation.install()
    return installation.prefix / "bin/nearwire"


def after_make(rig):
    return remove(rig, ByMake(rig.folder), signal.SIGINT)


def after_dpkg(rig):
    installation = ByDpkg(rig.folder)
    command = remove(rig, installation, signal.SIGHUP)
    if not CONTROL:
        sh(*installation.dpkg, "--configure", "nearwire")
    return command


def case(rig):
    host = rig.host().start()
    came = []
    for number, command in enumerate((after_make(rig), after_dpkg(rig))):
        web, db = rig.vm(f"web{number}", f"10.77.0.1{number}"), rig.vm(f"db{number}", f"10.77.0.2{number}")
        web.add(host), db.add(host)
        programs = rig.talk(web, db, command)
        came.append(until(lambda: host.ring_bytes_in(0.2) > 0, 6))
        for program in programs:
            program.kill()
        until(lambda: host.ring_bytes_in(0.5) == 0, 10, "the end of the traffic")
    print(f"expected: rings after make and after dpkg: [True, True]\ncame:     {came}")
    return all(came)


main(case)
