#!/usr/bin/python3
# Status: fixed
# Needs: debian-kernel
"""docs/guarantees.md: "A migration, a pause, a spent budget or an absent agent costs no connection". A container is
checkpointed while the agent is stopped, and the next agent starts before the restore.

`control` starts the agent again before the checkpoint. `plain` uses runc.
"""

import signal
import time

from rig.box import CONTROL, run, until
from scenarios.numbered_pair import Pair, main


def case(host):
    pair = Pair(host).start()
    file = host.folder / "moved.tar"
    host.agent.send_signal(signal.SIGINT)
    host.agent.wait(60)
    lines = int(pair.noted("read"))
    until(lambda: int(pair.noted("read")) > lines + 100, "the stream to go on over TCP", 100)
    if CONTROL:
        host.start_agent()
    pair.hush(True)
    pair.container("checkpoint", "--compress=none", "--export", file, "sender")
    run("podman", "rm", "sender")
    if not CONTROL:
        host.start_agent()
    time.sleep(3)
    pair.container("restore", "--import", file)
    pair.hush(False)
    time.sleep(2)
    notes = pair.finish()
    print(f"expected: every line, and then the end of file\ncame:     {notes}")
    return not notes["gap"] and notes["read"] == notes["sent"] and notes["reader"] == "end of file"


main(case)
