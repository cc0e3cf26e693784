"""The README's example and a crash, with loose timeouts. test_debian_kernel.py runs this under emulation."""

from harness import PYTHON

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
