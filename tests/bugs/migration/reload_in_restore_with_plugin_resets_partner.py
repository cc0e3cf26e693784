#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""On a network with the CNI plugin, the agent is reloaded while a container is being restored. The next worker must
put the plugin's ADD off too.

`control` has no reload.
"""

import time

from rig.box import CONTROL, NEARWIRE, run
from rig.verdict import need
from scenarios.numbered_pair import Pair, main


def case(host):
    pair = Pair(host, ["nearwire"]).start()
    pair.hush(True)
    pair.container("checkpoint", "sender")
    with pair.held("restore", "sender") as command:
        CONTROL or run(NEARWIRE, "agent", "reload")
        time.sleep(10)
    need(command.poll() == 0, command.output())
    pair.hush(False)
    time.sleep(2)
    notes = pair.finish()
    print(f"expected: every line, and then the end of file\ncame:     {notes}")
    return not notes["gap"] and notes["read"] == notes["sent"] and notes["reader"] == "end of file"


main(case)
