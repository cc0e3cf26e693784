#!/usr/bin/python3
# Status: fixed
"""docs/configuration.md: discovery registers "each `ip netns` namespace", and only `vm add` or `vm remove` overrides
that. The container's start replaces the discovered VM, and its end removes the replacement (B3, B4).

In `control` the container has runc for its runtime.
"""

import time
from pathlib import Path

from rig.box import CONTROL, NEARWIRE, PYTHON, Process, main, run, until
from rig.namespaces import ASK, ECHO

NAMESPACES = """
ip netns add web; ip netns add db; ip -n web link add eth0 up type veth peer eth0 netns db
ip -n web address add 10.77.0.11/24 dev eth0; ip -n db address add 10.77.0.12/24 dev eth0; ip -n db link set eth0 up
ip -n web link set lo up; ip -n db link set lo up
"""


def case(host):
    run("sh", "-ec", NAMESPACES)
    Path("/etc/nearwire/agent.toml").write_text("[discovery]\nenabled = true\n")
    host.start_agent()
    host.use_podman()
    under = NEARWIRE, "run", "--", *PYTHON
    echo = Process("nsenter", "--net=/run/netns/db", *under, ECHO).expect("listening")
    ask = Process("nsenter", "--net=/run/netns/web", *under, ASK, "10.77.0.12").expect("connected")
    until(lambda: host.ring_bytes("web"), "rings")
    host.podman_run("--rm", "--network=ns:/run/netns/web", command=["true"], plain=CONTROL)
    is_registered = until(lambda: "web" in host.vms(), "web", 30, fatal=False)
    print(f"expected: db and web\ncame:     {sorted(host.vms())}")
    run("ip", "-n", "db", "link", "set", "eth0", "down")  # so that no FIN gets out
    run(NEARWIRE, "vm", "remove", "db", "--crashed")
    time.sleep(0.1)
    echo.kill()
    has_error = until(lambda: "error" in ask.output(), "an error", 30, fatal=False)
    print(f"expected: an error after db's crash\ncame:     {ask.output().split()}")
    return is_registered and has_error


main(case)
