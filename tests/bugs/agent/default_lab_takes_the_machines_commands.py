#!/usr/bin/python3
# Status: fixed
# Ringless: It checks the agent's commands, settings and records, which need no ring.
"""The machine has an agent of its own, and a lab named `default`. `agent drain` succeeds, and leaves the machine's
agent as it was. It does so even once the lab's agents have gone.

`control`: there is no lab.
"""

import json
import os

from rig.hosts import CONTROL, NW, Host, run, sh


def case():
    own, labs = Host(1, peers=(), start=False), Host(2, peers=(), start=False)
    own.state, labs.state = "/run/nearwire/agent", "/run/nearwire/labs/default/hosts/host0"
    own.start()
    os.environ.pop("NEARWIRE_LAB", None)

    def is_honest():
        succeeds = sh(f"{NW} agent drain; echo $?").endswith("0")
        drained = json.loads(own.nw("status --json"))["hosts"][0]["drained"]
        own.nw("agent undrain")
        print(f"the command {'succeeds' if succeeds else 'fails'}, and the machine is drained: {drained}")
        return succeeds == drained, drained

    if not CONTROL:
        labs.start()
    beside_lab, _ = is_honest()
    if not CONTROL:
        labs.stop()
    return beside_lab and is_honest() == (True, True)


run(case)
