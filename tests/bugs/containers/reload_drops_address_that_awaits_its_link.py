#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""The operator gives a container a further address by `vm add`, before any link has it. A reload drops that address.

`control` gives a link the address first.
"""

from rig.box import CONTROL, NEARWIRE, main, run


def case(host):
    host.use_podman()
    host.start_agent()
    host.podman_run("-d", "--name=web", "--ip=10.88.0.9", command=["sleep", "600"])
    netns = host.ask("vm", "list")[0]["netns"]
    CONTROL and run("nsenter", f"--net={netns}", "ip", "address", "add", "10.1.0.1/24", "dev", "eth0")
    run(NEARWIRE, "vm", "add", "web", "--netns", netns, "--address=10.88.0.9,10.1.0.1")
    before = host.vms()
    host.stop_agent(), host.start_agent()
    print("expected:", before, "\ncame:    ", host.vms())
    return host.vms() == before


main(case, seconds=300)
