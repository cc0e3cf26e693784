"""The README's example and a crash, with loose timeouts. test_debian_kernel.py runs this under emulation."""

import re
import subprocess
from pathlib import Path

from harness import NEARWIRE, PYTHON

WAITING_CLIENT = """
import socket, sys
redis = socket.create_connection((sys.argv[1], 6379))
while not redis.sendall(b"PING\\r\\n") and redis.recv(7, socket.MSG_WAITALL) == b"+PONG\\r\\n":
    pass
"""


def test_redis_leaves_its_rings_returns_and_crashes(lab):
    lab.cli("doctor")
    lab.serve("vm0", 6379, "redis-server", "--protected-mode", "no", "--save", "")
    client = lab.start("vm1", PYTHON, "-c", WAITING_CLIENT, lab.addr("vm0"))
    for flags in [], ["--freeze-first"]:
        lab.wait_for_ring_traffic(120)
        lab.migrate("vm1", "host1", *flags)
        lab.verify()
        lab.migrate("vm1", "host0", *flags)
    lab.wait_for_ring_traffic(120)
    client.assert_running()
    lab.cli("lab", "crash", "vm0")
    client.wait(120)
    assert "ConnectionResetError" in client.output()


def test_the_services_commands_give_the_whole_machine_tickets(make_lab):
    def programs():
        return subprocess.check_output(["bpftool", "cgroup", "show", "/sys/fs/cgroup"]).count(b"nearwire")

    subprocess.run([NEARWIRE, "tickets", "attach"], check=True)
    lab = make_lab(1, 2, up_args=["--set", "cgroup="])
    lab.serve("vm0", 6379, "redis-server", "--protected-mode", "no", "--save", "")
    client = lab.start("vm1", PYTHON, "-c", WAITING_CLIENT, lab.addr("vm0"))
    lab.wait_for_ring_traffic(120)
    maps = Path(f"/proc/{client.pid}/maps").read_text()
    assert programs() == 2
    assert re.search(r"nearwire-channel\S*:[1-9]\d*:0 ", maps), "a channel with two names is claimed"
    lab.cli("agent", "drain")
    lab.cli("tickets", "detach")
    assert programs() == 0
    client.assert_running()
