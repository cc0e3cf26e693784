#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
"""An agent runs in a container that has its state folder as a volume, and a /run of its own. It has a departed VM and
a switch. The container is killed and made anew. The next agent must know both.

`control`: the two containers share /run/nearwire too.
"""

from rig.hosts import CONTROL, Host, Vm, run, sh


def case():
    sh("mkdir /run/nearwire; mount -t tmpfs none /run/nearwire")
    one = Host(1, peers=())
    Vm("web", one, "10.0.0.1").add()
    one.nw("vm depart web"), one.nw("agent tcp --port 22")
    one.agent.kill(), one.agent.wait(), sh(f"rm {one.state}/control.sock")
    if not CONTROL:
        sh("umount --lazy /run/nearwire")
    one.start()
    came = [vm["state"] for vm in one.vms().values()], one.status()["tcp_ports"]
    print(f"expected: (['departed'], [22])\ncame:     {came}")
    return came == (["departed"], [22])


run(case)
