#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
"""An agent confirms two changes in a row, and is killed. The next one has only the state folder in common with it: it
has a new /run, as in a container that is made anew, or it knows the folder by another path. It must know both changes.

`control`: the agent is killed two seconds later.
"""

import time

from rig.hosts import CONTROL, Host, Vm, run, sh


def lose_run(host):
    sh("umount --lazy /run/nearwire")


def change_path(host):
    sh(f"ln -s {host.state} /run/alias")
    host.state = "/run/alias"


def states_after(number, change):
    host = Host(number, peers=())
    vm = Vm("web", host, f"10.0.0.{number}")
    host.call("tcp", vms=[f"{each:0100}" for each in range(200)])  # Larger records are exported less often.
    host.call("add", name="web", netns=vm.path, addresses=vm.addresses)
    host.call("depart", name="web")
    time.sleep(2 * CONTROL)
    host.agent.kill(), host.agent.wait(), sh(f"rm {host.state}/control.sock")
    change(host)
    host.start()
    return [vm["state"] for vm in host.vms().values()]


def case():
    sh("mkdir /run/nearwire; mount -t tmpfs none /run/nearwire")
    came = [states_after(1, lose_run), states_after(2, change_path)]
    print(f"expected: [['departed'], ['departed']]\ncame:     {came}")
    return came == [["departed"], ["departed"]]


run(case)
