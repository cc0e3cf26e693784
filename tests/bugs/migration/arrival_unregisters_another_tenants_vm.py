#!/usr/bin/python3
# Status: fixed
# Ringless: It checks a VM's tenant, and not its traffic.
"""A VM arrives at a host where another tenant has a living VM of the same name. That one is silently removed.

Control: the names differ.
"""

from rig.namespaces import CONTROL, main


def case(rig):
    host = rig.host().start()
    blue, red = rig.vm("db", "10.77.0.11"), rig.vm("other", "10.77.0.12")
    blue.add(host, "--tenant", "blue")
    words = ["other" if CONTROL else "db", "--netns", red.netns, "--tenant", "red", "--incarnation", 2**51]
    print(host.ask("vm", "arrive", *words, check=False).stderr, end="")
    came = [host.vms()["db"]["tenant"]]
    # A VM that has ended unreported does not keep its name.
    rig.start("ip", "netns", "delete", blue.netns.rpartition("/")[2]).process.wait()
    host.ask("vm", "arrive", *words)
    came.append(host.vms()[words[0]]["tenant"])
    print(f"expected: ['blue', 'red']\ncame:     {came}")
    return came == ["blue", "red"]


main(case)
