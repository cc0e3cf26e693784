#!/usr/bin/python3
# Status: fixed
# Ringless: A program with so low a limit stays on TCP.
"""A client runs under Nearwire with `ulimit -n 200`, and so stays on TCP. The agent, from which `status` has its reasons,
must name that cause.

`control` has a limit of 1024, and gets rings.
"""

from rig.namespaces import ASK, CONTROL, ECHO, NEARWIRE, PYTHON, main, need


def case(rig):
    host = rig.host().start()
    web, db = rig.vm("web", "10.77.0.11"), rig.vm("db", "10.77.0.12")
    web.add(host), db.add(host)
    db.python(NEARWIRE, ECHO).said("listening", 60, "the server")
    limit = "prlimit", f"--nofile={1024 if CONTROL else 200}"
    ask = rig.start(*limit, "nsenter", f"--net={web.netns}", NEARWIRE, "run", "--", PYTHON, "-c", ASK, db.address)
    ask.said("connected", 60, "the client")
    need(ask.is_talking(), "no traffic")
    if CONTROL:
        host.wait_for_rings()
    [listed] = host.call("connections", name="web")
    print(listed)
    if CONTROL:
        return listed["reason_code"] == ""
    host.status(), ask.is_talking()
    return listed["reason_code"] == "descriptors" and host.status()["tcp_reasons"].get("descriptors", 0) > 0


main(case)
