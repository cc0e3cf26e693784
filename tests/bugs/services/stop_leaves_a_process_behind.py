#!/usr/bin/python3
# Status: fixed
# Ringless: It checks how a service or its agent starts and stops, which needs no ring.
# Needs: installed
"""`systemctl stop nearwire` finds a process of the agent's still running after the supervisor has ended, and kills it.
In a container with cgroup v1, systemd can miss that process's end, and the stop then takes 90 s.

`control` never stops the agent.
"""

from rig.box import CONTROL, Systemd, main


def case(host):
    systemd = Systemd(host)
    systemd.add_service("early", "[Service]\nExecStart=/bin/sleep 600\n", drop_in=True)
    systemd.shell("systemctl start early.service")
    # The process that closes the worker's descriptors is held up for a second, as busy cores would do.
    pause = "pid=$(pgrep -x nearwire-closer); kill -STOP $pid; (sleep 1; kill -CONT $pid || true) &"
    stop = f"{pause} timeout 20 systemctl stop early.service nearwire.service"
    has_stopped = CONTROL or systemd.shell(stop, check=False).returncode == 0
    lines = systemd.shell("journalctl --sync; journalctl --no-pager --unit nearwire").stdout.splitlines()
    assert any("vm_admitted" in line for line in lines), "the agent had no VM"
    killed = [line for line in lines if "Killing process" in line]
    print("expected: the stop ends, with no process left to kill\ncame:    ", has_stopped, killed)
    return has_stopped and not killed


main(case)
