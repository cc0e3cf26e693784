#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
# Runs: 30
"""/run/nearwire, with the state folder and the store, is deleted under a running agent. Its worker is then killed.

`control`: the worker has had the time to write its records again.
"""

import os
import signal
import time

from rig.commands import until
from rig.hosts import CONTROL, Host, Vm, run, sh


def case():
    one = Host(1, peers=(), start=False)
    one.state = "/run/nearwire/agent"
    one.start()
    Vm("web", one, "10.0.0.1").add()
    one.nw("vm depart web")
    worker = one.worker()
    sh("until rm -r /run/nearwire; do :; done")
    time.sleep(4 if CONTROL else 0)
    os.kill(worker, signal.SIGKILL)
    until(one.is_listening, 10, "the next worker")
    came = [vm["state"] for vm in one.vms().values()]
    print(f"expected: ['departed']\ncame:     {came}")
    return came == ["departed"]


run(case)
