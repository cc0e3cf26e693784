#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""A namespace is registered with `nearwire vm add db`. A container that is also named db starts while the
agent is stopped, so it gets no number after its name. When that container later ends, the agent takes the
namespace for dead: it resets the healthy connections to it, and drops it from `vm list`.

`control` leaves the agent running, and the container becomes db-2.
"""

import time

from rig.box import CONTROL, NEARWIRE, PYTHON, Process, main, run
from scenarios.traffic import ASK_TWICE, ECHO_ONE


WIRING = """ip netns add db; ip link add db0 up master podman0 type veth peer eth0 netns db
            ip -n db link set eth0 up; ip -n db address add 10.88.0.99/16 dev eth0"""


def case(host):
    host.use_podman()
    host.start_agent()
    host.podman_run("-d", "--name=client", command=[*PYTHON, ASK_TWICE + "time.sleep(100)", "10.88.0.99"])
    run("sh", "-ec", WIRING)
    run(NEARWIRE, "vm", "add", "db", "--netns=/run/netns/db", "--tenant", host.ask("vm", "list")[0]["tenant"])
    server = Process("nsenter", "--net=/run/netns/db", NEARWIRE, "run", "--", *PYTHON, ECHO_ONE)
    host.await_log("client", "first")
    if not CONTROL:
        host.stop_agent()
    host.podman_run("-d", "--name=db", command=["sleep", "1000"])
    if not CONTROL:
        host.start_agent()
    print("registered before:", host.vms())
    run("podman", "stop", "--time=0", "db")
    time.sleep(2)
    (host.shared / "go").touch()
    host.await_log("client", "second")
    answer = host.logs("client").splitlines()[-1]
    print("registered after: ", host.vms(), "\nexpected: second: b'two'\ncame:    ", answer)
    return answer == "second: b'two'" and "db" in host.vms()


main(case)
