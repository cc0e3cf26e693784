#!/usr/bin/python3
# Status: fixed
# Needs: release-0.5.0
"""The changelog's way back is a drain and a reload, so this release's supervisor stays. It passes SIGINT on as it is,
and the earlier release's worker must heed that. docs/operations.md: "SIGINT and systemctl stop nearwire send all
connections to TCP at once". Each release by itself stops.

`control` begins with 0.5.0.
"""

import os
import signal

from rig.namespaces import CONTROL, NEARWIRE, OLD, install, main, until


def case(rig):
    prefix = rig.folder / "usr"
    host = rig.host(command=install(OLD if CONTROL else NEARWIRE, prefix)).start()
    a, b = rig.vm("a", "10.77.0.11"), rig.vm("b", "10.77.0.12")
    a.add(host), b.add(host)
    host.ask("agent", "drain")
    install(OLD, prefix)
    host.ask("agent", "reload")
    host.ask("agent", "undrain")
    rig.talk(a, b, host.command)
    host.wait_for_rings()
    os.kill(host.agent.pid, signal.SIGINT)
    has_ended = until(lambda: host.agent.process.poll() is not None, 15)
    came = "it has" if has_ended else f"it runs on, with {host.ring_bytes_in(1)} ring bytes a second"
    print(f"expected: the agent ends\ncame:     {came}")
    return has_ended


main(case)
