#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how containers start, are registered and end, which needs no ring.
"""Under slirp4netns every container has the address 10.0.2.100, which nobody else sees. The first such container
claims it. So the second is not registered, and neither is a container that really has that address on a bridge.

`control` gives each of the two another private network.
"""

from rig.box import CONTROL, main, run


def case(host):
    host.use_podman()
    host.start_agent()
    for number, name in enumerate(["one", "two"], 3):
        network = "slirp4netns" + f":cidr=10.0.{number}.0/24" * CONTROL
        host.podman_run("-d", f"--name={name}", f"--network={network}", command=["sleep", "1000"])
    run("podman", "network", "create", "--disable-dns", "--subnet=10.0.2.0/24", "shop")
    host.podman_run("-d", "--name=db", "--network=shop", "--ip=10.0.2.100", command=["sleep", "1000"])
    before = sorted(host.vms())
    run("podman", "rm", "--force", "--time=0", "one")
    came = [before, sorted(host.vms())]
    expected = [["db", "one", "two"], ["db", "two"]]
    print(f"expected: {expected}\ncame:     {came}")
    return came == expected


main(case)
