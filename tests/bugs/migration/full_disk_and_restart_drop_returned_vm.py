#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
"""The state folder's disk is full. A VM migrates away and back, so that it has its old incarnation and a new --pid.
The agent is then restarted in good order. state.json is up to date, but the fleet's files still name the old
process, whose end the new agent takes for the VM's crash. It drops the VM, and resets the connections to it if it is
paused. There is no fleet, which is the default.

`control`: the disk has room.
"""

import time

from rig.hosts import CONTROL, Host, Vm, need, run, sh


def migrate(vm, target):
    source, process = vm.host, vm.process
    source.nw(f"vm depart {vm.name}")
    vm.new_process(), vm.move_link(target), vm.arrive()
    source.nw(f"vm remove {vm.name}")
    process.kill(), process.wait()
    time.sleep(1)


def case():
    sh("mkdir /run/disk; mount -t tmpfs -o size=4m none /run/disk")
    one, two = Host(1, peers=(), start=False), Host(2, peers=())
    one.state = "/run/disk/state"
    one.start()
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", one, "10.0.0.2").add()
    server("serve()")
    need(client("dial('c', '10.0.0.2', 50)") == "ok", "the connection does not work")
    time.sleep(1.5)
    for _ in range(0 if CONTROL else 3):  # a file that is being replaced frees some room
        sh("cat /dev/zero >> /run/disk/other", False)
    migrate(server, two), migrate(server, one)
    need(client("talk('c', 50)") == "ok", "the connection has not survived the migrations")
    server.plug(False)
    one.stop(), one.start()
    time.sleep(3)
    server.plug(True)
    answer, is_listed = client("talk('c', 50)"), "server" in one.nw("vm list")
    print(f"expected: ok, and listed: True\ncame:     {answer}, and listed: {is_listed}")
    return answer == "ok" and is_listed


run(case)
