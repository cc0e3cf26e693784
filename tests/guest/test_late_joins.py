"""A dialler that takes its slot after a change of the network obeys it, wherever on its way the change was.

test_birth.py has the change in the server's VM, with the agent that granted the channel.
"""

import time

import pytest
from harness import wait_until
from test_birth import Client


@pytest.mark.parametrize("vm, reloads", [("vm1", False), ("vm0", True)], ids=["own_vm", "adopted_channel"])
def test_it_obeys_a_rule_that_came_after_its_handshake(make_lab, vm, reloads):
    lab = make_lab(1, 2, up_args=["--set", "probe_seconds=0"])
    client = Client(lab)
    if reloads:
        lab.cli("agent", "reload", "--state-dir", lab.state_folder("host0"))
        client.await_rings("first")
    port = client.order("late = dial_ahead(1)[0]; late.settimeout(2); answer = late.getsockname()[1]")
    chain = "OUTPUT" if vm == "vm1" else "INPUT"
    lab.run(vm, "iptables", "-A", chain, "-p", "tcp", "--sport", port, "-j", "DROP", plain=True)
    time.sleep(1.5)  # the probes that follow a change are over
    wait_until(lambda: client.order("answer = is_answered(late)") == 0, "the rule to hold")
    client.await_rings("first")
