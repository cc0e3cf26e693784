#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""The operator adds a namespace as the VM `shop`, and runs a container there. Its checkpoint must make that VM depart
first, whether or not CRIU then works here, and the VM must be present afterwards.

`control` runs a container with a network of its own.
"""

from rig.box import CONTROL, NEARWIRE, WRAPPER, main, run, until

WIRE = "ip link add v0 up type veth peer v1 netns shop; ip -n shop link set v1 up; ip -n shop a add 10.1.0.1/24 dev v1"


def case(host):
    host.use_podman()
    host.start_agent()
    run("sh", "-ec", f"ip netns add shop; {WIRE}")
    run(NEARWIRE, "vm", "add", "shop", "--netns=/run/netns/shop")
    network = [] if CONTROL else ["--network=ns:/run/netns/shop"]
    container = host.podman_run("-d", "--name=web", *network, command=["sleep", "600"]).stdout.strip()
    done = run(WRAPPER, "checkpoint", "--image-path", host.folder / "images", container, check=False)
    has_departed = bool(until(lambda: "vm_departed" in host.agent.output(), "", fatal=False))
    came = has_departed, next(vm["state"] for vm in host.ask("vm", "list") if vm["name"] == "shop")
    print(f"{done.stderr[:500]}\nexpected: (True, 'present')\ncame:     {came}")
    return came == (True, "present")


main(case, seconds=300)
