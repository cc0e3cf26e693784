#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""On a network with the CNI plugin, a first restore fails for want of `--tcp-established`. The second must bring the
connection back.

`control` leaves the plugin out of the network.
"""

import time

from rig.box import CONTROL, WRAPPER, run
from rig.verdict import need
from scenarios.numbered_pair import Pair, main


def case(host):
    pair = Pair(host, [] if CONTROL else ["nearwire"]).start()
    file = host.folder / "moved.tar"
    pair.hush(True)
    pair.container("checkpoint", "--compress=none", "--export", file, "sender")
    run("podman", "rm", "sender")
    tried = run("podman", "--runtime", WRAPPER, "container", "restore", "--import", file, check=False, timeout=300)
    need(tried.returncode, "the first restore should fail")
    run("podman", "rm", "--force", "--ignore", "sender")
    time.sleep(3)
    pair.container("restore", "--import", file)
    pair.hush(False)
    time.sleep(2)
    notes = pair.finish()
    print(f"expected: every line, and then the end of file\ncame:     {notes}")
    return not notes["gap"] and notes["read"] == notes["sent"] and notes["reader"] == "end of file"


main(case)
