#!/usr/bin/python3
# Status: fixed
"""A discovered VM's crash is reported, and its next run starts in the same namespace. Discovery does not register that,
so the report of its crash resets nothing.

Control: the agent is reloaded in between.
"""

import time

from scenarios import discovered
from rig.namespaces import CONTROL, main, until


def case(rig):
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    host = rig.host()
    folder = discovered.enable(rig, host)
    discovered.mount(rig, folder, web), discovered.mount(rig, folder, db)
    host.start()
    came = []
    for _ in range(2):
        ask, echo = rig.talk(web, db)
        until(lambda: "db" in host.vms(), 5)
        assert ask.is_talking()
        came or host.wait_for_rings()
        host.ask("vm", "remove", "db", "--crashed")
        came.append(bool(ask.said("error", 5)))
        echo.kill()
        time.sleep(0.6)
        assert "db" not in host.vms(), "it was registered with no next run"
        if CONTROL:
            host.ask("agent", "reload")
    print(f"expected: an error at each crash, [True, True]\ncame:     {came}")
    return all(came)


main(case)
