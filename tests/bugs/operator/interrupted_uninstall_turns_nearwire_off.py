#!/usr/bin/python3
"""`make uninstall` is stopped with Ctrl-C in its pause. Or dpkg loses its terminal in that pause, and
`dpkg --configure` puts the package in order. All files are there, but the library keeps its mark, so each new
program stays on TCP with no message. The package is made on the spot, with the real maintainer scripts.

Control: each removal runs to its end, and Nearwire is installed again.
"""

import os
import shutil
import signal
import stat
from pathlib import Path

import harness
from rig import CONTROL, NEARWIRE, install, main, sh, until

PACKAGING = Path(harness.__file__).resolve().parents[2] / "packaging"
FIELDS = "Package: nearwire\nVersion: 1\nArchitecture: all\nMaintainer: nobody\nDescription: test\n"


def remove(rig, prefix, number, *words):
    """Sends the signal to the command's process group, once the library has its mark."""
    removal = rig.start("env", "--default-signal", *words)
    if not CONTROL:
        library = prefix / "lib/nearwire/libnearwire.so"
        until(lambda: library.stat().st_mode & stat.S_ISVTX, 20, "the mark")
        os.killpg(removal.pid, number)
    removal.process.wait(30)


def after_make(rig):
    prefix, manifest = rig.folder / "usr", rig.folder / "manifest"
    command = install(NEARWIRE, prefix)
    manifest.write_text("".join(f"{path}\n" for path in prefix.rglob("*") if path.is_file()))
    remove(rig, prefix, signal.SIGINT, PACKAGING / "uninstall", manifest)
    return install(NEARWIRE, prefix) if CONTROL else command


def after_dpkg(rig):
    tree, root, package = rig.folder / "tree", rig.folder / "root", rig.folder / "nearwire.deb"
    install(NEARWIRE, tree / "usr")
    (tree / "DEBIAN").mkdir(0o755)
    (tree / "DEBIAN/control").write_text(FIELDS)
    for script in "postinst", "prerm", "postrm":
        shutil.copy(PACKAGING / "debian" / script, tree / "DEBIAN")
        (tree / "DEBIAN" / script).chmod(0o755)
    sh("dpkg-deb", "-Znone", "--build", tree, package)
    (root / "var/lib/dpkg").mkdir(parents=True)
    dpkg = "dpkg", f"--root={root}", f"--log={rig.folder}/log", "--force-script-chrootless"
    sh(*dpkg, "--install", package)
    remove(rig, root / "usr", signal.SIGHUP, *dpkg, "--remove", "nearwire")
    sh(*dpkg, *(("--install", package) if CONTROL else ("--configure", "nearwire")))
    return root / "usr/bin/nearwire"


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
