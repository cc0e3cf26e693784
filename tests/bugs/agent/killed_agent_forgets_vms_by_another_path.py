#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
"""An agent with a departed VM and a switch is killed, and the next one gets the same state folder, but by another
path, as /var/run is for /run. It must know both, or it would put the VM on rings in the middle of its migration.

`control`: the path is the same.
"""

from rig.hosts import CONTROL, Host, Vm, run, sh


def case():
    one = Host(1, peers=())
    Vm("web", one, "10.0.0.1").add()
    one.nw("vm depart web"), one.nw("agent tcp --port 22")
    one.agent.kill(), one.agent.wait(), sh(f"rm {one.state}/control.sock")
    if not CONTROL:
        sh(f"ln -s {one.state} /run/alias")
        one.state = "/run/alias"
    one.start()
    came = [vm["state"] for vm in one.vms().values()], one.status()["tcp_ports"]
    print(f"expected: (['departed'], [22])\ncame:     {came}")
    return came == (["departed"], [22])


run(case)
