#!/usr/bin/python3
# Status: fixed
# Needs: release-0.4.0
"""The package upgrades by a reload, so the supervisor of 0.4.0 stays. It passes SIGINT on as SIGTERM, which the new
worker must not take for a restart. docs/operations.md: "SIGINT and systemctl stop nearwire send all connections to TCP at
once".

`control` begins with this release.
"""

import signal

from rig.namespaces import CONTROL, NEARWIRE, OLD, install, main, need, until


def case(rig):
    prefix = rig.folder / "usr"
    host = rig.host(command=install(NEARWIRE if CONTROL else OLD, prefix)).start()
    a, b = rig.vm("a", "10.77.0.11"), rig.vm("b", "10.77.0.12")
    a.add(host), b.add(host)
    install(NEARWIRE, prefix)
    host.ask("agent", "reload")
    ask, _ = rig.talk(a, b, host.command)
    host.wait_for_rings()
    host.stop(signal.SIGINT)
    before = b.packets()
    # Rings that wait for a restart carry the connection for a minute.
    is_on_tcp = until(lambda: b.packets() > before + 50, 30)
    need(ask.is_talking(), f"the client has stopped: {ask.lines}")
    print(f"expected: over 50 packets, since the connection is on TCP\ncame:     {b.packets() - before}")
    return bool(is_on_tcp)


main(case)
