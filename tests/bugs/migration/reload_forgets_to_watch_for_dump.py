#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what a move does to the agent's records and the kernel's connections, which needs no ring.
# Needs: debian-kernel
"""journal/a-vms-life.md: after a `depart` without `--images` the agent notices CRIU at work, and may miss only "a
short dump while dozens of VMs have departed".

`control` leaves the reload out. $BOX_CRIU names another CRIU.
"""

import os
import subprocess

from rig.hosts import CONTROL, Host, Vm, need, run, sh, told


def case():
    one, two = Host(1), Host(2)
    db, client = Vm("db", one, "192.0.2.10"), Vm("client", two, "192.0.2.11").add()
    streams = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.DEVNULL)
    db.process = subprocess.Popen(["sleep", "600"], start_new_session=True, cwd="/", **streams)
    db.add()("serve()")
    need(client("dial('c', '192.0.2.10', 5)") == "ok", "an answer")
    client("block('c')")
    one.nw("vm depart db")
    if not CONTROL:
        one.nw("agent reload")
    sh(f"ip link set lo up; mkdir /run/images; {os.environ.get('BOX_CRIU', 'criu')} dump -D /run/images -t {db.process.pid}")
    dumped = db.crash()
    end = client("outcome('c', 8)")
    print(f"expected: the connection is kept for 15 minutes\ncame:     {told(end, dumped)}")
    return not end


run(case)
