"""A lightly loaded Go service runs on one thread, and still gets more when it needs them."""

import subprocess
import time
from pathlib import Path

import pytest
from go_tools import TOOLCHAINS, go
from harness import PYTHON, wait_until

PORT = 7000
CLIENT = """
import socket, sys, time
peer = socket.create_connection((sys.argv[1], int(sys.argv[2])))
while peer.send(b"x") and peer.recv(1) == b"x":
    time.sleep(0.0005)
"""


def sleeps_by_thread(server):
    paths = Path(f"/proc/{server.pid}/task").glob("*/status")
    return {path: int(path.read_text().split("\nvoluntary_ctxt_switches:")[1].split()[0]) for path in paths}


def runs_on_one_thread(server):
    """Without a solo, the monitor and one more thread each sleep at least once for every request."""
    before = sleeps_by_thread(server)
    time.sleep(0.02)
    sleeps = [count - before.get(task, 0) for task, count in sleeps_by_thread(server).items()]
    return max(sleeps) >= max(8, 0.6 * sum(sleeps)) and sum(count > 0 for count in sleeps) == 2


@pytest.mark.parametrize("toolchain", TOOLCHAINS)
def test_one_thread_serves_until_a_burst_needs_another(lab, folder, toolchain):
    go(toolchain, "build", "-o", folder / "relay", Path(__file__).with_name("relay.go"))
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    # With no preemption, the burst ends only if a second thread comes.
    env = {"GOMAXPROCS": "4", "GODEBUG": "asyncpreemptoff=1", "GOGC": "off"}
    server = lab.serve("vm0", PORT, folder / "relay", PORT, env=env, **pipes)
    lab.start("vm1", PYTHON, "-c", CLIENT, lab.addr("vm0"), PORT)
    lab.wait_for_ring_traffic()
    for order, answer in 3 * [("burst", "met"), ("sleep", "slept")]:
        wait_until(lambda: runs_on_one_thread(server), "one thread to do all the work")
        print(order, file=server.stdin, flush=True)
        assert server.stdout.readline().strip() == answer
