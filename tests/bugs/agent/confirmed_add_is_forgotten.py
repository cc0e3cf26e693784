#!/usr/bin/python3
# Status: fixed
# Needs: quiet
"""The state folder's disk stalls, `vm add` succeeds, and the supervisor is killed just afterwards. The next agent has
never heard of the VM, although the state folder is there. So the VM's crash gives its partner no error. A named pipe in
the place of each file's draft stands for the stall.

`control`: the supervisor is killed a second later.
"""

import os
import time

from rig.hosts import CONTROL, Host, Vm, in_time, need, run, sh, told


def case():
    one = Host(1, peers=())
    client, server = Vm("client", one, "10.0.0.1").add(), Vm("server", one, "10.0.0.2")
    server("serve()")
    time.sleep(1)
    drafts = " ".join(f"{one.state}/{name}.new" for name in ("state.json", "fleet.records", "fleet.recent"))
    for draft in drafts.split():  # which is there for a moment whenever the file is written
        sh(f"until mkfifo {draft}; do sleep 0.01; done")
    server.add()
    time.sleep(1 if CONTROL else 0)
    worker = one.worker()
    one.agent.kill(), one.agent.wait(), os.waitpid(worker, 0)
    time.sleep(0.3)
    sh(f"rm {drafts} {one.state}/control.sock")  # or `start` takes the dead socket for the new agent's
    one.start()
    is_listed = "server" in one.nw("vm list")
    need(client("dial('c', '10.0.0.2', 50, on_rings=True)") == "ok", "the connection does not work")
    client("block('c')")
    crashed = server.crash()
    end = client("outcome('c', 6)")
    print("expected: listed: True, and ECONNRESET within 2 s")
    print(f"came:     listed: {is_listed}, and {told(end, crashed)}")
    return is_listed and in_time(end, crashed)


run(case)
