#!/usr/bin/python3
# Status: fixed
# Ringless: It checks what becomes of the kernel's connections when something ends, which needs no ring.
# Needs: quiet
"""/run fills, and then another host announces VMs. That host crashes, and this one's worker is killed. The next worker has not
heard of the last VM, so its partner waits. Release 0.4.0 had a copy in the supervisor's memory.

`control`: /run has room.
"""

import os
import signal
import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, run, sh, told


def case():
    one, two = Host(1), Host(2)
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", two, "10.0.0.2")
    # Their records use up the log's last page.
    others = [Vm(f"other{n}", two, *(f"10.0.0.{10 * n + k}" for k in range(10))) for n in range(1, 7)]
    server("serve()")
    time.sleep(1)
    if not CONTROL:
        sh("mount -o remount,size=8m /run; cat /dev/zero > /run/filler", False)
    for vm in *others, server:
        vm.add()
    time.sleep(1.5)
    need(client("dial('c', '10.0.0.2', 50)") == "ok", "the connection does not work")
    client("block('c')")
    crashed = two.crash(server)
    os.kill(one.worker(), signal.SIGKILL)
    end = client("outcome('c', 6)")
    print(f"expected: ECONNRESET within 2 s\ncame:     {told(end, crashed)}")
    return in_time(end, crashed)


run(case)
