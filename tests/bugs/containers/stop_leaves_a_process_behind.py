#!/usr/bin/python3
"""`systemctl stop nearwire` finds a process of the agent's still running after the supervisor has ended, and kills it.
In a container with cgroup v1, systemd can miss that process's end, and the stop then takes 90 s.

`control` never stops the agent.
"""

import time

from box import CONTROL, Systemd, main


def case(host):
    systemd = Systemd(host)
    systemd.add_service("early", "[Service]\nExecStart=/bin/sleep 600\n", drop_in=True)
    for _ in range(10):
        systemd.shell("systemctl reset-failed; systemctl start early.service")
        time.sleep(0.3)
        CONTROL or systemd.shell("systemctl stop early.service nearwire.service")
    lines = systemd.shell("journalctl --sync; journalctl --no-pager --unit nearwire").stdout.splitlines()
    assert any("vm_admitted" in line for line in lines), "the agent had no VM"
    killed = [line for line in lines if "Killing process" in line]
    print("expected: no process is left to kill\ncame:    ", killed)
    return not killed


main(case)
