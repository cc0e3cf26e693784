#!/usr/bin/python3
# Status: fixed
"""After a migration that was called off, or a restart of the agent, `ss` says that an idle program is not under Nearwire.
The manual's remedy is to start it again, though nothing is wrong with it.

Control: no departure.
"""

from scenarios import idle
from rig.namespaces import CONTROL, main, until


def case(rig):
    host, _ = idle.start(rig)
    if not CONTROL:
        host.ask("vm", "depart", "web"), host.ask("vm", "arrive", "web")
    is_right = until(lambda: idle.clients_end(host)["reason_code"] != "not_under_nearwire", 3)
    end = idle.clients_end(host)
    print(f"expected: any reason but not_under_nearwire\ncame:     {end['path']} {end['reason_code']}")
    return is_right


main(case)
